#pragma once

#include <atomic>
#include <mutex>
#include <stop_token>
#include <utility>

#include "core/base/time.h"

namespace holdfast::inline media {

// Whether a source's input may leave its pictures undecoded, since another encoder shows them. Any thread may
// call.
class Rest {
 public:
  void allow(Instant shown_until) {
    shown_until_ = shown_until;
    is_allowed_ = true;
  }

  void end() {
    if (is_allowed_.exchange(false)) stir();
  }

  // Has all that rest look again whether they may.
  void stir() {
    std::unique_lock lock(mutex_);
    std::stop_source last = std::exchange(stirring_, {});
    lock.unlock();
    last.request_stop();
  }

  [[nodiscard]] std::stop_token next_stir() const {
    const std::scoped_lock lock(mutex_);
    return stirring_.get_token();
  }
  [[nodiscard]] bool is_allowed() const { return is_allowed_; }
  // The class has had the captures up to then.
  [[nodiscard]] Instant shown_until() const { return shown_until_; }

 private:
  mutable std::mutex mutex_;
  std::stop_source stirring_;
  std::atomic<bool> is_allowed_ = false;
  std::atomic<Instant> shown_until_ = kLongAgo;
};

}  // namespace holdfast::inline media
