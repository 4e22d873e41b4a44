#pragma once

#include "core/viewer/failover/link_set.h"

namespace holdfast::inline core {

// A time in which a viewer that has a feeder hears no relay at all. If the feeder is then heard again, the
// fault was on the viewer's own side, and all that it began meanwhile is needless.
class Blackout {
 public:
  explicit Blackout(LinkSet& links) : links_(links) {}

  // The earliest time for the next message on a connection whose last one left at `spoke_at`.
  [[nodiscard]] Instant next_word_at(Instant spoke_at) const;
  void poll(Instant now);

 private:
  [[nodiscard]] bool is_on(Instant at) const;
  void undo(Instant now, Link& feeder);

  LinkSet& links_;
  Instant since_ = kNever;
  Instant ended_at_ = kNever;
};

}  // namespace holdfast::inline core
