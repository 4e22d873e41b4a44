#pragma once

#include "core/viewer/failover/refusals.h"

namespace holdfast::inline core {

// Holds back a viewer whose feeder still serves it, however badly. If all such viewers turned to other relays
// whenever they were late, one overload would spread through the fleet. journal/overload.md has the runs.
class Restraint {
 public:
  Restraint(const Playout& playout, LinkSet& set, const Refusals& refusals, Alarm& alarm)
      : playout_(playout), set_(set), refusals_(refusals), alarm_(alarm) {}

  bool may_ask(Instant now, const Link& link);
  bool may_search(Instant now);

 private:
  [[nodiscard]] bool has_feeder_with_stream() const;
  [[nodiscard]] Instant next_try_at(Instant now) const;
  bool is_own_link_late(Instant now);
  bool is_served(Instant now);
  bool may_be_served_late(Instant now);

  const Playout& playout_;
  LinkSet& set_;
  const Refusals& refusals_;
  Alarm& alarm_;
  Instant own_link_late_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
