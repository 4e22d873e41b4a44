#include <algorithm>
#include <array>

#include "lab/scenario/sections.h"

namespace holdfast::inline lab {
namespace {

using Kind = TargetSpec::Kind;

enum class ActsOn : std::uint8_t { kViewers, kServers, kAnything };
enum class Length : std::uint8_t { kRequired, kOptional, kNone };

struct EventRule {
  std::string_view name;
  ActsOn acts_on;
  Length length;
  std::array<std::string_view, 3> fields;
};

// In the order of Disruption.
constexpr std::array<EventRule, 18> kRules{{
    {"outage", ActsOn::kViewers, Length::kRequired, {"direction"}},
    {"rate", ActsOn::kViewers, Length::kRequired, {"mbps"}},
    {"bloat", ActsOn::kViewers, Length::kRequired, {"direction", "delay_ms"}},
    {"stall", ActsOn::kAnything, Length::kRequired, {}},
    {"pause", ActsOn::kAnything, Length::kRequired, {}},
    {"hide", ActsOn::kViewers, Length::kRequired, {}},
    {"decoder_reset", ActsOn::kViewers, Length::kNone, {}},
    {"reload", ActsOn::kViewers, Length::kNone, {}},
    {"rebind", ActsOn::kViewers, Length::kNone, {}},
    {"sleep", ActsOn::kViewers, Length::kRequired, {}},
    {"kill", ActsOn::kServers, Length::kRequired, {"state", "stale_s"}},
    {"partition", ActsOn::kAnything, Length::kRequired, {"peer", "direction", "effect"}},
    {"degrade", ActsOn::kServers, Length::kRequired, {"loss_pct", "delay_ms"}},
    {"replay", ActsOn::kAnything, Length::kRequired, {"direction", "delay_ms"}},
    {"clock", ActsOn::kAnything, Length::kOptional, {"step_ms", "drift_ppm"}},
    {"source", ActsOn::kServers, Length::kRequired, {"state"}},
    {"slow", ActsOn::kServers, Length::kRequired, {"share"}},
    {"drain", ActsOn::kServers, Length::kNone, {}},
}};

bool is_viewers(const TargetSpec& target) {
  return target.kind == Kind::kViewers || target.kind == Kind::kGroups;
}

bool is_relative(const TargetSpec& target) {
  return target.kind == Kind::kItsViewers || target.kind == Kind::kOtherServers;
}

TargetSpec read_viewers(const Field& field, const Scenario& scenario) {
  TargetSpec target;
  target.cohort = read_reference(field["cohort"], scenario.cohorts);
  target.lecture = scenario.cohorts[target.cohort].lecture;
  const auto groups = field.find("pick_groups");
  field.allow({"cohort", groups ? "pick_groups" : "pick"});
  if (groups && !scenario.cohorts[target.cohort].shared) groups->refuse("the cohort has no shared groups");
  target.kind = groups ? Kind::kGroups : Kind::kViewers;
  target.pick = (groups ? *groups : field["pick"]).range(kViewerCount);
  return target;
}

TargetSpec read_target(const Field& field, const Scenario& scenario) {
  field.allow({"cohort", "pick", "pick_groups", "relay_ids", "relays", "site", "role", "lecture"});
  if (field.find("cohort")) return read_viewers(field, scenario);
  TargetSpec target;
  if (const auto ids = field.find("relay_ids")) {
    field.allow({"relay_ids"});
    target.kind = Kind::kRelayIds;
    for (const Field& entry : ids->items(1, kMaxScenarioRelays)) {
      const std::uint32_t id = entry.whole(kRelayIds);
      require_relays(entry, {id, id}, scenario);
      if (std::ranges::count(target.relay_ids, id) > 0) entry.refuse("given twice");
      target.relay_ids.push_back(id);
    }
  } else if (const auto span = field.find("relays")) {
    field.allow({"relays", "pick"});
    target.kind = Kind::kPickedRelays;
    target.relays = read_relay_span(*span);
    require_relays(*span, target.relays, scenario);
    target.pick = field["pick"].range({0, kMaxScenarioRelays});
  } else if (const auto site = field.find("site")) {
    field.allow({"site"});
    target.kind = Kind::kSite;
    target.site = read_reference(*site, scenario.sites);
  } else if (const auto role = field.find("role")) {
    constexpr std::array kRoles{Kind::kEncoder, Kind::kStandby,    Kind::kHub,
                                Kind::kControl, Kind::kItsViewers, Kind::kOtherServers};
    target.kind =
        kRoles.at(role->choice({"encoder", "standby", "hub", "control", "its_viewers", "other_servers"}));
    if (target.kind == Kind::kEncoder || target.kind == Kind::kStandby) {
      field.allow({"role", "lecture"});
      target.lecture = read_lecture_of(field, scenario);
    } else {
      field.allow({"role"});
    }
  } else {
    field.refuse("needs one of cohort, relay_ids, relays, site or role");
  }
  return target;
}

Direction read_way(const Field& event, Disruption kind) {
  const auto field = event.find("direction");
  if (!field) return Direction::kBoth;
  constexpr std::array kWays{Direction::kBoth, Direction::kOut, Direction::kIn, Direction::kOut,
                             Direction::kIn};
  if (kind == Disruption::kReplay) return kWays.at(field->choice({"both", "out", "in", "up", "down"}));
  if (kind == Disruption::kPartition) return kWays.at(field->choice({"both", "out", "in"}));
  return kWays.at(field->choice({"both", "up", "down"}));
}

void read_partition(const Field& field, const Scenario& scenario, FaultSpec& event) {
  event.peer = read_target(field["peer"], scenario);
  event.effect = read_effect(field["effect"]);
  if (is_relative(event.who) && !is_relative(*event.peer)) {
    std::swap(event.who, *event.peer);
    if (event.direction != Direction::kBoth) {
      event.direction = event.direction == Direction::kOut ? Direction::kIn : Direction::kOut;
    }
  }
}

// At least one of the two is needed, and the other is then zero.
std::pair<Range, Range> read_either(const Field& field, std::string_view first, Field::Bounds first_bounds,
                                    std::string_view second, Field::Bounds second_bounds) {
  const auto other = field.find(second);
  return {other && !field.find(first) ? Range{} : field[first].range(first_bounds),
          other ? other->range(second_bounds) : Range{}};
}

void read_details(const Field& field, const Scenario& scenario, FaultSpec& event) {
  event.direction = read_way(field, event.kind);
  switch (event.kind) {
    case Disruption::kRate:
      event.mbps = field["mbps"].range(kMbps);
      break;
    case Disruption::kBloat:
    case Disruption::kReplay:
      event.delay_ms = field["delay_ms"].range(kMilliseconds);
      break;
    case Disruption::kKill:
      if (const auto state = field.find("state")) {
        event.state = static_cast<DiskState>(state->choice({"kept", "wiped", "stale"}));
      }
      if (event.state == DiskState::kStale || field.find("stale_s")) {
        event.stale_s = field["stale_s"].range(kSeconds);
      }
      break;
    case Disruption::kPartition:
      read_partition(field, scenario, event);
      break;
    case Disruption::kDegrade:
      std::tie(event.loss_pct, event.delay_ms) =
          read_either(field, "loss_pct", kPercent, "delay_ms", kMilliseconds);
      break;
    case Disruption::kClock:
      std::tie(event.step_ms, event.drift_ppm) =
          read_either(field, "step_ms", {-1e12, 1e12}, "drift_ppm", {-500'000, 500'000});
      break;
    case Disruption::kSource:
      event.source = static_cast<SourceFault>(field["state"].choice({"lost", "still", "ended"}));
      if (event.who.kind != Kind::kEncoder && event.who.kind != Kind::kStandby)
        field["who"].refuse("source acts only on encoders");
      break;
    case Disruption::kSlow:
      event.share = field["share"].range({0, 1});
      break;
    case Disruption::kDrain:
      if (event.who.kind == Kind::kEncoder || event.who.kind == Kind::kStandby)
        field["who"].refuse("drain acts only on relays");
      break;
    default:
      break;
  }
}

void read_timing(const Field& field, const EventRule& rule, FaultSpec& event) {
  event.at_s = field["at_s"].range(kSeconds);
  const auto length = rule.length == Length::kRequired ? field["for_s"] : field.find("for_s");
  if (length && !length->is_null()) event.for_s = length->range(kSeconds);
  if (rule.length == Length::kNone && event.for_s && event.for_s->high > 0) {
    length->refuse("this kind of event has no length");
  }
  if (const auto wait = field.find("after_key_ms")) event.after_key_ms = wait->range(kMilliseconds);
  if (const auto repeat = field.find("repeat")) {
    repeat->allow({"every_s", "until_s"});
    event.repeat = {(*repeat)["every_s"].range(kPeriodSeconds), (*repeat)["until_s"].range(kSeconds)};
  }
}

std::uint32_t most_targets(const TargetSpec& who, const Scenario& scenario) {
  const auto picked = static_cast<std::uint32_t>(who.pick.high);
  if (is_viewers(who)) return std::min(picked, scenario.cohorts[who.cohort].count);
  if (who.kind == Kind::kPickedRelays) return std::min(picked, who.relays.size());
  if (who.kind == Kind::kSite) return scenario.sites[who.site].relays.size();
  return static_cast<std::uint32_t>(who.relay_ids.size());
}

void count_turns(const Field& field, const Scenario& scenario, FaultSpec& event) {
  const RepeatSpec repeat = event.repeat.value_or(RepeatSpec{});
  const std::array times{event.at_s, event.after_key_ms.value_or(0), repeat.every_s, repeat.until_s};
  if (std::ranges::any_of(times, [](Range time) { return time.low < time.high; })) {
    event.turns = std::max(most_targets(event.who, scenario), 1U);
  }
  if (!event.repeat) return;
  const double span_s = std::min(repeat.until_s.high, scenario.duration_s) - event.at_s.low;
  if (event.turns * span_s / repeat.every_s.low > kMaxOccurrences) {
    field["repeat"].refuse("happens more than 100000 times");
  }
}

}  // namespace

std::string_view name_of(Disruption kind) {
  return kRules.at(static_cast<std::size_t>(kind)).name;
}

FaultSpec read_event(const Field& field, const Scenario& scenario) {
  std::vector<std::string_view> kinds(kRules.size());
  std::ranges::transform(kRules, kinds.begin(), &EventRule::name);
  const std::size_t position = field["kind"].choice(kinds);
  const EventRule& rule = kRules.at(position);
  std::vector<std::string_view> known{"at_s", "kind", "who", "for_s", "repeat", "after_key_ms"};
  std::ranges::copy_if(rule.fields, std::back_inserter(known), [](auto name) { return !name.empty(); });
  field.allow(known);

  FaultSpec event;
  event.kind = static_cast<Disruption>(position);
  event.who = read_target(field["who"], scenario);
  read_timing(field, rule, event);
  read_details(field, scenario, event);
  count_turns(field, scenario, event);
  if (is_relative(event.who)) field["who"].refuse("this role only has a meaning on one side of a partition");
  if (rule.acts_on == (is_viewers(event.who) ? ActsOn::kServers : ActsOn::kViewers)) {
    field["who"].refuse(std::string(rule.name) + " acts only on " +
                        (is_viewers(event.who) ? "servers" : "viewers"));
  }
  return event;
}

}  // namespace holdfast::inline lab
