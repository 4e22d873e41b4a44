#include "core/relay/sections/section_link.h"

#include <utility>

#include "core/fleet/holdings.h"

namespace holdfast::inline core {
namespace {

// About 4 s of the stream wait for a worker, and no more.
constexpr int kMostUnanswered = 40;
constexpr std::size_t kMostUses = 2 * kSessionLease / kReportInterval;

std::vector<SharedFrame> all_frames(const FrameCache& cache) {
  std::vector<SharedFrame> frames(cache.spine().begin(), cache.spine().end());
  frames.insert(frames.end(), cache.inner().begin(), cache.inner().end());
  const SharedFrame& key = cache.newest_key();
  if (key && cache.find_spine(key->header().id) != key) frames.push_back(key);
  return frames;
}

}  // namespace

void SectionLink::on_frame(const SharedFrame& frame) {
  if (!needs_whole_cache_) frames_.push_back(frame);
}

void SectionLink::on_upheaval(Upheaval upheaval) {
  ++upheavals_;
  if (upheaval != Upheaval::kNewEpoch) return;
  frames_.clear();
  last_sound_ = 0;
  requests = {};
}

bool SectionLink::address(TrunkNews& news, const FrameCache& cache) {
  news.frames = std::exchange(frames_, {});
  if (unanswered_ >= kMostUnanswered) {
    needs_whole_cache_ = true;
    return false;
  }
  news.is_afresh = std::exchange(needs_whole_cache_, false);
  if (news.is_afresh) {
    news.frames = all_frames(cache);
    last_sound_ = 0;
    ++upheavals_;
  }
  const auto& sound = cache.sound().by_arrival();
  news.sound.assign(std::ranges::upper_bound(sound, last_sound_, {}, &SoundTrack::Entry::serial),
                    sound.end());
  if (!sound.empty()) last_sound_ = sound.back().serial;
  news.upheavals = upheavals_;
  if (news.wants_answer) ++unanswered_;
  // Releases and handovers rest on what the root has heard of this section.
  for (; !uses_.empty() && uses_.front().reported_at <= news.state.reached_root_at; uses_.pop_front())
    reached_root_at_ = uses_.front().answered_at;
  news.state.reached_root_at = reached_root_at_;
  return true;
}

void SectionLink::hear(SectionAnswer answer) {
  unanswered_ -= answer.questions;
  answer.link.arrived_bytes += answer_.link.arrived_bytes;
  answer_ = std::move(answer);
  if (answer_.upheavals == upheavals_) is_left_out_ = false;
}

bool SectionLink::falls_out(Duration lag_limit) {
  if ((unanswered_ - 1) * kReportInterval <= lag_limit || std::exchange(is_left_out_, true)) return false;
  requests = {};
  return true;
}

std::optional<std::uint32_t> SectionLink::add_holdings(Instant now, const Stream& stream,
                                                       wire::Holdings& sum) {
  if (is_left_out_) return std::nullopt;
  wire::Holdings holdings = answer_.held;
  const Duration age = now - answer_.at;
  const bool trails =
      holdings.slowest != FrameId{} &&
      stream.cache.trail(holdings.slowest, stream.clock.at(now)) > stream.lag_limit + kReportInterval;
  // A parent would leave the whole relay out for these. Its members may be well, so no frame is reported.
  if (answer_.upheavals != upheavals_ || age > kCutOffAfter || trails) {
    sum = merge(std::move(sum), {.abstains = holdings.abstains});
    return std::nullopt;
  }
  holdings.staleness = age;
  sum = merge(std::move(sum), holdings);
  if (uses_.size() == kMostUses) uses_.pop_front();
  uses_.push_back({now, answer_.at});
  return answer_.view;
}

void SectionLink::add_link_sample(LinkGauge::Sample& sum) {
  const LinkGauge::Sample sample = std::exchange(answer_.link, {});
  sum.viewer_queues.insert(sum.viewer_queues.end(), sample.viewer_queues.begin(), sample.viewer_queues.end());
  sum.arrived_bytes += sample.arrived_bytes;
  sum.short_viewers += sample.short_viewers;
  sum.whole_viewers += sample.whole_viewers;
}

}  // namespace holdfast::inline core
