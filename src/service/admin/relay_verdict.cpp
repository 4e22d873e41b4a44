#include "service/admin/relay_verdict.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::inline service {
namespace {

using enum Level;

// Joiners are guests for a few seconds, so a crowd of them is no fault until it lasts.
constexpr Duration kLastingGuests = 8s;

RelayVerdict fault(std::string_view state, Level level, Instant since, std::string text) {
  return {.state = state, .finding = {"relays", level, std::move(text)}, .since = since};
}

RelayVerdict missing(RelayVerdict verdict) {
  verdict.is_missing = true;
  return verdict;
}

RelayVerdict recall(const FleetWatch& watch, const Outage& outage, std::string_view state,
                    std::string_view what) {
  RelayVerdict verdict = fault(state, kWarning, outage.ended_at,
                               fmt::format("{} for {}, {} ago.", what, in_words(outage.length),
                                           in_words(watch.now() - outage.ended_at)));
  verdict.is_over = true;
  return verdict;
}

// A link that is full for every relay of a site at once is one that they share.
bool is_sites_link_full(const FleetWatch& watch, const WatchedRelay& relay) {
  std::size_t full = 0;
  for (const auto& [id, other] : watch.relays()) {
    if (other.heartbeat.site != relay.heartbeat.site || !other.is_present() || other.takes_no_viewers())
      continue;
    if (!other.heartbeat.slow_link && watch.now() - other.outward_jam.episode().ended_at > kFaultMemory)
      return false;
    ++full;
  }
  return full > 1 && !relay.heartbeat.site.empty();
}

std::string describe_full_link(const FleetWatch& watch, const WatchedRelay& relay, const std::string& how) {
  if (!is_sites_link_full(watch, relay))
    return fmt::format("Its own link {}. Set relay.egress_mbps to what the link carries.", how);
  return fmt::format(
      "The link of all relays at {} {}. If they share one, divide what it carries among their "
      "relay.egress_mbps.",
      relay.heartbeat.site, how);
}

RelayVerdict judge_absence(const FleetWatch& watch, const WatchedRelay& relay) {
  for (const auto& [from, other] : watch.other_versions()) {
    if (other.relay != relay.heartbeat.relay) continue;
    return missing(
        fault("rejected", kBad, relay.heard_at.value_or(watch.own().started_at),
              fmt::format("It speaks protocol {}, and the encoder {}. Install one version on both.",
                          other.protocol, kFleetProtocolVersion)));
  }
  const Instant started_at = watch.own().started_at;
  if (!relay.heard_at) {
    if (watch.own().awake_at - started_at < kSettling)
      return missing(fault("awaited", kGood, started_at, "The encoder has just started."));
    return missing(fault(
        "down", kWarning, started_at,
        fmt::format("Not heard since the encoder started, {} ago.", in_words(watch.now() - started_at))));
  }
  const std::string span = in_words(watch.now() - *relay.heard_at);
  if (const std::uint32_t left = relay.heartbeat.census.viewers; relay.heartbeat.draining && left > 0) {
    const RelayVerdict stopped =
        fault("stopped", kWarning, *relay.heard_at,
              fmt::format("It stopped in mid-drain {} ago, and dropped {}.", span, count_of(left, "viewer")));
    return relay.is_listed ? missing(stopped) : stopped;
  }
  if (relay.heartbeat.draining) {
    const RelayVerdict stopped = fault("stopped", relay.is_listed ? kWarning : kGood, *relay.heard_at,
                                       fmt::format("It drained and stopped {} ago.", span));
    return relay.is_listed ? missing(stopped) : stopped;
  }
  return missing(fault("down", kWarning, *relay.heard_at,
                       fmt::format("Not heard for {}, and last seen with {}.", span,
                                   count_of(relay.heartbeat.census.viewers, "viewer"))));
}

std::optional<RelayVerdict> judge_jam(const FleetWatch& watch, const WatchedRelay& relay) {
  const bool is_outward = relay.outward_jam.episode().ended_at >= relay.inward_jam.episode().ended_at;
  const Jam& jam = is_outward ? relay.outward_jam : relay.inward_jam;
  const Duration ago = watch.now() - jam.episode().ended_at;
  if (ago > kFaultMemory) return std::nullopt;
  const bool goes_on = jam.goes_on(watch.now());
  const std::string when =
      goes_on ? "is full"
              : fmt::format("was full for {}, {} ago", in_words(jam.episode().length), in_words(ago));
  RelayVerdict verdict =
      fault("congested",
            goes_on && jam.episode().length > kSettling && relay.heartbeat.census.do_most_suffer() ? kBad
                                                                                                   : kWarning,
            jam.episode().ended_at,
            is_outward
                ? describe_full_link(
                      watch, relay, fmt::format("{}, with a queue of {} ms", when, jam.longest_queue() / 1ms))
                : fmt::format("The link from the encoder to it {}, with a queue of {} ms.", when,
                              jam.longest_queue() / 1ms));
  verdict.is_over = !goes_on;
  return verdict;
}

// A relay takes minutes to trust its link again. That costs nobody a seat once the class has gone.
RelayVerdict judge_slow_link(const FleetWatch& watch, const WatchedRelay& relay) {
  const wire::RelayHeartbeat& heartbeat = relay.heartbeat;
  const std::string how = "was full, so it keeps to " + count_of(heartbeat.capacity.seats, "seat");
  RelayVerdict verdict = fault(
      "congested", heartbeat.census.do_most_suffer() ? kBad : kWarning, relay.slow_link.since(),
      heartbeat.may_be_viewers_link ? fmt::format("Its own link, or one that all its viewers share, {}. If "
                                                  "it is its own, set relay.egress_mbps to what it carries.",
                                                  how)
                                    : describe_full_link(watch, relay, how));
  verdict.is_over = watch.census().viewers == 0;
  return verdict;
}

std::optional<RelayVerdict> judge_present_fault(const FleetWatch& watch, const WatchedRelay& relay) {
  const Instant now = watch.now();
  const wire::RelayHeartbeat& heartbeat = relay.heartbeat;
  if (heartbeat.draining) {
    return fault("draining", kGood, relay.draining.since(),
                 fmt::format("It is draining, with {} left.", count_of(heartbeat.census.viewers, "viewer")));
  }
  if (heartbeat.rejected) {
    return missing(fault("rejected", kBad, relay.unattached.since(),
                         "It has another fleet.stream or protocol version than the encoder."));
  }
  if (now - relay.doubled_at < kSettling) {
    return fault("doubled", kBad, relay.doubled_at, "Two relays run with this id. Give each its own.");
  }
  if (heartbeat.has_lapsed_certificate && !relay.takes_no_viewers()) {
    return fault("expired", kBad, now,
                 "Its certificate has expired, or has not begun, so no student can connect. Renew it.");
  }
  if (heartbeat.slow_link && watch.census().viewers > 0) return judge_slow_link(watch, relay);
  if (relay.outward_jam.goes_on(now) || relay.inward_jam.goes_on(now)) return judge_jam(watch, relay);
  const bool is_settled = now - watch.steady_since() >= kSettling;
  if (is_settled && relay.unattached.is_fault(now)) {
    return missing(fault("detached", kBad, relay.unattached.since(),
                         fmt::format("It runs, but no parent has counted it for {}.",
                                     in_words(now - relay.unattached.since()))));
  }
  if (is_settled && relay.lossy.is_fault(now)) {
    return fault("lossy", heartbeat.uplink_loss_percent > 300 * kLossyServerLink ? kBad : kWarning,
                 relay.lossy.since(),
                 fmt::format("Its link from {} loses {}% of packets.",
                             heartbeat.parent == kRoot ? "the encoder"
                                                       : fmt::format("relay {}", raw(heartbeat.parent)),
                             heartbeat.uplink_loss_percent));
  }
  if (heartbeat.overloaded) {
    return RelayVerdict{.state = "overloaded",
                        .finding = {"capacity", kWarning, "It cannot keep up, and leaves frames out."},
                        .since = relay.overloaded.since()};
  }
  if (relay.detoured.is_fault(now)) {
    return fault(
        "detoured", kWarning, relay.detoured.since(),
        "It is fed, but is heard only through other relays. Check that its UDP reaches this encoder.");
  }
  if (heartbeat.slow_link) return judge_slow_link(watch, relay);
  return std::nullopt;
}

std::optional<RelayVerdict> judge_recurring_fault(const FleetWatch& watch, const WatchedRelay& relay) {
  if (const std::size_t times = relay.restarts.times(watch.now()); times > 0) {
    return fault("unstable", kBad, relay.restart.ended_at,
                 fmt::format("It keeps restarting with no drain: {} times in a minute. See its log.", times));
  }
  if (const std::size_t times = relay.starvations.times(watch.now()); times > 0) {
    return fault("interrupted", kWarning, relay.starved.ended_at,
                 fmt::format("It was cut off from its parent {} times in a minute.", times));
  }
  return std::nullopt;
}

std::optional<RelayVerdict> judge_past_fault(const FleetWatch& watch, const WatchedRelay& relay) {
  const Outage* newest = std::max({&relay.restart, &relay.pause, &relay.starved},
                                  [](auto* one, auto* other) { return one->ended_at < other->ended_at; });
  if (watch.now() - newest->ended_at > kFaultMemory) return std::nullopt;
  if (newest == &relay.restart && relay.dropped > 0) {
    return recall(watch, *newest, "restarted",
                  fmt::format("It dropped {} in mid-drain, and was away", count_of(relay.dropped, "viewer")));
  }
  if (newest == &relay.restart) return recall(watch, *newest, "restarted", "With no drain, it was away");
  if (newest == &relay.pause) return recall(watch, *newest, "paused", "Its process stood still");
  return recall(watch, *newest, "interrupted", "It was cut off from its parent");
}

std::optional<RelayVerdict> judge_past_strain(const FleetWatch& watch, const WatchedRelay& relay) {
  const Outage& loss = relay.lossy.past();
  const Instant leaders_fault_at =
      std::max({watch.shared_loss_at(), watch.leaders_jam().episode().ended_at, watch.steady_since()});
  if (watch.now() - loss.ended_at <= kFaultMemory && loss.ended_at - leaders_fault_at >= Census::kLately)
    return recall(watch, loss, "lossy", "The link from its parent lost packets");
  if (watch.now() - relay.overloaded.past().ended_at > kFaultMemory) return std::nullopt;
  RelayVerdict verdict = recall(watch, relay.overloaded.past(), "overloaded", "It left frames out");
  verdict.finding.area = "capacity";
  return verdict;
}

// Only a relay's own viewers, many of them and on links that look clean, are evidence against it.
std::optional<RelayVerdict> judge_by_viewers(const FleetWatch& watch, const WatchedRelay& relay) {
  const Census& own = relay.heartbeat.census;
  if (own.on_poor_links * 2 > own.viewers || own.viewers < kTellingViewers || are_freezes_explained(watch))
    return std::nullopt;
  if (relay.trailing.has_lasted(watch.now(), kLastingGuests))
    return fault("slow", kBad, relay.trailing.since(), "Most of its viewers trail, on links that are clean.");
  const Census& all = watch.census();
  const std::uint64_t others = all.viewers - std::min(own.viewers, all.viewers);
  const std::uint64_t others_frozen = all.frozen - std::min(own.frozen, all.frozen);
  const std::uint64_t frozen = own.frozen - std::min(own.on_poor_links, own.frozen);
  if (relay.freezing.has_lasted(watch.now(), kLasting) && frozen >= kTellingViewers &&
      frozen * others > 4 * others_frozen * own.viewers) {
    return fault("slow", kWarning, relay.freezing.since(),
                 "Its viewers freeze far more than other relays', on links that are clean.");
  }
  return std::nullopt;
}

RelayVerdict choose_verdict(const FleetWatch& watch, const WatchedRelay& relay) {
  if (!relay.is_present()) return judge_absence(watch, relay);
  for (const auto judge : {judge_present_fault, judge_recurring_fault, judge_past_fault, judge_jam,
                           judge_by_viewers, judge_past_strain}) {
    if (std::optional<RelayVerdict> verdict = judge(watch, relay)) return std::move(*verdict);
  }
  if (const Census& own = relay.heartbeat.census; own.on_poor_links * 2 > own.viewers)
    return {.state = "good", .finding = {"links", kGood, "Most of its viewers have poor links."}};
  return {.state = relay.heartbeat.attached ? "good" : "attaching",
          .finding = {"relays", kGood, relay.takes_no_viewers() ? "It takes no viewers." : ""}};
}

}  // namespace

RelayVerdict judge_relay(const FleetWatch& watch, const WatchedRelay& relay) {
  RelayVerdict verdict = choose_verdict(watch, relay);
  // Milder signs of its cause come and go, and must not hide it.
  if (relay.underfed.is_fault(watch.now()) && !relay.heartbeat.draining && verdict.finding.level != kBad) {
    const bool names_cause = !verdict.is_over && verdict.finding.level == kWarning;
    verdict = fault("underfed", kBad, relay.underfed.since(),
                    fmt::format("It gets {}% of the frames in time. {}", relay.heartbeat.delivery_percent,
                                names_cause ? verdict.finding.text
                                            : "Check its CPU, and that full-sized UDP packets reach it."));
  }
  verdict.relay = &relay;
  return verdict;
}

bool are_freezes_explained(const FleetWatch& watch) {
  return watch.now() - watch.disturbed_at() < Census::kLately + kSettling;
}

}  // namespace holdfast::inline service
