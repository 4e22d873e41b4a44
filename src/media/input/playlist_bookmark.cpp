#include "media/input/playlist_bookmark.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "media/input/stream_choice.h"

namespace holdfast::inline media {
namespace {

// About five minutes, which is far more than three segments.
constexpr std::size_t kRememberedPackets = 16384;
constexpr Duration kLeastPatience = 3s;
constexpr Duration kMostPatience = 30s;
constexpr Duration kGrace = 1s;
// In segments from the end. To go on from further back would leave the class too far behind.
constexpr const char* kFurtherBack = "-7";
// By their timestamps, a segment follows the last packet of the one before it so closely.
constexpr Duration kJoint = 500ms;
// A list moves on by less than this between two openings.
constexpr Duration kMostProgress = 1min;
// FFmpeg unwraps MPEG-TS timestamps by where it began to read.
constexpr std::size_t kStampMask = (std::size_t{1} << 33) - 1;

bool is_key(const AVPacket& packet) {
  return (packet.flags & AV_PKT_FLAG_KEY) != 0;
}

Duration stamp_of(const AVPacket& packet, const Demuxer& demuxer) {
  if (packet.pts == AV_NOPTS_VALUE) return {};
  const AVRational unit = demuxer.context().streams[packet.stream_index]->time_base;
  return Duration{av_rescale_q(packet.pts, unit, {1, AV_TIME_BASE})};
}

std::size_t hash_of_bytes(const AVPacket& packet) {
  return std::hash<std::string_view>{}(
      {reinterpret_cast<const char*>(packet.data), static_cast<std::size_t>(packet.size)});
}

}  // namespace

std::size_t hash_of(const AVPacket& packet) {
  return hash_of_bytes(packet) ^ (static_cast<std::size_t>(packet.pts) & kStampMask);
}

// FFmpeg reckons most of the sound's timestamps by the sample rate that its opening began with.
std::size_t PlaylistBookmark::mark_of(const AVPacket& packet, const Demuxer& demuxer) const {
  const bool leads = demuxer.context().streams[packet.stream_index]->codecpar->codec_type == leading_;
  return leads ? hash_of(packet) : hash_of_bytes(packet);
}

void PlaylistBookmark::on_played(const AVPacket& packet, const Demuxer& demuxer) {
  longest_wait_ = std::max(longest_wait_, demuxer.waited());
  last_played_ = stamp_of(packet, demuxer);
  if (!is_key(packet)) return;
  played_.push_back(mark_of(packet, demuxer));
  if (played_.size() > kRememberedPackets) played_.pop_front();
}

Duration PlaylistBookmark::patience(Duration in_hand) const {
  return std::max(in_hand + kGrace, std::clamp(2 * longest_wait_, kLeastPatience, kMostPatience));
}

InputPlace PlaylistBookmark::adjusted(InputPlace place) const {
  if (first_new_) place.options.emplace_back("live_start_index", kFurtherBack);
  return place;
}

bool PlaylistBookmark::was_played(const AVPacket& packet, const Demuxer& demuxer) const {
  return std::ranges::find(played_, mark_of(packet, demuxer)) != played_.end();
}

tl::expected<PlaylistBookmark::Found, std::string> PlaylistBookmark::pass_over_played(
    Demuxer& demuxer, const InputPlace& place) {
  if (played_.empty() || !demuxer.is("hls")) return Found::kMore;
  leave_other_renditions(demuxer, place);
  // A closed list may begin long before anything that is remembered.
  const std::optional<Duration> first_new = std::exchange(first_new_, {});
  bool is_searching = !demuxer.is_live_playlist() || first_new;
  bool may_have_skipped = !is_searching;
  // Less the old, since the last key. A presenter who starts afresh may show the same slide.
  int new_sound = 0;
  Duration waited{};
  // Neither what was played nor that first key need still be listed, and a live list has no end to stop at.
  const auto ends_search = [&](Duration key) {
    return first_new && demuxer.is_live_playlist() &&
           (std::chrono::abs(key - last_played_) < kJoint || waited > kLeastPatience ||
            (key >= *first_new && key < *first_new + kMostProgress));
  };
  while (true) {
    auto packet = demuxer.read(demuxer.is_live_playlist() ? patience() : kMostPatience);
    if (!packet) return tl::unexpected(packet.error());
    if (*packet == nullptr) break;
    waited += demuxer.waited();
    const AVStream& stream = *demuxer.context().streams[(*packet)->stream_index];
    if (!is_key(**packet) || stream.discard == AVDISCARD_ALL) continue;
    if (stream.codecpar->codec_type != leading_) {
      if (!is_searching) new_sound += was_played(**packet, demuxer) ? -1 : 1;
    } else if (std::exchange(new_sound, 0) <= 0 && was_played(**packet, demuxer)) {
      is_searching = may_have_skipped = false;
    } else if (may_have_skipped) {
      first_new_ = stamp_of(**packet, demuxer);
      return Found::kOpenAgain;
    } else if (!is_searching || ends_search(stamp_of(**packet, demuxer))) {
      demuxer.put_back(std::move(*packet));
      return Found::kMore;
    }
  }
  if (!is_searching) return Found::kEnd;
  played_.clear();
  return Found::kOpenAgain;
}

}  // namespace holdfast::inline media
