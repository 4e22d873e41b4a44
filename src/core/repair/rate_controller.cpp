#include "core/repair/rate_controller.h"

#include <utility>

#include "core/repair/path.h"

namespace holdfast::inline core {
namespace {

constexpr double kPacketBytes = 1200;
constexpr Duration kInterval = 40ms;
constexpr Duration kUsualBurst = 5ms;
constexpr Duration kProvingBurst = 20ms;

constexpr Duration kLongQueue = 30ms;
constexpr Duration kQueueStep = 20ms;  // growth that earns another cut
constexpr Duration kClearFall = 12ms;  // in one interval
constexpr Duration kDrainTime = 300ms;
constexpr int kEnoughEvidence = 6;  // intervals; one in which a pushing sender's queue rises counts as three

// Links are promised up to 8% loss, and an average over 200 packets strays from that.
constexpr double kMostRandomLoss = 0.1;
constexpr double kTooMuchLossWhenPushing = 0.125;
constexpr double kTooMuchLoss = 0.15;
constexpr double kHeavyLoss = 0.3;

constexpr double kEqualStep = 100'000;  // bytes a second, each second
constexpr double kIdleGrowth = 1.5;     // of the rate, each second

// Of what the link carries. In a queue that overflows, a flow's share follows what it sends.
constexpr double kMostPush = 3;
// Of the need. A shared radio or a policer is quick for one burst and no more, so a proof earns only this.
constexpr double kMostProven = 4;
// Behind a policer any packet proves a high speed, which would undo each cut at once.
constexpr Duration kPolicedRest = 200ms;

constexpr double kFastLink = 10e6 / 8;
constexpr Duration kRestAfterCut = 10s;

constexpr Duration kCongestionMemory = 4s;
constexpr Duration kLullInterval = 3s;
constexpr Duration kLull = 200ms;

}  // namespace

void RateController::add(Instant now, const Delivery& delivery, double random_loss) {
  const Duration delay = delivery.newest_arrived_at - delivery.newest_sent_at.time_since_epoch();
  least_delay_.add(now, delay);
  // The one-way delay is free of the uplink's jitter, and the round trip of the two clocks' drift.
  least_round_trip_.add(now, delivery.round_trip);
  const Duration queue =
      std::min(delay - least_delay_.value(), delivery.round_trip - least_round_trip_.value());
  queue_ = queue;
  backward_queue_ = delivery.round_trip - least_round_trip_.value() - queue;
  // A latecomer to a queue that never empties takes it for the path's own delay, and crowds the others out.
  // So all who have met congestion lately hold back at the same moment, and everyone sees the empty link.
  const bool is_congested = cuts_in_a_row_ >= 3 && now - cut_at_ < kCongestionMemory;
  const Duration phase = delivery.fleet_time % kLullInterval;
  in_lull_ = is_congested && phase < kLull && queue >= kTellingQueue;
  overflow_.add(queue, static_cast<double>(delivery.arrived_bytes) / kPacketBytes,
                static_cast<double>(delivery.lost_bytes) / kPacketBytes);
  interval_.least_queue = std::min(interval_.least_queue, queue);
  // However quick the path, a burst spends its size over the link's rate on the wire.
  if (delivery.newest_sent_at > cut_at_ + (is_congested && !cut_for_queue_ ? kPolicedRest : Duration{}))
    proven_ = std::max(proven_, static_cast<double>(delivery.burst_bytes) / to_seconds(queue + 1ms));
  set_need(need_);
  interval_.arrived_bytes += static_cast<double>(delivery.arrived_bytes);
  interval_.lost_bytes += static_cast<double>(delivery.lost_bytes);
  const Duration arriving = delivery.newest_arrived_at - interval_.arrived_from;
  const bool has_few_packets = interval_.arrived_bytes < 2 * kPacketBytes;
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
    usual_offered_ += (offered - usual_offered_) / 8;
    const bool is_lossy = loses_too_much(measure);

    if (queue_grows(measure) || is_lossy) {
      cut(now, measure);
    } else if (queue_evidence_ == 0 && lossy_intervals_ < 2 && !(is_congested && phase < 2 * kLull)) {
      raise(now, measure);
    }
    if (measure.in_full_use) carried_ = measure.carried;
    set_need(need_);
    previous_queue_ = measure.queue;
  }
  interval_ = {.sent_from = delivery.newest_sent_at, .arrived_from = delivery.newest_arrived_at};
}

void RateController::set_need(double bytes_per_second) {
  need_ = std::min(bytes_per_second, limits_.usual);
  rate_ = std::max({rate_, std::min(need_, kMostPush * carried_),
                    std::min({kMostProven * need_, proven_, limits_.usual})});
}

Duration RateController::queue_before(std::size_t burst_bytes) const {
  return std::max(queue_ - from_seconds(static_cast<double>(burst_bytes) / std::max(proven_, kFastLink)), {});
}

bool RateController::is_fast(Instant now) const {
  return proven_ >= std::max(kFastLink, kMostPush * usual_offered_) && pace() >= limits_.usual &&
         now - cut_at_ > kRestAfterCut;
}

// A long burst proves more of a link's speed than jitter can hide, but only a link with a queue can take one.
double RateController::burst_bytes() const {
  return pace() * to_seconds(cut_for_queue_ ? kProvingBurst : kUsualBurst);
}

// Jitter looks like a queue for about 100 ms, so a sender that is not pushing waits longer than that.
bool RateController::queue_grows(const Measure& measure) {
  standing_queue_ = std::min(standing_queue_, measure.queue);
  if (measure.queue <=
      std::max<Duration>(kLongQueue, standing_queue_ + std::max(kQueueStep, standing_queue_ / 2))) {
    queue_evidence_ = 0;
    return false;
  }
  if (measure.queue < previous_queue_ - kClearFall) return false;
  const bool is_pushing = measure.in_full_use || measure.carried < 0.85 * measure.offered;
  const bool still_rises = measure.queue > previous_queue_ + 1ms;
  queue_evidence_ += is_pushing && still_rises ? 3 : 1;
  return queue_evidence_ >= kEnoughEvidence;
}

bool RateController::loses_too_much(const Measure& measure) {
  const double total = interval_.arrived_bytes + interval_.lost_bytes;
  // A policer shows no queue. A radio's burst of loss is as heavy, but lasts three intervals at most.
  lossy_intervals_ = interval_.lost_bytes > kHeavyLoss * total ? lossy_intervals_ + 1 : 0;
  // At a standing queue, loss beyond what the link has when calm is overflow, as TCP would take it.
  if (measure.queue < kTellingQueue) {
    calm_loss_ += (std::min(interval_.lost_bytes / total, 0.2) - calm_loss_) *
                  std::min(0.1, total / (300 * kPacketBytes));
    excess_lost_bytes_ /= 2;
  } else if (standing_queue_ > kTellingQueue && previous_queue_ > kTellingQueue) {
    excess_lost_bytes_ = std::max(0.0, excess_lost_bytes_ + interval_.lost_bytes - 1.5 * calm_loss_ * total);
  }
  lasting_loss_ += (std::min(interval_.lost_bytes / total, 0.4) - lasting_loss_) *
                   std::min(0.04, total / (200 * kPacketBytes));
  return lossy_intervals_ >= kEnoughEvidence ||
         lasting_loss_ > (measure.in_full_use ? kTooMuchLossWhenPushing : kTooMuchLoss) ||
         excess_lost_bytes_ > 1.5 * kPacketBytes;
}

// It first goes lower still, for long enough to take back what the queue has grown by.
void RateController::cut(Instant now, const Measure& measure) {
  cut_for_queue_ = measure.queue > kTellingQueue;
  const bool is_overloaded = measure.carried < 0.6 * measure.offered && now - cut_at_ < 1s;
  const double least = (measure.in_full_use && !is_overloaded ? 0.7 : 0.5) * rate_;
  resume_rate_ = std::max(limits_.floor, std::clamp(0.9 * measure.carried, least, 0.85 * rate_));
  const bool is_under_limit = resume_rate_ <= measure.carried;
  const double growth = to_seconds(measure.queue - standing_queue_);
  const double depth = is_under_limit ? std::clamp(growth / to_seconds(kDrainTime), 0.0, 0.5) : 0;
  rate_ = std::max(limits_.floor, resume_rate_ * (1 - depth));
  cuts_in_a_row_ = now - cut_at_ < kCongestionMemory ? cuts_in_a_row_ + 1 : 1;
  cut_at_ = now;
  proven_ = 0;
  // Until the rate is down to what the link carries, the queue has not been answered.
  if (is_under_limit) standing_queue_ = measure.queue;
  queue_evidence_ = std::min(queue_evidence_, kEnoughEvidence / 2);
  lossy_intervals_ = std::min(lossy_intervals_, kEnoughEvidence / 2);
  excess_lost_bytes_ = 0;
  lasting_loss_ = std::min(lasting_loss_, 0.11);
}

// Near a known limit the steps are nearly equal for all, which is what makes shares converge.
void RateController::raise(Instant now, const Measure& measure) {
  const bool is_calm = measure.queue < kTellingQueue;
  if (!is_calm && now - cut_at_ < kDrainTime) return;
  rate_ = std::max(rate_, std::exchange(resume_rate_, 0));

  if (is_calm && now - cut_at_ > 1s && lasting_loss_ < kMostRandomLoss) {
    // One large frame offers more than any link carries, so past the usual rate only what arrived counts.
    const double used = rate_ < limits_.usual ? measure.offered : std::min(measure.offered, measure.carried);
    if (used > 0.85 * rate_) {
      rate_ = std::min(limits_.ceiling, rate_ * 1.25);
    } else if (rate_ < limits_.usual) {
      rate_ *= 1 + kIdleGrowth * to_seconds(measure.length);
    }
  } else if (measure.in_full_use) {
    const double step = std::min(0.85 * kEqualStep + 0.3 * rate_, kEqualStep + 0.12 * rate_);
    rate_ = std::min(limits_.ceiling, rate_ + to_seconds(measure.length) * step);
  }
}

}  // namespace holdfast::inline core
