#include "admin/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace holdfast {
namespace {

using enum Level;
using Verdicts = std::span<const RelayVerdict>;

constexpr Duration kOldCommonFrame = 4s;
constexpr std::size_t kLastingSamples = kLasting / kWatchPeriod;
constexpr std::size_t kMostNamed = 12;

void add(Finding& finding, Level level, const std::string& sentence) {
  finding.level = std::max(finding.level, level);
  finding.text += (finding.text.empty() ? "" : " ") + sentence;
}

// "relay 3", or "relays 3, 9, 12 and 40 more".
std::string name_relays(Verdicts verdicts) {
  std::string names = verdicts.size() == 1 ? "relay" : "relays";
  for (std::size_t i = 0; i < std::min(verdicts.size(), kMostNamed); ++i)
    names += fmt::format("{} {}", i == 0 ? "" : ",", raw(verdicts[i].relay->call.relay));
  if (verdicts.size() > kMostNamed) names += fmt::format(" and {} more", verdicts.size() - kMostNamed);
  return names;
}

template <typename Test>
std::vector<RelayVerdict> select(Verdicts verdicts, Test test) {
  std::vector<RelayVerdict> chosen;
  std::ranges::copy_if(verdicts, std::back_inserter(chosen), test);
  return chosen;
}

Finding describe_source(SourceState source) {
  switch (source) {
    case SourceState::kNotStarted:
      return {"source", kWarning, "Waiting for the source's first picture."};
    case SourceState::kDisconnected:
      return {"source", kBad, "The source is disconnected. Check the lecturer's machine and its link."};
    case SourceState::kEnded:
      return {"source", kWarning, "The source has ended."};
    case SourceState::kLive:
      break;
  }
  return {"source", kGood, "Live."};
}

Finding diagnose_source(const FleetWatch& watch) {
  const EncoderStatus& status = watch.status();
  if (!status.leads && watch.peer()) {
    if (!watch.peer()->is_present() || !watch.peer()->call.leads)
      return {"source", kGood, "The standby makes no frames."};
    Finding finding = describe_source(watch.peer()->call.source);
    add(finding, kGood, "That is the leader's word; the standby makes no frames.");
    return finding;
  }
  // An encoder that stood still made no frames and skipped captures, whatever its source did.
  if (status.source != SourceState::kLive || watch.now() - watch.steady_since() <= 2 * kLasting)
    return describe_source(status.source);
  const std::uint64_t made = watch.recent(&FleetSample::frames, kLastingSamples);
  const std::uint64_t skipped = watch.recent(&FleetSample::skipped, kLastingSamples);
  if (made == 0) return {"source", kBad, "The source is connected, but no frame has been made for 3 s."};
  if (skipped * 2 > made) {
    return {"source", kWarning,
            fmt::format(
                "The encoder skips {}% of captures. It lacks CPU, or max_mbps is too low for this screen.",
                100 * skipped / (made + skipped))};
  }
  return {"source", kGood, fmt::format("Live, at {} frames a second.", (made + 1) / kLastingSamples)};
}

// Returns whether there is a leader and a standby that could take over.
bool judge_pair(const FleetWatch& watch, Finding& finding) {
  const Instant now = watch.now();
  const auto& peer = *watch.peer();
  const bool leads = watch.status().leads;
  const bool is_settled = now - watch.own().started_at >= kSettling;
  add(finding, kGood, leads ? "This encoder leads." : "This encoder is the standby.");
  if (const Instant changed_at = watch.own().changed_role_at;
      now - changed_at < kFaultMemory && changed_at - watch.own().started_at > kSettling) {
    add(finding, kGood,
        fmt::format("It {} {} ago.", leads ? "took over" : "gave way", in_words(now - changed_at)));
  }
  if (!peer.is_present()) {
    add(finding, is_settled ? kWarning : kGood,
        peer.heard_at
            ? fmt::format("The other has been down or out of reach for {}.", in_words(now - *peer.heard_at))
            : "The other has not been heard yet.");
  }
  if (watch.no_single_leader().has_lasted(now, kSettling)) {
    add(finding, kBad, leads ? "The other says that it leads too." : "No encoder is known to lead.");
    return false;
  }
  if (!peer.is_present()) return false;
  const bool is_ready = leads ? peer.call.ready : watch.status().ready;
  const bool should_be_ready = watch.standby_unready().since() != kNever;
  if (should_be_ready) {
    add(finding, watch.standby_unready().has_lasted(now, kSettling) ? kWarning : kGood,
        "The standby is not ready to take over.");
  } else if (is_ready) {
    const bool has_source = (leads ? peer.call.source : watch.status().source) == SourceState::kLive;
    add(finding, kGood, has_source ? "The standby is ready." : "The standby is ready, but has no source.");
  }
  return !should_be_ready;
}

void judge_encoder_stops(const FleetWatch& watch, Finding& finding) {
  const auto recall = [&](const Outage& outage, std::string_view what) {
    const Duration ago = watch.now() - outage.ended_at;
    if (ago < kFaultMemory)
      add(finding, kWarning, fmt::format("{} for {}, {} ago.", what, in_words(outage.length), in_words(ago)));
  };
  if (watch.is_hung()) {
    add(finding, kBad,
        fmt::format("This encoder has stood still for {}, and these figures are as old.",
                    in_words(watch.now() - watch.own().awake_at)));
  } else {
    recall(watch.own().pause, "This encoder stood still");
  }
  if (watch.peer()) recall(watch.peer()->pause, "The other encoder stood still");
  recall(watch.own().unheard, "Suspect the leader or its link: most relays were cut off");
}

// What is wrong with all the relays that an encoder feeds is the encoder's fault.
void judge_encoder_link(std::vector<RelayVerdict>& relays, Finding& finding) {
  const auto shift_blame = [&](std::string_view state, auto is_witness, const char* sentence) {
    const std::vector<RelayVerdict> witnesses = select(relays, is_witness);
    const auto is_hit = [&](const RelayVerdict& verdict) { return verdict.state == state; };
    if (witnesses.size() < 2 || !std::ranges::all_of(witnesses, is_hit)) return;
    add(finding, kBad, sentence);
    for (RelayVerdict& verdict : relays) {
      if (is_witness(verdict)) verdict.finding.area = "encoder";
    }
  };
  const auto is_present = [](const RelayVerdict& verdict) { return verdict.relay->is_present(); };
  shift_blame("detached", is_present, "The relays run, but none hears the encoder.");
  shift_blame(
      "lossy",
      [&](const RelayVerdict& verdict) { return is_present(verdict) && verdict.relay->call.parent == kRoot; },
      "Every relay loses packets from the encoder, so suspect the encoder's own link.");
}

Finding diagnose_relays(const FleetWatch& watch, Verdicts relays) {
  Finding finding{"relays"};
  const std::vector<RelayVerdict> troubled = select(relays, [](const RelayVerdict& verdict) {
    return verdict.finding.level != kGood && verdict.finding.area == "relays";
  });
  const bool is_settled = watch.now() - watch.steady_since() >= kSettling;
  if (std::ranges::none_of(relays, [](const RelayVerdict& verdict) { return verdict.relay->is_present(); })) {
    if (watch.own().awake_at - watch.own().started_at < kSettling)
      return {"relays", kGood, "Waiting for the relays."};
    add(finding, kBad,
        "No relay is heard. Check that they run, their fleet.encoder and fleet.secret, and the encoder's "
        "link.");
  }
  const auto missing =
      static_cast<std::size_t>(std::ranges::count(troubled, true, &RelayVerdict::is_missing));
  const std::size_t attached = watch.attached_relays();
  add(finding, missing * 2 > relays.size() ? kBad : kGood,
      attached == relays.size()
          ? count_of(attached, "relay") + " attached."
          : fmt::format("{} of {} attached.", attached, count_of(relays.size(), "relay")));
  for (const RelayVerdict& verdict : troubled) finding.level = std::max(finding.level, verdict.finding.level);
  if (!troubled.empty()) {
    const RelayVerdict& newest = troubled.front();
    add(finding, kGood,
        fmt::format("Relay {} ({}): {}", raw(newest.relay->call.relay), newest.state, newest.finding.text));
  }
  if (troubled.size() > 1)
    add(finding, kGood, fmt::format("Also in trouble: {}.", name_relays(Verdicts(troubled).subspan(1))));
  const auto draining =
      select(relays, [](const RelayVerdict& verdict) { return verdict.state == "draining"; });
  if (!draining.empty()) add(finding, kGood, fmt::format("Now draining: {}.", name_relays(draining)));
  const EncoderStatus& status = watch.status();
  if (troubled.empty() && is_settled && status.leads && watch.census().members > 0 &&
      status.common_age > kOldCommonFrame && !are_freezes_explained(watch)) {
    add(finding, kWarning, fmt::format("No frame has been common for {}.", in_words(status.common_age)));
  }
  return finding;
}

// The site that has most of the poor links, if they are at least twice as common there as elsewhere.
std::optional<std::string> worst_site(const FleetWatch& watch) {
  std::map<std::string, Census> sites;
  for (const auto& [id, relay] : watch.relays()) {
    if (relay.is_present()) sites[relay.call.site] += relay.call.census;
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
  const auto& history = watch.history();
  std::uint32_t least = watch.census().*count;
  for (std::size_t back = 1; back <= std::min(samples, history.size()); ++back)
    least = std::min(least, history[history.size() - back].census.*count);
  return least;
}

Finding diagnose_links(const FleetWatch& watch, Verdicts relays) {
  const Census& census = watch.census();
  if (census.viewers == 0) return {"links", kGood, "Nobody is watching."};
  const std::uint32_t poor = lasting(watch, &Census::on_poor_links, kLastingSamples + 1);
  Finding finding{"links", poor * 2 > census.viewers ? kWarning : kGood,
                  fmt::format("{} of {} on poor links, and {} on WebSocket.", census.on_poor_links,
                              count_of(census.viewers, "viewer"), census.on_websocket)};
  if (const auto site = worst_site(watch)) add(finding, kGood, fmt::format("Most are at {}.", *site));

  // Viewers tell of a freeze before the relay that caused it is known to be down.
  const std::uint32_t frozen = lasting(watch, &Census::frozen, kLastingSamples + 1);
  const bool has_sick_relay = std::ranges::any_of(relays, [](const RelayVerdict& verdict) {
    return verdict.state == "slow" || verdict.state == "lossy" || verdict.state == "overloaded";
  });
  if (frozen == 0 || has_sick_relay || are_freezes_explained(watch)) return finding;
  // One freeze on links that look clean is no evidence against them, and freezes that go on are.
  const std::uint32_t repeated =
      lasting(watch, &Census::frozen, (Census::kLately + kSettling) / kWatchPeriod);
  const bool are_links_poor = poor * 2 >= frozen;
  const std::uint32_t blamed = are_links_poor ? frozen : repeated >= kTellingViewers ? repeated : 0;
  Level level = blamed * 50 >= census.viewers ? kWarning : kGood;
  if (are_links_poor && blamed >= std::max(census.viewers / 4, kTellingViewers)) level = kBad;
  add(finding, level, fmt::format("{} froze in 10 s, while no server had a fault.", frozen));
  return finding;
}

// The limit that binds the most relays, and what to do about it.
std::string name_limit(Verdicts relays) {
  std::map<RefusalReason, std::size_t> bound;
  for (const RelayVerdict& verdict : relays) {
    if (verdict.relay->is_present() && !verdict.relay->call.draining)
      ++bound[verdict.relay->call.capacity.limit];
  }
  if (bound.empty()) return "Add a relay.";
  const auto [limit, count] =
      *std::ranges::max_element(bound, {}, [](const auto& each) { return each.second; });
  return fmt::format("The limit on {} is \"{}\": {}; or add a relay.", count_of(count, "relay"),
                     limit_name(limit), how_to_raise(limit));
}

Finding diagnose_capacity(const FleetWatch& watch, Verdicts relays) {
  const std::uint64_t refusals = watch.recent(&FleetSample::refusals);
  const bool is_tight = watch.free_seats() * 9 < watch.census().viewers;
  Finding finding{"capacity", is_tight ? kWarning : kGood, count_of(watch.free_seats(), "free seat") + '.'};
  if (refusals > 0)
    add(finding, is_tight ? kBad : kWarning, fmt::format("{} refused in 10 s.", count_of(refusals, "join")));
  if (const std::uint32_t owed = watch.status().fleet.displaced; owed > 0)
    add(finding, kGood, fmt::format("{} kept for viewers who lost theirs.", count_of(owed, "seat")));
  const auto overloaded = select(relays, [](const RelayVerdict& each) { return each.state == "overloaded"; });
  if (!overloaded.empty()) add(finding, kWarning, fmt::format("Overloaded: {}.", name_relays(overloaded)));
  if (is_tight || !overloaded.empty()) add(finding, kGood, name_limit(is_tight ? relays : overloaded));
  return finding;
}

}  // namespace

Diagnosis diagnose(const FleetWatch& watch) {
  std::vector<RelayVerdict> relays;
  for (const auto& [id, relay] : watch.relays()) relays.push_back(judge_relay(watch, relay));
  std::ranges::stable_sort(relays, std::greater{}, [](const RelayVerdict& verdict) {
    return std::pair(verdict.finding.level != kGood, verdict.since);
  });

  Finding encoder{"encoder"};
  const bool has_encoders = !watch.peer() || judge_pair(watch, encoder);
  judge_encoder_stops(watch, encoder);
  judge_encoder_link(relays, encoder);
  if (encoder.text.empty()) {
    encoder.text =
        fmt::format("Running for {}, with no standby.", in_words(watch.now() - watch.own().started_at));
  }

  Diagnosis diagnosis{.findings = {diagnose_source(watch), encoder, diagnose_relays(watch, relays),
                                   diagnose_links(watch, relays), diagnose_capacity(watch, relays)}};
  diagnosis.is_well = has_encoders && watch.attached_relays() > 0 &&
                      std::ranges::none_of(relays, &RelayVerdict::is_missing) &&
                      std::ranges::count(diagnosis.findings, kBad, &Finding::level) == 0;
  diagnosis.relays = std::move(relays);
  return diagnosis;
}

}  // namespace holdfast
