#pragma once

#include <optional>

#include "core/encoder/encoder.h"
#include "core/encoder/leadership/key_fence.h"
#include "core/encoder/leadership/roster.h"

namespace holdfast::inline core {

// What this encoder has to show, and what the other one may have.
class Inputs {
 public:
  Inputs(const EncoderConfig& config, const Source& source, const FrameCache& cache, const Roster& roster,
         const Peer& peer, const KeyFence& fence)
      : config_(config), source_(source), cache_(cache), roster_(roster), peer_(peer), fence_(fence) {}

  void poll(Instant now);

  // The test picture is no part of a lecture, so it is not shown in a fleet that has a real input.
  [[nodiscard]] bool is_withheld() const { return is_withheld_ || withholding_ != Withholding::kNone; }
  // Nor is a source that may be of another lecture.
  void withhold(Withholding withholding) { withholding_ = withholding; }
  [[nodiscard]] SourceState state() const {
    return is_withheld_ || withholding_ == Withholding::kSource ? SourceState::kNotStarted : source_.state();
  }
  [[nodiscard]] wire::Input own() const;
  // It has only just joined a call, and cannot yet tell how old its pictures are. Recorders drop those if
  // they may be from a pause.
  [[nodiscard]] bool is_settling(Instant now) const;
  [[nodiscard]] Instant heard_until() const { return source_.heard_until(); }
  [[nodiscard]] bool is_short_of_cores() const { return source_.is_short_of_cores(); }
  // As it tells the relays while it leads.
  [[nodiscard]] wire::Merit merit(Instant now) const;
  [[nodiscard]] wire::Merit merit_if_leading(Instant now) const {
    return {own(), fence_.hears_most_voters(now)};
  }
  // It must not begin to lead, since viewers may do better by waiting for the other encoder, or by moving to
  // its relays. Or the other encoder has only just begun to, or may just have gained as much.
  [[nodiscard]] bool must_give_way() const { return lately_ > own() || is_rival_new_; }
  // The other encoder is a standby too, and has as much to show.
  [[nodiscard]] bool is_rival_candidate(Instant now) const;
  // It has no source, and other relays than its own may have the lecture.
  [[nodiscard]] bool may_be_outdone() const;
  // It lost its source together with the other encoder, which may have served from that ever since.
  [[nodiscard]] bool may_have_missed_lecture() const {
    return may_have_missed_lecture_ || has_restarted_apart_;
  }
  // It would have to think so if it restarted now.
  [[nodiscard]] bool may_peer_have_lecture(Instant now) const;
  [[nodiscard]] bool is_peer_moving(Instant now) const;

 private:
  void judge_parting(Instant now);
  [[nodiscard]] wire::Input judge_rival(Instant now);

  const EncoderConfig& config_;
  const Source& source_;
  const FrameCache& cache_;
  const Roster& roster_;
  const Peer& peer_;
  const KeyFence& fence_;
  // The other encoder's input, if that one has been known to live since this one started.
  std::optional<wire::Input> last_known_;
  wire::Input rivals_{};
  wire::Input lately_{};  // the best of those
  Instant lately_at_ = kLongAgo;
  wire::Merit merit_;  // at the last poll
  Instant moving_at_ = kLongAgo;
  Instant peer_moving_at_ = kLongAgo;
  bool may_have_missed_lecture_ = false;
  bool has_restarted_apart_ = config_.peer && config_.peer_may_have_lecture;
  // And the other encoder too. That is the only sign of a split for servers that all started behind it.
  bool misses_voter_ = false;
  Instant uncontested_at_ = kLongAgo;  // the other encoder did not lead, or this one's merit rose
  bool is_rival_new_ = false;
  bool has_heard_peer_ = false;
  bool is_withheld_ = false;
  Withholding withholding_{};
};

}  // namespace holdfast::inline core
