#include "media/av1/live_step.h"

#include <ranges>

namespace holdfast::inline media {
namespace {

constexpr Duration kFarthestApart = 30s;
constexpr Duration kMarkSpacing = 2s;
constexpr Duration kLeaderSilence = 1s;
constexpr Duration kUnnoticedLag = 200ms;
constexpr std::size_t kMostPackets = 1 << 15;

}  // namespace

void LiveStep::forget() {
  const std::scoped_lock lock(mutex_);
  read_.clear();
  sightings_.clear();
  origin_ = leaders_origin_ = std::nullopt;
}

void LiveStep::on_read(std::uint32_t print, Duration stamp) {
  const std::scoped_lock lock(mutex_);
  if (read_.size() == kMostPackets) return;
  read_.emplace_back(print, stamp);
  Sightings& seen = sightings_[print];
  seen = {seen.count + 1, stamp};
  // A still slide or a silence comes again and again, so that was no landmark.
  if (print == found_by_) leaders_origin_.reset();
  for (const auto& [told, played_at] : told_) {
    if (told == print) look_for(print, played_at);
  }
}

void LiveStep::look_for(std::uint32_t print, Instant leader_played_at) {
  const auto seen = sightings_.find(print);
  if (seen == sightings_.end() || seen->second.count > 1) return;
  if (leaders_origin_ && seen->second.stamp < found_at_) return;
  found_at_ = seen->second.stamp;
  leaders_origin_ = leader_played_at - found_at_;
  found_by_ = print;
}

void LiveStep::on_playing(Instant now, Instant origin) {
  const std::scoped_lock lock(mutex_);
  origin_ = origin;
  for (; !read_.empty() && origin + read_.front().second < now - kFarthestApart; read_.pop_front()) {
    if (--sightings_[read_.front().first].count == 0) sightings_.erase(read_.front().first);
  }
  forget_told(now);
}

void LiveStep::forget_told(Instant now) {
  while (!told_.empty() && told_.front().second < now - kFarthestApart) told_.pop_front();
}

LiveMark LiveStep::lead(Instant now) {
  const std::scoped_lock lock(mutex_);
  told_.clear();
  leaders_origin_.reset();
  if (!origin_) return {};
  // It goes back through them, since a standby that is behind would have the newest only much later.
  for (const Duration least : {next_age_, Duration{}}) {
    for (const auto& [print, stamp] : std::views::reverse(read_)) {
      const Duration age = now - (*origin_ + stamp);
      if (age < least || sightings_.at(print).count > 1) continue;
      next_age_ = age + kMarkSpacing;
      return {print, age};
    }
  }
  return {};
}

void LiveStep::on_leader(Instant said_at, const LiveMark& mark) {
  const std::scoped_lock lock(mutex_);
  heard_at_ = said_at;
  forget_told(said_at);
  if (mark.print == 0 || mark.age > kFarthestApart) return;
  told_.emplace_back(mark.print, said_at - mark.age);
  look_for(mark.print, said_at - mark.age);
}

std::optional<Instant> LiveStep::leaders_origin(Instant now) const {
  const std::scoped_lock lock(mutex_);
  return heard_at_ > now - kLeaderSilence ? leaders_origin_ : std::nullopt;
}

Duration LiveStep::lag() const {
  const std::scoped_lock lock(mutex_);
  const Duration lag = origin_ && leaders_origin_ ? *origin_ - *leaders_origin_ : Duration{};
  return lag > kUnnoticedLag && lag < kFarthestApart ? lag : Duration{};
}

}  // namespace holdfast::inline media
