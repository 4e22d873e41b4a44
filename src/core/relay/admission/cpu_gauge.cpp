#include "core/relay/admission/cpu_gauge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/terms.h"
#include "core/relay/admission/capacity.h"

namespace holdfast::inline core {
namespace {

// In seconds, on one thread of a server of today.
constexpr double kUpkeep = 0.01;      // each second, with one lecture
constexpr double kTrunkCost = 0.004;  // the same for each further one
constexpr double kHandshakeCost = 800e-6;
// Beyond this they take only time that would be idle.
constexpr double kHandshakesShare = 1.0 / 6;
constexpr double kBytesPerMegabit = 125'000;

// A load this light is mostly wake-ups, and says little about the machine.
constexpr double kLightLoad = 0.02;
// Some hosts spend this much of a thread's spare time on waking it. That does not grow with the audience.
constexpr double kMostWaste = 0.1;
// A thread with no time to spare saves work by being late, so it is at least as slow as it seems.
constexpr double kSaturated = 0.95;
// A waiting crowd takes every seat that a lucky moment offers, so the busier the relay, the more slowly
// it gives seats back.
constexpr double kRecoverySeconds = 40;
// A longer sample spans a pause of the whole process, which says nothing of costs.
constexpr double kLongestSampleSeconds = 2;
constexpr double kTellingLoad = 0.4;
constexpr double kFarOff = 1.8;
constexpr double kNearlyFull = 0.9;
// Seats leave room for a figure that is off by more than this.
constexpr double kWaver = 1.1;
// A larger step is taken for another program on the core, and becomes usual only as it lasts.
constexpr double kPassing = 1.5;
constexpr double kLastingSeconds = 30;
constexpr std::uint32_t kLeastStep = 32;
// From one sample to the next.
constexpr double kSteadyAudience = 0.02;
// Of the share of bytes. More than this over the cap is a slide flip, whose bytes are cheaper than a film's.
constexpr double kAboutTheCap = 0.02;

double trunks_work(const CpuSample& sample) {
  return (std::max(sample.trunks, 1U) - 1) * kTrunkCost;
}

}  // namespace

CpuGauge::CpuGauge(const CpuSample& first, double threads, double usual_slowness)
    : threads_(threads),
      last_(first),
      slowness_(usual_slowness),
      usual_slowness_(usual_slowness),
      planned_slowness_(usual_slowness) {
  readings_.fill({.slowness = usual_slowness});
}

void CpuGauge::add(const CpuSample& sample) {
  const double seconds = to_seconds(sample.at - last_.at);
  if (seconds > 0 && seconds < kLongestSampleSeconds) {
    const auto rate = [&](auto total) { return static_cast<double>(sample.*total - last_.*total) / seconds; };
    const Duration worked =
        std::max(sample.at - last_.at - (sample.idle - last_.idle), sample.http_cpu - last_.http_cpu);
    busy_ = std::min(to_seconds(worked) / seconds / sample.core_share, 1.0);
    sent_mbps_ = rate(&CpuSample::sent_bytes) / kBytesPerMegabit;
    const double expected =
        trunks_work(sample) + work((sample.viewers + last_.viewers) / 2.0, rate(&CpuSample::sent_bytes),
                                   rate(&CpuSample::handshakes));
    const double shaking =
        work(0, 0, rate(&CpuSample::handshakes)) * before_passing_.value_or(usual_slowness_);
    pressed_ = std::max(busy_ - std::max(shaking - kHandshakesShare, 0.0), 0.0);
    if (busy_ < calmest_.busy) calmest_ = {busy_, expected};
    // Only what it has never been without, since a flat allowance would hide a slow host on a still screen.
    const double waste =
        std::clamp(calmest_.busy - kUpkeep - readings_.back().slowness * calmest_.work, 0.0, kMostWaste);
    // Seats grow with the threads, so a busy relay would keep some for each if they all had this allowance.
    const double allowance = (kUpkeep + kLightLoad) *
                             std::lerp(1.0, 1 / std::max(threads_, 1.0), std::min(busy_ / kTargetBusy, 1.0));
    const double slowness =
        ((busy_ - waste) / (1 - waste) + kLightLoad * usual_slowness_) / (expected + allowance);
    const double bytes = byte_share(std::max(sample.viewers, 1U), rate(&CpuSample::sent_bytes));
    const double below_cap = 1 - viewer_cost(has_sound()) / seat_cost(stream_cap_mbps(), has_sound()) - bytes;
    const bool is_steady = std::abs(1.0 * sample.viewers - last_.viewers) < kSteadyAudience * sample.viewers;
    if (!is_steady || sample.viewers < kTellingLoad * seats()) {
      bias_.interrupt();
    } else if (below_cap > -kAboutTheCap && busy_ < kSaturated) {
      bias_.add(bytes, slowness);
    }
    learn({pressed_ < kSaturated ? slowness : std::max(slowness, slowness_), std::pow(kUpkeep + expected, 2),
           pressed_ < kSaturated ? std::max(below_cap, 0.0) : 0},
          seconds);
    plan(sample, expected, seconds);
  }
  last_ = sample;
}

// By the median, so that one stall of the host takes no seats away. Each reading weighs as the square of its
// work, so that in a rush the lighter ones before it do not hold it back.
void CpuGauge::learn(Reading reading, double seconds) {
  std::shift_left(readings_.begin(), readings_.end(), 1);
  readings_.back() = reading;
  auto sorted = readings_;
  for (Reading& each : sorted) each.slowness *= bias_.over(each.below_cap);
  std::ranges::sort(sorted, {}, &Reading::slowness);
  double half = 0;
  for (const Reading& each : sorted) half += each.weight / 2;
  const double median =
      std::ranges::find_if(sorted, [&](const Reading& each) { return (half -= each.weight) <= 0; })->slowness;
  // What took the core has gone, which is no lucky moment.
  if (before_passing_ && median < *before_passing_ * kWaver) {
    slowness_ = usual_slowness_ = *std::exchange(before_passing_, std::nullopt);
  }
  const double step = seconds / (seconds + kRecoverySeconds * busy_);
  slowness_ = std::max(median, slowness_ * std::pow(median / slowness_, step));
}

// Readings vary with what is on the screen. So that seats do not, they keep to the gloomiest, and rise only
// when they are needed. Half of the spares need theirs at once if a relay dies, with no time to measure
// again.
void CpuGauge::plan(const CpuSample& sample, double work, double seconds) {
  const std::uint32_t viewers = sample.viewers;
  const double filled = viewers / static_cast<double>(seats());
  const bool are_needed = filled > kTellingLoad &&
                          (viewers + std::max(viewers, sample.connections)) / 2.0 > kNearlyFull * seats();
  // A relay with a few viewers is mostly waking up, which says nothing of a full one.
  const bool is_far_off = viewers >= kLeastStep && slowness_ > usual_slowness_ * kFarOff;
  const bool is_telling = slowness_ * work > kTellingLoad || filled > kTellingLoad || is_far_off;
  const bool is_slower = is_telling && slowness_ > usual_slowness_ * kWaver;
  if (is_slower && slowness_ > usual_slowness_ * kPassing) {
    before_passing_ = before_passing_.value_or(usual_slowness_);
    usual_slowness_ *= std::pow(kPassing, seconds / kLastingSeconds);
  } else if (is_slower || (are_needed && slowness_ < usual_slowness_)) {
    usual_slowness_ = slowness_;
    before_passing_.reset();
  }
  planned_slowness_ = is_slower ? slowness_ : usual_slowness_;
}

double CpuGauge::work(double viewers, double bytes_per_s, double handshakes_per_s) const {
  return (viewers * viewer_cost(last_.has_sound) + bytes_per_s * kByteCost +
          handshakes_per_s * kHandshakeCost) /
         threads_;
}

double CpuGauge::byte_share(double viewers, double bytes_per_s) const {
  return work(0, bytes_per_s, 0) / work(viewers, bytes_per_s, 0);
}

double CpuGauge::stream_cap_mbps() const {
  return last_.stream_cap_mbps > 0 ? last_.stream_cap_mbps : kDefaultMaxMbps;
}

std::uint32_t CpuGauge::seats() const {
  // The viewers of other threads would wait behind this one's, so trunks that feed them keep twice their
  // time.
  const double kept = (last_.feeds_other_threads ? 2 : 1) * trunks_work(last_) * planned_slowness_;
  const double left = std::max(threads_ - kept / kTargetBusy, 0.0);
  return cpu_seats(left, stream_cap_mbps(), last_.has_sound, planned_slowness_);
}

std::uint32_t CpuGauge::seats_lost_to_trunks() const {
  return cpu_seats(threads_, stream_cap_mbps(), last_.has_sound, planned_slowness_) - seats();
}

std::uint32_t CpuGauge::seats_for_now() const {
  return std::max((last_.viewers + seats()) / 2, last_.viewers + kLeastStep);
}

}  // namespace holdfast::inline core
