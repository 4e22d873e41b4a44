#pragma once

#include "core/viewer/failover/counter.h"
#include "core/viewer/failover/dialer.h"

namespace holdfast::inline core {

// Keeps idle connections to two relays that are unlikely to fail with the feeder: one near the viewer, and
// one in another site. So no failover waits for a handshake.
class Spares {
 public:
  static constexpr std::size_t kWanted = 2;

  Spares(LinkSet& links, Dialer& dialer, const Counter& counter)
      : links_(links), dialer_(dialer), counter_(counter) {}

  // Dials a relay that would make a better spare.
  void fill(Instant now, std::uint16_t home_site);
  // For when the feeder is well.
  void close_others(Instant now, std::uint16_t home_site);
  // As of the last close_others().
  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] bool is_full() const { return count_ >= kWanted; }

 private:
  [[nodiscard]] bool is_surpassed(Instant now, const Link& link) const;
  [[nodiscard]] std::vector<const Link*> fit_links(Instant now) const;
  [[nodiscard]] const Link* stand_in(Instant now) const;
  [[nodiscard]] bool has_declined(std::string_view contact) const;

  LinkSet& links_;
  Dialer& dialer_;
  const Counter& counter_;
  std::size_t count_ = 0;
  std::vector<std::string> declined_;  // relays that were not ready either, while there is a stand-in
};

}  // namespace holdfast::inline core
