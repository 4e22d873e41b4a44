#include "lab/search/other_lectures.h"

#include "lab/search/event_parts.h"

namespace holdfast::inline lab::search {
namespace {

int viewer_count(const Json& scenario) {
  int viewers = 0;
  for (const Json& cohort : scenario["cohorts"]) viewers += cohort["count"].get<int>();
  return viewers;
}

void add_lecture(Dice& dice, Json& scenario, const std::string& name) {
  Json lecture{{"name", name}, {"first_frame", dice.whole(0, 999)}};
  const double from_s = dice.chance(0.5) ? 0 : dice.between(1, last_event_s(scenario));
  lecture["from_s"] = from_s;
  if (dice.chance(0.5)) lecture["to_s"] = dice.between(from_s + 4, scenario["duration_s"].get<double>() - 4);
  scenario["lectures"].push_back(lecture);

  const Json& like = scenario["cohorts"][dice.whole(0, static_cast<int>(scenario["cohorts"].size()) - 1)];
  const int count = dice.whole(1, 6);
  Json cohort{{"name", name},
              {"lecture", name},
              {"link", like["link"]},
              {"count", count},
              {"relays", like["relays"]}};
  cohort["joins"].push_back(
      {{"from_s", from_s + dice.one_of({0, 3})}, {"to_s", from_s + 6}, {"count", count}});
  scenario["cohorts"].push_back(cohort);
}

void deal_encoder_faults(Dice& dice, Json& scenario) {
  const Json& lectures = scenario["lectures"];
  for (Json& event : scenario["events"]) {
    const Json& lecture =
        lectures[dice.chance(0.6) ? 0 : dice.whole(1, static_cast<int>(lectures.size()) - 1)];
    for (const char* side : {"who", "peer"}) {
      const std::string role = event.value(side, Json::object()).value("role", "");
      if (role == "encoder" || role == "standby") event[side]["lecture"] = lecture["name"];
    }
  }
}

// None of them blocks anybody, so they suit every kind of seed.
void add_control_faults(Dice& dice, Json& scenario) {
  // It dies for good in the middle of the change of voters that an event may set off.
  if (const Json& events = scenario["events"]; !events.empty() && dice.chance(0.3)) {
    const double cause_s = events[dice.whole(0, static_cast<int>(events.size()) - 1)]["at_s"];
    add_event(dice, scenario, cause_s + dice.between(5, 10),
              {{"kind", "kill"}, {"who", role("control")}, {"for_s", nullptr}, {"state", "kept"}});
  }
  for (int left = dice.whole(0, 2); left > 0; --left) {
    const Json peer =
        dice.chance(0.5) ? role("other_servers") : one_relay(dice.whole(0, relay_count(scenario) - 1));
    const double at_s = dice.between(1, last_event_s(scenario));
    add_event(dice, scenario, at_s, server_event(dice, role("control"), peer));
  }
}

}  // namespace

void add_other_lectures(Dice dice, Json& scenario) {
  const int first_class = viewer_count(scenario);
  scenario["lectures"].push_back({{"name", "lecture0"}});
  for (Json& cohort : scenario["cohorts"]) cohort["lecture"] = "lecture0";
  const int others = dice.whole(1, 3);
  for (int number = 1; number <= others; ++number)
    add_lecture(dice, scenario, "lecture" + std::to_string(number));
  deal_encoder_faults(dice, scenario);
  for (Json& site : scenario["sites"]) {
    site["max_viewers"] = site["max_viewers"].get<int>() * viewer_count(scenario) / first_class;
    site["threads"] = dice.one_of({1, 2, 4});
  }
  add_control_faults(dice, scenario);
}

}  // namespace holdfast::inline lab::search
