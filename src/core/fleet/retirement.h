#pragma once

#include <algorithm>
#include <map>

#include "core/wire/server_messages.h"

namespace holdfast::inline core {

// An encoder's promise to send relays on to the one that has taken its name. The two know nothing of each
// other's keys, so it holds until most of the fleet has kept coming back with no stream.
class RetiredFor {
 public:
  RetiredFor(const Address& successor, std::uint64_t relays) : successor_(successor), relays_(relays) {}

  [[nodiscard]] const Address& successor() const { return successor_; }

  // Takes note of a relay that asks to attach.
  bool is_in_vain(Instant now, const wire::Attach& attach) {
    std::erase_if(stranded_, [&](const auto& each) { return now - each.second.last > kPatience; });
    if (attach.is_referred || !attach.is_stranded) return false;
    stranded_.try_emplace(attach.relay, Asking{now, now}).first->second.last = now;
    const auto has_waited = [](const auto& each) {
      return each.second.last - each.second.first >= kPatience;
    };
    return 2 * static_cast<std::uint64_t>(std::ranges::count_if(stranded_, has_waited)) > relays_;
  }

 private:
  // Longer than the successor takes to restart.
  static constexpr Duration kPatience = 3s;

  struct Asking {
    Instant first;
    Instant last;
  };

  Address successor_;
  std::uint64_t relays_;
  std::map<RelayId, Asking> stranded_;
};

}  // namespace holdfast::inline core
