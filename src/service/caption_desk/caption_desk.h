#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <random>

#include "core/base/token_bucket.h"
#include "core/captions/caption_log.h"
#include "service/settings/settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Where a captioner's posts are let in or refused, and wait for the relay's loop. Thread-safe.
class CaptionDesk {
 public:
  struct Answer {
    int status = 0;     // for a key, 202 until the post has come back from an encoder, and 200 from then on
    std::string error;  // a sentence for the captioner, if it is refused
    std::string id;     // of its last line, for the next post's `after`
    // Not zero if there is no answer yet. A post with no key cannot be repeated, so it gets none until it is
    // safe.
    std::uint64_t awaited = 0;
  };
  // A relay that hears no encoder cannot tell whether the next lecture has begun.
  enum class Hour : std::uint8_t { kInLecture, kBetweenLectures, kInDoubt, kBeforeItsStart };
  using IsOvertaken = std::function<bool(std::uint64_t line, Duration age)>;

  // `wake` is called when there are lines to take.
  CaptionDesk(const AccessSettings& access, std::function<void()> wake);
  void reload(const AccessSettings& access);
  // What is said between two lectures of a hall is meant for neither class.
  void set_hour(Hour hour) { hour_ = hour; }
  [[nodiscard]] Hour hour() const { return hour_; }
  // Each post is judged by this itself, since the next class may be speaking before anyone sets the hour.
  void set_end(Instant end) { end_ = end; }

  Answer answer(Instant now, const HttpRequest& request);
  Answer answer_again(Instant now, std::uint64_t awaited);
  // The lines that were posted since the last call, with their ids and their ages. It gives up on each post
  // that has not come back and whose last line is overtaken.
  std::vector<wire::CaptionLine> take_lines(Instant now, const IsOvertaken& is_overtaken = {});
  void on_came_back(std::uint64_t line);
  [[nodiscard]] bool is_opened_by(const HttpRequest& request) const;
  [[nodiscard]] std::uint64_t refusals() const;

 private:
  struct Post {
    Instant at;
    std::vector<wire::CaptionLine> untaken;
    bool came_back = false;
    bool is_overtaken = false;
  };

  Answer judge(Instant now, const HttpRequest& request);
  Answer counted(Answer answer);
  [[nodiscard]] std::optional<Answer> check_credential(const HttpRequest& request) const;

  std::atomic<Hour> hour_ = Hour::kInLecture;
  std::atomic<Instant> end_ = kNever;
  mutable std::mutex mutex_;
  std::function<void()> wake_;
  std::string token_;
  bool asks_for_tickets_ = false;
  TokenBucket allowance_;
  std::random_device random_;
  std::map<std::uint64_t, Post> posts_;  // by the id of the last line
  std::vector<std::uint64_t> untaken_;   // those ids, in the order of posting
  std::uint64_t refusals_ = 0;
};

}  // namespace holdfast::inline service
