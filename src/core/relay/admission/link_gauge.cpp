#include "core/relay/admission/link_gauge.h"

#include <algorithm>
#include <cmath>

#include "core/relay/admission/capacity.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kQueue = 15ms;
// In a row, which outlasts a slide flip and the jitter of a radio.
constexpr std::size_t kJamSamples = 4;
// In a row. A link that all the viewers share looks the same, so a dip of that one must be over by then.
constexpr std::size_t kShortSamples = 35;
// A viewer still counts as short for so many after its link has recovered.
constexpr std::size_t kShortageLag = 15;
// A link that calmly carries this much more than its figure, for longer than a shaper's burst, has recovered.
constexpr double kDisproof = 1.5;
constexpr std::size_t kCalmSamples = 10;
constexpr std::size_t kFewestViewers = 4;
// Seats leave this much of a link free, so one that is no further off changes nothing.
constexpr double kNearlyAsTold = 0.8;
// Only viewers can show that the link is quick again, and each try that fails is a jam for them.
constexpr Duration kBelieved = 60s;
constexpr Duration kDoubling = 15s;
constexpr double kMostDoublings = 16;

bool is_queued(const LinkGauge::Sample& sample) {
  const auto queued =
      std::ranges::count_if(sample.viewer_queues, [](Duration each) { return each > kQueue; });
  return sample.upward_queue > kQueue && sample.viewer_queues.size() >= kFewestViewers &&
         4 * static_cast<std::size_t>(queued) >= 3 * sample.viewer_queues.size();
}

bool is_short(const LinkGauge::Sample& sample) {
  return sample.whole_viewers == 0 && sample.short_viewers >= kFewestViewers &&
         2 * sample.short_viewers >= sample.viewer_queues.size();
}

}  // namespace

LinkGauge::LinkGauge(double told_mbps) : told_mbps_(told_mbps), readings_(kShortSamples) {}

void LinkGauge::add(Instant now, const Sample& sample, double cpu_busy) {
  readings_.push_back({now, static_cast<double>(sample.arrived_bytes)});
  // A thread with no time to spare is as late for everyone as a full link is.
  const bool has_time = cpu_busy < kTargetBusy;
  queued_ = has_time && is_queued(sample) ? queued_ + 1 : 0;
  short_ = has_time && is_short(sample) ? short_ + 1 : 0;
  calm_ = queued_ + short_ == 0 ? calm_ + 1 : 0;
  if (queued_ >= kJamSamples || short_ >= kShortSamples) {
    const double carried =
        queued_ >= kJamSamples ? arrived_mbps(kJamSamples) : arrived_mbps(kShortSamples, kShortageLag);
    if (carried >= kNearlyAsTold * told_mbps_) return;
    may_be_viewers_ = queued_ < kJamSamples && (may_be_viewers_ || !was_full_lately(now));
    viewers_in_jam_ = std::max(was_full_lately(now) ? viewers_in_jam_ : 0, sample.viewer_queues.size());
    carried_mbps_ = carried;
    believed_until_ = now + kBelieved;
  } else if (calm_ >= kCalmSamples && has_recovered(now, sample)) {
    believed_until_ = kLongAgo;
  }
}

// A calm screen proves no rate. But a guess must not turn students away once those who were short are whole.
bool LinkGauge::has_recovered(Instant now, const Sample& sample) const {
  const bool have_most_stayed = 4 * sample.viewer_queues.size() >= 3 * viewers_in_jam_;
  return (may_be_viewers_ && sample.short_viewers == 0 && have_most_stayed) ||
         arrived_mbps(kCalmSamples) > kDisproof * mbps(now).value_or(HUGE_VAL);
}

double LinkGauge::arrived_mbps(std::size_t samples, std::size_t but_newest) const {
  const auto first = readings_.end() - static_cast<std::ptrdiff_t>(samples);
  const auto end = readings_.end() - static_cast<std::ptrdiff_t>(but_newest);
  double bytes = 0;
  for (auto each = first + 1; each != end; ++each) bytes += each->arrived_bytes;
  return bytes * 8 / 1e6 / to_seconds((end - 1)->at - first->at);
}

std::optional<double> LinkGauge::mbps(Instant now) const {
  if (was_full_lately(now)) return carried_mbps_;
  const double doublings = to_seconds(now - believed_until_) / to_seconds(kDoubling);
  if (believed_until_ == kLongAgo || doublings > kMostDoublings) return std::nullopt;
  const double mbps = carried_mbps_ * std::exp2(doublings);
  return mbps < told_mbps_ ? std::optional(mbps) : std::nullopt;
}

}  // namespace holdfast::inline core
