#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "core/base/token_bucket.h"
#include "core/fleet/placement.h"

namespace holdfast::inline core {

// A queue that goes on growing past any switch's. Many lectures may share the card that has it, so each must
// come down to its own part, however small. Left alone, it would soon outlast the sessions' leases.
class DeepQueue {
 public:
  static constexpr Duration kLeast = 80ms;

  // Gives the rate at which it would drain, each time that it is found to have grown.
  std::optional<double> add(Instant now, Duration queue, std::size_t arrived_bytes) {
    arrived_bytes_ += static_cast<double>(arrived_bytes);
    if (now < judged_at_ + kSpan) return std::nullopt;
    const double carried =
        std::exchange(arrived_bytes_, 0) / to_seconds(now - std::exchange(judged_at_, now));
    // A longer route, or a child that stood still, is one step.
    const Duration before = std::exchange(queue_, queue);
    if (before < kLeast || queue < before + kGrowth) return std::nullopt;
    return kDraining * carried;
  }

 private:
  static constexpr Duration kSpan = 150ms;
  static constexpr Duration kGrowth = 10ms;
  static constexpr double kDraining = 0.7;

  Instant judged_at_ = kLongAgo;
  Duration queue_{};
  double arrived_bytes_ = 0;
};

// Keeps what a parent sends to all its children within its own link. No one child's controller can: each sees
// a small part of a burst, and would answer the loss with more pieces.
class EgressPace {
 public:
  void update(Instant now, const ChildList& children, double stream_mbps) {
    if (now < next_update_at_ || children.empty()) return;
    const double seconds = to_seconds(now - std::exchange(next_update_at_, now + kInterval) + kInterval);
    std::vector<Duration> queues;
    Sender::Outcomes sum;
    for (const auto& child : children) {
      const Sender::Outcomes its = child->take_outcomes();
      sum.arrived_bytes += its.arrived_bytes;
      sum.lost_bytes += its.lost_bytes;
      queues.push_back(child->outward_queue());
    }
    // A queue on the way to most children is the parent's own. One that neither grows nor overflows is a
    // longer route.
    const auto middle = queues.begin() + static_cast<std::ptrdiff_t>((queues.size() - 1) / 2);
    std::ranges::nth_element(queues, middle);
    const bool grows = *middle > std::exchange(queue_, *middle) + 2ms;
    const double carried = static_cast<double>(sum.arrived_bytes) / seconds;
    if (const std::optional<double> drains = deep_queue_.add(now, queue_, sum.arrived_bytes)) {
      rate_ = std::max(bytes_per_second_of(stream_mbps), std::min(*drains, rate_));
    } else if (queue_ > kLongQueue && (grows || 10 * sum.lost_bytes > sum.arrived_bytes)) {
      rate_ = std::max(std::min(kFloor, rate_), std::clamp(0.9 * carried, 0.5 * rate_, 0.9 * rate_));
    } else if (queue_ < kShortQueue ? spent_ > 0.5 * rate_ * seconds || rate_ < kFloor
                                    : rate_ < kFloor && queue_ < DeepQueue::kLeast / 2) {
      rate_ *= 1.05;
    } else if (queue_ < kShortQueue && rate_ < kInitial) {
      rate_ *= 1.005;
    }
    spent_ = 0;
    bucket_.reshape(now, rate_, rate_ * kBurstSeconds);
  }

  void set_share(Instant now, double rate, double burst) {
    if (!share_) share_.emplace(rate, burst);
    share_->reshape(now, rate, burst);
  }

  [[nodiscard]] bool has_room(Instant now) const {
    return bucket_.tokens(now) > 0 && (!share_ || share_->tokens(now) > 0);
  }
  // With enough for several bursts, so that a full link does not wake the parent for each.
  [[nodiscard]] Instant ready_at() const {
    return std::max(bucket_.ready_at(rate_ * kBurstSeconds / 4), share_ ? share_->ready_at(1) : kLongAgo);
  }

  void spend(Instant now, std::uint64_t bytes) {
    bucket_.spend(now, static_cast<double>(bytes));
    if (share_) share_->spend(now, static_cast<double>(bytes));
    spent_ += static_cast<double>(bytes);
  }

 private:
  static constexpr Duration kInterval = 50ms;
  static constexpr Duration kShortQueue = 8ms;
  static constexpr Duration kLongQueue = 15ms;
  static constexpr double kFloor = 24e6 / 8;  // bytes a second
  static constexpr double kInitial = 800e6 / 8;
  static constexpr double kBurstSeconds = 0.008;

  double rate_ = kInitial;
  TokenBucket bucket_{rate_, rate_* kBurstSeconds};
  std::optional<TokenBucket> share_;  // what a relay's viewers leave of its link
  DeepQueue deep_queue_;
  double spent_ = 0;
  Duration queue_{};
  Instant next_update_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
