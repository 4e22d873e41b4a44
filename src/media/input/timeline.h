#pragma once

#include <cstdint>
#include <mutex>
#include <optional>

#include "core/base/time.h"
#include "media/input/input_place.h"
#include "media/input/late_sound.h"
#include "media/input/sender_pace.h"

namespace holdfast::inline media {

// Maps an input's timestamps to instants by one offset, which keeps its sound and its pictures together.
// A live input is delayed by as little as its latest packets allow. A recording is played whole.
// Any thread may call.
class Timeline {
 public:
  enum class Recording : std::uint8_t {
    kWhole,
    kMayBeLive,  // such as a pipe, which counts as live for as long as it keeps to real time
    kBroadcast,  // comes seconds at a time, so it keeps the delay that it began with
  };

  // If it `puts_sound_first`, a picture is shown as it comes, unless its sound is far behind. A late one adds
  // nothing to the delay.
  explicit Timeline(InputKind kind, Recording recording = Recording::kWhole, bool puts_sound_first = false)
      : kind_(kind),
        recording_(kind == InputKind::kRecording ? recording : Recording::kWhole),
        puts_sound_first_(puts_sound_first),
        is_live_(kind != InputKind::kRecording) {}

  // For each packet of either track, with the timestamps at which it is to be decoded and shown. One that
  // `was_held` in the demuxer says nothing of the link.
  void on_read(Duration decoded, Duration shown, Instant now, bool was_held);
  // For a packet of sound, which sets a live sender's delay only as it is played, in sound_due().
  void on_sound_read(Duration stamp, Instant now, bool was_held);
  // The reader had to wait for room, so it was not the sender who set the pace.
  void on_blocked();
  // This process has stood still. What came meanwhile adds nothing to the delay, which would leave it behind
  // the other encoder.
  void on_paused(Instant now);
  // Nothing has come for a while, and nobody is shown this input. If the rest follows, so does the old delay.
  void on_unseen_stall(Instant now);
  // Its first packets may have waited. If that was long they are only decoded, for the same reason.
  void expect_backlog(Instant now);
  // A recording plays from the first call of start().
  void start(Instant now);
  bool has_started();
  bool is_live();
  // When a recording was at its beginning, had it never paused.
  Instant started_at();
  // Moves that to the leader's. While there is one, a recording that is late hurries, and does not pause.
  void keep_step(std::optional<Instant> leaders_start);
  // A standby drops any delay that it has beyond the leader's, if its packets come in time for that.
  void keep_up(Instant leaders_origin, Instant now);
  // A standby's recording is so far behind that this frame is not worth decoding.
  bool is_long_past(Duration stamp, Instant now);
  // From the first packet up to `stamp`, or else to the newest.
  Duration length(std::optional<Duration> stamp = {});
  // How much is still to be played, up to `stamp` or else to the newest packet.
  Duration in_hand(Instant now, std::optional<Duration> stamp = {});
  // How long ago all that was read had been played.
  Duration dry_for(Instant now);
  // From when a live packet has been waiting for its decoder, and not for its time.
  Instant awaited_since(Duration stamp);
  // When to pass on a decoded frame, which is also its capture time.
  Instant due(Duration stamp, Instant now);
  // The same, for a picture that was `read` at that time.
  Instant picture_due(Duration stamp, Instant read, Instant now);
  // The same, for each frame of sound in turn.
  Instant sound_due(Duration stamp, Duration length, Instant read, Instant now);

 private:
  // The origins at which its packets would have been just in time.
  struct Window {
    Instant ends = kLongAgo;
    Instant earliest = kNever;
    Instant latest = kLongAgo;
    bool was_blocked = false;
  };

  void note_packet(Duration decoded, Duration shown, Instant now, bool was_held, bool sets_delay);
  [[nodiscard]] bool has_live_sender() const { return is_live_ && kind_ != InputKind::kDevice; }
  void fall_to(Instant origin, Instant now);
  void skip_backlog(Instant just_in_time, Instant now);
  void close_window(Instant now);
  void undo_pauses(Instant just_in_time, Instant now);

  const InputKind kind_;
  const Recording recording_;
  const bool puts_sound_first_;
  std::mutex mutex_;
  bool is_live_;
  bool keeps_step_ = false;
  std::optional<Instant> origin_;  // the instant of timestamp 0
  std::optional<Duration> first_stamp_;
  Duration newest_stamp_ = Duration::min();
  Window window_;
  SenderPace pace_;
  LateSound late_sound_;
  Instant fell_at_ = kLongAgo;
  Instant backlog_until_ = kLongAgo;
  Instant recovers_until_ = kLongAgo;
  Instant unstalled_origin_;
  // Of a broadcast.
  bool ran_dry_ = false;
  Instant read_at_ = kLongAgo;
  Duration segment_ = 1min;  // its length, by the shortest wait for one
  Instant earliest_ = kNever;
  Instant unpaused_origin_ = kNever;
  // Of the latest run of windows that had time to spare.
  Duration spared_{};
  Instant needed_ = kLongAgo;
};

}  // namespace holdfast::inline media
