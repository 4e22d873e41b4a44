#pragma once

#include <utility>

#include "core/relay/delivery/gate.h"

namespace holdfast::inline core {

// It outlasts a break of 1,300 ms on its way, and not the loss of the relay that took it.
inline constexpr Duration kHandoverLife = 1800ms;

// A genuine handover.
struct Voucher {
  Instant at;               // when the relay that gave it was known to be well
  bool is_counted = false;  // that relay still counts the viewer, and could yet be lost with it
};

// What a relay knows of a viewer that it feeds, counts, or both: what it has confirmed, and whether it
// counts.
class Attendee {
 public:
  Attendee(ViewerId viewer, Recorder& recorder) : viewer_(viewer), gate_(viewer, recorder) {}

  // Returns false for a report that is not the newest.
  bool hear(const wire::ViewerReport& report) {
    if (report.number <= gate_.report().number) return false;
    if (report.tenure != gate_.report().tenure) set_keyed(false);
    return gate_.hear(report);
  }

  void note_earlier_seat() { was_seated_elsewhere_ = true; }
  [[nodiscard]] bool was_seated_elsewhere() const { return was_seated_elsewhere_; }
  void note_heard(Instant now) {
    heard_at_ = now;
    const FrameId newest = gate_.report().confirmed.newest;
    if (std::exchange(newest_heard_, newest) != newest) progressed_at_ = now;
  }
  [[nodiscard]] Instant progressed_at() const { return progressed_at_; }
  [[nodiscard]] Instant heard_at() const { return heard_at_; }

  [[nodiscard]] ViewerId viewer() const { return viewer_; }
  [[nodiscard]] const Gate& gate() const { return gate_; }
  [[nodiscard]] bool asks_to_count() const { return gate_.report().tenure != 0; }
  // It has earned membership, in this tenure and since the relay last lost its members.
  [[nodiscard]] bool is_keyed() const { return standing_ != Standing::kUnkeyed; }
  [[nodiscard]] bool needs_key() const { return asks_to_count() && !is_keyed(); }
  void set_keyed(bool keyed) {
    standing_ = keyed && asks_to_count() ? std::max(standing_, Standing::kKeyed) : Standing::kUnkeyed;
    vouched_at_ = kNever;
    passed_at_ = kLongAgo;
    is_invited_ = is_invited_ && keyed;
  }
  // At the last review, nothing but its key and its own word was lacking for it to count.
  [[nodiscard]] bool is_invited() const { return is_invited_; }
  void set_invited(bool invited) { is_invited_ = invited; }
  void hand_over(Voucher voucher) {
    set_keyed(true);
    if (voucher.is_counted && is_keyed()) vouched_at_ = voucher.at;
  }
  // A viewer whose old relay is lost before this one counts it needs a key after all. So it is on probation
  // until that relay has been well since its promotion here, or has let it go.
  [[nodiscard]] bool is_on_probation() const { return vouched_at_ != kNever; }
  [[nodiscard]] Instant vouched_at() const { return vouched_at_; }
  void hear_again(Voucher voucher) {
    const bool has_passed = !voucher.is_counted || (member_ && voucher.at > promoted_at_);
    vouched_at_ = has_passed ? kNever : std::max(vouched_at_, voucher.at);
    if (has_passed && voucher.is_counted) passed_at_ = voucher.at;
  }
  // The old relay may not have heard that the viewer has left, and may now be the only one to count it.
  void resume_probation_if_let_go(Instant now) {
    if (!member_ && now - kHandoverLife < passed_at_) vouched_at_ = std::exchange(passed_at_, kLongAgo);
  }
  void note_promotion(Instant now) { promoted_at_ = now; }
  // What the viewer is told, since it then leaves its old relay.
  [[nodiscard]] bool is_full_member() const { return member_ && !is_on_probation(); }
  // Since it earned that.
  [[nodiscard]] bool has_counted() const { return member_ || standing_ == Standing::kHasCounted; }
  // It is one, or was at a review of that time or later.
  [[nodiscard]] bool was_member_since(Instant since) const {
    return member_ || reviewed_as_member_at_ >= since;
  }
  void note_review(Instant now) {
    if (member_) reviewed_as_member_at_ = now;
  }
  [[nodiscard]] bool is_member() const { return member_; }
  void set_member(bool member) {
    member_ = member;
    if (member) standing_ = Standing::kHasCounted;
  }
  // By its own word.
  [[nodiscard]] bool is_member_elsewhere() const { return !asks_to_count() && gate_.report().member; }
  // For the operator's figures, in which a viewer stands where it is fed.
  [[nodiscard]] bool is_member_anywhere() const { return asks_to_count() ? member_ : gate_.report().member; }

 private:
  enum class Standing : std::uint8_t { kUnkeyed, kKeyed, kHasCounted };

  ViewerId viewer_;
  Gate gate_;
  Standing standing_ = Standing::kUnkeyed;
  bool member_ = false;
  bool is_invited_ = false;
  bool was_seated_elsewhere_ = false;
  Instant heard_at_ = kNever;
  FrameId newest_heard_{};
  Instant progressed_at_ = kLongAgo;
  Instant vouched_at_ = kNever;
  Instant passed_at_ = kLongAgo;  // its probation, while the old relay still counted it
  Instant promoted_at_ = kLongAgo;
  Instant reviewed_as_member_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
