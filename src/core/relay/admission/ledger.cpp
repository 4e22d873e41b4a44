#include "core/relay/admission/ledger.h"

#include <algorithm>
#include <utility>

#include "core/base/ids.h"

namespace holdfast::inline core {
namespace {

Ledger::Claim plus(const Ledger::Claim& claim, std::int64_t times, const Ledger::Claim& more) {
  return {claim.seats + times * more.seats, claim.bytes_per_s + times * more.bytes_per_s,
          claim.cpu + times * more.cpu};
}

}  // namespace

Ledger::Account::Account(std::shared_ptr<Ledger> ledger)
    : ledger_(ledger ? std::move(ledger) : std::make_shared<Ledger>()) {}

void Ledger::Account::post(const Entry& entry) {
  const Claim trunks{.bytes_per_s = entry.trunks * entry.seat.bytes_per_s};
  const std::uint32_t with_owed = entry.seated + entry.owed;
  const std::array seats{entry.seated, with_owed, std::max(with_owed, entry.booked)};
  const auto held = lock();
  for (std::size_t rank = 0; rank < seats.size(); ++rank) {
    const Claim claim = plus(trunks, seats.at(rank), entry.seat);
    Claim& total = ledger_->totals_.at(rank);
    total = plus(plus(total, 1, claim), -1, std::exchange(own_.at(rank), claim));
  }
}

Ledger::Claim Ledger::Account::others(Rank rank) const {
  const auto held = lock();
  return plus(ledger_->totals_.at(raw(rank)), -1, own_.at(raw(rank)));
}

}  // namespace holdfast::inline core
