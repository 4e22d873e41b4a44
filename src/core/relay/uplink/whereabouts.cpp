#include "core/relay/uplink/whereabouts.h"

#include <utility>

#include "core/base/loopback.h"
#include "core/fleet/succession.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kUrgentInterval = 200ms;
// An old host that restarts hears of the move before it may make a key.
constexpr Duration kCalmInterval = 500ms;
constexpr Duration kSilence = 1200ms;
constexpr int kDoubts = 4;

}  // namespace

Whereabouts::Whereabouts(std::string stream, RelayId self, std::uint8_t index, const Address& named)
    : stream_(std::move(stream)), self_(self), move_{.index = index, .to = named}, named_(named) {}

void Whereabouts::on_name_changed(const Address& named, Duration unix_time) {
  if (std::exchange(named_, named) == named) return;
  if (move_.to == Address{}) move_.to = named;
  proposal_ = named == move_.to ? 0 : std::max<std::int64_t>(unix_time / 1ms, 1);
  due_at_ = kLongAgo;
}

void Whereabouts::on_answer(Instant now, const Address& from, const wire::MoveAnswer& answer) {
  using enum wire::Office;
  const bool is_accepted = answer.office == kHeld && answer.was_to_it;
  if (answer.move.order > move_.order && answer.office != kStandsIn) {
    move_.order = answer.move.order;
    go_to(now, as_named_by(from, answer.move.to));
  }
  if (is_accepted && answer.move.to == move_.to) {
    if (!does_new_one_answer(now)) due_at_ = now;
    new_one_heard_at_ = now;
  }
  if (answer.was_to_it || answer.office == kHearsay) return;
  // One host may have another address at each site.
  if (answer.office == kHeld && answer.was_its_name && answer.move.order == move_.order) {
    move_.to = named_;
    if (old_ == named_) old_ = {};
    return;
  }
  // A move that has failed must not outrank this one, whatever the clocks said.
  if (answer.office == kStandsIn && answer.move.order > move_.order && does_new_one_answer(now))
    move_.order = answer.move.order + 1;
  old_one_heard_at_ = now;
  doubts_left_ = answer.office == kStandsIn ? kDoubts : 0;
  if (answer.office == kStandsIn && answer.was_its_name && !does_new_one_answer(now))
    *this = Whereabouts(stream_, self_, move_.index, named_);
}

void Whereabouts::go_to(Instant now, const Address& address) {
  if (address == named_) proposal_ = 0;
  if (address == move_.to) return;
  old_ = std::exchange(move_.to, address);
  old_one_heard_at_ = due_at_ = now;
  new_one_heard_at_ = kLongAgo;
  doubts_left_ = kDoubts;
}

bool Whereabouts::does_new_one_answer(Instant now) const {
  return now - new_one_heard_at_ < kSilence;
}

void Whereabouts::poll(Instant now, const std::vector<Address>& parents, std::uint32_t fleet_relays,
                       Upward& upward) {
  const bool answers = does_new_one_answer(now);
  const auto tell = [&](const Address& host, const wire::Move& move) {
    upward.send(now, host, {},
                wire::MoveNews{stream_, self_, fleet_relays, move, host == move.to, host == named_, answers,
                               doubts_left_ > 0});
  };
  if (proposal_ != 0) tell(named_, {move_.index, std::max(proposal_, move_.order + 1), named_});
  if (now - old_one_heard_at_ > kMoveMemory) old_ = {};
  // A relay that restarts would go to the host that its record still names.
  const bool is_record_old = proposal_ == 0 && named_ != move_.to;
  const bool tells = move_.order != 0 && (old_ != Address{} || is_record_old);
  if (tells) tell(move_.to, move_);
  if (is_record_old) tell(named_, move_);
  if (old_ != Address{} && old_ != named_) tell(old_, move_);
  if (answers && old_ != Address{} && (doubts_left_ > 0 || now - old_one_heard_at_ > kSilence)) {
    for (const Address& parent : parents)
      upward.send(now, parent, {}, wire::MoveAnswer{move_, wire::Office::kHearsay});
  }
  const bool is_urgent = proposal_ != 0 || !answers || doubts_left_ > 0;
  doubts_left_ = std::max(doubts_left_ - 1, 0);
  due_at_ = tells || proposal_ != 0 ? now + (is_urgent ? kUrgentInterval : kCalmInterval) : kNever;
}

}  // namespace holdfast::inline core
