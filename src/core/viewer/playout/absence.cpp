#include "core/viewer/playout/absence.h"

#include <utility>

namespace holdfast::inline core {
namespace {

// A block of 1.3 s must be over within 500 ms, so a longer gap is a return.
constexpr Duration kAway = 1800ms;
// One who has watched is promised a picture this much later than a joiner, for finding a relay again.
constexpr Duration kReturnExtra = 1500ms;
// A seat hears from its relay several times as often.
constexpr Duration kUnserved = 250ms;
// Even a trickle brings pieces more often.
constexpr Duration kBreak = 1s;
// What was held up by a sleep or a break comes in a burst, which is shorter or gains ground.
constexpr Duration kStandingQueue = 400ms;

}  // namespace

void Absence::on_asked(Instant at, bool holds_refusal) {
  holds_refusal_ = holds_refusal;
  if (std::exchange(asked_at_, at) == at) return;
  dark_from_ = served_at_ = at;
  due_at_ = at + kAnswerDue;
  search_left_ = kReturnExtra / 2;
  starved_for_ = {};
}

void Absence::on_displayed(Instant at) {
  has_been_fed_ = answered_at_ != kNever;
  dark_from_ = at + kAway;
  served_at_ = at;
  due_at_ = at + kAnswerDue + kReturnExtra;
  search_left_ = kReturnExtra;
  told_of_block_ = {};
}

void Absence::on_served(Instant now) {
  due_at_ += blocked_until(now);
  if (served_at_ != kLongAgo && served_at_ < now - kUnserved)
    search_left_ = std::max(search_left_ - (now - served_at_), Duration{});
  served_at_ = std::max(served_at_, now);
}

// While its uplink is jammed a viewer shows what little comes. The end of that is the end of a block.
void Absence::on_answered(Instant now) {
  if (answered_at_ <= now - kBreak) has_been_fed_ = false;
  if (std::exchange(answered_at_, now) < now - kAway && dark_from_ != asked_at_ && dark_from_ <= now)
    due_at_ = std::max(due_at_, now + kAnswerDue);
}

void Absence::on_key_piece(Instant now) {
  if (std::exchange(key_piece_at_, now) < now - kUnserved - round_trip_) key_began_at_ = now;
  if (state(now) == State::kDark) due_at_ = std::max(due_at_, now + kUnserved);
}

void Absence::on_notice(Instant now, Duration waited) {
  if (waited < kStandingQueue) return;
  if (std::exchange(late_until_, now) < now - kStandingQueue || waited < first_wait_ - kStandingQueue) {
    late_from_ = now;
    first_wait_ = waited;
  }
  if (now - late_from_ > kStandingQueue) queued_at_ = now;
}

bool Absence::is_only_slow(Instant now) const {
  return (has_been_fed_ && answered_at_ > now - kBreak) || queued_at_ > now - kAway;
}

void Absence::on_starved(Instant now) {
  // Between two such words, with no relay that served it, the block went on.
  if (starved_at_ > now - kUnserved || starved_at_ > served_at_) {
    starved_for_ += now - starved_at_;
    told_of_block_ += now - starved_at_;
  } else if (served_at_ == asked_at_ && starved_for_ == Duration{}) {
    // Its first answer says so, and so the block was likely on while it dialed.
    starved_for_ = std::min(now - asked_at_, search_left_);
  }
  starved_at_ = now;
}

Absence::State Absence::state(Instant now) const {
  if (now < dark_from_) return State::kShowing;
  return holds_refusal_ || now < deadline(now) ? State::kDark : State::kOverdue;
}

// An encoder that has restarted starves its relays for a moment longer.
Instant Absence::deadline(Instant now) const {
  if (dark_from_ != asked_at_) return likely_deadline(now);
  return asked_at_ + kAnswerDue + std::max(starved_for_ - kUnserved / 2, Duration{}) + 2 * round_trip_;
}

Duration Absence::time_left(Instant now) const {
  return std::max(likely_deadline(now), now + round_trip_) - now - round_trip_;
}

Instant Absence::likely_deadline(Instant now) const {
  // One who sat a block out at a relay has not used up its time to find one. An encoder may have.
  const Duration unused = dark_from_ == asked_at_ ? Duration{} : std::min(told_of_block_, kReturnExtra) / 2;
  return due_at_ + blocked_until(now) + unused + 2 * round_trip_;
}

Duration Absence::blocked_until(Instant now) const {
  if (served_at_ == kLongAgo || served_at_ >= now - kUnserved) return {};
  return std::max(now - served_at_ - search_left_, Duration{});
}

}  // namespace holdfast::inline core
