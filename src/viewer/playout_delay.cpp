#include "viewer/playout_delay.h"

#include <algorithm>

namespace holdfast {
namespace {

constexpr double kPercentile = 0.9;
// For its first half minute a viewer may not have seen what its link does to a slide flip.
constexpr double kFirstPercentile = 0.95;
constexpr std::size_t kFirstSamples = 900;
// Slide flips are too rare for a percentile. A frame that is this much later than its time is not yet a
// freeze, so the point moves back until the latest frame of the last minute would have been no later.
constexpr Duration kUnnoticedLateness = 130ms;
constexpr Duration kMostCover = 50ms;
constexpr Duration kCatchUpTail = 600ms;
// The point moves in small steps, so that no step is a freeze.
constexpr Duration kRisePerFrame = 15ms;
constexpr Duration kFallPerFrame = 3ms;

}  // namespace

Duration PlayoutDelay::limit() const {
  return std::min<Duration>(250ms + 2 * round_trip_, 700ms);
}

void PlayoutDelay::expect_loss(double loss) {
  if (count_ > 0) return;
  delay_ = std::min(limit(), round_trip_ + from_seconds(1.5 * std::min(loss, 0.06)));
  for (int copies = 0; copies < 6; ++copies) add(delay_);
}

void PlayoutDelay::on_arrival(Instant now, Duration lateness) {
  if (lateness > limit()) catching_up_until_ = now + kCatchUpTail;
  if (now < catching_up_until_) return;
  earliness_.add(now, -lateness);
  add(lateness);
}

void PlayoutDelay::add(Duration sample) {
  samples_us_[count_++ % samples_us_.size()] = static_cast<std::int32_t>(std::min(sample, limit()).count());
  if (count_ < 32 || count_ % 8 == 0) {
    auto sorted = samples_us_;
    const auto size = static_cast<std::ptrdiff_t>(std::min(count_, sorted.size()));
    const auto rank = static_cast<std::ptrdiff_t>((count_ < kFirstSamples ? kFirstPercentile : kPercentile) *
                                                  static_cast<double>(size));
    std::nth_element(sorted.begin(), sorted.begin() + rank, sorted.begin() + size);
    target_ = Duration{*(sorted.begin() + rank)};
    std::nth_element(sorted.begin(), sorted.begin() + rank / 2, sorted.begin() + rank);
    usual_ = Duration{*(sorted.begin() + rank / 2)};
  }
  const Duration cover = earliness_.empty() ? Duration{} : -earliness_.value() - kUnnoticedLateness;
  const Duration wanted = std::clamp(cover, target_, target_ + kMostCover);
  delay_ = std::clamp<Duration>(wanted, delay_ - kFallPerFrame, delay_ + kRisePerFrame);
}

}  // namespace holdfast
