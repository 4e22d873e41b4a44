#include "core/viewer/key_ledger.h"

#include <utility>

#include "core/viewer/failover/contact_book.h"

namespace holdfast::inline core {
namespace {

using wire::Claim;
using wire::Stage;

// Longer than a relay can stand still and keep its session.
constexpr Duration kSurelyLapsed = 2s;
// A relay repeats its statement sooner than this, and tells of a change at once.
constexpr Duration kNewsOfMembership = 600ms;

}  // namespace

KeyLedger::State KeyLedger::state() const {
  if (has_claim(Claim::kLeaving)) return State::kMoving;
  if (has_claim(Claim::kAccepted)) return State::kCounted;
  return has_debt_ || has_claim(Claim::kLeft) || !has_credit() ? State::kOwing : State::kClean;
}

bool KeyLedger::asks_for_key() const {
  return state() == State::kOwing &&
         (has_debt_ || !has_claim(Claim::kLeft) || std::ranges::any_of(tenures_, &Tenure::is_given_up));
}

bool KeyLedger::is_member() const {
  return std::ranges::any_of(tenures_, [](const Tenure& each) {
    return each.claim != Claim::kLeft && wire::is_counted(each.statement.stage);
  });
}

// The relay that sends the key is about to release the viewer, if it has to.
Instant KeyLedger::key_pays_from(std::string_view contact) const {
  Instant from = dropped_at_;
  for (const Tenure& each : tenures_) {
    if (each.claim == Claim::kLeft && !is_same_relay(each.contact, contact))
      from = std::max(from, each.counts_until);
  }
  return from;
}

KeyLedger::Tenure* KeyLedger::find(std::string_view contact) {
  const auto found = std::ranges::find_if(
      tenures_, [&](const Tenure& each) { return is_same_relay(each.contact, contact); });
  return found == tenures_.end() ? nullptr : &*found;
}

const KeyLedger::Tenure* KeyLedger::find(std::string_view contact) const {
  const auto found = std::ranges::find_if(
      tenures_, [&](const Tenure& each) { return is_same_relay(each.contact, contact); });
  return found == tenures_.end() ? nullptr : &*found;
}

const KeyLedger::Tenure* KeyLedger::current() const {
  return tenures_.empty() || tenures_.back().claim > Claim::kAccepted ? nullptr : &tenures_.back();
}

void KeyLedger::open(Instant now, const std::string& contact, std::uint64_t number) {
  if (find(contact) != nullptr) return;
  std::erase_if(tenures_, [](const Tenure& each) { return !each.is_spent(); });
  if (current() != nullptr) tenures_.back().claim = Claim::kLeaving;
  tenures_.push_back({.contact = contact, .number = number, .able_at = now});
}

void KeyLedger::accept() {
  if (!has_claim(Claim::kOpen) || tenures_.back().statement.stage != Stage::kInvited) return;
  const auto leaving = std::ranges::find(tenures_, Claim::kLeaving, &Tenure::claim);
  const bool is_handed_over = leaving != tenures_.end() && leaving->statement.credit.serial > spent_serial_;
  if (!is_handed_over && state() != State::kClean) return;
  tenures_.back().claim = Claim::kAccepted;
  pay(is_handed_over ? leaving->statement.credit : credit_);
}

void KeyLedger::pay(wire::Credit credit) {
  tenures_.back().paid = credit;
  spent_serial_ = std::max(spent_serial_, credit.serial);
  credit_ = {};
}

void KeyLedger::leave_all() {
  for (Tenure& each : tenures_) {
    if (each.is_spent()) each.claim = Claim::kLeft;
  }
}

void KeyLedger::give_up(Tenure& tenure) {
  tenure.claim = Claim::kLeft;
  tenure.is_given_up = true;
  follow_handover();
}

void KeyLedger::on_key(Instant now) {
  ++keys_;
  if (std::ranges::any_of(tenures_, [&](const Tenure& each) { return now < each.counts_until; })) return;
  std::erase_if(tenures_, std::mem_fn(&Tenure::is_spent));
  has_debt_ = false;
}

void KeyLedger::on_statement(Instant now, std::string_view contact, const wire::Statement& statement) {
  const auto former = std::ranges::find(tenures_, statement.former.tenure, &Tenure::number);
  // One who was watching elsewhere meanwhile was let go since that relay was unreachable, and so owes a key.
  if (former != tenures_.end() && (former->was_away || statement.former.credit.proof == 0)) {
    hear(now, std::string(former->contact),
         {.tenure = former->number, .stage = Stage::kReleased, .credit = statement.former.credit});
  }
  hear(now, contact, statement);
  // That relay was lost after it had let the viewer go, so only its release is missing, and no key is due.
  std::erase_if(tenures_, [](const Tenure& each) { return each.is_succeeded && each.is_given_up; });
}

void KeyLedger::hear(Instant now, std::string_view contact, const wire::Statement& statement) {
  const wire::Credit& credit = statement.credit;
  if (credit.proof != 0 && !credit.is_handover() && credit.serial > spent_serial_ && !has_credit())
    credit_ = credit;
  Tenure* tenure = find(contact);
  if (tenure == nullptr || statement.tenure != tenure->number) return;
  if (statement.stage < tenure->statement.stage && tenure->statement.stage != Stage::kInvited) return;
  const wire::Credit before = std::exchange(tenure->statement, statement).credit;
  if (before.is_handover() && !credit.is_handover()) tenure->statement.credit = before;
  tenure->stated_at = now;
  if (statement.stage >= Stage::kReleased) {
    settle(now, *tenure);
  } else if (statement.stage == Stage::kClosing) {
    const bool is_counted_next = current() != nullptr && current()->statement.stage == Stage::kMember &&
                                 now - current()->stated_at < kNewsOfMembership;
    tenure->is_succeeded = tenure->is_succeeded || (tenure->claim == Claim::kLeft && is_counted_next);
    tenure->claim = Claim::kLeft;
    tenure->counts_until = std::min(tenure->counts_until, now + wire::kReportTakes);
  }
  follow_handover();
}

void KeyLedger::settle(Instant now, Tenure& tenure) {
  if (tenure.is_spent() && tenure.statement.stage == Stage::kDropped) {
    has_debt_ = true;
    // It lasts long enough for a relay that is in the middle of a key to hear of it, and begin again.
    if (is_key_begun_) dropped_at_ = std::min(now + wire::kReportTakes, tenure.counts_until);
  }
  // One that never counted the viewer signs no release, and has not used the credit.
  if (!has_credit() && !tenure.paid.is_handover() && tenure.statement.stage == Stage::kReleased)
    credit_ = tenure.paid;
  tenures_.erase(tenures_.begin() + (&tenure - tenures_.data()));
}

// While some relay has counted the viewer all along, no debt falls due.
void KeyLedger::follow_handover() {
  if (!has_claim(Claim::kAccepted) || !tenures_.back().paid.is_handover()) return;
  Tenure& next = tenures_.back();
  const auto leaving = std::ranges::find(tenures_, Claim::kLeaving, &Tenure::claim);
  if (next.statement.stage == Stage::kMember) {
    if (leaving != tenures_.end()) leaving->claim = Claim::kLeft;
  } else if (leaving != tenures_.end()) {
    pay(leaving->statement.credit);
  } else if (has_debt_ || std::ranges::any_of(tenures_, &Tenure::is_given_up)) {
    next.claim = Claim::kLeft;
  } else if (tenures_.size() == 1 && has_credit()) {
    pay(credit_);
  }
}

void KeyLedger::describe(std::string_view contact, Instant lease_ends_at, wire::ViewerReport& report) {
  report.member = is_member();
  Tenure* tenure = find(contact);
  if (tenure == nullptr) return;
  report.tenure = tenure->number;
  report.claim = tenure->claim;
  report.asks_for_key = !tenure->is_spent() && asks_for_key();
  if (!tenure->is_spent() || tenure->claim == Claim::kLeft) return;
  if (tenure->statement.stage != Stage::kMember) report.credit = tenure->paid;
  report.lease = tenure->statement.stamp + (lease_ends_at - tenure->stated_at);
  // By then the relay has let it go or lost its session, and no new lease undoes that.
  if (tenure->counts_until != kLongAgo && lease_ends_at - wire::kLease > tenure->counts_until + kSurelyLapsed)
    return;
  // The relay lets it go with one report, and may be lost with it until the next.
  tenure->counts_until = std::max(tenure->counts_until, lease_ends_at + 2 * wire::kReportTakes);
}

bool KeyLedger::has_credit() const {
  return credit_.proof != 0 && credit_.keys <= keys_;
}

bool KeyLedger::has_claim(Claim claim) const {
  return std::ranges::find(tenures_, claim, &Tenure::claim) != tenures_.end();
}

}  // namespace holdfast::inline core
