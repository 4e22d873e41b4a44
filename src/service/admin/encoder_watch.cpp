#include "service/admin/encoder_watch.h"

#include <algorithm>
#include <utility>

#include "service/admin/host_watch.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kPeerSilence = 2s;

// Either an EncoderStatus or an EncoderHeartbeat.
void depose(auto& encoder, bool is_cut_off) {
  encoder.leads = false;
  encoder.keys_blocked = false;
  encoder.lacks_relays = is_cut_off;
}

void add_made(Output& output, const wire::MadeCounts& before, const wire::MadeCounts& after, Duration span) {
  const double seconds = to_seconds(std::max(span, kRollTick));
  output.made.frames += after.frames - before.frames;
  output.made.skipped += after.skipped - before.skipped;
  output.made.anchors += after.anchors - before.anchors;
  output.made.keys += after.keys - before.keys;
  output.made.wrong_pictures += after.wrong_pictures - before.wrong_pictures;
  output.fps += static_cast<double>(after.frames - before.frames) / seconds;
  output.mbps += static_cast<double>(after.bytes - before.bytes) * 8 / 1e6 / seconds;
}

}  // namespace

Output EncoderWatch::observe(EncoderStatus status, HeartbeatNews& news, Duration span) {
  settle_claims(status, news);
  Output output = measure(status, news, span);
  // A rate over a time in which this process stood still is nobody's rate.
  if (span >= 2 * kWatchPeriod) output.is_known = false;
  status.ready = news.ready;
  sound_ = news.sound;
  lacks_link_ = news.lacks_link;
  hears_itself_ = watcher_.silence(news.heard_itself_at) < kPeerSilence;
  if (status.leads || (news.peer && news.peer->heartbeat.leads)) {
    leaders_jam_.note(watcher_.now(), status.leads ? news.link_queue : news.peer->heartbeat.link_queue,
                      kFullLeadersLink);
  }
  if (news.has_peer) observe_peer(status, news);
  status_ = std::move(status);
  return output;
}

// Relays choose the leader. One that they have left cannot know it, and goes on saying that it leads.
void EncoderWatch::settle_claims(EncoderStatus& status, HeartbeatNews& news) {
  claimed_at_ = status.leads ? std::min(claimed_at_, watcher_.now()) : kNever;
  if (!status.leads || !peer_ || (!news.peer && !peer_->is_present())) return;
  wire::EncoderHeartbeat& other = news.peer ? news.peer->heartbeat : peer_->heartbeat;
  if (!other.leads) return;
  // Its sessions outlast a pause by a moment, though the relays have gone.
  const bool has_just_woken =
      watcher_.is_hung() || watcher_.now() - watcher_.last_pause().ended_at < kLasting;
  const bool is_followed = status.fleet.relays > 0 && !has_just_woken;
  if ((news.peer ? news.peer->at : peer_->heard_at) <= claimed_at_) {
    depose(other, false);
  } else if (is_followed && !other.is_followed) {
    depose(other, true);
  } else if (!is_followed && other.is_followed) {
    depose(status, true);
  }
}

Output EncoderWatch::measure(const EncoderStatus& status, const HeartbeatNews& news, Duration span) const {
  Output output{.is_known = status.leads, .common_age = status.common_age};
  if (status_.leads || status.leads) add_made(output, made_by(status_), made_by(status), span);
  if (status.leads || !news.peer || !peer_ || !peer_->is_present()) return output;
  const wire::EncoderHeartbeat& before = peer_->heartbeat;
  const wire::EncoderHeartbeat& after = news.peer->heartbeat;
  if (before.stamp.life != after.stamp.life) return output;
  add_made(output, before.made, after.made, after.stamp.uptime - before.stamp.uptime);
  output.is_known = true;
  output.common_age = after.common_age;
  return output;
}

void EncoderWatch::observe_peer(const EncoderStatus& status, const HeartbeatNews& news) {
  const Instant now = watcher_.now();
  const Instant woke_at = watcher_.is_hung() ? now : watcher_.last_pause().ended_at;
  if (!peer_) {
    peer_.emplace();
  } else if (status.leads != status_.leads) {
    std::erase_if(role_changes_, [&](const Outage& old) { return now - old.ended_at > kFaultMemory; });
    role_changes_.push_back({.ended_at = now});
    // One that was replaced in its sleep cannot tell when.
    const bool has_slept = !status.leads && now - woke_at < kSettling;
    takeover_at_ = has_had_leader_ && !has_slept ? now : kLongAgo;
  }
  if (news.peer) {
    const bool is_handover =
        peer_->is_present() && news.peer->heartbeat.generation != peer_->heartbeat.generation;
    const Outage last_restart = peer_->restart;
    peer_->take(*news.peer);
    if (is_handover) peer_->restart = last_restart;
    peer_spoke_after_ = news.peer->sent_after;
  }
  has_had_leader_ = has_had_leader_ || status.leads || peer_->heartbeat.leads;
  if (peer_->heard_at && watcher_.silence(*peer_->heard_at) > kPeerSilence) peer_->is_silent = true;
  is_lead_in_doubt_ =
      status.leads && peer_->is_present() && peer_spoke_after_ < woke_at && now - woke_at < kLasting;
}

std::optional<std::uint32_t> EncoderWatch::leader_id() const {
  const bool peer_leads =
      peer_ && (peer_->is_present() ? peer_->heartbeat.leads
                                    : !status_.leads && status_.fleet.relays == 0 && attached_relays_ > 0);
  if (leads() == peer_leads) return std::nullopt;
  return peer_leads ? peer_id() : id_;
}

std::optional<SourceState> EncoderWatch::source() const {
  if (status_.leads || !peer_) return status_.source;
  return leader_id() && peer_->is_present() ? std::optional(peer_->heartbeat.source) : std::nullopt;
}

Shortfall EncoderWatch::shortfall() const {
  using enum Shortfall;
  if (!peer_ || !peer_->is_present() || status_.leads == peer_->heartbeat.leads) return kNone;
  const auto judge = [](const auto& leader, const auto& standby, bool lacks_link) {
    // Until there is a picture, a standby has nothing to be ready with.
    const bool is_live = leader.source == SourceState::kLive;
    if (is_live && standby.source != SourceState::kLive) return kSource;
    if (standby.ready) return kNone;
    if (standby.lacks_relays) return kRelays;
    if (standby.lacks_voters) return kVoters;
    if (lacks_link) return kLink;
    return is_live ? kPicture : kNone;
  };
  return status_.leads ? judge(status_, peer_->heartbeat, peer_->heartbeat.lacks_link)
                       : judge(peer_->heartbeat, status_, lacks_link_);
}

bool EncoderWatch::can_take_over() const {
  if (!status_.leads) return status_.ready && status_.source == SourceState::kLive;
  return peer_ && peer_->is_present() && peer_->heartbeat.ready &&
         peer_->heartbeat.source == SourceState::kLive;
}

Instant EncoderWatch::steady_since() const {
  if (watcher_.is_hung()) return watcher_.now();
  return std::max({watcher_.started_at(), watcher_.last_pause().ended_at,
                   role_changes_.empty() ? kLongAgo : role_changes_.back().ended_at});
}

std::vector<Outage> EncoderWatch::stops() const {
  std::vector<Outage> all = watcher_.stops();
  all.insert(all.end(), role_changes_.begin(), role_changes_.end());
  all.push_back(leaders_jam_.episode());
  if (peer_) peer_->add_stops(all);
  return all;
}

}  // namespace holdfast::inline service
