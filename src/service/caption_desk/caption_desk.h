#pragma once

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
    int status = 0;     // 202 until the post has come back from an encoder, and 200 from then on
    std::string error;  // a sentence for the captioner, if it is refused
    std::string id;     // of its last line, for the next post's `after`
  };

  // `wake` is called when there are lines to take.
  CaptionDesk(const AccessSettings& access, std::function<void()> wake);
  void reload(const AccessSettings& access);

  Answer answer(Instant now, const HttpRequest& request);
  // The lines that were posted since the last call, with their ids and their ages.
  std::vector<wire::CaptionLine> take_lines(Instant now);
  void on_came_back(std::uint64_t line);
  [[nodiscard]] std::uint64_t refusals() const;

 private:
  struct Post {
    Instant at;
    bool came_back = false;
  };

  Answer judge(Instant now, const HttpRequest& request);
  [[nodiscard]] std::optional<Answer> check_credential(const HttpRequest& request) const;

  mutable std::mutex mutex_;
  std::function<void()> wake_;
  std::string token_;
  bool asks_for_tickets_ = false;
  TokenBucket allowance_;
  std::random_device random_;
  std::map<std::uint64_t, Post> posts_;  // by the id of the last line
  std::vector<std::pair<Instant, wire::CaptionLine>> untaken_;
  std::uint64_t refusals_ = 0;
};

}  // namespace holdfast::inline service
