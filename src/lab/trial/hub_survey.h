#pragma once

#include <map>

#include "lab/swarm/web_client.h"
#include "lab/trial/local_fleet.h"
#include "lab/world/observer.h"

namespace holdfast::inline lab {

// Finds the hub of a running fleet from its relays' metrics. That takes a while, so it is done just before an
// event and not when it fires.
class HubSurvey {
 public:
  static constexpr Duration kLead = 200ms;

  HubSurvey(const World& world, const LocalFleet& fleet) : world_(world), fleet_(fleet) {}

  // Asks every relay, unless it did so within kLead. The answers come in during later calls.
  void refresh(TrueTime now);
  [[nodiscard]] RelayId hub();

 private:
  const World& world_;
  const LocalFleet& fleet_;
  std::map<RelayId, RelayWork> work_;
  TrueTime next_round_{};
  WebClient client_{""};
};

}  // namespace holdfast::inline lab
