#pragma once

#include <algorithm>
#include <deque>

#include "core/base/load.h"
#include "core/base/saturating.h"
#include "core/wire/viewer_report.h"

namespace holdfast::inline core {

// A lost relay's viewers all need a key, which has only the room that frames leave on a relay's link. The
// relay that takes most of them has the most keys and the least room. Until their leases are out they move at
// no cost, so the relays even that out meanwhile. journal/keys-of-a-crowd.md has the runs.
class KeyRoom {
 public:
  // All of a crowd's keys should be sent within this.
  static constexpr Duration kSending = 2s;

  // A host whose link limits its seats.
  struct Link {
    std::size_t seated = 0;
    std::uint32_t seats = 0;
    std::uint32_t keys = 0;  // already on their way
    double key_seats = 0;    // what one key takes during kSending
    double unused = 0;       // the part of a seat that frames leave
  };

  // As it seats a viewer whose relay has gone, or who is sent on by a relay that has taken too many.
  void on_arrival(Instant now, std::size_t seated, bool is_rescue) {
    while (!arrivals_.empty() && arrivals_.front().leased_until <= now) arrivals_.pop_front();
    if (is_rescue || arrivals_.empty()) rescued_at_ = now;
    arrivals_.push_back({rescued_at_ + wire::kLease, seated});
  }

  // For Load::overdrawn.
  [[nodiscard]] std::uint32_t overdrawn(Instant now, const Link& link) const {
    if (now > rescued_at_ + wire::kLease + 2 * kSending) return 0;
    return minus_or_zero(link.seated, link.seats) +
           static_cast<std::uint32_t>(link.key_seats * keys(now, link));
  }

  // How many more it can take and have time for their keys, or else be no worse off than the fleet's average.
  [[nodiscard]] double spare(Instant now, const Link& link, const Load& fleet) const {
    const double own = link.seats - static_cast<double>(link.seated) - link.key_seats * keys(now, link);
    const double average =
        (static_cast<double>(fleet.free_seats) - fleet.overdrawn) / std::max(fleet.relays, 1U);
    const double least = std::min(average - kWavering, -link.unused * link.seats);
    return (own - least) / (1 + link.key_seats);
  }

  // Its own members stay, or it would count them while others feed them.
  [[nodiscard]] std::uint32_t to_move(Instant now, const Link& link, const Load& fleet) const {
    return static_cast<std::uint32_t>(std::clamp<double>(-spare(now, link, fleet), 0, arrivals(now, link)));
  }

 private:
  struct Arrival {
    Instant leased_until;
    std::size_t seated = 0;  // before it
  };

  // The fleet's figures are a report old, and count those who are moving twice.
  static constexpr double kWavering = 2;

  // Those whose keys have not begun, and who are still here.
  [[nodiscard]] std::uint32_t arrivals(Instant now, const Link& link) const {
    const auto first = std::ranges::upper_bound(arrivals_, now, {}, &Arrival::leased_until);
    if (first == arrivals_.end()) return 0;
    return std::min(static_cast<std::uint32_t>(arrivals_.end() - first),
                    minus_or_zero(link.seated, first->seated));
  }
  [[nodiscard]] double keys(Instant now, const Link& link) const { return link.keys + arrivals(now, link); }

  Instant rescued_at_ = kLongAgo;
  std::deque<Arrival> arrivals_;
};

}  // namespace holdfast::inline core
