#include "service/admin/host_watch.h"

#include <algorithm>
#include <utility>

namespace holdfast::inline service {
namespace {

// For a relay that the config does not list. One that died is missed until it is back.
constexpr Duration kForgetDrainedAfter = 60s;
// How far apart a stop and the starvation that it causes may be told to be.
constexpr Duration kCauseSlack = 2s;

Duration silence_limit(const wire::RelayHeartbeat& heartbeat) {
  return 4 * heartbeat.interval + kRollTick;
}

}  // namespace

bool overlap(const Outage& one, const Outage& other) {
  return one.ended_at - one.length <= other.ended_at + kCauseSlack &&
         other.ended_at - other.length <= one.ended_at + kCauseSlack;
}

HostWatch::HostWatch(const Watcher& watcher, const std::vector<ListedRelay>& listed) : watcher_(watcher) {
  for (const ListedRelay& entry : listed) {
    WatchedRelay& relay = relays_[RelayId{entry.id}];
    relay.heartbeat = {.relay = RelayId{entry.id},
                       .site = entry.site,
                       .address = entry.advertise,
                       .copies_source = entry.copies_source};
    relay.is_listed = true;
  }
}

void HostWatch::observe(const HeartbeatNews& news, std::vector<Outage> stops, bool is_feed_full) {
  const Instant now = watcher_.now();
  totals_ = {};
  std::map<RelayId, std::uint32_t> freezes;
  for (const auto& [id, heard] : news.relays) hear(heard, freezes);
  for (const auto& [from, other] : news.other_versions) other_versions_.insert_or_assign(from, other);
  std::erase_if(other_versions_, [&](const auto& entry) { return now - entry.second.at > kSettling; });
  for (auto& [id, relay] : relays_) review(relay, freezes[id], is_feed_full);
  for (auto& [id, relay] : relays_) note_desertion(relay);
  std::erase_if(relays_, [&](const auto& entry) {
    const WatchedRelay& relay = entry.second;
    return !relay.is_listed && relay.heartbeat.draining && now - *relay.heard_at > kForgetDrainedAfter;
  });
  judge_starvations(std::move(stops));
  if (news.planned) follow(*news.planned);
}

// One that the plan has dropped is shown for as long as it is heard.
void HostWatch::follow(const std::vector<PlannedRelay>& planned) {
  is_of_campus_ = true;
  for (auto& [id, relay] : relays_) relay.is_listed = false;
  for (const PlannedRelay& each : planned) {
    const auto [entry, is_new] = relays_.try_emplace(each.id);
    entry->second.heartbeat.relay = each.id;
    entry->second.is_listed = true;
    if (is_new) entry->second.planned_at = watcher_.now();
  }
  std::erase_if(relays_,
                [](const auto& entry) { return !entry.second.is_listed && !entry.second.is_present(); });
}

void HostWatch::hear(const Heard<wire::RelayHeartbeat>& heard, std::map<RelayId, std::uint32_t>& freezes) {
  const wire::RelayHeartbeat& heartbeat = heard.heartbeat;
  if (!relays_.contains(heartbeat.relay)) {
    // A relay that was given no id draws a new one at each start, and is known again by its address.
    const auto former = std::ranges::find_if(relays_, [&](const auto& entry) {
      const WatchedRelay& relay = entry.second;
      return !relay.is_listed && relay.heartbeat.address == heartbeat.address &&
             *relay.heard_at + heartbeat.stamp.uptime <= heard.at;
    });
    if (former != relays_.end())
      relays_.emplace(heartbeat.relay, std::move(relays_.extract(former).mapped()));
  }
  WatchedRelay& relay = relays_[heartbeat.relay];
  const wire::RelayHeartbeat before = relay.heartbeat;
  if (relay.take(heard)) {
    freezes[heartbeat.relay] = heartbeat.freezes - std::min(before.freezes, heartbeat.freezes);
    totals_.refusals += heartbeat.refusals - std::min(before.refusals, heartbeat.refusals);
    relay.silent_visits = static_cast<std::uint16_t>(heartbeat.silent_visits - before.silent_visits);
    totals_.silent_visits += relay.silent_visits;
  } else {
    relay.dropped = before.draining ? before.census.viewers : 0;
    if (before.draining && relay.dropped == 0) relay.restart = {};
    if (!before.draining && relay.restart.ended_at == heard.at) relay.restarts.note(relay.restart);
  }
  relay.queues = heard.queues;
  relay.doubled_at = heard.doubled_at;
  // Its file may be newer than the one that this encoder read.
  relay.is_listed = relay.is_listed || (heartbeat.is_listed && !heartbeat.rejected);

  if (!is_news(before, heartbeat, &wire::RelayHeartbeat::starved)) return;
  const Outage starved = Outage::from(heartbeat.starved, heard.at);
  const bool goes_on = relay.unjudged && starved.ended_at - starved.length <= relay.unjudged->ended_at;
  if (!relay.unjudged || goes_on) relay.unjudged = starved;
  disturbed_at_ = std::max(disturbed_at_, starved.ended_at);
  relay.told_starved = starved;
}

void HostWatch::review(WatchedRelay& relay, std::uint32_t freezes, bool is_feed_full) {
  if (!relay.heard_at) return;
  const Instant now = watcher_.now();
  const wire::RelayHeartbeat& heartbeat = relay.heartbeat;
  const Duration silence = watcher_.silence(*relay.heard_at);
  if (silence > silence_limit(heartbeat)) relay.is_silent = true;
  if (relay.is_silent) return relay.timeline.add({.at = now});
  relay.timeline.add({.at = now,
                      .is_draining = heartbeat.draining,
                      .is_unattached = !heartbeat.attached,
                      .is_detoured = heartbeat.is_detoured,
                      .is_lossy = heartbeat.uplink_loss_percent > 100 * kLossyServerLink,
                      .is_overloaded = heartbeat.overloaded,
                      .has_slow_link = heartbeat.slow_link,
                      .delivery_percent = heartbeat.delivery_percent,
                      .census = heartbeat.census,
                      .freezes = freezes,
                      .silent_visits = std::exchange(relay.silent_visits, 0)});
  // A longer route looks like a queue too, but it does not begin with harm. Viewers back off or leave within
  // a second, so one sighting is enough if it comes as their links turn poor.
  if (heartbeat.census.do_most_suffer() || relay.outward_jam.was_just_seen(now)) {
    const Spell poor = relay.timeline.spell(&RelaySample::are_most_links_poor);
    relay.outward_jam.note(now, relay.queues.outward, kFullRelaysLink,
                           poor.holds() && !poor.is_fault ? 1 : kLastingSamples);
  }
  if (heartbeat.uplink_loss_percent > 0 && !is_feed_full)
    relay.inward_jam.note(now, relay.queues.inward, kFullLeadersLink);
  ++totals_.present;
  if (heartbeat.attached) ++totals_.attached;
  totals_.freezes += freezes;
  // Its viewers may be counted elsewhere before it is known to be down.
  if (silence < 3 * heartbeat.interval) totals_.census += heartbeat.census;
}

// Those who leave, or are sent on, say so. Those whose own network fails turn up nowhere else.
void HostWatch::note_desertion(WatchedRelay& relay) const {
  constexpr std::size_t kSamples = 3 * kRecentSamples;
  if (relay.heartbeat.census.viewers > 0 || !relay.is_present()) return relay.desertion.reset();
  const std::uint64_t silent = relay.timeline.sum(&RelaySample::silent_visits, kSamples);
  if (relay.desertion || silent < kTellingViewers || relay.may_have_missed_goodbyes(watcher_.now())) return;
  const auto viewers_in = [](const RelaySample& sample) { return sample.census.viewers; };
  const std::uint32_t most = viewers_in(std::ranges::max(relay.timeline.last(kSamples), {}, viewers_in));
  std::uint32_t moved = 0;
  for (const auto& [id, other] : relays_) {
    if (!other.is_present()) continue;
    moved += other.heartbeat.census.viewers -
             viewers_in(std::ranges::min(other.timeline.last(kSamples), {}, viewers_in));
  }
  if (most >= kTellingViewers && 4 * silent >= 3ULL * most && 2 * moved >= most)
    relay.desertion = {most, watcher_.now()};
}

// A relay that gets nothing is at fault only if no server above it stopped at about that time.
void HostWatch::judge_starvations(std::vector<Outage> stops) {
  for (const auto& [id, relay] : relays_) {
    relay.add_stops(stops);
    for (const Jam* jam : {&relay.outward_jam, &relay.inward_jam}) {
      if (jam->episode().length > Duration{}) stops.push_back(jam->episode());
    }
  }
  for (const Outage& stop : stops) disturbed_at_ = std::max(disturbed_at_, stop.ended_at);
  for (auto& [id, relay] : relays_) {
    if (!relay.unjudged || watcher_.now() - relay.unjudged->ended_at <= silence_limit(relay.heartbeat))
      continue;
    const Outage starved = *std::exchange(relay.unjudged, std::nullopt);
    if (std::ranges::any_of(stops, [&](const Outage& cause) { return overlap(cause, starved); })) continue;
    const auto alike = std::ranges::count_if(
        relays_, [&](const auto& entry) { return overlap(entry.second.told_starved, starved); });
    const bool is_general = alike > 1 && alike * 2 > totals_.attached;
    (is_general ? general_starvation_ : relay.starved) = starved;
    if (!is_general) relay.starvations.note(starved);
  }
}

}  // namespace holdfast::inline service
