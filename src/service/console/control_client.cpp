#include "service/console/control_client.h"

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "service/access/secrets.h"
#include "transport/net/clock.h"
#include "transport/net/server_error.h"

namespace holdfast::inline service {

using nlohmann::json;

constexpr std::string_view kJson = "application/json";

ControlClient::ControlClient(const Settings& settings)
    : token_(settings.control.token.empty() ? "none" : settings.control.token) {
  const ServerSettings& server = settings.control.server;
  if (!server.is_of_campus())
    throw std::invalid_argument("this needs control.address, and `holdfast control` running there");
  for (const std::string& address : server.control) hosts_.emplace_back(address, server.admin_token);
}

json ControlClient::get(const std::string& path) {
  return json::parse(call(path, "", kJson, false));
}

json ControlClient::post(const std::string& path, const std::string& body) {
  return json::parse(call(path, body, kJson, true));
}

bool ControlClient::leave_host() {
  if (hosts_.size() == 1) return false;
  hosts_.erase(hosts_.begin());
  return true;
}

std::string ControlClient::call(const std::string& path, const std::string& body, std::string_view type,
                                bool is_post) {
  constexpr std::size_t kLongBody = 64 << 10;
  constexpr Duration kLongestWaitForHosts = 6s;
  const std::string key = make_secret();
  std::string troubles;
  for (std::size_t tried = 0; tried < hosts_.size(); ++tried) {
    const AdminPort& host = hosts_.front();
    Call call = host.call(path, token_, body);
    call.post = is_post;
    if (path.starts_with("/timetable") || body.size() > kLongBody) call.timeout = 60s;
    call.headers.push_back("Idempotency-Key: " + key);
    call.headers.push_back("X-Holdfast-Timeout: " + std::to_string(call.timeout / 1s));
    auto reply = client_.fetch(call);
    // Control waits for the hosts for half of a call's time, and replacing a dead one takes longer.
    for (const Instant end = monotonic_now() + kLongestWaitForHosts;
         reply && reply->status == 504 && monotonic_now() < end; std::this_thread::sleep_for(100ms))
      reply = client_.fetch(call);
    std::string trouble = host.address();
    if (!reply) {
      trouble += reply.error() == kOtherKey ? " has another fleet.admin_token"
                                            : " does not answer: " + reply.error();
    } else if (reply->status != 200 && reply->status != 202) {
      trouble += " says " + first_line_of(*reply);
      if (reply->status != 503) throw ServerError(trouble);
    } else if (type == kJson ? reply->body.starts_with('{') && json::accept(reply->body)
                             : reply->content_type.starts_with(type)) {
      is_confirmed_ = reply->status == 200;
      // This host may be the one that is behind.
      if (!is_confirmed_) std::ranges::rotate(hosts_, hosts_.begin() + 1);
      return reply->body;
    } else {
      trouble += " is not a Holdfast control service";
    }
    troubles += (troubles.empty() ? "" : "; ") + trouble;
    std::ranges::rotate(hosts_, hosts_.begin() + 1);
  }
  throw ServerError(troubles);
}

std::string percent_encoded(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

bool comes_true(Duration within, const std::function<bool()>& condition) {
  for (const Instant end = monotonic_now() + within; !condition(); std::this_thread::sleep_for(100ms)) {
    if (monotonic_now() >= end) return false;
  }
  return true;
}

}  // namespace holdfast::inline service
