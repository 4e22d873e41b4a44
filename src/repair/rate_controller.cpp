#include "repair/rate_controller.h"

#include <utility>

#include "base/knob.h"

namespace holdfast {
namespace {

constexpr Duration kInterval = 40ms;
constexpr Duration kShortQueue = 15ms;
constexpr Duration kLongQueue = 30ms;
constexpr Duration kDrainTime = 300ms;
constexpr double kPacketBytes = 1200;

}  // namespace

void RateController::add(Instant now, const Delivery& delivery, double random_loss) {
  const Duration delay = delivery.newest_arrived_at - delivery.newest_sent_at.time_since_epoch();
  least_delay_.add(now, delay);
  interval_.least_queue = std::min(interval_.least_queue, delay - least_delay_.value());
  interval_.arrived_bytes += static_cast<double>(delivery.arrived_bytes);
  interval_.lost_bytes += static_cast<double>(delivery.lost_bytes);
  const Duration arriving = delivery.newest_arrived_at - interval_.arrived_from;
  const bool has_few_packets = interval_.arrived_bytes < KNOB(FEW, 2) * kPacketBytes;
  if (arriving < (has_few_packets ? 4 * kInterval : kInterval)) return;

  // Packets sent before the last cut say nothing about the present rate.
  if (interval_.sent_from > cut_at_) {
    const Duration sending = std::max<Duration>(delivery.newest_sent_at - interval_.sent_from, 1ms);
    const double offered = (interval_.arrived_bytes + interval_.lost_bytes) / to_seconds(sending);
    const Measure measure{
        .offered = offered,
        .carried = interval_.arrived_bytes / to_seconds(arriving) / (1 - std::min(random_loss, calm_loss_)),
        .queue = interval_.least_queue,
        .length = std::min(arriving, 8 * kInterval),
        .in_full_use = offered > 0.7 * rate_};
    const bool is_lossy = loses_too_much(measure);

    if (queue_grows(measure) || is_lossy) {
      cut(now, measure);
    } else if (queue_evidence_ == 0 && lossy_intervals_ == 0) {
      raise(now, measure);
    }
  }
  interval_ = {.sent_from = delivery.newest_sent_at, .arrived_from = delivery.newest_arrived_at};
}

// Jitter looks like a queue for about 100 ms, so a sender that is not pushing waits longer than that.
bool RateController::queue_grows(const Measure& measure) {
  standing_queue_ = std::min(standing_queue_, measure.queue);
  if (measure.queue <=
      std::max<Duration>(kLongQueue,
                         standing_queue_ + std::max(from_seconds(KNOB(STEP, 0.02)), standing_queue_ / 2))) {
    queue_evidence_ = 0;
    return false;
  }
  queue_evidence_ += measure.in_full_use || measure.carried < 0.85 * measure.offered ? 3 : 1;
  return queue_evidence_ >= 6;
}

bool RateController::loses_too_much(const Measure& measure) {
  const double total = interval_.arrived_bytes + interval_.lost_bytes;
  // A policer shows no queue. A radio's burst of loss is as heavy, but lasts three intervals at most.
  lossy_intervals_ = interval_.lost_bytes > KNOB(HEAVY, 0.2) * total ? lossy_intervals_ + 1 : 0;
  if (measure.queue < kShortQueue) {
    calm_loss_ += (std::min(interval_.lost_bytes / total, 0.2) - calm_loss_) *
                  std::min(0.1, total / (300 * kPacketBytes));
    excess_lost_bytes_ /= 2;
  } else if (standing_queue_ > kShortQueue) {
    excess_lost_bytes_ =
        std::max(0.0, excess_lost_bytes_ + interval_.lost_bytes - KNOB(CALM, 2) * calm_loss_ * total);
  }
  lasting_loss_ += (std::min(interval_.lost_bytes / total, 0.4) - lasting_loss_) *
                   std::min(0.04, total / (KNOB(LASTPK, 200) * kPacketBytes));
  return lossy_intervals_ >= 5 ||
         lasting_loss_ > (measure.in_full_use ? KNOB(LASTING, 0.125) : KNOB(LASTING2, 0.15)) ||
         excess_lost_bytes_ > 1.5 * kPacketBytes;
}

// It first goes lower still, for long enough to empty the queue if the queue is its own.
void RateController::cut(Instant now, const Measure& measure) {
  const bool is_overloaded = measure.carried < 0.6 * measure.offered && now - cut_at_ < 1s;
  const double least = (is_overloaded         ? KNOB(OVER, 0.35)
                        : measure.in_full_use ? KNOB(LEAST, 0.7)
                                              : 0.5) *
                       rate_;
  resume_rate_ = std::max(limits_.floor, std::clamp(0.9 * measure.carried, least, KNOB(CUT, 0.85) * rate_));
  const bool is_under_limit = resume_rate_ <= measure.carried;
  const double depth = is_under_limit ? std::min(0.5, to_seconds(measure.queue) / to_seconds(kDrainTime)) : 0;
  rate_ = std::max(limits_.floor, resume_rate_ * (1 - depth));
  cut_at_ = now;
  // Until the rate is down to what the link carries, the queue has not been answered.
  if (is_under_limit) standing_queue_ = measure.queue;
  queue_evidence_ = std::min(queue_evidence_, 3);
  lossy_intervals_ = std::min(lossy_intervals_, 3);
  excess_lost_bytes_ = 0;
  lasting_loss_ = std::min(lasting_loss_, KNOB(RESET, 0.09));
}

// Near a known limit the steps are equal for all, which is what makes shares converge.
void RateController::raise(Instant now, const Measure& measure) {
  const bool is_calm = measure.queue < from_seconds(KNOB(CALMQ, 0.015));
  if (!is_calm && now - cut_at_ < kDrainTime + 2 * measure.queue) return;
  rate_ = std::max(rate_, std::exchange(resume_rate_, 0));

  if (is_calm && now - cut_at_ > 1s) {
    if (measure.in_full_use) {
      rate_ = std::min(limits_.ceiling, rate_ * 1.25);
    } else if (rate_ < limits_.initial) {
      rate_ *= 1 + KNOB(IDLEUP, 1) * to_seconds(measure.length);
    }
  } else if (measure.in_full_use) {
    rate_ = std::min(limits_.ceiling,
                     rate_ + to_seconds(measure.length) *
                                 std::min(KNOB(AIMAX, 1.2) * rate_, KNOB(AI, 75000) + 0.12 * rate_));
  }
}

}  // namespace holdfast
