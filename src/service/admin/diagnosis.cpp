#include "service/admin/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "service/admin/encoder_verdict.h"
#include "service/admin/source_verdict.h"
#include "service/admin/students_verdict.h"
#include "transport/net/addresses.h"

namespace holdfast::inline service {
namespace {

using enum Level;
using Verdicts = std::span<const RelayVerdict>;

constexpr std::size_t kMostNamed = 12;

// "relay 3", or "relays 3, 9, 12 and 40 more".
std::string name_relays(Verdicts verdicts) {
  std::string names = verdicts.size() == 1 ? "relay" : "relays";
  for (std::size_t i = 0; i < std::min(verdicts.size(), kMostNamed); ++i)
    names += fmt::format("{} {}", i == 0 ? "" : ",", raw(verdicts[i].relay->heartbeat.relay));
  if (verdicts.size() > kMostNamed) names += fmt::format(" and {} more", verdicts.size() - kMostNamed);
  return names;
}

template <typename Test>
std::vector<RelayVerdict> select(Verdicts verdicts, Test test) {
  std::vector<RelayVerdict> chosen;
  std::ranges::copy_if(verdicts, std::back_inserter(chosen), test);
  return chosen;
}

Spell old_common_frame(const FleetWatch& watch) {
  constexpr Duration kOld = 4s;
  const auto is_old = [&](const LectureSample& sample) {
    return sample.pace && sample.pace->frames > 0 && sample.relays.census.viewers > 0 &&
           sample.output.common_age > kOld;
  };
  return watch.timeline().spell(is_old, kSettling);
}

bool are_most_links_poor(const WatchedRelay& relay) {
  return relay.timeline.sum(&RelaySample::are_most_links_poor, 1) > 0;
}

Finding diagnose_relays(const FleetWatch& watch, Verdicts relays) {
  Finding finding{"relays"};
  const std::vector<RelayVerdict> troubled = select(relays, [](const RelayVerdict& verdict) {
    return verdict.finding.level != kGood && verdict.finding.area == "relays" && verdict.state != "awaited";
  });
  if (const auto& others = watch.hosts().other_versions(); !others.empty()) {
    const OtherVersion& first = others.begin()->second;
    add(finding, kBad,
        fmt::format("Refused for its version: {}, at {}, which speaks protocol {} and not {}{}.",
                    first.relay ? fmt::format("relay {}", raw(*first.relay)) : "a server",
                    format_ip(first.from), first.protocol, kFleetProtocolVersion,
                    others.size() > 1 ? fmt::format("; and {} more", others.size() - 1) : ""));
  } else if (std::ranges::none_of(relays,
                                  [](const RelayVerdict& verdict) { return verdict.relay->is_present(); })) {
    if (!watch.watcher().has_listened()) return {"relays", kUnknown, "Waiting for the relays."};
    add(finding, kBad,
        watch.hosts().is_of_campus()
            ? "No relay is heard. Check that they run, and that UDP passes between them and the pool."
            : "No relay is heard. Check that they run, their fleet.encoder and fleet.secret, and the "
              "encoder's "
              "link.");
  }
  const auto missing =
      static_cast<std::size_t>(std::ranges::count(troubled, true, &RelayVerdict::is_missing));
  const std::size_t attached = watch.hosts().totals().attached;
  add(finding,
      missing * 2 > relays.size()    ? kBad
      : watch.latest().knows_viewers ? kGood
                                     : kUnknown,
      attached == relays.size()
          ? count_of(attached, "relay") + " attached."
          : fmt::format("{} of {} attached.", attached, count_of(relays.size(), "relay")));
  for (const RelayVerdict& verdict : troubled) finding.level = std::max(finding.level, verdict.finding.level);
  if (!troubled.empty()) {
    const RelayVerdict& newest = troubled.front();
    add(finding, kGood,
        fmt::format("Relay {} ({}): {}", raw(newest.relay->heartbeat.relay), newest.state,
                    newest.finding.text));
  }
  if (troubled.size() > 1)
    add(finding, kGood, fmt::format("Also in trouble: {}.", name_relays(Verdicts(troubled).subspan(1))));
  const auto draining =
      select(relays, [](const RelayVerdict& verdict) { return verdict.state == "draining"; });
  if (!draining.empty()) add(finding, kGood, fmt::format("Now draining: {}.", name_relays(draining)));
  if (const Spell old = old_common_frame(watch); old.holds()) {
    const Level level = old.is_fault ? kBad : kWarning;
    add(finding, troubled.empty() && !watch.are_freezes_explained() ? level : kGood,
        fmt::format("No frame has been common for {}.", in_words(watch.latest().output.common_age)));
  }
  return finding;
}

// The site that has most of the poor links, if they are at least twice as common there as elsewhere.
std::optional<std::string> worst_site(const FleetWatch& watch) {
  std::map<std::string, Census> sites;
  for (const auto& [id, relay] : watch.hosts().relays()) {
    if (relay.is_present()) sites[relay.heartbeat.site] += relay.heartbeat.census;
  }
  for (const auto& [site, there] : sites) {
    const double others = static_cast<double>(watch.census().viewers) - there.viewers;
    const double poor_others = static_cast<double>(watch.census().on_poor_links) - there.on_poor_links;
    if (!site.empty() && others > 0 && there.on_poor_links > poor_others &&
        there.on_poor_links * others >= 2 * poor_others * there.viewers) {
      return site;
    }
  }
  return std::nullopt;
}

// The least that a count has been in the last `samples`.
std::uint32_t lasting(const FleetWatch& watch, std::uint32_t Census::* count, std::size_t samples) {
  std::uint32_t least = watch.census().*count;
  for (const LectureSample& sample : watch.timeline().last(samples))
    least = std::min(least, sample.relays.census.*count);
  return least;
}

void blame_freezes(const FleetWatch& watch, Verdicts relays, std::uint32_t poor, Finding& finding) {
  const Census& census = watch.census();
  // Viewers tell of a freeze before the relay that caused it is known to be down.
  const std::uint32_t frozen = lasting(watch, &Census::frozen, kLastingSamples + 1);
  const bool has_sick_relay = std::ranges::any_of(relays, [&](const RelayVerdict& verdict) {
    return (verdict.state == "slow" || verdict.state == "lossy" || verdict.state == "overloaded" ||
            verdict.state == "underfed") &&
           (!verdict.is_over || watch.now() - verdict.since < Census::kLately + kSettling);
  });
  if (frozen == 0 || has_sick_relay || watch.are_freezes_explained()) return;
  // One freeze is evidence against the links only if they look poor and several viewers had it, since a
  // device that stalls freezes too. Freezes that go on need only one of the two.
  constexpr std::size_t kUnexplained = (Census::kLately + kSettling) / kWatchPeriod;
  const std::uint32_t repeated = lasting(watch, &Census::frozen, kUnexplained);
  const bool are_links_poor = poor * 2 >= frozen;
  const bool go_on =
      repeated > 0 || watch.timeline().sum([](const LectureSample& each) { return each.relays.freezes; },
                                           kUnexplained) > frozen;
  std::uint32_t blamed = repeated >= kTellingViewers ? repeated : 0;
  if (are_links_poor && (go_on || frozen >= kTellingViewers)) blamed = frozen;
  Level level = blamed * 50 >= census.viewers ? kWarning : kUnknown;
  if (are_links_poor && blamed >= std::max(census.viewers / 4, kTellingViewers)) level = kBad;
  add(finding, level, fmt::format("{} froze in 10 s, while no server had a fault.", frozen));
}

Finding diagnose_links(const FleetWatch& watch, Verdicts relays) {
  const Census& census = watch.census();
  if (const auto& lost = watch.lost_class()) {
    return {"links", kBad,
            fmt::format("A class of {} fell silent at once {} ago, and is not back. Run `holdfast doctor` on "
                        "their network.",
                        lost->viewers, in_words(watch.now() - lost->at))};
  }
  if (const std::string_view cause = why_viewers_are_unknown(watch); !cause.empty())
    return {"links", kUnknown, std::string(cause)};
  if (census.viewers == 0) return {"links", kGood, "Nobody is watching."};
  // Behind a server's full link, every student's link looks poor.
  // A link's loss is forgotten by the packet, which takes long on a still screen.
  const bool is_jammed =
      watch.now() - watch.encoders().leaders_jam().episode().ended_at < Census::kLately ||
      std::ranges::any_of(
          watch.hosts().relays(),
          [&](const auto& entry) {
            const WatchedRelay& relay = entry.second;
            return relay.heartbeat.slow_link ||
                   watch.now() - relay.outward_jam.episode().ended_at <
                       (are_most_links_poor(relay) ? kFaultMemory : Census::kLately + kSettling);
          });
  const std::uint32_t poor = lasting(watch, &Census::on_poor_links, kLastingSamples + 1);
  const std::uint32_t slow = lasting(watch, &Census::on_slow_links, kLastingSamples + 1);
  const bool are_many_poor =
      poor * 2 > census.viewers || (slow >= kTellingViewers && slow * 50 >= census.viewers);
  Finding finding{"links", are_many_poor && !is_jammed ? kWarning : kGood,
                  fmt::format("{} of {} on poor links, and {} on WebSocket.", census.on_poor_links,
                              count_of(census.viewers, "viewer"), census.on_websocket)};
  if (is_jammed) {
    if (census.on_poor_links > 0) add(finding, kUnknown, "A server's full link may be the cause.");
    return finding;
  }
  const auto in_doubt = select(relays, [](const RelayVerdict& each) { return each.state == "suspect"; });
  if (!in_doubt.empty()) {
    finding.level = kUnknown;
    add(finding, kUnknown, fmt::format("The link of {} may be the cause.", name_relays(in_doubt)));
    return finding;
  }
  if (census.on_slow_links > 0) {
    add(finding, kGood,
        fmt::format("{} {} a round trip over 300 ms, or under 1 Mbit/s.", census.on_slow_links,
                    census.on_slow_links == 1 ? "has" : "have"));
  }
  if (const auto site = worst_site(watch)) add(finding, kGood, fmt::format("Most are at {}.", *site));
  // A link that drops packets with no queue looks the same from every server.
  const auto suspects =
      select(relays, [](const RelayVerdict& each) { return are_most_links_poor(*each.relay); });
  if (!suspects.empty() && suspects.size() * 2 <= relays.size()) {
    add(finding, kGood,
        fmt::format("Most links are poor at {}, so check the server's own link too.", name_relays(suspects)));
  }

  blame_freezes(watch, relays, poor, finding);
  return finding;
}

// The limit that binds the most relays, and what to do about it.
std::string name_limit(Verdicts relays) {
  std::map<RefusalReason, std::size_t> bound;
  for (const RelayVerdict& verdict : relays) {
    if (verdict.relay->is_present() && !verdict.relay->heartbeat.draining &&
        !verdict.relay->takes_no_viewers())
      ++bound[verdict.relay->heartbeat.capacity.limit];
  }
  if (bound.empty()) return "Add a relay.";
  const auto [limit, count] =
      *std::ranges::max_element(bound, {}, [](const auto& each) { return each.second; });
  return fmt::format("The limit on {} is \"{}\": {}; or add a relay.", count_of(count, "relay"),
                     limit_name(limit), how_to_raise(limit));
}

bool has_room(const LectureSample& sample) {
  return sample.free_seats > 0 && !sample.are_seats_tight && !sample.are_keys_blocked;
}

std::uint64_t refusals_in(const LectureSample& sample) {
  return sample.relays.refusals;
}

// Refusals from before there was room say nothing of who can reach it, and nor do the few that trail them.
bool do_refusals_go_on_beside_room(const FleetWatch& watch) {
  std::optional<std::size_t> newest;
  std::size_t back = 0;
  for (const LectureSample& sample : watch.timeline().last(2 * kRecentSamples)) {
    ++back;
    if (!has_room(sample)) break;
    if (refusals_in(sample) == 0) continue;
    if (!newest) newest = back;
    if (back - *newest > kSettling / kWatchPeriod && back > kRecentSamples) return true;
  }
  return false;
}

void judge_refusals(const FleetWatch& watch, Verdicts relays, Finding& finding) {
  const std::uint64_t refusals = watch.timeline().sum(refusals_in);
  if (refusals == 0) {
    if (const std::uint64_t past = watch.timeline().sum(refusals_in, kFaultMemory / kWatchPeriod); past > 0)
      add(finding, kGood, fmt::format("{} refused in the last minute.", count_of(past, "join")));
    return;
  }
  const bool go_on = do_refusals_go_on_beside_room(watch);
  add(finding, !has_room(watch.latest()) || go_on ? kBad : kWarning,
      fmt::format("{} refused in 10 s.", count_of(refusals, "join")));
  if (!go_on) return;
  if (watch.encoders().status().rate.is_dense()) {
    add(finding, kGood,
        "A class beyond its stated size is not given the seats that are kept for a lost relay.");
  }
  const auto with_room = select(relays, [](const RelayVerdict& each) {
    return each.relay->is_present() && each.relay->heartbeat.free_seats > 0;
  });
  if (with_room.empty()) return;
  add(finding, kBad,
      fmt::format(
          "Students may be unable to reach the free seats, at {}. Run `holdfast doctor` on their network.",
          name_relays(with_room)));
}

Finding diagnose_capacity(const FleetWatch& watch, Verdicts relays) {
  if (!watch.latest().knows_viewers && !watch.encoders().are_keys_blocked())
    return {"capacity", kUnknown, std::string(why_viewers_are_unknown(watch))};
  const auto is_out = [](const RelayVerdict& each) {
    return each.state == "expired" || (!each.relay->is_present() && each.state != "awaited");
  };
  const auto seats_nobody = [](const RelayVerdict& each) {
    return each.relay->is_present() && each.relay->heartbeat.capacity.seats == 0 &&
           !each.relay->heartbeat.draining;
  };
  const bool has_no_seat =
      watch.latest().knows_viewers && std::ranges::all_of(relays, [&](const RelayVerdict& each) {
        return is_out(each) || seats_nobody(each);
      });
  const bool is_tight = has_no_seat ? std::ranges::none_of(relays, is_out) : watch.latest().are_seats_tight;
  Finding finding{"capacity", is_tight ? kWarning : kGood,
                  count_of(watch.latest().free_seats, "free seat") +
                      (watch.hosts().is_of_campus() ? ", which other lectures share." : ".")};
  if (const Rate rate = watch.encoders().status().rate; rate.is_dense()) {
    add(finding, kGood,
        fmt::format("To seat its class, it is guaranteed {:g} Mbit/s.", rate.guaranteed_mbps));
  }
  if (has_no_seat) add(finding, kBad, "No relay can seat anybody.");
  if (watch.encoders().are_keys_blocked())
    add(finding, kBad, "Nobody can take one until the encoder can make key frames.");
  judge_refusals(watch, relays, finding);
  if (const std::uint32_t owed = watch.encoders().status().fleet.displaced; owed > 0) {
    add(finding, kGood,
        fmt::format("{} kept for viewers who lost theirs, or who need resends.", count_of(owed, "seat")));
  }
  const auto overloaded = select(relays, [](const RelayVerdict& each) { return each.state == "overloaded"; });
  if (!overloaded.empty()) {
    add(finding, kWarning,
        fmt::format("Overloaded{}: {}.",
                    std::ranges::all_of(overloaded, &RelayVerdict::is_over) ? " in the last minute" : "",
                    name_relays(overloaded)));
  }
  if (is_tight || !overloaded.empty()) add(finding, kGood, name_limit(is_tight ? relays : overloaded));
  return finding;
}

// A relay that is overloaded for a moment, as when a class joins, is doing its job.
bool is_ailing(const RelayVerdict& verdict) {
  if (verdict.state == "wasteful") return false;
  if (verdict.is_missing) return true;
  if (verdict.finding.level < kWarning || verdict.is_over || !verdict.relay->is_present()) return false;
  return verdict.state != "overloaded" || verdict.relay->timeline.spell(&RelaySample::is_overloaded).is_fault;
}

// Viewers who leave take the evidence with them, and their freezes are still told of.
void recall_poor_links(const FleetWatch& watch, Finding& links) {
  if (links.level == kUnknown) return;
  for (const LectureSample& sample : watch.timeline().last(kFaultMemory / kWatchPeriod)) {
    const Census& census = sample.relays.census;
    if (sample.relays.freezes == 0 || census.frozen == 0 || census.on_poor_links * 2 < census.frozen)
      continue;
    if (watch.census().on_poor_links * 2 > census.on_poor_links) continue;
    return add(links, kWarning,
               fmt::format("{} froze {} ago, while {} had poor links.", census.frozen,
                           in_words(watch.now() - sample.at), census.on_poor_links));
  }
}

bool blames_nothing(const Diagnosis& diagnosis) {
  return std::ranges::max(diagnosis.findings, {}, &Finding::level).level < kWarning;
}

// No area is good on old figures, and none is cleared of harm that nothing explains.
void own_up(const FleetWatch& watch, Diagnosis& diagnosis) {
  const std::uint64_t freezes = watch.timeline().sum(
      [](const LectureSample& each) { return each.relays.freezes; }, kFaultMemory / kWatchPeriod);
  if (freezes >= kTellingViewers && blames_nothing(diagnosis))
    recall_poor_links(watch, *std::ranges::find(diagnosis.findings, "links", &Finding::area));
  const bool is_unexplained = diagnosis.students.level >= kWarning && blames_nothing(diagnosis);
  if (is_unexplained) add(diagnosis.students, kWarning, "The cause is not known.");
  for (Finding& finding : diagnosis.findings) {
    const bool may_hide_cause = finding.area == "relays" || finding.area == "links";
    if (watch.watcher().is_hung() || (is_unexplained && diagnosis.students.level == kBad && may_hide_cause))
      finding.level = std::max(finding.level, kUnknown);
  }
}

}  // namespace

Diagnosis diagnose(const FleetWatch& watch) {
  std::vector<RelayVerdict> relays;
  for (const auto& [id, relay] : watch.hosts().relays()) relays.push_back(judge_relay(watch, relay));
  std::ranges::stable_sort(relays, std::greater{}, [](const RelayVerdict& verdict) {
    return std::tuple(verdict.goes_on() && verdict.finding.level >= kWarning, verdict.finding.level,
                      verdict.since);
  });

  const EncoderVerdict encoders = judge_encoders(watch, relays);
  Diagnosis diagnosis{.students = judge_students(watch),
                      .findings = {judge_source(watch), encoders.finding, diagnose_relays(watch, relays),
                                   diagnose_links(watch, relays), diagnose_capacity(watch, relays)}};
  own_up(watch, diagnosis);
  const bool are_relays_well = watch.hosts().totals().attached > 0 && !old_common_frame(watch).is_fault &&
                               std::ranges::none_of(relays, is_ailing);
  diagnosis.are_servers_well = encoders.can_fail_over && are_relays_well;
  diagnosis.is_well_alone = encoders.leads_alone && are_relays_well;
  diagnosis.is_well = diagnosis.are_servers_well && diagnosis.students.level != kBad &&
                      std::ranges::count(diagnosis.findings, kBad, &Finding::level) == 0;
  diagnosis.relays = std::move(relays);
  return diagnosis;
}

}  // namespace holdfast::inline service
