#include "service/console/caption_call.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "transport/net/contact.h"

namespace holdfast::inline service {

CaptionCaller::Outcome CaptionCaller::post(const std::string& url, const CaptionPost& post,
                                           Duration timeout) {
  using nlohmann::json;
  Call call{.url = url + "/captions?lecture=" + post.lecture + "&after=" + post.after,
            .headers = {"Content-Type: text/plain; charset=utf-8", "Idempotency-Key: " + post.key},
            .post = true,
            .body = post.text,
            .ca_file = ca_file_,
            .timeout = timeout};
  if (!token_.empty()) call.headers.push_back("Authorization: Bearer " + token_);
  const auto reply = client_.fetch(call);
  if (!reply) return {0, fmt::format("{} does not answer: {}", url, reply.error())};
  const json answer = json::parse(reply->body, nullptr, /*allow_exceptions=*/false);
  const std::string lecture = answer.contains("lecture") ? answer.value("lecture", "") : "";
  if (answer.contains("contacts")) {
    Outcome outcome{reply->status, "no encoder has confirmed it", answer.value("id", "")};
    // The scheme is kept, so that a token that was meant for HTTPS never travels in the clear.
    for (const json& text : answer["contacts"]) {
      if (const auto contact = parse_contact(text.get<std::string>()))
        outcome.relays.push_back(url.substr(0, url.find("://") + 3) + format_host_port(contact->place));
    }
    std::ranges::reverse(outcome.relays);
    outcome.lecture = lecture;
    return outcome;
  }
  std::string cause = answer.contains("error") ? answer.value("error", "") : reply->body;
  cause.erase(std::ranges::find_if(cause, [](unsigned char c) { return c < ' '; }), cause.end());
  // Any other site may say 200.
  return {reply->status < 400 ? 0 : reply->status,
          fmt::format("{} says {}: {:.200}", url, reply->status, cause),
          {},
          {},
          lecture};
}

}  // namespace holdfast::inline service
