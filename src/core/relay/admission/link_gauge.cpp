#include "core/relay/admission/link_gauge.h"

#include <algorithm>
#include <cmath>

#include "core/relay/admission/capacity.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kQueue = 15ms;
// In a row, which outlasts a slide flip and the jitter of a radio.
constexpr std::size_t kJamSamples = 4;
constexpr std::size_t kFewestViewers = 4;
// Seats leave this much of a link free, so one that is no further off changes nothing.
constexpr double kNearlyAsTold = 0.8;
// Only viewers can show that the link is quick again, and each try that fails is a jam for them.
constexpr Duration kBelieved = 60s;
constexpr Duration kDoubling = 15s;
constexpr double kMostDoublings = 16;

bool is_full(const LinkGauge::Sample& sample) {
  const auto queued =
      std::ranges::count_if(sample.viewer_queues, [](Duration each) { return each > kQueue; });
  return sample.upward_queue > kQueue && sample.viewer_queues.size() >= kFewestViewers &&
         4 * static_cast<std::size_t>(queued) >= 3 * sample.viewer_queues.size();
}

}  // namespace

LinkGauge::LinkGauge(double told_mbps) : told_mbps_(told_mbps), jam_(kJamSamples) {}

void LinkGauge::add(Instant now, const Sample& sample, double cpu_busy) {
  // A thread with no time to spare is as late for everyone as a queue is.
  if (cpu_busy < kTargetBusy && is_full(sample)) {
    jam_.push_back({now, static_cast<double>(sample.arrived_bytes)});
  } else {
    jam_.clear();
  }
  if (!jam_.full()) return;
  double bytes = -jam_.front().arrived_bytes;
  for (const Reading& each : jam_) bytes += each.arrived_bytes;
  const double mbps = bytes * 8 / 1e6 / to_seconds(now - jam_.front().at);
  if (mbps >= kNearlyAsTold * told_mbps_) return;
  carried_mbps_ = mbps;
  believed_until_ = now + kBelieved;
}

std::optional<double> LinkGauge::mbps(Instant now) const {
  if (was_full_lately(now)) return carried_mbps_;
  const double doublings = to_seconds(now - believed_until_) / to_seconds(kDoubling);
  if (believed_until_ == kLongAgo || doublings > kMostDoublings) return std::nullopt;
  const double mbps = carried_mbps_ * std::exp2(doublings);
  return mbps < told_mbps_ ? std::optional(mbps) : std::nullopt;
}

}  // namespace holdfast::inline core
