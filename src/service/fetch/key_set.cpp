#include "service/fetch/key_set.h"

#include <stdexcept>

#include "service/fetch/http_client.h"

namespace holdfast::inline service {

std::vector<PublicKey> fetch_key_set(const std::string& url) {
  constexpr std::size_t kMaxKeySetBytes = 64 << 10;
  const auto reply = fetch({.url = url, .headers = {"User-Agent: Holdfast"}, .timeout = 10s});
  if (!reply) throw std::runtime_error(reply.error());
  if (reply->status != 200)
    throw std::runtime_error("it answers with status " + std::to_string(reply->status));
  if (reply->body.size() > kMaxKeySetBytes) throw std::runtime_error("it is over 64 KiB");
  return parse_public_keys(reply->body);
}

}  // namespace holdfast::inline service
