#pragma once

#include "core/viewer/failover/feeder_choice.h"
#include "core/viewer/failover/triage.h"

namespace holdfast::inline core {

// Looks for a seat that brings frames, by the steps that the diagnosis allows.
class Search {
 public:
  Search(const Playout& playout, LinkSet& set, Dialer& dialer, const Counter& counter, FeederChoice& choice,
         Refusals& refusals, Alarm& alarm)
      : playout_(playout),
        set_(set),
        dialer_(dialer),
        counter_(counter),
        choice_(choice),
        refusals_(refusals),
        alarm_(alarm) {}

  void begin(Instant now, Need need);
  void take_step(Instant now, Need need, std::uint16_t home_site, bool has_pass);

 private:
  std::vector<Link*> candidates(Instant now, Need need, std::uint16_t home_site);
  bool is_in_the_way(Instant now, const Link& other, const Link& link);

  const Playout& playout_;
  LinkSet& set_;
  Dialer& dialer_;
  const Counter& counter_;
  FeederChoice& choice_;
  Refusals& refusals_;
  Alarm& alarm_;
  Triage triage_{playout_, set_, dialer_, refusals_, alarm_};
  std::uint64_t verified_at_start_ = 0;
};

}  // namespace holdfast::inline core
