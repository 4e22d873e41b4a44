#include "media/input/playlist_place.h"

#include <algorithm>
#include <span>
#include <utility>

namespace holdfast::inline media {
namespace {

using Segment = Playlist::Segment;

// In segments from a live list's end. The first is RFC 8216's, in section 6.3.3.
constexpr std::size_t kLiveStart = 3;
// To begin further back would leave the class too far behind a presenter who has started afresh.
constexpr std::size_t kFurthestBack = 7;
// A cache may serve an older copy for so many segments' time.
constexpr int kLongestCaching = 3;

std::size_t from_end(const Playlist& list, std::size_t segments) {
  return list.is_closed ? 0 : list.segments.size() - std::min(list.segments.size(), segments);
}

}  // namespace

PlaylistPlace::PlaylistPlace(Playlist list) : list_(std::move(list)), next_(from_end(list_, kLiveStart)) {}

const Segment* PlaylistPlace::next() const {
  return next_ < list_.segments.size() ? &list_.segments[next_] : nullptr;
}

std::ptrdiff_t PlaylistPlace::joints_ahead() const {
  const auto ahead = std::span(list_.segments).subspan(std::min(next_ + 1, list_.segments.size()));
  return std::ranges::count_if(ahead, &Segment::follows_joint);
}

void PlaylistPlace::begin_beside(const PlaylistPlace& other) {
  const auto passed = std::span(other.list_.segments).first(other.next_ + (other.next() == nullptr ? 0 : 1));
  if (list_.is_closed || std::ranges::none_of(passed, &Segment::follows_joint)) return;
  while (joints_ahead() > other.joints_ahead()) ++next_;
}

bool PlaylistPlace::may_be_older_copy(const Playlist& fresh) const {
  const Segment& newest = fresh.segments.back();
  const auto known = std::ranges::find(list_.segments, newest.number, &Segment::number);
  return !fresh.is_closed && newest.number < last_->number &&
         (known == list_.segments.end() || known->media.is_same_as(newest.media));
}

void PlaylistPlace::begin_at(std::size_t index) {
  next_ = index;
  last_.reset();
  list_.segments[next_].follows_joint = true;
}

bool PlaylistPlace::update(Instant now, Playlist fresh) {
  if (fresh.segments.empty()) {
    list_.is_closed = fresh.is_closed;
    return true;
  }
  if (last_ && may_be_older_copy(fresh)) {
    behind_since_ = std::min(behind_since_, now);
    if (now - behind_since_ < kLongestCaching * std::max<Duration>(list_.target, 1s)) return true;
    last_.reset();
  }
  behind_since_ = kNever;
  list_ = std::move(fresh);
  const std::vector<Segment>& segments = list_.segments;
  if (last_ && segments.front().number > last_->number) {
    const bool has_gap = segments.front().number > last_->number + 1;
    next_ = 0;
    list_.segments.front().follows_joint |= has_gap;
    return !has_gap;
  }
  // Some servers number each list from zero, so the name decides if the number does not.
  const auto is_last = [&](const Segment& each) { return last_ && each.media.is_same_as(last_->media); };
  auto found = std::ranges::find(segments, last_ ? last_->number : -1, &Segment::number);
  if (found != segments.end() && !is_last(*found)) found = std::ranges::find_if(segments, is_last);
  if (found == segments.end()) {
    begin_at(from_end(list_, kFurthestBack));
  } else {
    last_ = *found;
    next_ = static_cast<std::size_t>(found - segments.begin()) + 1;
  }
  return true;
}

}  // namespace holdfast::inline media
