#include "service/control_link/control_link.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "transport/http/server.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

TEST(ControlLink, DatesAnAnswerNoLaterThanControlGaveIt) {
  std::atomic<Instant> given_at = kNever;
  const HttpServer control({.listen = loopback_address(0), .handler = [&](const HttpRequest& /*request*/) {
                              given_at = monotonic_now();
                              std::this_thread::sleep_for(20ms);
                              return HttpResponse{.status = 204};
                            }});
  ServerSettings settings;
  settings.control = {format_address(loopback_address(control.port()))};
  EventLoop loop;
  ControlLink link(loop, settings, {HostKind::kRecorder, 1}, [] {});
  for (const Instant limit = monotonic_now() + 30s; !link.is_current(); std::this_thread::sleep_for(1ms)) {
    ASSERT_LT(monotonic_now(), limit) << link.trouble();
    link.report({});
  }
  const Instant now = monotonic_now();
  const Instant dated = now - link.silence();
  EXPECT_LE(dated, given_at.load());
}

TEST(ControlLink, IsNotCurrentByAControlHostThatCannotReadItsDatabase) {
  std::atomic<int> reports = 0;
  std::atomic<bool> is_stale = true;
  const HttpServer control({.listen = loopback_address(0), .handler = [&](const HttpRequest& /*request*/) {
                              HttpResponse response{.status = 204};
                              if (is_stale) response.headers.emplace("X-Holdfast-Stale", "1");
                              ++reports;
                              return response;
                            }});
  ServerSettings settings;
  settings.control = {format_address(loopback_address(control.port()))};
  EventLoop loop;
  ControlLink link(loop, settings, {HostKind::kRelay, 1}, [] {});
  const auto report_until = [&](auto is_done) {
    for (const Instant limit = monotonic_now() + 30s; monotonic_now() < limit;
         std::this_thread::sleep_for(1ms)) {
      if (is_done()) return true;
      link.report({});
    }
    return false;
  };
  ASSERT_TRUE(report_until([&] { return reports >= 2; }));
  EXPECT_FALSE(link.is_current());
  is_stale = false;
  EXPECT_TRUE(report_until([&] { return link.is_current(); }));
}

}  // namespace
}  // namespace holdfast
