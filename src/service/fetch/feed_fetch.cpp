#include "service/fetch/feed_fetch.h"

#include "service/fetch/http_client.h"
#include "transport/net/server_error.h"

namespace holdfast::inline service {

std::string fetch_feed(const std::string& url) {
  const auto reply =
      fetch({.url = url, .headers = {"User-Agent: Holdfast"}, .timeout = 30s, .follows_redirects = true});
  if (!reply) throw ServerError("the feed does not answer, so nothing is changed: " + reply.error());
  if (reply->status != 200) {
    throw ServerError("the feed answers with status " + std::to_string(reply->status) +
                      ", so nothing is changed");
  }
  return reply->body;
}

}  // namespace holdfast::inline service
