#include "service/admin/host_verdict.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::inline service {
namespace {

using enum Level;

// A link that is full for every relay of a site at once is one that they share.
bool is_sites_link_full(const HostWatch& hosts, const WatchedRelay& relay) {
  std::size_t full = 0;
  for (const auto& [id, other] : hosts.relays()) {
    if (other.heartbeat.site != relay.heartbeat.site || !other.is_present() || other.takes_no_viewers())
      continue;
    if (!other.heartbeat.slow_link &&
        hosts.watcher().now() - other.outward_jam.episode().ended_at > kFaultMemory)
      return false;
    ++full;
  }
  return full > 1 && !relay.heartbeat.site.empty();
}

std::string describe_full_link(const HostWatch& hosts, const WatchedRelay& relay, const std::string& how) {
  if (!is_sites_link_full(hosts, relay))
    return fmt::format("Its own link {}. Set relay.egress_mbps to what the link carries.", how);
  return fmt::format(
      "The link of all relays at {} {}. If they share one, divide what it carries among their "
      "relay.egress_mbps.",
      relay.heartbeat.site, how);
}

std::optional<RelayVerdict> judge_jam(const HostWatch& hosts, const WatchedRelay& relay) {
  const bool is_outward = relay.outward_jam.episode().ended_at >= relay.inward_jam.episode().ended_at;
  const Jam& jam = is_outward ? relay.outward_jam : relay.inward_jam;
  const Duration ago = hosts.watcher().now() - jam.episode().ended_at;
  if (ago > kFaultMemory) return std::nullopt;
  const bool goes_on = jam.goes_on(hosts.watcher().now());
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
                      hosts, relay, fmt::format("{}, with a queue of {} ms", when, jam.longest_queue() / 1ms))
                : fmt::format("The link from the encoder to it {}, with a queue of {} ms.", when,
                              jam.longest_queue() / 1ms));
  verdict.is_over = !goes_on;
  return verdict;
}

// A relay takes minutes to trust its link again. That costs nobody a seat once the class has gone.
RelayVerdict judge_slow_link(const HostWatch& hosts, const WatchedRelay& relay) {
  const wire::RelayHeartbeat& heartbeat = relay.heartbeat;
  const std::string how = "was full, so it keeps to " + count_of(heartbeat.capacity.seats, "seat");
  RelayVerdict verdict = fault("congested", heartbeat.census.do_most_suffer() ? kBad : kWarning,
                               relay.timeline.spell(&RelaySample::has_slow_link).since,
                               heartbeat.may_be_viewers_link
                                   ? fmt::format("Its own link, or one that all its viewers share, {}. If "
                                                 "it is its own, set relay.egress_mbps to what it carries.",
                                                 how)
                                   : describe_full_link(hosts, relay, how));
  verdict.is_over = hosts.totals().census.viewers == 0;
  return verdict;
}

std::optional<RelayVerdict> judge_recurring_fault(const HostWatch& hosts, const WatchedRelay& relay) {
  if (const std::size_t times = relay.restarts.times(hosts.watcher().now()); times > 0) {
    return fault("unstable", kBad, relay.restart.ended_at,
                 fmt::format("It keeps restarting with no drain: {} times in a minute. See its log.", times));
  }
  if (const std::size_t times = relay.starvations.times(hosts.watcher().now()); times > 0) {
    return fault("interrupted", kWarning, relay.starved.ended_at,
                 fmt::format("It was cut off from its parent {} times in a minute.", times));
  }
  return std::nullopt;
}

// Only a student who comes can show that it is mended, so after a minute nothing is known.
std::optional<RelayVerdict> judge_desertion(const HostWatch& hosts, const WatchedRelay& relay) {
  if (!relay.desertion) return std::nullopt;
  const Instant now = hosts.watcher().now();
  return fault(
      "unreached", relay.was_just_deserted(now) ? kWarning : kUnknown, relay.desertion->at,
      fmt::format("Its {} fell silent {} ago and went on at other relays, and nobody has come since. "
                  "Run `holdfast doctor` on their network.",
                  count_of(relay.desertion->viewers, "viewer"), in_words(now - relay.desertion->at)));
}

std::optional<RelayVerdict> judge_past_fault(const HostWatch& hosts, const WatchedRelay& relay) {
  const Outage* newest = std::max({&relay.restart, &relay.pause, &relay.starved},
                                  [](auto* one, auto* other) { return one->ended_at < other->ended_at; });
  if (hosts.watcher().now() - newest->ended_at > kFaultMemory) return std::nullopt;
  if (newest == &relay.restart && relay.dropped > 0) {
    return recall(hosts.watcher().now(), *newest, "restarted",
                  fmt::format("It dropped {} in mid-drain, and was away", count_of(relay.dropped, "viewer")));
  }
  if (newest == &relay.restart)
    return recall(hosts.watcher().now(), *newest, "restarted", "With no drain, it was away");
  if (newest == &relay.pause)
    return recall(hosts.watcher().now(), *newest, "paused", "Its process stood still");
  return recall(hosts.watcher().now(), *newest, "interrupted", "It was cut off from its parent");
}

}  // namespace

RelayVerdict fault(std::string_view state, Level level, Instant since, std::string text) {
  return {.state = state, .finding = {"relays", level, std::move(text)}, .since = since};
}

RelayVerdict missing(RelayVerdict verdict) {
  verdict.is_missing = true;
  return verdict;
}

RelayVerdict recall(Instant now, const Outage& outage, std::string_view state, std::string_view what,
                    bool is_older) {
  RelayVerdict verdict = fault(state, kWarning, outage.ended_at,
                               fmt::format("{} for {}{}, {} ago.", what, is_older ? "over " : "",
                                           in_words(outage.length), in_words(now - outage.ended_at)));
  verdict.is_over = true;
  return verdict;
}

RelayVerdict judge_absence(const HostWatch& hosts, const WatchedRelay& relay) {
  for (const auto& [from, other] : hosts.other_versions()) {
    if (other.relay != relay.heartbeat.relay) continue;
    return missing(
        fault("rejected", kBad, relay.heard_at.value_or(hosts.watcher().started_at()),
              fmt::format("It speaks protocol {}, and the encoder {}. Install one version on both.",
                          other.protocol, kFleetProtocolVersion)));
  }
  const Instant started_at = hosts.watcher().started_at();
  if (!relay.heard_at) {
    if (!hosts.watcher().has_listened())
      return missing(fault("awaited", kUnknown, started_at, "The encoder has just started."));
    if (relay.planned_at > hosts.watcher().now() - kSettling)
      return missing(fault("awaited", kUnknown, relay.planned_at, "It has just been given the lecture."));
    return missing(
        fault("unheard", kWarning, started_at,
              fmt::format("Not heard since the encoder started, {} ago. It may be drained, down or "
                          "cut off.",
                          in_words(hosts.watcher().now() - started_at))));
  }
  const std::string span = in_words(hosts.watcher().now() - *relay.heard_at);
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

std::optional<RelayVerdict> judge_host(const HostWatch& hosts, const WatchedRelay& relay) {
  const Instant now = hosts.watcher().now();
  const wire::RelayHeartbeat& heartbeat = relay.heartbeat;
  if (heartbeat.draining) {
    return fault("draining", kGood, relay.timeline.spell(&RelaySample::is_draining).since,
                 fmt::format("It is draining, with {} left.", count_of(heartbeat.census.viewers, "viewer")));
  }
  if (heartbeat.rejected) {
    return missing(fault("rejected", kBad, relay.timeline.spell(&RelaySample::is_unattached).since,
                         "It has another fleet.stream or protocol version than the encoder."));
  }
  if (now - relay.doubled_at < kSettling) {
    return fault("doubled", kBad, relay.doubled_at, "Two relays run with this id. Give each its own.");
  }
  if (heartbeat.has_lapsed_certificate && !relay.takes_no_viewers()) {
    return fault("expired", kBad, now,
                 "Its certificate has expired, or has not begun, so no student can connect. Renew it.");
  }
  if (heartbeat.slow_link && hosts.totals().census.viewers > 0) return judge_slow_link(hosts, relay);
  if (relay.outward_jam.goes_on(now) || relay.inward_jam.goes_on(now)) return judge_jam(hosts, relay);
  return std::nullopt;
}

std::optional<RelayVerdict> judge_hosts_strain(const HostWatch& hosts, const WatchedRelay& relay) {
  if (relay.heartbeat.overloaded) {
    return RelayVerdict{.state = "overloaded",
                        .finding = {"capacity", kWarning, "It cannot keep up, and leaves frames out."},
                        .since = relay.timeline.spell(&RelaySample::is_overloaded).since};
  }
  if (const Spell detoured = relay.timeline.spell(&RelaySample::is_detoured, kSettling); detoured.is_fault) {
    return fault(
        "detoured", kWarning, detoured.since,
        "It is fed, but is heard only through other relays. Check that its UDP reaches this encoder.");
  }
  if (relay.heartbeat.slow_link) return judge_slow_link(hosts, relay);
  if (relay.was_just_deserted(hosts.watcher().now())) return judge_desertion(hosts, relay);
  for (const auto judge : {judge_recurring_fault, judge_past_fault, judge_jam, judge_desertion}) {
    if (std::optional<RelayVerdict> verdict = judge(hosts, relay)) return verdict;
  }
  return std::nullopt;
}

std::optional<RelayVerdict> judge_past_overload(const HostWatch& hosts, const WatchedRelay& relay) {
  const Instant now = hosts.watcher().now();
  const Spell overload = relay.timeline.spell(&RelaySample::is_overloaded);
  if (now - overload.past.ended_at > kFaultMemory) return std::nullopt;
  RelayVerdict verdict = recall(now, overload.past, "overloaded", "It left frames out", overload.is_older);
  verdict.finding.area = "capacity";
  return verdict;
}

}  // namespace holdfast::inline service
