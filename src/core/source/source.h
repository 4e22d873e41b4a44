#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/base/bytes.h"
#include "core/base/event.h"
#include "core/base/ids.h"
#include "core/base/recording_mark.h"
#include "core/base/sender_stamp.h"
#include "core/base/terms.h"
#include "core/base/time.h"
#include "core/source/frame_room.h"

namespace holdfast::inline core {

class Frame;

struct Capture {
  FrameId id{};  // rises by one for each capture period
  Instant at;
  std::uint32_t change_bytes =
      0;  // a guess, made before encoding, at the cost of the change since the last one
  std::uint32_t chain_bytes = 0;  // its cost in a plain chain of deltas, or 0 if unknown
  bool needs_key = false;         // no earlier picture can be its reference (the size changed)
  bool can_wait = false;          // but until that key, it can be coded at the old size
  bool wants_spine = false;       // the rest of a page waits for a spine frame
  SenderStamp stamp;
  std::uint32_t modelled_change = 0;  // of a synthetic screen, only for the records
};

struct EncodeRequest {
  FrameId id{};      // the capture taken last
  FrameKind kind{};  // never kJoinKey. A shared key fills every slot.
  FrameId reference{};
  std::uint8_t read_slot = kNoSlot;
  std::uint8_t refresh_slot = kNoSlot;
  std::optional<FrameRoom> room;  // in a dense lecture, but for its first key; a source may let a key pass it
  bool may_be_smaller = false;    // than the stream, if the source is short of cores
};

struct Encoded {
  FrameId id{};
  bool is_join_key = false;
  Bytes payload;
  bool is_wrong = false;  // a decoder would not get the picture that the encoder has, so it must not be sent
  bool is_put_off = false;  // it did not fit under the cap, and all is as if it had not been asked for
  bool is_hurried = false;  // it gave up sharpness or size for want of cores
  std::uint32_t modelled_price = 0;  // of a synthetic frame at full quality, only for the records
};

// A key or a spine frame of the stream, whichever encoder made it.
struct FollowedFrame {
  FrameKind kind{};
  ByteView payload;  // valid during the call
  FrameId id{};
};

// How the last follow() stands. After a failure only a key can be followed.
enum class Following : std::uint8_t { kIdle, kBusy, kFailed };

struct AudioPacket {
  Instant at;  // when its first sample was captured
  Bytes opus;  // at most kMaxOpusBytes
  SenderStamp stamp;
};

struct SourceFormat {
  CodecId codec{};
  int fps = 30;
  // The lowest rate that it can be guaranteed, if it can keep to each request's `room` at all.
  std::optional<double> least_mbps;
};

// A screen and its codec, as the encoder core sees them. No call blocks. At most one encode() and one
// encode_join_key() are unfinished at a time, and they do not delay each other.
class Source {
 public:
  virtual ~Source() = default;

  [[nodiscard]] virtual SourceFormat format() const = 0;
  [[nodiscard]] virtual SourceState state() const = 0;
  // Its input is one image, which will never change.
  [[nodiscard]] virtual bool is_still_image() const { return false; }
  // Its presenter says that the lecture is paused.
  [[nodiscard]] virtual bool is_paused() const { return false; }
  // The time of the first capture since its input last came, or kNever while it has none. Earlier captures
  // may repeat the last screen of another lecture.
  [[nodiscard]] virtual Instant live_since() const { return kLongAgo; }
  // When its presenter connected. An outage does not change that.
  [[nodiscard]] virtual Instant presented_since() const { return live_since(); }
  // By presenters, or else it may be a camera or an image that serves every lecture.
  [[nodiscard]] virtual bool is_called() const { return false; }
  // The lecture has had no presenter, so none can be on their way back to this encoder.
  virtual void await_nobody() {}
  // Its sender could still be reached at this time. A buffer goes on giving pictures after it is cut off.
  [[nodiscard]] virtual Instant heard_until() const { return kNever; }
  // How far its recording has been played, or zero for any other input.
  [[nodiscard]] virtual Duration played(Instant /*now*/) const { return {}; }
  // The leader had played its own so far at that time.
  virtual void keep_step(Instant /*said_at*/, Duration /*played*/) {}
  // Another run captured that picture of a live sender at that time. A standby drops any delay beyond that.
  virtual void note_shown(Instant /*at*/, const SenderStamp& /*stamp*/, bool /*is_standby*/) {}
  // Another encoder leads, and the class has had its captures up to that time. So the source need make none
  // until wake(), and then makes those from the last such time on.
  virtual void rest(Instant /*shown_until*/) {}
  virtual void wake() {}
  // It shares its host with other lectures, and they leave little of it.
  [[nodiscard]] virtual bool is_short_of_cores() const { return false; }
  // Whether their sender is known to have stamped its own before one that was shown.
  [[nodiscard]] virtual bool is_before(const SenderStamp& /*own*/, const SenderStamp& /*shown*/) const {
    return false;
  }
  // These two are for the server round the core. A source that finds that the leader plays another recording
  // says so, and is disconnected from then on.
  [[nodiscard]] virtual RecordingMark recording() const { return {}; }
  virtual bool refuse_if_other_than(const RecordingMark& /*leaders*/) { return false; }
  // So are these, since no relay may be there to tell the leader's place. This is played(), but zero for a
  // recording that no leader has sent: the other encoder's copy may be the better one.
  [[nodiscard]] virtual Duration place(Instant /*now*/) const { return {}; }
  // The other encoder was there at that time. It may be no leader, so this only ever skips ahead.
  virtual void catch_up(Instant /*said_at*/, Duration /*place*/) {}

  // The oldest capture not yet taken. The core takes all there are, and encodes at most the last.
  // It takes none while an encode() is unfinished.
  virtual std::optional<Capture> take_capture(Instant now) = 0;
  virtual void encode(Instant now, const EncodeRequest& request) = 0;
  // Makes a lossless key of the newest finished frame that is not kInner, which is `spine`.
  virtual void encode_join_key(Instant now, FrameId spine) = 0;
  // In a join key's turn, and given back as one: a shared key of the capture taken last, which is `id`. It
  // fills no slot, so the stream can go on meanwhile. To go on from that key, follow() it and resume().
  virtual void encode_merge_key(Instant now, FrameId id) = 0;
  virtual std::optional<Encoded> take_encoded(Instant now) = 0;
  virtual std::optional<AudioPacket> take_audio(Instant now) = 0;

  // Decodes a frame as a viewer would, without delaying any encode, and with or without an input. A spine
  // frame's reference must have been followed. A key may come at any time.
  virtual void follow(Instant now, const FollowedFrame& frame) = 0;
  virtual Following following(Instant now) = 0;
  // The capture taken last is from now on called `id`, and later ones count on from it.
  virtual void renumber(FrameId id) = 0;
  // Makes the picture followed last the only reference, and the newest spine frame. No encode() may be
  // unfinished. Fails unless following() is idle and frames can be predicted from that picture.
  // After success, the key that a capture needs can wait, even if it was taken before.
  virtual bool resume(Instant now, FrameId reference, std::uint8_t slot) = 0;

  // Each frame of the stream as this encoder publishes or follows it, but for the join keys that it
  // publishes.
  virtual void keep(const Frame& /*frame*/) {}

  // When a take_ call or following() next has something new. A source with its own threads wakes its driver
  // instead.
  [[nodiscard]] virtual Instant deadline() const = 0;
};

}  // namespace holdfast::inline core
