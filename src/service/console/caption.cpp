#include <fmt/format.h>

#include <deque>
#include <map>
#include <thread>
#include <utility>

#include "core/captions/caption_log.h"
#include "service/access/secrets.h"
#include "service/console/caption_copier.h"
#include "service/console/console.h"
#include "transport/net/clock.h"
#include "transport/net/server_error.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kConfirmationPause = 30ms;
constexpr Duration kRetryPause = 250ms;
constexpr std::size_t kMostRelays = 16;
// A line that is read as soon as it is asked for may have waited for the last one.
constexpr Duration kShortestWaitForALine = 20ms;
// An older line may be of the lecture before.
constexpr Duration kLineIsFreshFor = 4s;

// Posts to one relay for as long as that works, and learns of others from its answers.
class Captioner {
 public:
  Captioner(const Settings& settings, std::string ca_file)
      : token_(settings.relay.access.caption_token), ca_file_(std::move(ca_file)), urls_{settings.url} {
    if (settings.url.empty()) throw std::invalid_argument("fleet.url is not set; give --config, or --url");
    if (urls_.front().ends_with('/')) urls_.front().pop_back();
    // A wrong address or token is told at once, and not at the first line.
    if (const auto outcome = post({}, CaptionCaller::kPatienceWithLine); outcome.status != 200)
      throw ServerError(outcome.cause);
    note_caught_up();
  }

  // They finish side by side, so dead relays cost one wait in all.
  ~Captioner() {
    for (auto& [url, copier] : copiers_) copier.finish();
  }
  Captioner(const Captioner&) = delete;
  Captioner& operator=(const Captioner&) = delete;

  // No line that follows was written before now.
  void note_caught_up() { caught_up_ = {monotonic_now(), lecture_}; }

  // Returns once the line has come back from an encoder, and so would outlive the relay. Otherwise it returns
  // the cause.
  std::optional<std::string> deliver(const std::string& text) {
    const Instant began_at = monotonic_now();
    CaptionPost line{.text = text,
                     .key = make_secret(),
                     .after = began_at - last_.posted_at < kLongestCaptionGap ? last_.id : "",
                     .lecture = caught_up_.lecture};
    bool was_taken = false;
    for (Instant turned_at = began_at;;) {
      const CaptionCaller::Outcome outcome = post(line, CaptionCaller::kPatienceWithRelay);
      const Instant now = monotonic_now();
      if (outcome.status == 200) {
        if (outcome.id.empty()) return std::nullopt;
        last_ = {outcome.id, began_at};
        copy_to_others(line);
        return std::nullopt;
      }
      was_taken = was_taken || outcome.status == 202;
      // The first line of another lecture.
      if (outcome.status == 409 && !was_taken && line.lecture != lecture_ &&
          now - caught_up_.at < kLineIsFreshFor) {
        line.lecture = caught_up_.lecture = lecture_;
        continue;
      }
      if (outcome.is_final() || now - began_at > CaptionCaller::kPatienceWithLine) return outcome.cause;
      if (outcome.status == 429) {
        turned_at = now;
      } else if (outcome.status != 202 || now - turned_at > CaptionCaller::kPatienceWithRelay) {
        std::ranges::rotate(urls_, urls_.begin() + 1);
        turned_at = now;
      }
      std::this_thread::sleep_for(outcome.status == 202 ? kConfirmationPause : kRetryPause);
    }
  }

 private:
  struct Delivered {
    std::string id;
    Instant posted_at = kLongAgo;
  };

  struct Moment {
    Instant at;
    std::string lecture;
  };

  CaptionCaller::Outcome post(const CaptionPost& line, Duration timeout) {
    CaptionCaller::Outcome outcome = caller_.post(urls_.front(), line, timeout);
    if (!outcome.lecture.empty()) lecture_ = outcome.lecture;
    for (const std::string& url : outcome.relays) {
      if (urls_.size() < kMostRelays && std::ranges::count(urls_, url) == 0) urls_.push_back(url);
    }
    return outcome;
  }

  void copy_to_others(const CaptionPost& line) {
    for (auto url = urls_.begin() + 1; url != urls_.end(); ++url) {
      if (!copiers_.contains(*url)) copiers_.try_emplace(*url, *url, CaptionCaller(token_, ca_file_));
      copiers_.at(*url).copy(line);
    }
  }

  std::string token_;
  std::string ca_file_;
  std::deque<std::string> urls_;  // the one in use comes first
  CaptionCaller caller_{token_, ca_file_};
  std::map<std::string, CaptionCopier> copiers_;
  Delivered last_;
  std::string lecture_;
  Moment caught_up_;
};

}  // namespace

bool post_captions(const Settings& settings, const std::string& ca_file, std::istream& in,
                   std::ostream& errors) {
  Captioner captioner(settings, ca_file);
  bool is_well = true;
  std::string line;
  for (int number = 1;; ++number) {
    const Instant asked_at = monotonic_now();
    if (!std::getline(in, line)) break;
    if (monotonic_now() - asked_at > kShortestWaitForALine) captioner.note_caught_up();
    if (const std::optional<std::string> cause = captioner.deliver(line)) {
      errors << fmt::format("holdfast: line {}: {}\n", number, *cause);
      is_well = false;
    }
  }
  return is_well;
}

}  // namespace holdfast::inline service
