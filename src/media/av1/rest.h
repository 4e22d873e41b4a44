#pragma once

#include <mutex>
#include <optional>
#include <stop_token>
#include <utility>

#include "core/base/time.h"

namespace holdfast::inline media {

// Whether a source's input may leave its pictures undecoded, since another encoder shows them. Any thread may
// call.
class Rest {
 public:
  void allow(Instant shown_until) {
    const std::scoped_lock lock(mutex_);
    shown_until_ = shown_until;
    if (!spell_) spell_.emplace();
  }

  void end() {
    std::unique_lock lock(mutex_);
    std::optional<std::stop_source> spell = std::exchange(spell_, std::nullopt);
    lock.unlock();
    if (spell) spell->request_stop();
  }

  // If it may, what tells when that ends.
  [[nodiscard]] std::optional<std::stop_token> leave() const {
    const std::scoped_lock lock(mutex_);
    return spell_ ? std::optional(spell_->get_token()) : std::nullopt;
  }

  // The class has had the captures up to then.
  [[nodiscard]] Instant shown_until() const {
    const std::scoped_lock lock(mutex_);
    return shown_until_;
  }

 private:
  mutable std::mutex mutex_;
  std::optional<std::stop_source> spell_;
  Instant shown_until_ = kLongAgo;
};

}  // namespace holdfast::inline media
