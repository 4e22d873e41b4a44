#include "lab/search/event_parts.h"

namespace holdfast::inline lab::search {
namespace {

// Brief, near the 1.3 s and 1.5 s limits, or long.
double random_length(Dice& dice) {
  const Range span = dice.one_of<Range>({{0.02, 0.3}, {0.3, 1.2}, {1.2, 1.9}, {1.9, 6}});
  return dice.between(span.low, span.high);
}

}  // namespace

int relay_count(const Json& scenario) {
  return scenario["sites"].back()["relays"][1].get<int>() + 1;
}

double last_event_s(const Json& scenario) {
  return scenario["duration_s"].get<double>() - kHealingS;
}

double last_change_s(const Json& scenario) {
  double last_s = 0;
  for (const Json& event : scenario["events"]) {
    double at_s = event["at_s"];
    if (event.contains("repeat")) at_s = std::max(at_s, event["repeat"]["until_s"].get<double>());
    if (event.contains("after_key_ms")) at_s += kLongestKeyWaitS;
    const Json for_s = event.value("for_s", Json());
    last_s = std::max(last_s, at_s + (for_s.is_number() ? for_s.get<double>() : 0));
  }
  return last_s;
}

void leave_time_to_settle(Json& scenario) {
  scenario["duration_s"] =
      std::max(scenario["duration_s"].get<double>(), std::ceil(last_change_s(scenario) + kSettlingS));
}

Json role(const char* name) {
  return {{"role", name}};
}

Json one_relay(int id) {
  return {{"relay_ids", Json::array({id})}};
}

Json random_viewers(Dice& dice, const Json& scenario) {
  const Json& cohort = scenario["cohorts"][dice.whole(0, static_cast<int>(scenario["cohorts"].size()) - 1)];
  const bool by_group = cohort.contains("shared") && dice.chance(0.5);
  return {{"cohort", cohort["name"]}, {by_group ? "pick_groups" : "pick", dice.one_of({1, 1, 2, 10})}};
}

Json viewer_event(Dice& dice, Json who) {
  const std::string kind = dice.one_of({"outage", "outage", "rate", "bloat", "stall", "stall", "hide",
                                        "decoder_reset", "reload", "rebind", "sleep", "replay", "clock"});
  Json event{{"kind", kind}, {"who", who}};
  if (kind != "decoder_reset" && kind != "reload" && kind != "rebind") event["for_s"] = random_length(dice);
  if (kind == "outage" || kind == "bloat" || kind == "replay")
    event["direction"] = dice.one_of({"up", "down", "both"});
  if (kind == "bloat" || kind == "replay") event["delay_ms"] = dice.between(20, 3000);
  // A group's rate blocks nobody, so each of its viewers keeps what a covered link has.
  if (kind == "rate")
    event["mbps"] = who.contains("pick_groups") ? dice.between(60, 80) : dice.between(0.1, 5);
  return event;
}

Json server_event(Dice& dice, Json who, Json peer) {
  const std::string kind = dice.one_of({"kill", "kill", "pause", "pause", "partition", "partition",
                                        "partition", "degrade", "replay", "clock"});
  Json event{{"kind", kind}, {"who", who}, {"for_s", random_length(dice)}};
  if (kind == "kill") {
    event["state"] = dice.one_of({"kept", "wiped", "stale"});
    if (event["state"] == "stale") event["stale_s"] = 5;
  }
  if (kind == "partition") {
    event["peer"] = std::move(peer);
    event["effect"] = dice.one_of({"drop", "hold"});
  }
  if (kind == "partition" || kind == "replay") event["direction"] = dice.one_of({"out", "in", "both"});
  if (kind == "degrade") event["loss_pct"] = dice.between(0, 40);
  if (kind == "degrade" || kind == "replay")
    event["delay_ms"] = dice.between(0, kind == "replay" ? 6000 : 800);
  return event;
}

Json sickness(Dice& dice, Json who, double at_s, double for_s) {
  if (dice.chance(0.4)) {
    return {{"kind", "degrade"},
            {"who", who},
            {"for_s", for_s},
            {"loss_pct", dice.between(30, 95)},
            {"delay_ms", dice.one_of({0, 0, 50, 400})}};
  }
  const double down_s = dice.between(0.15, 1.8);
  Json event{
      {"kind", dice.one_of({"partition", "partition", "pause"})},
      {"who", who},
      {"for_s", down_s},
      {"repeat", {{"every_s", dice.between(down_s + 0.2, down_s + 2)}, {"until_s", at_s + for_s - down_s}}}};
  if (event["kind"] == "partition") {
    event["peer"] = role(dice.chance(0.75) ? "other_servers" : "its_viewers");
    event["direction"] = dice.one_of({"out", "in", "both"});
    event["effect"] = dice.one_of({"drop", "drop", "hold"});
  }
  return event;
}

void add_event(Dice& dice, Json& scenario, double at_s, Json event) {
  event["at_s"] = at_s;
  if (event["kind"] == "clock") {
    event["for_s"] = nullptr;
    event["step_ms"] = dice.between(-60'000, 60'000);
    event["drift_ppm"] = dice.between(-1000, 1000);
  }
  scenario["events"].push_back(std::move(event));
}

}  // namespace holdfast::inline lab::search
