#pragma once

#include <optional>

#include "core/base/slots.h"
#include "core/base/token_bucket.h"
#include "core/encoder/leadership/inputs.h"
#include "core/encoder/leadership/key_fence.h"
#include "core/encoder/leadership/spine_fetcher.h"
#include "core/encoder/production/reference_planner.h"
#include "core/encoder/production/take_sealer.h"
#include "core/encoder/production/window.h"

namespace holdfast::inline core {

// What relays are told, and the frames keep to.
Rate rate_of(const EncoderConfig& config, const SourceFormat& format);

// Makes the frames while this encoder leads, and declares which of them are common.
class Producer {
 public:
  struct Parts {
    Source& source;
    FrameCache& cache;
    Children& children;
    KeyFence& fence;
    const Peer& peer;
    const Inputs& inputs;
    const Replica& replica;
    Recorder& recorder;
    EncoderStatus& counts;
    TakeSealer& takes;
  };

  // `origin` is when the source's clock began.
  Producer(const Parts& parts, const EncoderConfig& config, const Inheritance& inheritance, Instant origin);

  void on_report() { holdings_changed_ = true; }
  // Publishes what is ready, and begins what is due.
  void poll(Instant now);
  [[nodiscard]] Instant deadline() const;
  // In place of poll(), once it is deposed. True when the source has finished all that it was asked for.
  bool wind_down(Instant now);

  void record_term(EventKind kind);

  [[nodiscard]] Term term() const { return term_; }
  [[nodiscard]] bool is_elected(Instant now) const;
  // Its run has just begun with a key for the relays of the other encoder, which are on their way.
  [[nodiscard]] bool has_just_merged(Instant now) const;
  // The newest key is being sent, and no relay is known to have it.
  [[nodiscard]] bool is_key_on_its_way() const;
  // The earliest that a new key can leave, if it is asked for now.
  [[nodiscard]] SourceTime next_key_at(Instant now) const;
  [[nodiscard]] FrameId common() const { return newest_common_; }
  [[nodiscard]] Duration common_age(Instant now) const {
    return newest_common_ == FrameId{} ? Duration{} : source_time(now) - common_captured_;
  }
  // Rises by one for each capture period, except while it skips captures on purpose.
  [[nodiscard]] std::uint32_t owed() const { return newest_capture_ - excused_; }
  [[nodiscard]] Duration spine_period() const;
  [[nodiscard]] SourceTime source_time(Instant at) const { return std::max(at - origin_, SourceTime{}); }
  // No joiner is shown a picture from before this, which may be of another lecture.
  [[nodiscard]] SourceTime live_since(Instant now) const;

 private:
  // Of the stream, after a merge key or a frame that the source found wrong. If the next is wrong too, it
  // takes a key.
  enum class Mending : std::uint8_t { kNone, kDue, kTried };

  // It is too old to begin a run with.
  [[nodiscard]] bool is_past(const Capture& capture) const;
  std::optional<Capture> next_capture(Instant now);
  void take_captures(Instant now);
  void begin_term(Instant now, Capture& capture);
  bool resume(Instant now, const FrameHeader& picture, std::uint64_t checksum);
  void mend(Instant now);
  [[nodiscard]] bool is_term_too_low(Instant now) const;
  [[nodiscard]] bool may_renew_term(Instant now) const;
  [[nodiscard]] bool is_new_term_due(Instant now) const;
  void change_term(Instant now, Term known);
  void renew_term(Instant now, Capture& capture);
  [[nodiscard]] Duration time_led(Instant now) const;
  void note_capture(Instant now, const Capture& capture);
  void start_frame(Instant now, const Capture& capture, const Plan& plan);
  void start_copy(Instant now, FrameKind kind);
  [[nodiscard]] bool is_join_key_wanted(Instant now) const;
  [[nodiscard]] bool is_making_checkpoint() const {
    return keying_ && keying_->kind == FrameKind::kCheckpoint;
  }
  [[nodiscard]] bool is_checkpoint_due(Instant now) const;
  void turn_checkpoint_into_join_key(Instant now);
  void publish_checkpoint(Instant now, const Encoded& encoded);
  [[nodiscard]] bool is_join_key_outdated(Instant now) const;
  [[nodiscard]] bool is_merge_wanted(Instant now) const;
  [[nodiscard]] bool is_making_merge_key() const { return keying_ && keying_->kind == FrameKind::kSharedKey; }
  bool is_stale_beside_rival(Instant now, const Capture& capture);
  void start_merge_key(Instant now, const Capture& capture);
  [[nodiscard]] bool lacks_room_for_merge_key() const;
  void release_merge_key(Instant now);
  void publish_merge_key(Instant now);
  void release_key(Instant now);
  void escort_key(Instant now);
  void put_off(const Encoded& encoded);
  void discard(const Encoded& encoded);
  void publish(Instant now, const Encoded& encoded);
  FrameHeader take_header(const Encoded& encoded);
  Frame seal(const Encoded& encoded);
  void account(Instant now, const Frame& frame);
  void declare_common(Instant now);
  [[nodiscard]] bool is_making_key() const;

  Source& source_;
  FrameCache& cache_;
  Children& children_;
  KeyFence& fence_;
  const Peer& peer_;
  const Inputs& inputs_;
  const Replica& replica_;
  Recorder& recorder_;
  EncoderStatus& counts_;
  TakeSealer& takes_;
  Inheritance inheritance_;
  Term term_;
  Instant origin_;
  double max_bytes_per_second_;
  Duration playout_;
  ReferencePlanner planner_;
  TokenBucket byte_budget_;
  Rate rate_;
  std::optional<Window> window_;  // of a dense lecture
  // Any viewer can ask for a new term, so each that follows soon on the last must wait longer.
  Instant next_renewal_at_ = kLongAgo;
  Duration renewal_wait_{};
  bool has_begun_ = false;
  FrameId newest_made_{};
  FrameId newest_shared_key_{};   // that it has begun
  FrameId newest_common_{};       // outlasts the pin, which a shared key clears before relays have that key
  SourceTime common_captured_{};  // the cache may have dropped that frame
  std::uint64_t serial_ = 0;
  std::uint32_t newest_capture_ = 0;
  std::uint32_t excused_ = 0;
  double anchor_debt_ = 0;
  bool needs_shared_key_ = true;
  bool has_new_size_ = false;  // frames go on at the old one until a shared key can go out
  Mending mending_{};
  bool holdings_changed_ = false;
  std::optional<FrameHeader> encoding_;
  std::optional<FrameHeader> keying_;
  std::optional<Encoded> held_key_;  // until the fence lets it out
  Instant held_since_ = kLongAgo;
  Instant merged_at_ = kLongAgo;
  Instant key_begun_at_ = kLongAgo;
  Duration key_takes_{};  // as the last one did
  Instant next_checkpoint_at_ = kLongAgo;
  bool is_key_unaccepted_ = false;  // it is out, and no relay has said that it has it
  Slots<std::uint64_t> slot_checksums_;
};

}  // namespace holdfast::inline core
