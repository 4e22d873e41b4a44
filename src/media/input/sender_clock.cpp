#include "media/input/sender_clock.h"

#include <algorithm>
#include <utility>

namespace holdfast::inline media {
namespace {

// A sender's clock may be slow by one part in so many.
constexpr int kDrift = 5000;
constexpr Duration kLongestFlowingGap = 1s;
// A sender that starts anew does so at about the same stamp. FFmpeg's is 1.4 s, and most others' zero.
constexpr Duration kSameStart = 3s;
// An opening may begin again from the last key.
constexpr Duration kLongestRepeat = 10s;
constexpr std::size_t kMostOrigins = 4096;

void trim(std::map<Duration, Instant>& origins) {
  if (origins.size() > kMostOrigins) origins.erase(origins.begin());
}

}  // namespace

void SenderClock::open(const Opening& opening) {
  const std::scoped_lock lock(mutex_);
  opening_ = opening;
  if (std::exchange(has_had_goodbye_, false) || opening.begins_live) sender_.reset();
  earliest_origins_.clear();
  latest_origins_.clear();
}

void SenderClock::note_goodbye() {
  const std::scoped_lock lock(mutex_);
  has_had_goodbye_ = true;
}

void SenderClock::on_read(Instant now, Duration stamp, Duration offset, bool is_joint) {
  const std::scoped_lock lock(mutex_);
  const Instant sent = now - opening_.latency;
  const Duration own = stamp - offset;
  if (is_joint || earliest_origins_.empty()) {
    if (!sender_ || own < std::max(sender_->first_stamp + kSameStart, sender_->last_stamp - kLongestRepeat) ||
        sent - own < sender_->least_origin - kLongestRepeat)
      sender_ = Sender{.first_stamp = own, .last_stamp = own};
    offset_ = offset;
    earliest_origins_.erase(earliest_origins_.lower_bound(stamp), earliest_origins_.end());
    earliest_origins_.try_emplace(stamp);
  }
  if (offset != offset_) return;  // this track has yet to reach the joint

  const Duration passed = std::clamp(now - std::exchange(read_at_, now), 0us, kLongestFlowingGap);
  sender_->last_stamp = own;
  sender_->least_origin = std::min(sender_->least_origin, sent - own - passed / kDrift) + passed / kDrift;
  earliest_origins_.rbegin()->second = sender_->least_origin - offset;

  const Instant origin = sent - stamp;
  const auto later = latest_origins_.lower_bound(stamp);
  if (later != latest_origins_.end() && later->second <= origin) return;
  const auto added = latest_origins_.insert_or_assign(later, stamp, origin);
  while (added != latest_origins_.begin() && std::prev(added)->second >= origin)
    latest_origins_.erase(std::prev(added));
  trim(earliest_origins_);
  trim(latest_origins_);
}

std::optional<Made> SenderClock::made(Instant now, Duration stamp, Instant read) {
  const std::scoped_lock lock(mutex_);
  if (earliest_origins_.empty()) return std::nullopt;
  Instant latest = read - opening_.latency;
  if (const auto later = latest_origins_.lower_bound(stamp); later != latest_origins_.end())
    latest = std::min(latest, later->second + stamp);
  auto run = earliest_origins_.upper_bound(stamp);
  if (run != earliest_origins_.begin()) --run;
  const Duration doubt = now < opening_.settles_at ? opening_.doubt : 0s;
  return Made{std::min(run->second + stamp, latest) - doubt, latest};
}

}  // namespace holdfast::inline media
