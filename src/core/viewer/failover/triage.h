#pragma once

#include "core/viewer/failover/refusals.h"

namespace holdfast::inline core {

// Reads the symptoms off a viewer's links, and has them diagnosed.
class Triage {
 public:
  Triage(const Playout& playout, LinkSet& set, const Dialer& dialer, const Refusals& refusals, Alarm& alarm)
      : playout_(playout), set_(set), dialer_(dialer), refusals_(refusals), alarm_(alarm) {}

  Finding examine(Instant now, Need need, bool has_pass);
  // The least that a step must allow, for that link to be asked for a seat.
  [[nodiscard]] Ask rank(Instant now, const Link& link) const;

 private:
  [[nodiscard]] Symptoms symptoms(Instant now, Need need, bool has_pass) const;
  [[nodiscard]] bool is_spare(const Link& link) const;
  [[nodiscard]] bool are_spares_late(Instant now) const;

  const Playout& playout_;
  LinkSet& set_;
  const Dialer& dialer_;
  const Refusals& refusals_;
  Alarm& alarm_;
  Instant own_queue_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
