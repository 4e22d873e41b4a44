#include "lab/world/schedule.h"

#include <cmath>

namespace holdfast::inline lab {
namespace {

using Kind = TargetSpec::Kind;

constexpr Duration kLongestKeyWait = 4s;
constexpr Duration kRestAfterEvent = 3s;

enum Label : std::uint8_t { kWho, kPeer, kNumbers, kTurns };

std::uint64_t label_of(Party party) {
  return (std::uint64_t{raw(party.role)} << 32) | party.index;
}

Duration draw_length(const FaultSpec& spec, Random& random) {
  if (spec.kind == Disruption::kReload) return kReloadTime;
  if (spec.kind == Disruption::kDecoderReset || spec.kind == Disruption::kRebind ||
      spec.kind == Disruption::kDrain)
    return {};
  return spec.for_s ? from_seconds(spec.for_s->draw(random)) : kForever;
}

Fault draw_fault(const FaultSpec& spec, TrueTime now, Random random) {
  return {.kind = spec.kind,
          .from = now,
          .until = std::min(now + draw_length(spec, random), kForever),
          .direction = spec.direction,
          .effect = spec.effect,
          .state = spec.state,
          .source = spec.source,
          .stale = from_seconds(spec.stale_s.draw(random)),
          .mbps = spec.mbps.draw(random),
          .delay = from_milliseconds(spec.delay_ms.draw(random)),
          .loss = spec.loss_pct.draw(random) / 100,
          .step = from_milliseconds(spec.step_ms.draw(random)),
          .drift_ppm = spec.drift_ppm.draw(random),
          .share = spec.share.draw(random)};
}

std::size_t draw_count(const TargetSpec& spec, Random& random) {
  return static_cast<std::size_t>(Range{spec.pick.low, std::floor(spec.pick.high) + 1}.draw(random));
}

std::vector<Party> relays_of(RelaySpan span) {
  std::vector<Party> relays;
  for (std::uint32_t id = span.first; id <= span.last; ++id) relays.push_back(Party::relay(RelayId{id}));
  return relays;
}

// Everyone whom `spec` can name, before any picking.
std::vector<Party> candidates(const World& world, const TargetSpec& spec, TrueTime now,
                              const Observer& observer) {
  std::vector<Party> all;
  if (spec.kind == Kind::kSite) return relays_of(world.scenario().sites[spec.site].relays);
  if (spec.kind == Kind::kPickedRelays) return relays_of(spec.relays);
  if (spec.kind == Kind::kOtherServers) return world.servers();
  if (spec.kind == Kind::kControl && world.names_lectures()) return {Party::control()};
  if (spec.kind == Kind::kHub) return {Party::relay(observer.hub())};
  if (spec.kind == Kind::kEncoder || spec.kind == Kind::kStandby) {
    const std::uint32_t lecture = spec.lecture.value_or(0);
    if (!world.lectures()[lecture].is_on(now)) return {};
    const bool has_standby = world.encoder_count(lecture) == 2;
    const std::uint32_t leader = has_standby ? observer.newest_maker(lecture) : 0;
    if (spec.kind == Kind::kEncoder) return {Party::encoder(leader, lecture)};
    if (has_standby) return {Party::encoder(1 - leader, lecture)};
  }
  for (const std::uint32_t id : spec.relay_ids) all.push_back(Party::relay(RelayId{id}));
  if (spec.kind == Kind::kViewers) {
    for (const ViewerPlan& viewer : world.viewers()) {
      if (viewer.cohort == spec.cohort) all.push_back(Party::viewer(viewer.index));
    }
  }
  for (std::uint32_t group = 0; spec.kind == Kind::kGroups && group < world.groups().size(); ++group) {
    if (world.groups()[group].cohort == spec.cohort) all.push_back({Party::Role::kGroup, group});
  }
  return all;
}

}  // namespace

Schedule::Schedule(const World& world) : world_(world) {
  const auto& events = world.scenario().events;
  for (std::uint32_t event = 0; event < events.size(); ++event) {
    const Random draws = world.random(World::Stream::kEvents).fork(event);
    for (std::uint32_t turn = 0; turn < events[event].turns; ++turn) {
      plan(event, turn, turn == 0 ? draws : draws.fork(kTurns).fork(turn));
    }
  }
  std::ranges::stable_sort(pending_, {}, &Occurrence::at);
  std::ranges::reverse(pending_);
}

void Schedule::plan(std::uint32_t event, std::uint32_t turn, Random draws) {
  const FaultSpec& spec = world_.scenario().events[event];
  double at_s = spec.at_s.draw(draws);
  // The margin keeps a last repeat that rounding would push just past `until_s`.
  const double last_s = spec.repeat ? std::max(at_s, spec.repeat->until_s.draw(draws) + 1e-7) : at_s;
  for (std::uint32_t round = 0; at_s <= last_s && from_seconds(at_s) < world_.end(); ++round) {
    Occurrence next{event, round, turn, Random(draws.next()), from_seconds(at_s), from_seconds(at_s)};
    if (spec.after_key_ms) {
      next.after_key = from_milliseconds(spec.after_key_ms->draw(draws));
      next.due += kLongestKeyWait + *next.after_key;
    }
    pending_.push_back(next);
    if (!spec.repeat) break;
    at_s += spec.repeat->every_s.draw(draws);
  }
}

TrueTime Schedule::next_due() const {
  return earliest_due(kForever);
}

TrueTime Schedule::earliest_due(TrueTime now) const {
  TrueTime earliest = kForever;
  for (auto each = pending_.rbegin(); each != pending_.rend() && each->at < earliest; ++each) {
    earliest = std::min(earliest, each->due);
    if (each->after_key) earliest = std::min(earliest, std::max(now, each->at) + *each->after_key);
  }
  return earliest;
}

void Schedule::on_key_frame(TrueTime made_at, std::optional<std::uint32_t> lecture) {
  for (auto each = pending_.rbegin(); each != pending_.rend() && each->at <= made_at; ++each) {
    const std::optional<std::uint32_t> awaited = world_.scenario().events[each->event].who.lecture;
    if (awaited && awaited != lecture) continue;
    if (each->after_key) each->due = std::min(each->due, made_at + *each->after_key);
    each->after_key.reset();
  }
}

std::vector<Fault> Schedule::take_due(TrueTime now, const Observer& observer) {
  std::vector<Fault> faults;
  for (auto position = std::ssize(pending_) - 1; position >= 0; --position) {
    const auto each = pending_.begin() + position;
    if (each->at > now) break;
    if (each->due > now) continue;
    fire(*each, now, observer, faults);
    pending_.erase(each);
  }
  return faults;
}

// The targets of one occurrence. `named` is left with all that its `who` is known to mean.
std::vector<Party> Schedule::take_turn(const Occurrence& occurrence, TrueTime now, const Observer& observer,
                                       std::set<Party>& named) {
  const FaultSpec& spec = world_.scenario().events[occurrence.event];
  if (spec.turns == 1 || !spec.who.picks()) {
    std::vector<Party> all = choose(spec.who, occurrence.random.fork(kWho), now, observer, {});
    named.insert(all.begin(), all.end());
    return spec.turns == 1 ? all : std::vector{all[occurrence.turn]};
  }
  Random of_round =
      world_.random(World::Stream::kEvents).fork(occurrence.event).fork(kWho).fork(occurrence.round);
  if (occurrence.turn >= draw_count(spec.who, of_round)) return {};
  TargetSpec one = spec.who;
  one.pick = 1;
  std::set<Party>& picked = picked_in_turn_[{occurrence.event, occurrence.round}];
  std::vector<Party> chosen = choose(one, of_round, now, observer, picked);
  picked.insert(chosen.begin(), chosen.end());
  if (spec.peer) named = picked;
  return chosen;
}

void Schedule::fire(const Occurrence& occurrence, TrueTime now, const Observer& observer,
                    std::vector<Fault>& out) {
  const FaultSpec& spec = world_.scenario().events[occurrence.event];
  std::set<Party> named;
  const std::vector<Party> targets = take_turn(occurrence, now, observer, named);
  Peers peers;
  if (spec.peer) {
    peers.all_viewers = spec.peer->kind == Kind::kItsViewers;
    for (const Party peer : choose(*spec.peer, occurrence.random.fork(kPeer), now, observer, named)) {
      if (spec.peer->kind == Kind::kOtherServers && named.contains(peer)) continue;
      std::ranges::copy(members(peer), std::back_inserter(peers.listed));
    }
    if (!peers.all_viewers && peers.listed.empty()) return;
  }
  for (const Party target : targets) {
    Fault fault = draw_fault(spec, now, occurrence.random.fork(kNumbers).fork(label_of(target)));
    fault.peers = peers;
    for (const Party member : members(target))
      busy_until_[member] = std::max(busy_until_[member], fault.until);
    for (const Party each : spec.kind == Disruption::kRate ? std::vector{target} : members(target)) {
      fault.target = each;
      out.push_back(fault);
    }
  }
}

// Sorted. Each candidate's rank is drawn by itself, so who else is eligible does not change it.
std::vector<Party> Schedule::choose(const TargetSpec& spec, Random random, TrueTime now,
                                    const Observer& observer, const std::set<Party>& passed_over) const {
  std::vector<Party> chosen = candidates(world_, spec, now, observer);
  if (spec.picks()) {
    const auto admitted = [&](Party party) { return party.is_server() || observer.is_admitted(party.index); };
    const auto busy = [&](Party party) {
      const auto found = busy_until_.find(party);
      return found != busy_until_.end() && now < found->second + kRestAfterEvent;
    };
    std::erase_if(chosen, [&](Party party) {
      if (party.role != Party::Role::kGroup)
        return passed_over.contains(party) || !admitted(party) || busy(party);
      const std::vector<Party> all = members(party);
      return passed_over.contains(party) || std::ranges::none_of(all, admitted) ||
             std::ranges::any_of(all, busy);
    });
    const std::size_t count = std::min(draw_count(spec, random), chosen.size());
    std::ranges::partial_sort(chosen, chosen.begin() + static_cast<std::ptrdiff_t>(count), {},
                              [&](Party party) { return random.fork(party.index).next(); });
    chosen.resize(count);
  }
  std::ranges::sort(chosen);
  return chosen;
}

std::vector<Party> Schedule::members(Party target) const {
  if (target.role != Party::Role::kGroup) return {target};
  const GroupPlan& group = world_.groups()[target.index];
  std::vector<Party> all(group.size);
  for (std::uint32_t member = 0; member < group.size; ++member)
    all[member] = Party::viewer(group.first_viewer + member);
  return all;
}

}  // namespace holdfast::inline lab
