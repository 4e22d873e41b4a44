#include "lab/search/source_events.h"

#include "lab/search/event_parts.h"

namespace holdfast::inline lab::search {
namespace {

constexpr double kFirstLossS = 4;

void add_source_event(Dice& dice, Json& scenario, const char* who, const char* state, double at_s,
                      double for_s) {
  add_event(dice, scenario, at_s,
            {{"kind", "source"}, {"who", role(who)}, {"state", state}, {"for_s", for_s}});
}

void add_hiccups(Dice& dice, Json& scenario) {
  add_event(dice, scenario, dice.between(kFirstLossS, kFirstLossS + 4),
            {{"kind", "pause"},
             {"who", role("encoder")},
             {"for_s", dice.between(0.15, 1.2)},
             {"repeat", {{"every_s", dice.between(2, 4)}, {"until_s", last_event_s(scenario)}}}});
}

// The source reaches the encoders through one place, which is on one side of a split.
void lose_source_in_split(Dice& dice, Json& scenario) {
  const auto cut = std::ranges::find_if(scenario["events"], [](const Json& event) {
    return event["kind"] == "partition" && event["who"] == role("encoder") && event["for_s"].is_number();
  });
  if (cut == scenario["events"].end()) return;
  add_source_event(dice, scenario, dice.one_of({"encoder", "standby"}), "lost", (*cut)["at_s"],
                   (*cut)["for_s"]);
}

}  // namespace

// Each of these ends, since nobody is owed a picture of a lecture that is over.
void add_source_events(Dice dice, Json& scenario) {
  const bool has_standby = scenario["encoders"] == 2;
  const bool is_standby_worse = has_standby && dice.chance(0.5);
  if (is_standby_worse && dice.chance(0.3)) add_hiccups(dice, scenario);
  if (has_standby && !is_standby_worse && dice.chance(0.7)) lose_source_in_split(dice, scenario);
  for (int left = dice.one_of({0, 0, 1, 1, 2}); left > 0; --left) {
    const char* state = dice.one_of({"lost", "lost", "ended"});
    const double at_s = dice.chance(0.1) ? 0 : dice.between(kFirstLossS, last_event_s(scenario));
    const double for_s = dice.between(0.3, dice.one_of({3.0, 12.0}));
    const int whose = has_standby ? dice.whole(0, 2) : 0;
    if (whose != 1) add_source_event(dice, scenario, "encoder", state, at_s, for_s);
    if (whose != 0) add_source_event(dice, scenario, "standby", state, at_s, for_s);
  }
  if (is_standby_worse) {
    add_source_event(dice, scenario, "standby", dice.one_of({"lost", "lost", "still"}), 0,
                     last_change_s(scenario) + dice.between(0, 8));
  }
}

}  // namespace holdfast::inline lab::search
