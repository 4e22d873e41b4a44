#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "core/base/rate.h"
#include "core/base/token_bucket.h"

namespace holdfast::inline core {

// A host's link, as one bucket for all its lectures and threads.
class HostLink {
 public:
  // Less than a switch's queue.
  static constexpr Duration kBurst = 20ms;

  explicit HostLink(double mbps) : bytes_per_second_(0.97 * bytes_per_second_of(mbps)) {}

  [[nodiscard]] double bytes_per_second() const { return bytes_per_second_; }
  // When all that it was given will have left.
  [[nodiscard]] Instant empty_at() const { return empty_at_.load(std::memory_order_relaxed); }

  void occupy(Instant now, Duration span) {
    Instant seen = empty_at();
    while (!empty_at_.compare_exchange_weak(seen, std::max(seen, now) + span, std::memory_order_relaxed))
      continue;
  }

 private:
  double bytes_per_second_;
  std::atomic<Instant> empty_at_{kLongAgo};
};

// What one lecture may send from one thread. It is sure of its own part of the link, and borrows whatever the
// others leave.
class LinkShare {
 public:
  // With no `whole`, it is alone.
  LinkShare(double mbps, std::shared_ptr<HostLink> whole)
      : whole_(whole ? std::move(whole) : std::make_shared<HostLink>(mbps)),
        own_(whole_->bytes_per_second(), whole_->bytes_per_second() * to_seconds(HostLink::kBurst)) {}

  // The parts on a host add up to 1.
  void set_part(Instant now, double part) {
    const double rate = part * whole_->bytes_per_second();
    own_.reshape(now, rate, rate * to_seconds(HostLink::kBurst));
  }

  [[nodiscard]] bool is_open(Instant now) const { return now >= whole_opens_at() || own_.tokens(now) > 0; }
  [[nodiscard]] Instant opens_at() const { return std::min(own_.ready_at(1), whole_opens_at()); }
  [[nodiscard]] Instant empty_at() const { return whole_->empty_at(); }
  // From then on nothing has to wait for the link, and frames that come still find half a burst.
  [[nodiscard]] Instant idle_from() const { return whole_->empty_at() - HostLink::kBurst / 2; }

  void spend(Instant now, double bytes) {
    const bool borrows = own_.tokens(now) <= 0 && now >= whole_opens_at();
    if (!borrows) own_.spend(now, bytes);
    untold_seconds_ += bytes / whole_->bytes_per_second();
    if (untold_seconds_ < to_seconds(kToldAtOnce)) return;
    const Duration span = from_seconds(untold_seconds_);
    whole_->occupy(now, span);
    untold_seconds_ -= to_seconds(span);
  }

 private:
  // So that threads seldom write to the memory that they share.
  static constexpr Duration kToldAtOnce = 100us;

  [[nodiscard]] Instant whole_opens_at() const { return whole_->empty_at() - HostLink::kBurst; }

  std::shared_ptr<HostLink> whole_;
  TokenBucket own_;
  double untold_seconds_ = 0;
};

}  // namespace holdfast::inline core
