#include "service/admin/fleet_watch.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/base/saturating.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kHistorySamples = 300;
constexpr std::uint32_t kSmallestClass = 5;
// Long enough for complaints to reach the operator.
constexpr Duration kLostClassMemory = 5min;
constexpr Duration kPeerSilence = 2s;
// For a relay that the config does not list. One that died is missed until it is back.
constexpr Duration kForgetDrainedAfter = 60s;
// How far apart a stop and the starvation that it causes may be told to be.
constexpr Duration kCauseSlack = 2s;
// Queues that mean a full link, from the encoder and from a relay. A relay's viewers back off sooner.
constexpr Duration kFullLeadersLink = 20ms;
constexpr Duration kFullRelaysLink = 10ms;
constexpr Duration kOldCommonFrame = 4s;
// Percentages of the frames that a leader owes.
constexpr int kFairDelivery = 50;
constexpr int kNextToNoDelivery = 10;

Duration silence_limit(const wire::RelayHeartbeat& heartbeat) {
  return 4 * heartbeat.interval + kRollTick;
}

bool overlap(const Outage& one, const Outage& other) {
  return one.ended_at - one.length <= other.ended_at + kCauseSlack &&
         other.ended_at - other.length <= one.ended_at + kCauseSlack;
}

// An episode is told again and again. Only the sender's own clock shows which it is, since a heartbeat may
// have waited before it was read.
template <typename Heartbeat>
bool is_news(const Heartbeat& before, const Heartbeat& after, wire::Episode Heartbeat::* episode) {
  const auto end = [&](const Heartbeat& each) { return each.stamp.uptime - (each.*episode).ended_ago; };
  return (after.*episode).length > Duration{} &&
         (before.stamp.life != after.stamp.life || (before.*episode).length == Duration{} ||
          end(after) > end(before) + kRollTick / 2);
}

// Returns whether the heartbeat is from the same process as the last one.
template <typename Heartbeat>
bool take_heartbeat(WatchedServer<Heartbeat>& server, const Heard<Heartbeat>& heard,
                    std::vector<Outage>& stops) {
  const bool is_same_life = server.heard_at && server.heartbeat.stamp.life == heard.heartbeat.stamp.life;
  if (server.heard_at && !is_same_life) {
    server.restart = {heard.at - *server.heard_at, heard.at};
    server.pause = {};
  }
  if (is_news(server.heartbeat, heard.heartbeat, &Heartbeat::pause)) {
    server.pause = Outage::from(heard.heartbeat.pause, heard.at);
    stops.push_back(server.pause);
  }
  server.heartbeat = heard.heartbeat;
  server.heard_at = heard.at;
  server.is_silent = false;
  return is_same_life;
}

template <typename Heartbeat>
void add_stops(const WatchedServer<Heartbeat>& server, std::vector<Outage>& stops) {
  if (server.is_silent) stops.push_back({.ended_at = server.heard_at.value_or(kLongAgo)});
  if (server.restart.length > Duration{}) stops.push_back(server.restart);
}

// Either an EncoderStatus or an EncoderHeartbeat.
void depose(auto& encoder, bool is_cut_off) {
  encoder.leads = false;
  encoder.keys_blocked = false;
  encoder.lacks_relays = is_cut_off;
}

void add_made(FleetSample& sample, const wire::MadeCounts& before, const wire::MadeCounts& after,
              Duration span) {
  const double seconds = to_seconds(std::max(span, kRollTick));
  sample.frames += after.frames - before.frames;
  sample.skipped += after.skipped - before.skipped;
  sample.anchors += after.anchors - before.anchors;
  sample.keys += after.keys - before.keys;
  sample.wrong_pictures += after.wrong_pictures - before.wrong_pictures;
  sample.fps += static_cast<double>(after.frames - before.frames) / seconds;
  sample.mbps += static_cast<double>(after.bytes - before.bytes) * 8 / 1e6 / seconds;
}

}  // namespace

FleetWatch::FleetWatch(Instant now, const std::vector<ListedRelay>& listed, std::uint32_t own_id)
    : now_(now), own_{.id = own_id, .started_at = now, .awake_at = now}, disturbed_at_(now) {
  for (const ListedRelay& entry : listed) {
    WatchedRelay& relay = relays_[RelayId{entry.id}];
    relay.heartbeat = {.relay = RelayId{entry.id}, .site = entry.site, .address = entry.advertise};
    relay.is_listed = true;
  }
}

void FleetWatch::observe(Instant now, EncoderStatus status, HeartbeatNews news) {
  settle_claims(now, status, news);
  FleetSample sample = sample_stream(now, status, news);
  const Duration since_last = now - std::exchange(now_, now);
  // A rate over a time in which this process stood still is nobody's rate.
  if (since_last >= 2 * kWatchPeriod) sample.knows_stream = false;
  status.ready = news.ready;
  observe_own(news);
  observe_encoders(status, news);
  status_ = std::move(status);

  for (auto& [id, relay] : relays_) {
    relay.recent_freezes.push_back(0);
    if (relay.recent_freezes.size() > kRecentSamples) relay.recent_freezes.pop_front();
  }
  for (const auto& [id, heard] : news.relays) hear(heard, sample);
  for (const auto& [from, other] : news.other_versions) other_versions_.insert_or_assign(from, other);
  std::erase_if(other_versions_, [&](const auto& entry) { return now - entry.second.at > kSettling; });
  census_ = {};
  attached_relays_ = 0;
  free_seats_ = 0;
  for (auto& [id, relay] : relays_) review(relay);
  std::erase_if(relays_, [&](const auto& entry) {
    const WatchedRelay& relay = entry.second;
    return !relay.is_listed && relay.heartbeat.draining && now - *relay.heard_at > kForgetDrainedAfter;
  });
  for (const ChildStatus& child : status_.children) {
    if (relays_.contains(child.relay)) relays_.at(child.relay).round_trip = child.round_trip;
  }
  troubles_.shared_loss.note(now, is_loss_shared());
  if (troubles_.shared_loss.holds()) shared_loss_at_ = now;
  troubles_.keys_blocked.note(now, are_keys_blocked());
  judge_starvations();

  sample.census = census_;
  sample.has_room = free_seats_ > 0 && !are_seats_tight() && !are_keys_blocked();
  sample.knows_viewers = attached_relays_ == relays_.size() && attached_relays_ > 0;
  if (now - own_.started_at >= kSettling) sample.knows_viewers = !is_hung();
  remember(sample, since_last);
  observe_stream(sample);
  observe_delivery();
  observe_class();
}

// Relays choose the leader. One that they have left cannot know it, and goes on saying that it leads.
void FleetWatch::settle_claims(Instant now, EncoderStatus& status, HeartbeatNews& news) {
  own_.claimed_at = status.leads ? std::min(own_.claimed_at, now) : kNever;
  if (!status.leads || !peer_ || (!news.peer && !peer_->is_present())) return;
  wire::EncoderHeartbeat& other = news.peer ? news.peer->heartbeat : peer_->heartbeat;
  if (!other.leads) return;
  const bool is_followed = status.fleet.relays > 0;
  if ((news.peer ? news.peer->at : peer_->heard_at) <= own_.claimed_at) {
    depose(other, false);
  } else if (is_followed && !other.is_followed) {
    depose(other, true);
  } else if (!is_followed && other.is_followed) {
    depose(status, true);
  }
}

FleetSample FleetWatch::sample_stream(Instant now, const EncoderStatus& status,
                                      const HeartbeatNews& news) const {
  FleetSample sample{.knows_stream = status.leads, .common_age = status.common_age};
  if (status_.leads || status.leads) add_made(sample, made_by(status_), made_by(status), now - now_);
  if (status.leads || !news.peer || !peer_ || !peer_->is_present()) return sample;
  const wire::EncoderHeartbeat& before = peer_->heartbeat;
  const wire::EncoderHeartbeat& after = news.peer->heartbeat;
  if (before.stamp.life != after.stamp.life) return sample;
  add_made(sample, before.made, after.made, after.stamp.uptime - before.stamp.uptime);
  sample.knows_stream = true;
  sample.common_age = after.common_age;
  return sample;
}

void FleetWatch::remember(const FleetSample& sample, Duration since_last) {
  freezes_ += sample.freezes;
  refusals_ += sample.refusals;
  anchors_ += sample.anchors;
  keys_ += sample.keys;
  // Nothing is known of the periods in which this process stood still.
  const auto missed = std::clamp<std::int64_t>(since_last / kWatchPeriod - 1, 0, kHistorySamples);
  history_.insert(history_.end(), static_cast<std::size_t>(missed), FleetSample{});
  history_.push_back(sample);
  while (history_.size() > kHistorySamples) history_.pop_front();
}

void FleetWatch::observe_stream(const FleetSample& sample) {
  // A few skipped captures freeze nobody.
  if ((status_.leads || sample.knows_stream) && (sample.frames == 0 || sample.skipped * 4 > sample.frames))
    disturbed_at_ = now_;
  // An encoder that has restarted does not know that there was a lecture, but the relays do.
  const auto is_in_lecture = [](const WatchedRelay& relay) {
    return relay.is_present() && relay.heartbeat.is_in_lecture;
  };
  // Relays that restart in their turn forget it too, and their students take a moment to come back.
  const auto is_restarting = [&](const WatchedRelay& relay) {
    return relay.is_present() ? relay.heartbeat.stamp.uptime < 2 * kSettling
                              : relay.heard_at > now_ - kFaultMemory;
  };
  const auto relays = std::views::values(relays_);
  const bool has_class_stayed = census_.viewers > 0 || std::ranges::any_of(relays, is_restarting);
  is_source_awaited_ = source() == SourceState::kNotStarted && (std::ranges::any_of(relays, is_in_lecture) ||
                                                                (is_source_awaited_ && has_class_stayed));
  troubles_.source_lost.note(now_, source() == SourceState::kDisconnected || is_source_awaited_);
  const std::uint64_t made = recent(&FleetSample::frames, kLastingSamples);
  troubles_.no_frames.note(now_, knows_frame_rate() && made == 0);
  troubles_.skipping.note(now_, knows_frame_rate() &&
                                    recent(&FleetSample::skipped, kLastingSamples) * 2 > made &&
                                    now_ - leaders_jam_.episode().ended_at > kLasting);
  troubles_.old_common_frame.note(
      now_, knows_frame_rate() && made > 0 && census_.viewers > 0 && sample.common_age > kOldCommonFrame);
}

// What a relay says of its share is old unless frames are being made. And all fall short of a leader that
// skips.
void FleetWatch::observe_delivery() {
  const bool do_frames_flow = knows_frame_rate() && !troubles_.no_frames.holds();
  std::optional<int> best;
  for (const auto& [id, relay] : relays_) {
    if (relay.is_present() && relay.heartbeat.attached)
      best = std::max<int>(best.value_or(0), relay.heartbeat.delivery_percent);
  }
  for (auto& [id, relay] : relays_) {
    relay.underfed.note(now_, do_frames_flow && relay.is_present() && best >= kFairDelivery &&
                                  2 * relay.heartbeat.delivery_percent < best);
  }
  troubles_.underfeeding.note(now_, do_frames_flow && best && *best < kNextToNoDelivery &&
                                        recent(&FleetSample::skipped, kLastingSamples) == 0);
}

// A class that leaves closes its connections, and takes longer over it.
void FleetWatch::observe_class() {
  const bool is_live = source() == SourceState::kLive;
  if (lost_class_) {
    if (!is_live || 2 * census_.viewers >= lost_class_->viewers || now_ - lost_class_->at > kLostClassMemory)
      lost_class_.reset();
    return;
  }
  constexpr std::size_t kSamples = 2 * kRecentSamples;
  std::uint32_t most = 0;
  for (const FleetSample& sample : history_ | std::views::reverse | std::views::take(kSamples))
    most = std::max(most, sample.census.viewers);
  const bool is_gone = most >= kSmallestClass && 4 * census_.viewers <= most &&
                       4 * recent(&FleetSample::silent_visits, kSamples) >= 3ULL * most;
  if (is_gone && is_live && now_ - disturbed_at_ > Census::kLately + kSettling) lost_class_ = {most, now_};
}

// An encoder that stood still made no frames and skipped captures, whatever its source did.
bool FleetWatch::knows_frame_rate() const {
  const auto lately = history_.end() - std::min<std::ptrdiff_t>(kLastingSamples, std::ssize(history_));
  return source() == SourceState::kLive && now_ - steady_since() > 2 * kLasting &&
         std::all_of(lately, history_.end(), [](const FleetSample& sample) { return sample.knows_stream; });
}

void FleetWatch::observe_own(const HeartbeatNews& news) {
  own_.awake_at = news.awake_at;
  own_.sound = news.sound;
  own_.lacks_link = news.lacks_link;
  own_.hears_itself = silence(news.heard_itself_at) < kPeerSilence;
  for (const Outage& pause : news.pauses) own_.pause = own_.pauses.emplace_back(pause);
  const auto is_old = [&](const Outage& stop) { return now_ - stop.ended_at > kFaultMemory; };
  std::erase_if(own_.pauses, is_old);
  std::erase_if(past_stops_, is_old);
}

void FleetWatch::observe_encoders(const EncoderStatus& status, const HeartbeatNews& news) {
  if (status.leads || (news.peer && news.peer->heartbeat.leads)) {
    leaders_jam_.note(now_, status.leads ? news.link_queue : news.peer->heartbeat.link_queue,
                      kFullLeadersLink);
  }
  if (!news.has_peer) return;
  if (!peer_) {
    peer_.emplace();
  } else if (status.leads != status_.leads) {
    own_.changed_role_at = now_;
    past_stops_.push_back({.ended_at = now_});
    // One that was replaced in its sleep cannot tell when.
    const bool has_slept = !status.leads && now_ - own_.pause.ended_at < kSettling;
    own_.takeover_at = has_had_leader_ && !has_slept ? now_ : kLongAgo;
  }
  if (news.peer) take_heartbeat(*peer_, *news.peer, past_stops_);
  has_had_leader_ = has_had_leader_ || status.leads || peer_->heartbeat.leads;
  if (peer_->heard_at && silence(*peer_->heard_at) > kPeerSilence) peer_->is_silent = true;
  troubles_.peer_silent.note(now_, peer_->is_silent);
  troubles_.no_single_leader.note(now_, status.leads == does_peer_lead(status));
  observe_standby(status);
}

// If it is out of reach, the relays show it: those that are counted, and not here, are counted there.
bool FleetWatch::does_peer_lead(const EncoderStatus& status) const {
  if (!peer_) return false;
  if (peer_->is_present()) return peer_->heartbeat.leads;
  return !status.leads && status.fleet.relays == 0 && attached_relays_ > 0;
}

void FleetWatch::observe_standby(const EncoderStatus& status) {
  const bool is_pair = peer_->is_present() && !troubles_.no_single_leader.holds();
  const auto note = [&](const auto& leader, const auto& standby) {
    // Until there is a picture, a standby has nothing to be ready with.
    const bool is_live = is_pair && leader.source == SourceState::kLive;
    troubles_.standby_unready.note(now_, is_live && !standby.ready);
    troubles_.standby_without_source.note(now_, is_live && standby.source != SourceState::kLive);
    const bool is_in_doubt = is_pair && !standby.ready;
    troubles_.standby_without_relays.note(now_, is_in_doubt && standby.lacks_relays);
    troubles_.standby_without_voters.note(now_, is_in_doubt && standby.lacks_voters);
  };
  troubles_.standby_without_link.note(
      now_, is_pair && (status.leads ? peer_->heartbeat.lacks_link : own_.lacks_link));
  status.leads ? note(status, peer_->heartbeat) : note(peer_->heartbeat, status);
}

std::optional<SourceState> FleetWatch::source() const {
  if (status_.leads || !peer_) return status_.source;
  return leader_id() && peer_->is_present() ? std::optional(peer_->heartbeat.source) : std::nullopt;
}

std::optional<std::uint32_t> FleetWatch::leader_id() const {
  const bool peer_leads = does_peer_lead(status_);
  if (status_.leads == peer_leads) return std::nullopt;
  return peer_leads ? peer_id() : own_.id;
}

bool FleetWatch::are_seats_tight() const {
  return minus_or_zero(free_seats_, status_.fleet.displaced) * 9 < census_.viewers;
}

bool FleetWatch::can_take_over() const {
  if (!status_.leads) return status_.ready && status_.source == SourceState::kLive;
  return peer_ && peer_->is_present() && peer_->heartbeat.ready &&
         peer_->heartbeat.source == SourceState::kLive;
}

void FleetWatch::hear(const Heard<wire::RelayHeartbeat>& heard, FleetSample& sample) {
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
  if (take_heartbeat<wire::RelayHeartbeat>(relay, heard, past_stops_)) {
    const std::uint32_t freezes = heartbeat.freezes - std::min(before.freezes, heartbeat.freezes);
    if (!relay.recent_freezes.empty()) relay.recent_freezes.back() = freezes;
    sample.freezes += freezes;
    sample.refusals += heartbeat.refusals - std::min(before.refusals, heartbeat.refusals);
    sample.silent_visits += static_cast<std::uint16_t>(heartbeat.silent_visits - before.silent_visits);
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
  // No process remembers the one before it, but a relay that went hungry across the start does.
  if (!peer_ && heartbeat.is_in_lecture && overlap(starved, {.ended_at = own_.started_at}))
    own_.restart = starved;
  const bool goes_on = relay.unjudged && starved.ended_at - starved.length <= relay.unjudged->ended_at;
  if (!relay.unjudged || goes_on) relay.unjudged = starved;
  disturbed_at_ = std::max(disturbed_at_, starved.ended_at);
  relay.told_starved = starved;
}

void FleetWatch::review(WatchedRelay& relay) {
  relay.round_trip.reset();
  if (!relay.heard_at) return;
  const wire::RelayHeartbeat& heartbeat = relay.heartbeat;
  if (silence(*relay.heard_at) > silence_limit(heartbeat)) relay.is_silent = true;
  const bool is_present = relay.is_present();
  relay.draining.note(now_, is_present && heartbeat.draining);
  relay.unattached.note(now_, is_present && !heartbeat.attached);
  relay.detoured.note(now_, is_present && heartbeat.is_detoured);
  relay.lossy.note(now_, is_present && heartbeat.uplink_loss_percent > 100 * kLossyServerLink);
  relay.overloaded.note(now_, is_present && heartbeat.overloaded);
  relay.slow_link.note(now_, is_present && heartbeat.slow_link);
  relay.poor_links.note(now_, is_present && heartbeat.census.on_poor_links >
                                                std::max(heartbeat.census.viewers / 2, kTellingViewers - 1));
  relay.trailing.note(now_, is_present && heartbeat.census.guests() >
                                              heartbeat.census.members + heartbeat.census.on_poor_links);
  relay.freezing.note(now_, is_present && heartbeat.census.frozen * 2 > heartbeat.census.viewers);
  if (!is_present) return;
  // A longer route looks like a queue too, but it does not begin with harm.
  // Viewers back off or leave within a second, so one sighting is enough if it comes as their links turn
  // poor.
  const bool is_onset = relay.poor_links.holds() && !relay.poor_links.has_lasted(now_, kLasting);
  if (heartbeat.census.do_most_suffer() || relay.outward_jam.was_just_seen(now_))
    relay.outward_jam.note(now_, relay.queues.outward, kFullRelaysLink, is_onset ? 1 : kLastingSamples);
  if (heartbeat.uplink_loss_percent > 0 && !leaders_jam_.was_just_seen(now_))
    relay.inward_jam.note(now_, relay.queues.inward, kFullLeadersLink);
  if (heartbeat.attached) ++attached_relays_;
  if (!relay.underfed.is_fault(now_) && !heartbeat.has_lapsed_certificate)
    free_seats_ += heartbeat.free_seats;
  // Its viewers may be counted elsewhere before it is known to be down.
  if (silence(*relay.heard_at) < 3 * heartbeat.interval) census_ += heartbeat.census;
}

// Loss that all share crosses the limit at a different moment for each.
bool FleetWatch::is_loss_shared() const {
  std::vector<double> losses;
  for (const auto& [id, relay] : relays_) {
    if (relay.is_present() && relay.heartbeat.parent == kRoot)
      losses.push_back(relay.heartbeat.uplink_loss_percent);
  }
  if (losses.size() < 2) return false;
  const auto [least, worst] = std::ranges::minmax(losses);
  return worst > 100 * kLossyServerLink && least > std::min(100 * kLossyServerLink, worst / 3);
}

// A relay that gets nothing is at fault only if no server above it stopped at about that time.
void FleetWatch::judge_starvations() {
  const std::vector<Outage> causes = stops();
  for (const Outage& cause : causes) disturbed_at_ = std::max(disturbed_at_, cause.ended_at);
  for (auto& [id, relay] : relays_) {
    if (!relay.unjudged || now_ - relay.unjudged->ended_at <= silence_limit(relay.heartbeat)) continue;
    const Outage starved = *std::exchange(relay.unjudged, std::nullopt);
    if (std::ranges::any_of(causes, [&](const Outage& cause) { return overlap(cause, starved); })) continue;
    const auto alike = std::ranges::count_if(
        relays_, [&](const auto& entry) { return overlap(entry.second.told_starved, starved); });
    const bool is_general = alike > 1 && alike * 2 > attached_relays_;
    (is_general ? own_.unheard : relay.starved) = starved;
    if (!is_general) relay.starvations.note(starved);
  }
}

std::vector<Outage> FleetWatch::stops() const {
  std::vector<Outage> all = past_stops_;
  all.push_back({own_.started_at - kLongAgo, own_.started_at});
  all.insert(all.end(), own_.pauses.begin(), own_.pauses.end());
  if (is_hung()) all.push_back({now_ - own_.awake_at, now_});
  all.push_back(leaders_jam_.episode());
  if (peer_) add_stops(*peer_, all);
  for (const auto& [id, relay] : relays_) {
    add_stops<wire::RelayHeartbeat>(relay, all);
    for (const Jam* jam : {&relay.outward_jam, &relay.inward_jam}) {
      if (jam->episode().length > Duration{}) all.push_back(jam->episode());
    }
  }
  return all;
}

// An encoder that stands still hears nobody, so that time does not count.
Duration FleetWatch::silence(Instant heard_at) const {
  Duration silence = own_.awake_at - heard_at;
  for (const Outage& pause : own_.pauses)
    silence -= std::clamp(pause.ended_at - heard_at, Duration{}, pause.length);
  return silence;
}

Instant FleetWatch::all_heard_since() const {
  Instant oldest = own_.awake_at;
  const auto include = [&](const auto& server) {
    if (server.is_present()) oldest = std::min(oldest, server.heard_at.value_or(kLongAgo));
  };
  if (peer_) include(*peer_);
  for (const auto& [id, relay] : relays_) include(relay);
  return oldest;
}

Instant FleetWatch::steady_since() const {
  return is_hung() ? now_ : std::max({own_.started_at, own_.pause.ended_at, own_.changed_role_at});
}

std::uint64_t FleetWatch::recent(std::uint64_t FleetSample::* count, std::size_t samples) const {
  std::uint64_t sum = 0;
  for (std::size_t i = history_.size() - std::min(samples, history_.size()); i < history_.size(); ++i) {
    sum += history_[i].*count;
  }
  return sum;
}

}  // namespace holdfast::inline service
