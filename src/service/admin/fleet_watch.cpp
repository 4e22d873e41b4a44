#include "service/admin/fleet_watch.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/base/saturating.h"

namespace holdfast::inline service {
namespace {

constexpr std::uint32_t kSmallestClass = 5;
// Long enough for complaints to reach the operator.
constexpr Duration kLostClassMemory = 5min;
// A percentage of the frames that a leader owes.
constexpr int kFairDelivery = 50;
// Relays report at different moments, so for this long one who moves can be at two of them, or at none.
constexpr std::size_t kSamplesOfAMove = 3;

// Loss that all share crosses the limit at a different moment for each.
bool is_loss_shared(const HostWatch& hosts) {
  std::vector<double> losses;
  for (const auto& [id, relay] : hosts.relays()) {
    if (relay.is_present() && relay.heartbeat.parent == kRoot)
      losses.push_back(relay.heartbeat.uplink_loss_percent);
  }
  if (losses.size() < 2) return false;
  const auto [least, worst] = std::ranges::minmax(losses);
  return worst > 100 * kLossyServerLink && least > std::min(100 * kLossyServerLink, worst / 3);
}

}  // namespace

void FleetWatch::observe(Instant now, EncoderStatus status, HeartbeatNews news) {
  const Duration span = now - watcher_.now();
  watcher_.observe(now, news);
  const Output output = encoders_.observe(std::move(status), news, span);
  const Jam& jam = encoders_.leaders_jam();
  hosts_.observe(news, encoders_.stops(), jam.was_just_seen(now));
  encoders_.set_attached_relays(hosts_.totals().attached);

  LectureSample sample{
      .at = now,
      .source = encoders_.source(),
      .is_source_awaited = encoders_.status().has_begun && encoders_.source() == SourceState::kNotStarted,
      .output = output,
      .lacks_single_leader = encoders_.peer() && !encoders_.leader_id(),
      .is_peer_silent = encoders_.peer() && encoders_.peer()->is_silent,
      .shortfall = encoders_.shortfall(),
      .are_keys_blocked = encoders_.are_keys_blocked(),
      .is_feed_full = now - jam.episode().ended_at <= kLasting,
      .is_loss_shared = is_loss_shared(hosts_),
      .relays = hosts_.totals()};
  for (auto missed = std::min(span, Duration{5min}) / kWatchPeriod; missed > 1; --missed) timeline_.add({});
  sample.pace = pace_with(sample);
  sample.audience = audience_with(sample.relays.census);
  add_relays(sample);
  timeline_.add(sample);
  totals_.freezes += sample.relays.freezes;
  totals_.refusals += sample.relays.refusals;
  totals_.anchors += output.made.anchors;
  totals_.keys += output.made.keys;
  observe_start();
  observe_class();
}

// An encoder that stood still made no frames and skipped captures, whatever its source did.
std::optional<LectureSample::Pace> FleetWatch::pace_with(const LectureSample& newest) const {
  const auto is_live = [](const LectureSample& sample) { return sample.source == SourceState::kLive; };
  const auto is_known = [](const LectureSample& sample) { return sample.output.is_known; };
  const auto earlier = timeline_.last(kLastingSamples - 1);
  if (now() - encoders_.steady_since() <= 2 * kLasting || !is_live(newest) || !is_known(newest) ||
      !std::ranges::all_of(timeline_.last(kLastingSamples), is_live) ||
      !std::ranges::all_of(earlier, is_known))
    return std::nullopt;
  LectureSample::Pace pace{newest.output.made.frames, newest.output.made.skipped};
  for (const LectureSample& sample : earlier) {
    pace.frames += sample.output.made.frames;
    pace.skipped += sample.output.made.skipped;
  }
  return pace;
}

// So the count changes only as far as more samples agree than a move can upset.
Census FleetWatch::audience_with(const Census& newest) const {
  if (timeline_.samples().empty() || latest().audience.viewers == 0 || !latest().knows_viewers) return newest;
  const auto change = [&](const Census& census) {
    return std::abs(std::int64_t{census.viewers} - latest().audience.viewers);
  };
  Census nearest = newest;
  for (const LectureSample& sample : timeline_.last(kSamplesOfAMove)) {
    if (sample.knows_viewers && change(sample.relays.census) < change(nearest))
      nearest = sample.relays.census;
  }
  return nearest;
}

void FleetWatch::add_relays(LectureSample& sample) const {
  for (const auto& [id, relay] : hosts_.relays()) {
    if (!relay.is_present()) continue;
    const wire::RelayHeartbeat& heartbeat = relay.heartbeat;
    // What a relay says of its share is old unless frames are being made.
    if (heartbeat.attached && sample.pace && sample.pace->frames > 0)
      sample.best_delivery = std::max<int>(sample.best_delivery.value_or(0), heartbeat.delivery_percent);
    if (!heartbeat.has_lapsed_certificate && !underfed(relay).is_fault && !relay.was_just_deserted(now()))
      sample.free_seats += heartbeat.free_seats;
  }
  sample.are_seats_tight =
      minus_or_zero(sample.free_seats, encoders_.status().fleet.displaced) * 9 < census().viewers;
  sample.knows_viewers = sample.relays.present > 0 && !watcher_.is_hung() &&
                         (watcher_.has_listened() || sample.relays.attached == hosts_.relays().size());
}

Spell FleetWatch::underfed(const WatchedRelay& relay) const {
  // Both timelines are in the order of time, but a relay's may be a sample ahead.
  auto lecture = timeline_.samples().begin();
  const auto is_underfed = [&](const RelaySample& sample) {
    if (!sample.delivery_percent || *sample.delivery_percent >= kFairDelivery) return false;
    while (lecture + 1 != timeline_.samples().end() && lecture->at < sample.at) ++lecture;
    return lecture->best_delivery >= kFairDelivery && 2 * *sample.delivery_percent < lecture->best_delivery;
  };
  return timeline_.samples().empty() ? Spell{} : relay.timeline.spell(is_underfed, kSettling);
}

// No process remembers the one before it, but relays that went hungry across its start do.
void FleetWatch::observe_start() {
  if (!encoders_.status().has_begun) return;
  std::vector<Outage> told;
  for (const auto& [id, relay] : hosts_.relays()) {
    const Outage& starved = relay.told_starved;
    if (!overlap(starved, {.ended_at = watcher_.started_at()})) continue;
    const Instant began_at = starved.ended_at - starved.length;
    if (began_at < watcher_.started_at() && began_at > *relay.heard_at - relay.heartbeat.stamp.uptime)
      told.push_back(starved);
  }
  // Beside another encoder, a few may have had a fault of their own.
  if (told.size() * 2 > (encoders_.peer() ? hosts_.totals().present : 0))
    outage_at_start_ = std::ranges::max(told, {}, &Outage::length);
}

// A class that leaves closes its connections, and takes longer over it.
void FleetWatch::observe_class() {
  const bool is_live = latest().source == SourceState::kLive;
  if (lost_class_) {
    if (!is_live || 2 * census().viewers >= lost_class_->viewers ||
        now() - lost_class_->at > kLostClassMemory)
      lost_class_.reset();
    return;
  }
  std::uint32_t most = 0;
  std::uint64_t silent = 0;
  for (const LectureSample& sample : timeline_.last(2 * kRecentSamples)) {
    most = std::max(most, sample.relays.census.viewers);
    silent += sample.relays.silent_visits;
  }
  const bool is_gone = most >= kSmallestClass && 4 * census().viewers <= most && 4 * silent >= 3ULL * most;
  const bool was_deaf = std::ranges::any_of(
      hosts_.relays(), [&](const auto& each) { return each.second.may_have_missed_goodbyes(now()); });
  if (is_gone && is_live && !was_deaf) lost_class_ = {most, now()};
}

bool FleetWatch::are_freezes_explained() const {
  constexpr Duration kAftermath = Census::kLately + kSettling;
  // A few skipped captures freeze nobody.
  const auto fell_short = [](const LectureSample& sample) {
    const wire::MadeCounts& made = sample.output.made;
    return sample.output.is_known && (made.frames == 0 || made.skipped * 4 > made.frames);
  };
  return now() - hosts_.disturbed_at() < kAftermath ||
         timeline_.sum(fell_short, kAftermath / kWatchPeriod) > 0;
}

Instant FleetWatch::all_heard_since() const {
  Instant oldest = watcher_.awake_at();
  const auto include = [&](const auto& server) {
    if (server.is_present()) oldest = std::min(oldest, server.heard_at.value_or(kLongAgo));
  };
  if (encoders_.peer()) include(*encoders_.peer());
  for (const auto& [id, relay] : hosts_.relays()) include(relay);
  return oldest;
}

}  // namespace holdfast::inline service
