#include "service/fetch/http_client.h"

#include <gtest/gtest.h>

#include <future>

#include "transport/http/server.h"
#include "transport/net/addresses.h"

namespace holdfast {
namespace {

Call call_to(const HttpServer& server) {
  return {.url = "http://" + format_address(loopback_address(server.port())), .timeout = 5s};
}

TEST(HttpClient, WaitsForALongAnswerThatKeepsComing) {
  const std::string file(1'250'000, '.');
  HttpServer server({.listen = loopback_address(0),
                     .handler = [&](const HttpRequest&) { return HttpResponse{.file = file}; }});
  server.limit_downloads(1.1);
  const auto reply = fetch(call_to(server));
  ASSERT_TRUE(reply) << reply.error();
  EXPECT_EQ(reply->body.size(), file.size());
}

TEST(HttpClient, GivesUpOnOneThatStopsHalfWay) {
  const std::string half(100'000, '.');
  std::promise<void> given_up;
  const auto stall = [has_given_up = given_up.get_future().share()] {
    has_given_up.wait_for(30s);
    return std::string_view("!");
  };
  const HttpServer server({.listen = loopback_address(0), .handler = [&](const HttpRequest&) {
                             return HttpResponse{.file = half, .rest_size = 1, .read_rest = stall};
                           }});
  EXPECT_FALSE(fetch(call_to(server)));
  given_up.set_value();
}

}  // namespace
}  // namespace holdfast
