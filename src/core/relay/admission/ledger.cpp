#include "core/relay/admission/ledger.h"

#include <algorithm>
#include <utility>

#include "core/base/ids.h"

namespace holdfast::inline core {
namespace {

Ledger::Claim plus(const Ledger::Claim& claim, std::int64_t times, const Ledger::Claim& more) {
  return {claim.seats + times * more.seats,
          claim.bytes_per_s + times * more.bytes_per_s,
          claim.cpu + times * more.cpu,
          claim.trunk_bytes_per_s + times * more.trunk_bytes_per_s,
          claim.key_bytes + times * more.key_bytes,
          claim.need + times * more.need};
}

}  // namespace

Ledger::Account::Account(std::shared_ptr<Ledger> ledger)
    : ledger_(ledger ? std::move(ledger) : std::make_shared<Ledger>()) {}

void Ledger::Account::post(const Entry& entry) {
  const std::int64_t trunk_bytes = entry.trunks * entry.seat.bytes_per_s;
  const Claim trunks{.bytes_per_s = trunk_bytes,
                     .trunk_bytes_per_s = trunk_bytes,
                     .key_bytes = entry.key_bytes,
                     .need = (1 + std::int64_t{entry.trunks} + entry.seated) * entry.seat.bytes_per_s};
  const std::uint32_t with_owed = entry.seated + entry.owed;
  const std::array seats{entry.seated, std::min(entry.seated + entry.kept, with_owed), with_owed,
                         std::max(with_owed, entry.booked)};
  const auto held = lock();
  for (std::size_t rank = 0; rank < seats.size(); ++rank) {
    const Claim claim = plus(trunks, seats.at(rank), entry.seat);
    Claim& total = ledger_->totals_.at(rank);
    total = plus(plus(total, 1, claim), -1, std::exchange(own_.at(rank), claim));
  }
}

double Ledger::Account::link_part() const {
  const auto held = lock();
  const std::int64_t all = ledger_->totals_.front().need;
  return all == 0 ? 1 : static_cast<double>(own_.front().need) / static_cast<double>(all);
}

void Ledger::Account::post_leaving(const Leaving& leaving) {
  const auto held = lock();
  const Leaving before = std::exchange(own_leaving_, leaving);
  Leaving& total = ledger_->leaving_;
  total.seated = plus(plus(total.seated, 1, leaving.seated), -1, before.seated);
  total.awaiting_turn += leaving.awaiting_turn - before.awaiting_turn;
  total.giving_way += leaving.giving_way - before.giving_way;
}

Ledger::Leaving Ledger::Account::all_leaving() const {
  const auto held = lock();
  return ledger_->leaving_;
}

Ledger::Claim Ledger::Account::others(Rank rank) const {
  const auto held = lock();
  return plus(ledger_->totals_.at(raw(rank)), -1, own_.at(raw(rank)));
}

}  // namespace holdfast::inline core
