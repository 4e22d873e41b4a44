#pragma once

#include "core/base/source_clock.h"
#include "core/fleet/frame_cache.h"
#include "core/fleet/timing.h"
#include "core/relay/timely_frames.h"
#include "core/wire/notice.h"
#include "core/wire/server_messages.h"

namespace holdfast::inline core {

// What a relay knows of the stream, beside its frames. The trunk sends each other worker a copy.
struct StreamState {
  TimelyFrames timely;
  SourceClock clock;
  wire::StreamStatus stream_status;  // the newest
  SessionId session{};               // the counted one
  Instant heard_at = kLongAgo;       // the last new frame or beat, by any path
  Instant resumed_at = kLongAgo;     // when it last stopped being starved, or had a new run's first frame
  Instant fresh_until = kLongAgo;
  Instant cut_off_at = kLongAgo;  // when it was last found to be
  Instant reached_root_at =
      kLongAgo;                      // a report of this time or later is known to have had a way to the root
  bool is_carrying_members = false;  // from an earlier session, and no report of this one has been heard yet
  Duration lag_limit = kRootLagLimit - kLagMarginPerHop;  // how far behind a member may be
  std::uint64_t received_bytes = 0;
  FrameId carried{};                           // as in wire::Progress
  std::uint8_t deepest_level = kDeepestLevel;  // an overloaded relay sends viewers no deeper frame
  wire::RecordingSign sign{};
};

// Fewer cannot fill a link or a door by all reacting at once.
inline constexpr std::uint32_t kCrowd = 100;

struct Stream : StreamState {
  FrameCache cache;

  [[nodiscard]] bool has_crowd() const {
    return std::max(stream_status.fleet.members + stream_status.fleet.guests,
                    stream_status.recent_audience) >= kCrowd;
  }
  // Nothing of the leading encoder reaches this relay.
  [[nodiscard]] bool is_starved(Instant now) const { return now - heard_at >= kStarvedAfter; }
  // Its viewers should look for the lecture at other relays.
  [[nodiscard]] bool may_lack_lecture(Instant now) const {
    return is_starved(now) || stream_status.may_be_outdone;
  }
  [[nodiscard]] bool lacks_frames(Instant now) const { return clock.at(now) - cache.newest_captured() > 1s; }

  // Its leader has a picture to send, and cannot make the key for it.
  [[nodiscard]] bool is_stopped_by_fence(Instant now) const {
    return stream_status.keys_blocked && stream_status.standing.merit.input != wire::Input::kNone &&
           !is_starved(now) && lacks_frames(now);
  }
  [[nodiscard]] bool can_get_key(Instant now) const {
    return stream_status.source == SourceState::kLive && !stream_status.keys_blocked && !is_starved(now) &&
           !is_cut_off(now);
  }
  // The cache may have dropped that frame, and a leader that has just begun has declared none.
  [[nodiscard]] Duration common_age(Instant now) const {
    const Duration cached = cache.spine_age(stream_status.common, clock.at(now));
    if (stream_status.common_age == Duration{}) return cached;
    return std::max(cached, stream_status.common_age + (clock.at(now) - stream_status.beat));
  }
  void hear(Instant now) {
    if (is_starved(now)) resumed_at = now;
    heard_at = now;
  }
  SoundTrack::News add_sound(Instant now, const wire::Sound& sound) {
    if (sound.epoch != wire::epoch_tag(cache.epoch())) return {};
    return cache.sound().add(now, sound, clock.at(now) - SoundTrack::kUseful - kAudioPacketTime);
  }
  // It names a packet's start, from which a new leader learns where packets start.
  [[nodiscard]] wire::SoundHeld sound_held(Instant now) const {
    if (cache.sound().by_arrival().empty()) return {};
    const SourceTime from = clock.at(now) - SoundTrack::kUseful;
    return cache.sound().describe(from +
                                  within_packet(cache.sound().by_arrival().back().packet.captured - from));
  }
  // Its reports do not reach the leading encoder, though a spare parent may still feed it.
  [[nodiscard]] bool is_cut_off(Instant now) const { return now >= fresh_until; }
};

}  // namespace holdfast::inline core
