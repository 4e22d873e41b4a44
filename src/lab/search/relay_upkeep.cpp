#include "lab/search/relay_upkeep.h"

#include "lab/search/event_parts.h"

namespace holdfast::inline lab::search {
namespace {

constexpr double kFirstDrainS = 4;
constexpr int kLongestRound = 6;

void add_drain(Dice& dice, Json& scenario, Json who, double at_s) {
  add_event(dice, scenario, at_s, {{"kind", "drain"}, {"who", std::move(who)}});
}

void add_rolling_restart(Dice& dice, Json& scenario) {
  double at_s = dice.between(kFirstDrainS, kFirstDrainS + 4);
  const double step_s = dice.between(1.5, 4);
  for (int relay = 0; relay < std::min(relay_count(scenario), kLongestRound) && at_s < last_event_s(scenario);
       ++relay) {
    add_drain(dice, scenario, one_relay(relay), at_s);
    at_s += step_s;
  }
}

// Often so that one of the scenario's faults comes in the middle of it.
void add_lone_drain(Dice& dice, Json& scenario) {
  const Json& events = scenario["events"];
  double at_s = dice.between(kFirstDrainS, last_event_s(scenario));
  if (!events.empty() && dice.chance(0.6)) {
    const double fault_s = events[dice.whole(0, static_cast<int>(events.size()) - 1)]["at_s"];
    at_s = dice.between(std::max(fault_s - 1.2, 0.0), fault_s + 0.3);
  }
  add_drain(dice, scenario,
            dice.chance(0.3) ? role("hub") : one_relay(dice.whole(0, relay_count(scenario) - 1)), at_s);
}

}  // namespace

void add_relay_upkeep(Dice dice, Json& scenario) {
  if (dice.chance(0.4)) scenario["own_certificates"] = true;
  if (dice.chance(0.2)) add_rolling_restart(dice, scenario);
  for (int left = dice.one_of({0, 1, 1, 2}); left > 0; --left) add_lone_drain(dice, scenario);
}

}  // namespace holdfast::inline lab::search
