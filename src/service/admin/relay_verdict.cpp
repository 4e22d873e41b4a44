#include "service/admin/relay_verdict.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/saturating.h"
#include "transport/net/host_limits.h"

namespace holdfast::inline service {
namespace {

using enum Level;

// A relay takes up to this long to find out that its own link drops packets with no queue.
constexpr Duration kLinkVerdictTakes = 15s;

std::optional<RelayVerdict> judge_feed(const FleetWatch& watch, const WatchedRelay& relay) {
  if (watch.now() - watch.encoders().steady_since() < kSettling) return std::nullopt;
  if (const Spell apart = relay.timeline.spell(&RelaySample::is_unattached, kSettling); apart.is_fault) {
    return missing(
        fault("detached", kBad, apart.since,
              fmt::format("It runs, but no parent has counted it for {}.", in_words(apart, watch.now()))));
  }
  const Spell loss = relay.timeline.spell(&RelaySample::is_lossy);
  if (!loss.is_fault) return std::nullopt;
  const wire::RelayHeartbeat& heartbeat = relay.heartbeat;
  return fault(
      "lossy", heartbeat.uplink_loss_percent > 300 * kLossyServerLink ? kBad : kWarning, loss.since,
      fmt::format("Its link from {} loses {}% of packets.",
                  heartbeat.parent == kRoot ? "the encoder" : fmt::format("relay {}", raw(heartbeat.parent)),
                  heartbeat.uplink_loss_percent));
}

std::optional<RelayVerdict> judge_past_loss(const FleetWatch& watch, const WatchedRelay& relay) {
  const Spell loss = relay.timeline.spell(&RelaySample::is_lossy);
  if (watch.now() - loss.past.ended_at > kFaultMemory) return std::nullopt;
  const Instant leaders_fault_at = std::max({shared_loss_at(watch), watch.encoders().steady_since(),
                                             watch.encoders().leaders_jam().episode().ended_at});
  if (loss.past.ended_at - leaders_fault_at < Census::kLately) return std::nullopt;
  return recall(watch.now(), loss.past, "lossy", "The link from its parent lost packets", loss.is_older);
}

// Only a relay's own viewers, many of them and on links that look clean, are evidence against it.
std::optional<RelayVerdict> judge_by_viewers(const FleetWatch& watch, const WatchedRelay& relay) {
  const Census& own = relay.heartbeat.census;
  if (own.on_poor_links * 2 > own.viewers || own.viewers < kTellingViewers || watch.are_freezes_explained())
    return std::nullopt;
  const Spell trailing = relay.timeline.spell(
      [](const RelaySample& each) {
        return each.census.guests() > each.census.members + each.census.on_poor_links;
      },
      kLastingGuests);
  if (trailing.is_fault)
    return fault("slow", kBad, trailing.since, "Most of its viewers trail, on links that are clean.");
  const Census& all = watch.census();
  const std::uint64_t others = all.viewers - std::min(own.viewers, all.viewers);
  const std::uint64_t others_frozen = all.frozen - std::min(own.frozen, all.frozen);
  const std::uint64_t frozen = own.frozen - std::min(own.on_poor_links, own.frozen);
  const Spell freezing = relay.timeline.spell(
      [](const RelaySample& each) { return each.census.frozen * 2 > each.census.viewers; });
  if (freezing.is_fault && frozen >= kTellingViewers && frozen * others > 4 * others_frozen * own.viewers) {
    return fault("slow", kWarning, freezing.since,
                 "Its viewers freeze far more than other relays', on links that are clean.");
  }
  return std::nullopt;
}

// From every server, a relay's link that drops packets looks like one that its viewers share. Viewers who
// leave it take the evidence with them, so the doubt outlasts them.
std::optional<RelayVerdict> judge_whose_link(const FleetWatch& watch, const WatchedRelay& relay) {
  const Spell poor = relay.timeline.spell(&RelaySample::are_most_links_poor, Duration{});
  const bool is_cleared = poor.holds() && watch.now() - poor.since >= kLinkVerdictTakes;
  const bool was_just_poor =
      watch.now() - poor.past.ended_at < Census::kLately && poor.past.length < kLinkVerdictTakes;
  const Census& own = relay.heartbeat.census;
  const std::uint32_t others = minus_or_zero(watch.census().viewers, own.viewers);
  const bool is_general = minus_or_zero(watch.census().on_poor_links, own.on_poor_links) * 2 > others;
  if (is_cleared || is_general || !(poor.holds() || was_just_poor)) return std::nullopt;
  return fault("suspect", kUnknown, poor.holds() ? poor.since : poor.past.ended_at,
               "Most of its viewers' links turned poor. It is not known whether its own link is at fault, or "
               "one that they share.");
}

std::optional<RelayVerdict> judge_limits(const FleetWatch& watch, const WatchedRelay& relay) {
  if (relay.heartbeat.strain == 0) return std::nullopt;
  const HostLimitTerms terms = terms_of_strain(relay.heartbeat.strain);
  // The kernel counts these for a whole host, so they may be the drops of a leader on the same one.
  const Jam& jam = watch.encoders().leaders_jam();
  if (terms.limit == HostLimit::kSendQueue &&
      (jam.was_just_seen(watch.now()) || watch.now() - jam.episode().ended_at < kFaultMemory))
    return std::nullopt;
  return fault(terms.state(), kWarning, watch.now(), std::string(terms.text));
}

RelayVerdict choose_verdict(const FleetWatch& watch, const WatchedRelay& relay) {
  const HostWatch& hosts = watch.hosts();
  if (!relay.is_present()) return judge_absence(hosts, relay);
  // A cause comes before what it may cause.
  for (const std::optional<RelayVerdict>& verdict :
       {judge_host(hosts, relay), judge_feed(watch, relay), judge_hosts_strain(hosts, relay),
        judge_by_viewers(watch, relay), judge_past_loss(watch, relay), judge_past_overload(hosts, relay),
        judge_whose_link(watch, relay), judge_limits(watch, relay)}) {
    if (verdict) return *verdict;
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
  const Spell underfed = watch.underfed(relay);
  if (underfed.is_fault && !relay.heartbeat.draining && verdict.finding.level != kBad) {
    const bool names_cause = !verdict.is_over && verdict.finding.level == kWarning;
    verdict = fault("underfed", kBad, underfed.since,
                    fmt::format("It gets {}% of the frames in time. {}", relay.heartbeat.delivery_percent,
                                names_cause ? verdict.finding.text
                                            : "Check its CPU, and that full-sized UDP packets reach it."));
  }
  verdict.relay = &relay;
  return verdict;
}

Instant shared_loss_at(const FleetWatch& watch) {
  const auto samples = watch.timeline().last(SIZE_MAX);
  const auto newest = std::ranges::find(samples, true, &LectureSample::is_loss_shared);
  return newest == samples.end() ? kLongAgo : newest->at;
}

}  // namespace holdfast::inline service
