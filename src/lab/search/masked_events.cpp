#include "lab/search/masked_events.h"

#include "lab/search/event_parts.h"

namespace holdfast::inline lab::search {
namespace {

// By then the early viewers are watching, and have their spares.
constexpr double kFirstFaultS = 10;
// As in scenarios/rough-day.json: the time in which a spare that was used must be replaced.
constexpr double kRestS = 5;
constexpr int kRelaysForTwoFaults = 4;

class MaskedPlan {
 public:
  MaskedPlan(Dice& dice, Json& scenario)
      : dice_(dice),
        scenario_(scenario),
        relays_(relay_count(scenario)),
        has_standby_(scenario["encoders"] == 2) {}

  // Returns when it is over.
  double add_trouble(double at_s) {
    if (dice_.chance(0.15)) return add(at_s, viewer_event(dice_, random_viewers(dice_, scenario_)));
    if (!has_standby_ || dice_.chance(0.55)) return add_relay_fault(at_s, relays_ >= kRelaysForTwoFaults);
    const bool together = relays_ >= kRelaysForTwoFaults && dice_.chance(0.3);
    const double over_s = add_encoder_fault(together ? dice_.between(at_s, at_s + 1) : at_s);
    return together ? std::max(over_s, add_relay_fault(dice_.between(at_s, at_s + 1), false)) : over_s;
  }

 private:
  double add_relay_fault(double at_s, bool may_be_for_good) {
    const Json relay = one_relay(dice_.whole(0, relay_count(scenario_) - 1));
    if (dice_.chance(0.3)) {
      const double for_s = dice_.between(4, 10);
      // Never the hub, which each repeat would find anew.
      add_event(dice_, scenario_, at_s, sickness(dice_, relay, at_s, for_s));
      return at_s + for_s;
    }
    const Json who = dice_.chance(0.5) ? role("hub") : relay;
    Json event = server_event(
        dice_, who, role(dice_.one_of({"other_servers", "other_servers", "its_viewers", "encoder"})));
    if (event["kind"] == "kill" && may_be_for_good && dice_.chance(0.25)) {
      event["for_s"] = nullptr;
      --relays_;
    }
    return add(at_s, std::move(event));
  }

  double add_encoder_fault(double at_s) {
    const bool is_leader = dice_.chance(0.75);
    const Json peer = role(dice_.chance(0.7) ? "other_servers" : is_leader ? "standby" : "encoder");
    Json event = server_event(dice_, role(is_leader ? "encoder" : "standby"), peer);
    // Only a relay can be degraded.
    if (event["kind"] == "degrade")
      event = {{"kind", "pause"}, {"who", event["who"]}, {"for_s", event["for_s"]}};
    if (event["kind"] == "kill" && dice_.chance(0.15)) {
      event["for_s"] = nullptr;
      has_standby_ = false;
    }
    return add(at_s, std::move(event));
  }

  double add(double at_s, Json event) {
    double over_s = at_s + (event["for_s"].is_number() ? event["for_s"].get<double>() : 0);
    if (dice_.chance(0.15)) {
      event["after_key_ms"] = dice_.between(0, 300);
      over_s += kLongestKeyWaitS;
    }
    add_event(dice_, scenario_, at_s, std::move(event));
    return over_s;
  }

  Dice& dice_;
  Json& scenario_;
  int relays_;  // that are not lost for good
  bool has_standby_;
};

}  // namespace

void add_masked_events(Dice& dice, Json& scenario) {
  scenario["checks"]["masked"] = true;
  MaskedPlan plan(dice, scenario);
  double free_s = kFirstFaultS;
  while (free_s < last_event_s(scenario))
    free_s = plan.add_trouble(dice.between(free_s, free_s + 2)) + kRestS;
}

}  // namespace holdfast::inline lab::search
