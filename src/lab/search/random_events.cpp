#include "lab/search/random_events.h"

#include <map>

#include "lab/search/event_parts.h"
#include "service/records/event_codec.h"

namespace holdfast::inline lab::search {
namespace {

constexpr double kFirstEventS = 2;

Json random_servers(Dice& dice, const Json& scenario) {
  const int relays = relay_count(scenario);
  if (dice.chance(0.01)) return role("control");
  if (dice.chance(0.2)) return role("encoder");
  if (scenario["encoders"] == 2 && dice.chance(0.25)) return role(dice.one_of({"encoder", "standby"}));
  if (dice.chance(relays > 6 ? 0.6 : 0.15)) return role("hub");
  if (scenario["sites"].size() > 1 && dice.chance(0.15)) return {{"site", scenario["sites"].back()["name"]}};
  if (dice.chance(0.4)) return {{"relays", {0, relays - 1}}, {"pick", std::max(1, relays / 3)}};
  return one_relay(dice.whole(0, relays - 1));
}

Json random_peer(Dice& dice, const Json& scenario) {
  if (dice.chance(0.55)) return {{"role", "other_servers"}};
  if (dice.chance(0.6)) return {{"role", "its_viewers"}};
  return dice.chance(0.7) ? role(dice.one_of({"encoder", "encoder", "standby", "hub"}))
                          : random_viewers(dice, scenario);
}

// Only the first relay may be lost for good, so that the fleet can always heal.
Json any_server_event(Dice& dice, const Json& scenario, const Json& who) {
  Json event = server_event(dice, who, random_peer(dice, scenario));
  if (who == one_relay(0) && relay_count(scenario) > 2 && dice.chance(0.25)) event["for_s"] = nullptr;
  return event;
}

Json any_event(Dice& dice, const Json& scenario, double at_s) {
  if (dice.chance(0.08)) {
    const Json who = dice.chance(0.3) ? role("hub") : one_relay(dice.whole(0, relay_count(scenario) - 1));
    return sickness(dice, who, at_s, dice.between(2, last_event_s(scenario) + 4 - at_s));
  }
  Json event = dice.chance(0.45) ? viewer_event(dice, random_viewers(dice, scenario))
                                 : any_server_event(dice, scenario, random_servers(dice, scenario));
  if (dice.chance(0.2)) {
    event["after_key_ms"] = dice.between(0, dice.one_of({5.0, 300.0}));
  } else if (dice.chance(0.15)) {
    event["repeat"] = {{"every_s", dice.between(0.5, 5)}, {"until_s", last_event_s(scenario)}};
  }
  return event;
}

struct Moment {
  TrueTime at;
  std::optional<RelayId> relay;  // that it concerns
};

bool is_worth_aiming_at(const Event& event) {
  using enum EventKind;
  if (event.kind == kMade) return event.frame_kind == FrameKind::kAnchor;
  return std::ranges::count(
             std::array{kCommonDeclared, kSessionGranted, kSessionEnded, kDetached, kPromoted, kDemoted},
             event.kind) > 0;
}

std::map<EventKind, std::vector<Moment>> find_moments(const Records& records, TrueTime last) {
  std::map<EventKind, std::vector<Moment>> moments;
  for (const StoredLog& log : records.logs) {
    if (log.owner.role == NodeRole::kViewers) continue;
    EventReader reader(log);
    for (StampedEvent stamped; reader.next(stamped);) {
      const Event& event = stamped.event;
      if (stamped.at < 3s || stamped.at > last || !is_worth_aiming_at(event)) continue;
      Moment moment{stamped.at};
      if (log.owner.role == NodeRole::kRelay) moment.relay = log.owner.relay;
      const bool names_child =
          event.kind == EventKind::kSessionGranted || event.kind == EventKind::kSessionEnded;
      if (names_child && event.relay != kRoot) moment.relay = event.relay;
      moments[event.kind].push_back(moment);
    }
  }
  return moments;
}

}  // namespace

void add_random_events(Dice& dice, Json& scenario) {
  double at_s = dice.between(kFirstEventS, last_event_s(scenario));
  for (int left = dice.chance(0.3) ? dice.whole(7, 20) : dice.whole(1, 6); left > 0; --left) {
    add_event(dice, scenario, at_s, any_event(dice, scenario, at_s));
    const bool overlaps = dice.chance(0.5) && at_s + 2 < last_event_s(scenario);
    at_s = overlaps ? dice.between(at_s, at_s + dice.one_of({0.3, 2.0, 2.0}))
                    : dice.between(kFirstEventS, last_event_s(scenario));
  }
}

void add_aimed_event(Dice& dice, Json& scenario, const Records& records) {
  const auto moments = find_moments(records, from_seconds(last_event_s(scenario) + 3));
  if (moments.empty()) return;
  const auto& of_kind =
      std::next(moments.begin(), dice.whole(0, static_cast<int>(moments.size()) - 1))->second;
  const Moment& moment = of_kind[dice.whole(0, static_cast<int>(of_kind.size()) - 1)];
  const Json servers = moment.relay && dice.chance(0.7) ? one_relay(static_cast<int>(raw(*moment.relay)))
                                                        : random_servers(dice, scenario);
  Json event = dice.chance(0.3) ? viewer_event(dice, random_viewers(dice, scenario))
                                : any_server_event(dice, scenario, servers);
  const Duration after{dice.whole(2, dice.one_of({500, 5000, 100'000}))};
  add_event(dice, scenario, to_seconds(moment.at + after), std::move(event));
}

}  // namespace holdfast::inline lab::search
