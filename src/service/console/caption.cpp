#include <fmt/format.h>

#include <deque>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/captions/caption_log.h"
#include "service/access/secrets.h"
#include "service/console/console.h"
#include "service/console/http_client.h"
#include "transport/net/clock.h"
#include "transport/net/contact.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr Duration kPatienceWithRelay = 2s;
constexpr Duration kPatienceWithLine = 30s;
constexpr Duration kConfirmationPause = 30ms;
constexpr Duration kRetryPause = 250ms;
constexpr std::size_t kMostRelays = 16;

// Posts to one relay for as long as that works, and learns of others from its answers.
class Captioner {
 public:
  Captioner(const Settings& settings, std::string ca_file)
      : token_(settings.relay.access.caption_token), ca_file_(std::move(ca_file)), urls_{settings.url} {
    if (settings.url.empty()) throw std::invalid_argument("fleet.url is not set; give --config, or --url");
    if (urls_.front().ends_with('/')) urls_.front().pop_back();
    // A wrong address or token is told at once, and not at the first line.
    if (const Outcome outcome = post("", "", kPatienceWithLine); outcome.status != 200)
      throw ServerError(outcome.cause);
  }

  // Returns once the line has come back from an encoder, and so would outlive the relay. Otherwise it returns
  // the cause.
  std::optional<std::string> deliver(const std::string& line) {
    const std::string key = make_secret();
    const Instant began_at = monotonic_now();
    for (Instant turned_at = began_at;;) {
      const auto [status, cause, id] = post(line, key, kPatienceWithRelay);
      const Instant now = monotonic_now();
      if (status == 200) {
        if (!id.empty()) last_ = {id, began_at};
        return std::nullopt;
      }
      if (status == 400 || status == 413 || now - began_at > kPatienceWithLine) return cause;
      if (status == 429) {
        turned_at = now;
      } else if (status != 202 || now - turned_at > kPatienceWithRelay) {
        std::ranges::rotate(urls_, urls_.begin() + 1);
        turned_at = now;
      }
      std::this_thread::sleep_for(status == 202 ? kConfirmationPause : kRetryPause);
    }
  }

 private:
  struct Outcome {
    long status = 0;
    std::string cause;
    std::string id;
  };
  struct Delivered {
    std::string id;
    Instant posted_at = kLongAgo;
  };

  Outcome post(const std::string& text, const std::string& key, Duration timeout) {
    const std::string url = urls_.front();
    const bool follows = monotonic_now() - last_.posted_at < kLongestCaptionGap;
    Call call{.url = url + "/captions" + (follows ? "?after=" + last_.id : ""),
              .headers = {"Content-Type: text/plain; charset=utf-8", "Idempotency-Key: " + key},
              .post = true,
              .body = text,
              .ca_file = ca_file_,
              .timeout = timeout};
    if (!token_.empty()) call.headers.push_back("Authorization: Bearer " + token_);
    const auto reply = client_.fetch(call);
    if (!reply) return {0, fmt::format("{} does not answer: {}", url, reply.error())};
    const json answer = json::parse(reply->body, nullptr, /*allow_exceptions=*/false);
    if (answer.contains("contacts")) {
      // The first is the relay itself, which is the last resort.
      std::for_each(answer["contacts"].rbegin(), answer["contacts"].rend(),
                    [&](const json& contact) { learn(url, contact); });
      return {reply->status, "no encoder has confirmed it", answer.value("id", "")};
    }
    std::string cause = answer.contains("error") ? answer.value("error", "") : reply->body;
    cause.erase(std::ranges::find_if(cause, [](unsigned char c) { return c < ' '; }), cause.end());
    // Any other site may say 200.
    return {reply->status < 400 ? 0 : reply->status,
            fmt::format("{} says {}: {:.200}", url, reply->status, cause)};
  }

  // The scheme is kept, so that a token that was meant for HTTPS never travels in the clear.
  void learn(const std::string& source, const std::string& text) {
    const auto contact = parse_contact(text);
    if (!contact) return;
    const std::string url = source.substr(0, source.find("://") + 3) + format_host_port(contact->place);
    if (urls_.size() < kMostRelays && std::ranges::count(urls_, url) == 0) urls_.push_back(url);
  }

  std::string token_;
  std::string ca_file_;
  std::deque<std::string> urls_;  // the one in use comes first
  HttpClient client_;
  Delivered last_;
};

}  // namespace

bool post_captions(const Settings& settings, const std::string& ca_file, std::istream& in,
                   std::ostream& errors) {
  Captioner captioner(settings, ca_file);
  bool is_well = true;
  std::string line;
  for (int number = 1; std::getline(in, line); ++number) {
    if (const std::optional<std::string> cause = captioner.deliver(line)) {
      errors << fmt::format("holdfast: line {}: {}\n", number, *cause);
      is_well = false;
    }
  }
  return is_well;
}

}  // namespace holdfast::inline service
