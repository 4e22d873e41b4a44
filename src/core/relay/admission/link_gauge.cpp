#include "core/relay/admission/link_gauge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/fleet/timing.h"
#include "core/relay/admission/capacity.h"
#include "core/repair/path.h"

namespace holdfast::inline core {
namespace {

// In a row, which outlasts a slide flip and the jitter of a radio.
constexpr std::size_t kJamSamples = 4;
// In a row. A link that all the viewers share looks the same, so a dip of that one must be over by then.
constexpr std::size_t kShortSamples = 35;
// A viewer still counts as short for so many after its link has recovered.
constexpr std::size_t kShortageLag = 15;
// A link that calmly carries this much more than its figure, for longer than a shaper's burst, has recovered.
constexpr double kDisproof = 1.5;
constexpr std::size_t kCalmSamples = 10;
// Of the figure. With any less, the screen may only be still.
constexpr double kMoreThanThen = 1.15;
constexpr std::size_t kFewestViewers = 4;
// Seats leave this much of a link free, so one that is no further off changes nothing.
constexpr double kNearlyAsTold = 0.8;
// Only viewers can show that the link is quick again, and each try that fails is a jam for them. So the
// figure is then believed for longer, up to three days.
constexpr Duration kBelieved = 60s;
constexpr double kLongerBy = 4;
constexpr std::uint32_t kMostFailedTries = 6;
constexpr Duration kDoubling = 15s;
constexpr double kMostDoublings = 16;
// A newcomer's first picture, and the time that it takes to tell whether that viewer is whole.
constexpr Duration kTrialTakes = 3s;
constexpr std::size_t kServedSamples = 28;
// Fewer may well be early students who each have a poor link.
constexpr std::size_t kTellingAudience = 16;
// A thread works in rounds, so it is always a little late.
constexpr Duration kUsualLateness = 5ms;
// Its sending, its reading and whatever else on the host handles a packet may each be as late.
constexpr int kWaitsOnTheHost = 3;
// Viewers may go short for this alone.
constexpr Duration kTellingLateness = 50ms;

bool is_queued(const LinkGauge::Sample& sample, Duration lateness) {
  const auto is_long = [&](Duration queue) { return queue > kTellingQueue + kWaitsOnTheHost * lateness; };
  const auto queued = std::ranges::count_if(sample.viewer_queues, is_long);
  return is_long(sample.upward_queue) && sample.viewer_queues.size() >= kFewestViewers &&
         4 * static_cast<std::size_t>(queued) >= 3 * sample.viewer_queues.size();
}

bool is_short(const LinkGauge::Sample& sample) {
  return sample.whole_viewers == 0 && sample.short_viewers >= kFewestViewers &&
         2 * sample.short_viewers >= sample.viewer_queues.size();
}

}  // namespace

LinkGauge::LinkGauge(double told_mbps) : told_mbps_(told_mbps), readings_(kShortSamples) {}

void LinkGauge::add(Instant now, const Sample& sample, double cpu_busy, const void* lecture) {
  gathered_.upward_queue = std::max(gathered_.upward_queue, sample.upward_queue);
  gathered_.viewer_queues.insert(gathered_.viewer_queues.end(), sample.viewer_queues.begin(),
                                 sample.viewer_queues.end());
  gathered_.arrived_bytes += sample.arrived_bytes;
  gathered_.short_viewers += sample.short_viewers;
  gathered_.whole_viewers += sample.whole_viewers;
  if (readings_.empty() || now - readings_.back().at > 2 * kReportInterval) pacer_ = lecture;
  if (lecture == pacer_) judge(now, std::exchange(gathered_, {}), cpu_busy);
}

void LinkGauge::on_late(Duration by) {
  lateness_ = std::max(lateness_, by - kUsualLateness);
}

void LinkGauge::judge(Instant now, const Sample& sample, double cpu_busy) {
  readings_.push_back({now, static_cast<double>(sample.arrived_bytes)});
  // A thread with no time to spare is as late for everyone as a full link is.
  const bool has_time = cpu_busy < kTargetBusy;
  queued_ = has_time && is_queued(sample, lateness_) ? queued_ + 1 : 0;
  short_ = has_time && lateness_ < kTellingLateness && is_short(sample) ? short_ + 1 : 0;
  lateness_ -= lateness_ / 8;
  calm_ = queued_ + short_ == 0 ? calm_ + 1 : 0;
  const bool are_served = sample.short_viewers * 8 <= sample.viewer_queues.size() &&
                          (sample.whole_viewers > 0 || sample.viewer_queues.size() < kFewestViewers);
  served_ = calm_ > 0 && are_served ? served_ + 1 : 0;
  if (queued_ >= kJamSamples || short_ >= kShortSamples) {
    const double carried =
        queued_ >= kJamSamples ? arrived_mbps(kJamSamples) : arrived_mbps(kShortSamples, kShortageLag);
    if (carried < kNearlyAsTold * told_mbps_) note_full(now, carried, sample.viewer_queues.size());
  } else if (queued_ > 0 && is_trying(now) && arrived_mbps(kJamSamples) < kDisproof * figure_.mbps) {
    // The first queue is enough where one was expected, and it comes with a large frame, before any jam.
    note_full(now, figure_.mbps, sample.viewer_queues.size());
  } else if (calm_ >= kCalmSamples && (has_recovered(now, sample) || may_have_passed(now, sample))) {
    if (figure_.full_at != kLongAgo) passed_ = {now, now < passed_.at + kBelieved ? passed_.times + 1 : 1};
    figure_ = {};
    trial_ = {};
  }
}

// It serves the same viewers with no queue, and carries more than it then did. If the squeeze is not over
// after all, the next calm must be longer.
bool LinkGauge::may_have_passed(Instant now, const Sample& sample) const {
  const int times = now < passed_.at + kBelieved ? passed_.times : 0;
  return figure_.failed_tries == 0 && was_full_lately(now) && have_most_stayed(sample) &&
         static_cast<double>(served_) >= kCalmSamples * std::pow(kLongerBy, times) &&
         arrived_mbps(kCalmSamples) > kMoreThanThen * figure_.mbps;
}

bool LinkGauge::have_most_stayed(const Sample& sample) const {
  return 4 * sample.viewer_queues.size() >= 3 * figure_.viewers;
}

bool LinkGauge::try_one_more(Instant now, std::size_t viewers) {
  // A still screen is calm on any link.
  const bool is_served =
      served_ >= kServedSamples && arrived_mbps(kServedSamples) > kNearlyAsTold * figure_.mbps;
  if (!figure_.may_be_viewers && !is_served) return false;
  if (viewers < trial_.viewers && (figure_.may_be_viewers || figure_.full_at < trial_.at)) return true;
  const bool has_failed = trial_.at != kLongAgo && figure_.full_at > trial_.at;
  const int failures = std::min(trial_.failures + (has_failed ? 1 : 0), static_cast<int>(kMostDoublings));
  if (now < trial_.at + kTrialTakes * (has_failed ? 1 << failures : 1)) return false;
  const std::size_t more = viewers + std::max(kFewestViewers, has_failed ? 0 : viewers / 4);
  trial_ = {now, figure_.may_be_viewers ? std::max(more, kTellingAudience) : more, failures};
  return true;
}

void LinkGauge::note_full(Instant now, double carried_mbps, std::size_t viewers) {
  const bool goes_on = was_full_lately(now);
  const bool is_as_before =
      std::max(carried_mbps, figure_.mbps) < kDisproof * std::min(carried_mbps, figure_.mbps);
  const std::uint32_t tries = goes_on ? figure_.failed_tries : is_as_before ? figure_.failed_tries + 1 : 0;
  figure_ = {.mbps = carried_mbps,
             .full_at = now,
             .failed_tries = tries,
             .may_be_viewers =
                 short_ >= kShortSamples && queued_ < kJamSamples && (figure_.may_be_viewers || !goes_on),
             .viewers = std::max(goes_on ? figure_.viewers : 0, viewers)};
}

bool LinkGauge::is_trying(Instant now) const {
  return readings_.size() >= kJamSamples && mbps(now).value_or(0) > figure_.mbps;
}

bool LinkGauge::was_full_lately(Instant now) const {
  return now < figure_.full_at + kBelieved;
}

// A calm screen proves no rate. But a guess must not turn students away once those who were short are whole.
bool LinkGauge::has_recovered(Instant now, const Sample& sample) const {
  const bool is_one_whole_among_as_many =
      sample.whole_viewers > 0 && sample.viewer_queues.size() > figure_.viewers;
  return (figure_.may_be_viewers &&
          ((sample.short_viewers == 0 && have_most_stayed(sample)) || is_one_whole_among_as_many)) ||
         arrived_mbps(kCalmSamples) > kDisproof * mbps(now).value_or(figure_.mbps);
}

double LinkGauge::arrived_mbps(std::size_t samples, std::size_t but_newest) const {
  const auto first = readings_.end() - static_cast<std::ptrdiff_t>(samples);
  const auto end = readings_.end() - static_cast<std::ptrdiff_t>(but_newest);
  double bytes = 0;
  for (auto each = first + 1; each != end; ++each) bytes += each->arrived_bytes;
  return bytes * 8 / 1e6 / to_seconds((end - 1)->at - first->at);
}

std::optional<double> LinkGauge::mbps(Instant now) const {
  if (figure_.full_at == kLongAgo) return std::nullopt;
  const double believed =
      to_seconds(kBelieved) * std::pow(kLongerBy, std::min(figure_.failed_tries, kMostFailedTries));
  const double doublings = (to_seconds(now - figure_.full_at) - believed) / to_seconds(kDoubling);
  if (doublings > kMostDoublings) return std::nullopt;
  const double mbps = figure_.mbps * std::exp2(std::max(doublings, 0.0));
  return mbps < told_mbps_ ? std::optional(mbps) : std::nullopt;
}

}  // namespace holdfast::inline core
