#include "repair/rate_controller.h"

#include <cmath>

#include "base/knob.h"

namespace holdfast {
namespace {

constexpr double kFloor = 12'500;  // bytes a second
constexpr Duration kInterval = 40ms;
constexpr Duration kShortQueue = 15ms;
constexpr Duration kLongQueue = 30ms;

}  // namespace

void RateController::add(Instant now, const Delivery& delivery, double random_loss) {
  const Duration delay = delivery.newest_arrived_at - delivery.newest_sent_at.time_since_epoch();
  least_delay_.add(now, delay);
  const Duration queue = delay - least_delay_.value();

  interval_.arrived_bytes += static_cast<double>(delivery.arrived_bytes);
  interval_.lost_bytes += static_cast<double>(delivery.lost_bytes);
  interval_.least_queue = std::min(interval_.least_queue, queue);
  if (delivery.newest_arrived_at - interval_.arrived_from < kInterval) return;
  // Packets sent before the last cut say nothing about the present rate.
  if (interval_.sent_from > cut_at_) judge(now, delivery, queue, random_loss);
  interval_ = {.sent_from = delivery.newest_sent_at, .arrived_from = delivery.newest_arrived_at};
}

void RateController::judge(Instant now, const Delivery& last, Duration queue, double random_loss) {
  const double total = interval_.arrived_bytes + interval_.lost_bytes;
  const double offered =
      total / to_seconds(std::max<Duration>(last.newest_sent_at - interval_.sent_from, 1ms));
  const double carried = interval_.arrived_bytes /
                         to_seconds(last.newest_arrived_at - interval_.arrived_from) / (1 - random_loss);
  const bool in_full_use = offered > 0.7 * rate_;

  // A step of jitter spoils one interval, and a radio's burst of loss up to three.
  const bool choked = interval_.least_queue > kLongQueue && (carried < 0.9 * offered || in_full_use);
  choked_intervals_ = choked ? choked_intervals_ + 1 : 0;
  const bool lossy = interval_.lost_bytes > 0.2 * total;
  lossy_intervals_ = lossy ? lossy_intervals_ + 1 : 0;

  if (choked_intervals_ >= 2 || lossy_intervals_ >= 5) {
    rate_ = std::max(kFloor, std::clamp(0.9 * carried, 0.5 * rate_, 0.95 * rate_));
    cut_at_ = now;
    choked_intervals_ = std::min(choked_intervals_, 1);
    lossy_intervals_ = std::min(lossy_intervals_, 3);
  } else if (in_full_use && queue < kShortQueue && !lossy) {
    rate_ = std::min(ceiling_, rate_ * KNOB(RATEUP, 1.25));
  }
}

}  // namespace holdfast
