#include "lab/search/slow_events.h"

#include "lab/search/event_parts.h"

namespace holdfast::inline lab::search {
namespace {

constexpr double kFirstSlowS = 6;
constexpr double kCoresOfASeat = 0.002;
// With fewer, a single handshake would hold every frame up.
constexpr double kFewestCores = 0.05;

}  // namespace

void add_slow_events(Dice dice, Json& scenario) {
  for (Json& site : scenario["sites"])
    site["cores"] = std::clamp(site["max_viewers"].get<double>() * kCoresOfASeat, kFewestCores, 1.0);
  for (int left = dice.whole(1, 3); left > 0; --left) {
    Json who = dice.chance(0.3) ? role(dice.one_of({"hub", "encoder"}))
                                : one_relay(dice.whole(0, relay_count(scenario) - 1));
    const double at_s = dice.between(kFirstSlowS, last_event_s(scenario));
    const double share = dice.chance(0.7) ? dice.between(0.02, 0.3) : dice.between(0.3, 0.9);
    const double for_s = dice.between(0.5, 10);
    add_event(dice, scenario, at_s,
              {{"kind", "slow"}, {"who", std::move(who)}, {"for_s", for_s}, {"share", share}});
  }
  // A slow relay has fewer seats.
  scenario["checks"].erase("refusals");
}

}  // namespace holdfast::inline lab::search
