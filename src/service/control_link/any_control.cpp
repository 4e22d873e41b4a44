#include "service/control_link/any_control.h"

#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

Poster::Answer try_to_post(Poster& host, const std::string& path, const std::string& body,
                           const PostLimits& limits) try {
  return host.post(path, body, limits);
} catch (const std::runtime_error&) {
  return {};
}

}  // namespace

AnyControl::AnyControl(const ServerSettings& settings) {
  for (const std::string& address : settings.control) hosts_.emplace_back(address, settings);
}

std::optional<std::string> AnyControl::post(const std::string& path, const std::string& body,
                                            const PostLimits& limits) {
  refusal_.clear();
  for (std::size_t tried = 0; tried < hosts_.size(); ++tried, ++next_) {
    Poster& host = hosts_[next_ % hosts_.size()];
    const Instant asked_at = monotonic_now();
    Poster::Answer answer = try_to_post(host, path, body, limits);
    // Only its use shows that the host has closed an idle connection.
    if (answer.status == 0 && monotonic_now() < asked_at + 1s) answer = try_to_post(host, path, body, limits);
    if (answer.status / 100 == 2) return std::move(answer.body);
    if (!answer.body.empty()) refusal_ = std::move(answer.body);
  }
  return std::nullopt;
}

}  // namespace holdfast::inline service
