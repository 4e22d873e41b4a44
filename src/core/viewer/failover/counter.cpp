#include "core/viewer/failover/counter.h"

#include "core/viewer/failover/contact_book.h"

namespace holdfast::inline core {
namespace {

// A little less than a member may trail.
constexpr Duration kAbsence = 1s;

}  // namespace

void Counter::poll(Instant now, std::uint64_t next_report) {
  const Link* feeder = links_.feeder();
  // Only while another relay answers is it known that a silence is not the viewer's own link, or a queue on
  // it.
  const bool has_witness = feeder != nullptr && feeder->answers(now) &&
                           now - feeder->seat.arrivals.answered_at() < Link::kLongestRoundTrip;
  if (witnessed_at_ < now - kAbsence) away_until_ = now;
  if (has_witness) witnessed_at_ = now;
  for (KeyLedger::Tenure& tenure : ledger_.tenures()) {
    tenure.was_away = away_until_ > now - wire::kLease;
    if (!has_witness || is_able(now, tenure)) {
      tenure.able_at = now;
    } else if (tenure.is_spent() && !tenure.is_given_up &&
               alarm_.reached(now, tenure.able_at + wire::kLease) &&
               !is_same_relay(tenure.contact, feeder->contact) && !feeder->is_giving_up()) {
      ledger_.give_up(tenure);
      // One that is only cut off will say whether a key is due.
      tenure.is_given_up = !is_able(now, tenure);
    }
  }
  if (feeder != nullptr &&
      (ledger_.current() == nullptr || (has_witness && !feeder->is_giving_up() && may_move())))
    ledger_.open(now, feeder->contact, next_report);
}

bool Counter::may_move() const {
  const KeyLedger::Tenure& current = *ledger_.current();
  if (current.is_spent())
    return ledger_.state() == KeyLedger::State::kCounted && current.statement.credit.is_handover();
  // It would take back its request for a key that is on its way.
  return is_keyed() || !links_.any([&](const Link& link) {
    return is_at(link) && link.state == Link::State::kSeated && link.seat.key_piece_at != kLongAgo &&
           !link.seat.gives_up_key();
  });
}

// One that is being asked for a seat does not say how it stands, and one that has been left soon will.
bool Counter::is_able(Instant now, const KeyLedger::Tenure& tenure) {
  return links_.any([&](const Link& link) {
    // Its silence does not begin anew when the viewer gives up its seat there.
    const Instant silent_from =
        std::min(link.silent_from(), link.heard_at + link.round_trip + Link::kSilence);
    return is_same_relay(tenure.contact, link.contact) && link.state != Link::State::kDialing &&
           !alarm_.reached(now, silent_from) &&
           (link.state == Link::State::kAsking || !tenure.is_cut_off || tenure.claim == wire::Claim::kLeft);
  });
}

bool Counter::is_at(const Link& link) const {
  return ledger_.current() != nullptr && is_same_relay(ledger_.current()->contact, link.contact);
}

void Counter::on_key_piece(Instant now, const Link& link, std::uint64_t next_report) {
  if (ledger_.find(link.contact) != nullptr || ledger_.state() == KeyLedger::State::kClean) return;
  ledger_.leave_all();
  ledger_.open(now, link.contact, next_report);
}

void Counter::on_notice(Instant now, const Link& link, const wire::Notice& notice) {
  if (KeyLedger::Tenure* tenure = ledger_.find(link.contact)) tenure->is_cut_off = notice.cut_off;
  ledger_.on_statement(now, link.contact, notice.statement);
}

void Counter::on_wait_ack(Instant now, const Link& link, const wire::WaitAck& ack) {
  if (KeyLedger::Tenure* tenure = ledger_.find(link.contact); tenure != nullptr && !links_.is_at_seat(link)) {
    // One that is back from a silence has as long again to get through to the encoder.
    if (!tenure->is_cut_off) tenure->able_at = now;
    tenure->is_cut_off = ack.cut_off;
  }
  ledger_.on_statement(now, link.contact, ack.statement);
}

void Counter::on_woken(Instant now) {
  for (KeyLedger::Tenure& tenure : ledger_.tenures()) tenure.able_at = now;
}

// The lease runs from when the relay was last heard, so the viewer knows when a silent one has let it go.
void Counter::describe(const Link& link, wire::ViewerReport& report) {
  ledger_.describe(link.contact, link.heard_at + link.round_trip + wire::kLease, report);
}

}  // namespace holdfast::inline core
