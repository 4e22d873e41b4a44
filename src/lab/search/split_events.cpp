#include "lab/search/split_events.h"

#include <vector>

#include "lab/search/event_parts.h"

namespace holdfast::inline lab::search {
namespace {

// By then the early viewers are watching.
constexpr double kFirstSplitS = 7;
constexpr double kKeyIsOldS = 30;

// Relays that are in neither list reach both sides, and so are a bridge.
struct Split {
  std::vector<int> with_leader;
  std::vector<int> with_standby;
  double from_s = 0;
  std::optional<double> for_s;  // empty if it never heals
};

Json relays(const std::vector<int>& ids) {
  return {{"relay_ids", ids}};
}

class SplitPlan {
 public:
  SplitPlan(Dice& dice, Json& scenario)
      : dice_(dice), scenario_(scenario), has_standby_(scenario["encoders"] == 2) {}

  // Returns a time at which another may begin.
  double add_split(double at_s) {
    Split split = draw_sides();
    split.from_s = at_s;
    const Range length = dice_.one_of<Range>({{0.3, 2.5}, {2.5, 6}, {2.5, 6}, {6, 14}});
    if (!dice_.chance(0.04)) split.for_s = dice_.between(length.low, length.high);
    cut(split);
    for (int left = dice_.one_of({0, 1, 1, 2, 3}); left > 0; --left) add_restart(split);
    return dice_.between(at_s, at_s + split.for_s.value_or(0) + dice_.one_of({0, 0, 4}));
  }

  // Another site is always left, and an encoder.
  void lose_site(double at_s) {
    const Json& sites = scenario_["sites"];
    const Json site{{"site", sites[dice_.whole(0, static_cast<int>(sites.size()) - 1)]["name"]}};
    kill(site, at_s, nullptr);
    if (has_standby_ && dice_.chance(0.7))
      kill(role(dice_.one_of({"encoder", "encoder", "standby"})), at_s, nullptr);
  }

 private:
  // The line runs between sites or through them, and may leave an encoder with no relay at all.
  Split draw_sides() {
    const double share_cut_off = dice_.one_of({0.25, 0.5, 0.5, 1.0, has_standby_ ? 0.0 : 1.0});
    const double share_of_bridges = dice_.one_of({0.0, 0.0, 0.3});
    const bool keeps_sites_whole = scenario_["sites"].size() > 1 && dice_.chance(0.5);
    Split split;
    for (const Json& site : scenario_["sites"]) {
      const bool is_site_cut_off = dice_.chance(share_cut_off);
      for (int id = site["relays"][0]; id <= site["relays"][1]; ++id) {
        if (dice_.chance(share_of_bridges)) continue;
        const bool is_cut_off = keeps_sites_whole ? is_site_cut_off : dice_.chance(share_cut_off);
        (is_cut_off ? split.with_standby : split.with_leader).push_back(id);
      }
    }
    return split;
  }

  // Each partition is from the leader's side, so one direction makes the whole split one-way.
  void cut(const Split& split) {
    const Json partition{{"kind", "partition"},
                         {"for_s", split.for_s ? Json(*split.for_s) : Json()},
                         {"direction", dice_.one_of({"both", "both", "both", "both", "out", "in"})},
                         {"effect", dice_.one_of({"drop", "drop", "drop", "hold"})}};
    const auto part = [&](const Json& who, const Json& peer) {
      if (who == relays({}) || peer == relays({})) return;
      Json event = partition;
      event.update({{"who", who}, {"peer", peer}});
      add_event(dice_, scenario_, split.from_s, std::move(event));
    };
    part(role("encoder"), relays(split.with_standby));
    if (dice_.chance(0.9)) part(relays(split.with_leader), relays(split.with_standby));
    if (has_standby_) part(relays(split.with_leader), role("standby"));
    if (has_standby_ && dice_.chance(0.9)) part(role("encoder"), role("standby"));
    if (dice_.chance(0.25)) {
      const bool stay_with_leader = dice_.chance(0.5);
      const Json viewers = random_viewers(dice_, scenario_);
      stay_with_leader ? part(viewers, relays(split.with_standby)) : part(relays(split.with_leader), viewers);
    }
  }

  // An encoder, the relays of its side, or both, as when a rack loses power. They are down early in the
  // split, at any time in it, or as it heals.
  void add_restart(const Split& split) {
    const double for_s = dice_.between(0.1, dice_.one_of({1.0, 3.0}));
    const double heals_s = split.from_s + split.for_s.value_or(6);
    const Range start = dice_.one_of<Range>({{split.from_s, split.from_s + 0.5},
                                             {split.from_s, heals_s},
                                             {std::max(split.from_s, heals_s - for_s), heals_s}});
    const double at_s = dice_.between(start.low, start.high);
    const bool of_leader = dice_.chance(has_standby_ ? 0.5 : 0.85);
    const std::vector<int>& side = of_leader ? split.with_leader : split.with_standby;
    const bool takes_relays = !side.empty() && dice_.chance(has_standby_ || !of_leader ? 0.6 : 0.2);
    if (takes_relays) kill(relays(side), at_s, for_s);
    if (!takes_relays || dice_.chance(0.7))
      kill(role(of_leader || !has_standby_ ? "encoder" : "standby"), at_s, for_s);
  }

  void kill(const Json& who, double at_s, const Json& for_s) {
    add_event(dice_, scenario_, at_s, {{"kind", "kill"}, {"who", who}, {"for_s", for_s}, {"state", "wiped"}});
  }

  Dice& dice_;
  Json& scenario_;
  bool has_standby_;
};

// Only a joiner shows whether a key can still be made, and only one that comes when the relays can no longer
// replay from the last key. Some runs have none, since its key may cure the others.
void add_latecomer(Dice& dice, Json& scenario) {
  const bool is_anything_lost =
      std::ranges::any_of(scenario["events"], [](const Json& event) { return event["for_s"].is_null(); });
  const double from_s =
      last_change_s(scenario) + (dice.chance(is_anything_lost ? 0.6 : 0.03) ? kKeyIsOldS : 0);
  Json& cohort = scenario["cohorts"][0];
  cohort["count"] = cohort["count"].get<int>() + 1;
  cohort["joins"].push_back({{"from_s", from_s}, {"to_s", from_s + 2}, {"count", 1}});
  scenario["duration_s"] = std::max(scenario["duration_s"].get<double>(), std::ceil(from_s + kSettlingS));
}

}  // namespace

void add_split_events(Dice& dice, Json& scenario) {
  SplitPlan plan(dice, scenario);
  const bool loses_site = scenario["sites"].size() > 1 && dice.chance(0.2);
  double at_s = dice.between(kFirstSplitS, last_event_s(scenario));
  for (int left = dice.whole(1, 3) - (loses_site ? 1 : 0); left > 0; --left) at_s = plan.add_split(at_s);
  if (loses_site) plan.lose_site(at_s);
  if (dice.chance(loses_site ? 0.9 : 0.6)) add_latecomer(dice, scenario);
}

}  // namespace holdfast::inline lab::search
