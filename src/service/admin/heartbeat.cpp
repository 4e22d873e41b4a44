#include "service/admin/heartbeat.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/fleet/envelope.h"
#include "core/fleet/timing.h"
#include "core/wire/lecture_id.h"
#include "transport/net/host_limits.h"

namespace holdfast::inline service {
namespace {

// An encoder hears at most 500 heartbeats a second from a fleet of up to 2,500.
constexpr Duration kIntervalPerRelay = 2ms;
constexpr Duration kShortestInterval = 2 * kRollTick;
constexpr Duration kLongestInterval = 5s;
// A standby is behind for a moment after each spine frame.
constexpr Duration kReadyFor = 1s;
constexpr std::size_t kMostOtherVersions = 4096;
constexpr int kWholeDelivery = 95;  // percent

// Heartbeats are heeded under any lecture's id, so that a relay of another stream is shown as such.
std::uint32_t mark_of(std::string_view stream) {
  return static_cast<std::uint32_t>(raw(first_lecture_of(stream)) >> 32);
}

std::optional<ByteView> outside_sessions(ByteView datagram) {
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  return envelope && envelope->session == SessionId{} ? std::optional(envelope->message) : std::nullopt;
}

bool has_relay_as_parent(const RelayStatus& status) {
  return status.attached && status.parent != kRoot;
}

}  // namespace

wire::Episode Outage::as_told(Instant now) const {
  return length == Duration{} ? wire::Episode{} : wire::Episode{length, now - ended_at};
}

Outage Outage::from(const wire::Episode& episode, Instant heard_at) {
  return episode.length == Duration{} ? Outage{} : Outage{episode.length, heard_at - episode.ended_ago};
}

Instant PauseGauge::on_wake(Instant now) {
  if (awake_at_ && now - *awake_at_ > kPauseGap) last_pause_ = {now - *awake_at_, now};
  awake_at_ = now;
  return now + kPauseGap / 4;
}

bool ReplyMemory::take(const wire::HeartbeatReply& reply, const wire::HeartbeatStamp& own) {
  if (reply.heartbeat.life != own.life || reply.heartbeat.uptime <= answered_) return false;
  answered_ = reply.heartbeat.uptime;
  echo_ = {reply.encoder, own.uptime};
  return true;
}

HeartbeatSender::HeartbeatSender(Instant now, std::uint64_t life, std::string_view stream, RelayId relay,
                                 std::string site, const std::string& contact, ServerPort& port,
                                 SendUpward send_upward)
    : port_(port),
      send_upward_(std::move(send_upward)),
      began_at_(now),
      due_at_(now),
      heartbeat_{
          .stamp = {.life = life << 32 | mark_of(stream)},
          .relay = relay,
          .site = std::move(site),
          .address = contact.substr(0, std::min(contact.find('#'), wire::RelayHeartbeat::kMaxAddressBytes))} {
}

bool HeartbeatSender::on_datagram(Instant now, const Address& from, ByteView datagram) {
  const std::optional<ByteView> message = outside_sessions(datagram);
  const auto hold = [&](const wire::RelayHeartbeat& heartbeat) {
    if (heartbeat.is_detoured) routes_.at(heartbeat.to_second ? 1 : 0).detour.hold(now, from, heartbeat);
  };
  return message &&
         (wire::dispatch<wire::RelayHeartbeat>(*message, hold) ||
          wire::dispatch<wire::LinkTrial>(*message, [&](const auto& trial) { on_trial(now, trial); }) ||
          wire::dispatch<wire::HeartbeatReply>(*message, [&](const auto& reply) { on_reply(now, reply); }));
}

Instant HeartbeatSender::on_wake(Instant now) {
  judge_trains(now);
  return pauses_.on_wake(now);
}

void HeartbeatSender::on_trial(Instant now, const wire::LinkTrial& trial) {
  for (Route& route : routes_) {
    if (trial.train.life != route.reply.echo().encoder.life) continue;
    if (const auto verdict = route.judge.on_trial(now, trial))
      send_upward_(route.encoder, wire::write(*verdict).view());
  }
}

void HeartbeatSender::judge_trains(Instant now) {
  for (Route& route : routes_) {
    if (const auto verdict = route.judge.take_verdict(now))
      send_upward_(route.encoder, wire::write(*verdict).view());
  }
}

void HeartbeatSender::on_reply(Instant now, const wire::HeartbeatReply& reply) {
  Route& route = routes_.at(reply.to_second ? 1 : 0);
  if (route.reply.take(reply, {heartbeat_.stamp.life, now - began_at_})) {
    if (!reply.is_detoured) route.unanswered = 0;
    if (!reply.is_taken) due_at_ = now;
  } else if (const std::optional<Address> child = route.detour.take_way_back(reply.heartbeat.life)) {
    send_message(port_, *child, {}, reply);
  }
}

void HeartbeatSender::on_turn(Instant now, const RelayStatus& status, std::span<const Address> encoders) {
  beat(now, status, encoders);
  for (std::size_t place = 0; place < encoders.size(); ++place) {
    Route& route = routes_.at(place);
    const std::optional<wire::RelayHeartbeat> held = route.detour.take_next(now, kRollTick);
    if (held && (!route.is_broken() || has_relay_as_parent(status)))
      send_upward_(route.is_broken() ? status.parent_address : encoders[place], wire::write(*held).view());
  }
}

void HeartbeatSender::beat(Instant now, const RelayStatus& status, std::span<const Address> encoders) {
  watch_uplink(now, status);
  // A relay that drains may stop at any turn.
  const bool is_news = status.draining || status.attached != heartbeat_.attached;
  if (now < due_at_ && !is_news) return;

  heartbeat_.interval =
      std::clamp(kIntervalPerRelay * status.fleet.relays, kShortestInterval, kLongestInterval);
  due_at_ = now + heartbeat_.interval - kRollTick / 2;
  heartbeat_.stamp.uptime = now - began_at_;
  heartbeat_.parent = status.parent;
  heartbeat_.attached = status.attached;
  heartbeat_.rejected = status.rejection.has_value() && !status.attached;
  heartbeat_.has_spare_parent = status.has_spare_parent;
  heartbeat_.draining = status.draining;
  heartbeat_.overloaded = status.own.overloaded > 0;
  heartbeat_.strain = strain_number();
  heartbeat_.pause = pauses_.last_pause().as_told(now);
  heartbeat_.starved = starved_.as_told(now);
  heartbeat_.uplink_loss_percent = static_cast<std::uint8_t>(std::lround(100 * status.uplink_loss));
  heartbeat_.delivery_percent = static_cast<std::uint8_t>(std::lround(100 * std::min(status.delivery, 1.0)));
  heartbeat_.census = status.census;
  heartbeat_.capacity = status.capacity;
  heartbeat_.slow_link = status.slow_link_mbps.has_value();
  heartbeat_.may_be_viewers_link = status.may_be_viewers_link;
  heartbeat_.free_seats = status.own.free_seats;
  heartbeat_.freezes = status.own.freezes;
  heartbeat_.refusals = status.own.refusals;

  for (std::size_t place = 0; place < encoders.size(); ++place) {
    Route& route = routes_.at(place);
    route.encoder = encoders[place];
    heartbeat_.echo = route.reply.echo();
    heartbeat_.to_second = place == 1;
    const wire::ReplyEcho& others = routes_.at(1 - place).reply.echo();
    heartbeat_.hears_other = others.encoder != wire::HeartbeatStamp{} &&
                             heartbeat_.stamp.uptime - others.heard_at < 2 * heartbeat_.interval + kRollTick;
    ++route.unanswered;
    if (route.is_broken() && has_relay_as_parent(status)) route.detour.hold(now, {}, heartbeat_);
    send_upward_(encoders[place], wire::write(heartbeat_).view());
  }
}

void HeartbeatSender::watch_uplink(Instant now, const RelayStatus& status) {
  // It may have found another parent between two turns.
  if (std::exchange(failed_parents_, status.failed_parents) != status.failed_parents)
    starved_ = {kCutOffAfter, now};
  if (status.attached && !status.starved) fed_at_ = now;
  if (!fed_at_) return;
  const Duration span = now - std::max(*fed_at_, pauses_.last_pause().ended_at);
  if (span >= 2 * kRollTick) starved_ = {span, now};
}

HeartbeatCollector::HeartbeatCollector(Instant now, std::uint64_t life, std::string_view stream,
                                       bool has_peer, ServerPort& port)
    : port_(port),
      began_at_(now),
      life_(life),
      stream_(mark_of(stream)),
      news_{.awake_at = now, .has_peer = has_peer} {}

// A process that is not the one last heard must first give back a reply that is newer than that one's last
// heartbeat. A recording cannot, however many processes ago it was made.
bool HeartbeatCollector::answer(Instant now, const Address& from, Sender& sender, const auto& heartbeat,
                                wire::HeartbeatReply reply) {
  const bool is_same_life = sender.heard_at && heartbeat.stamp.life == sender.newest.life;
  if (is_same_life && heartbeat.stamp.uptime <= sender.newest.uptime) return false;
  const wire::ReplyEcho& echo = heartbeat.echo;
  const bool is_echo_ours = echo.encoder.life == life_;
  const bool is_taken = is_same_life || (is_echo_ours && began_at_ + echo.encoder.uptime > sender.heard_at);
  reply.heartbeat = heartbeat.stamp;
  reply.is_taken = is_taken;
  reply.encoder = stamp(now);
  send_message(port_, from, {}, reply);
  // It ran while the process last heard did, or it is back after that one took its place.
  const Instant ran_at = began_at_ + echo.encoder.uptime;
  if (!is_same_life && is_echo_ours && ran_at > sender.life_taken_at &&
      (!is_taken || heartbeat.stamp.life == sender.former_life))
    sender.doubled_at = std::max(sender.doubled_at, ran_at);
  if (!is_taken) return false;
  if (!is_same_life) {
    sender.gauge = {};
    sender.former_life = sender.newest.life;
    sender.life_taken_at = now;
  }
  sender.newest = heartbeat.stamp;
  sender.heard_at = now;
  // What waited for a process that stood still did not wait on a link.
  const bool stood_still = now - news_.awake_at > kRollTick + kPauseGap ||
                           pauses_.last_pause().ended_at > began_at_ + echo.encoder.uptime;
  const bool sender_stood_still = Outage::from(heartbeat.pause, now).ended_at + kRollTick >
                                  now - (heartbeat.stamp.uptime - echo.heard_at);
  if (is_echo_ours && !reply.is_detoured && !stood_still && !sender_stood_still)
    sender.gauge.add(now, stamp(now).uptime - heartbeat.stamp.uptime, echo.heard_at - echo.encoder.uptime);
  return true;
}

bool HeartbeatCollector::on_datagram(Instant now, const Address& from, ByteView datagram) {
  const std::optional<ByteView> message = outside_sessions(datagram);
  if (!message) return false;
  note_other_version(now, from, *message);
  const auto on_relay = [&](wire::RelayHeartbeat heartbeat) {
    Sender& sender = relays_[heartbeat.relay];
    // A relay of another stream is shown as rejected, but never in place of one of this stream elsewhere.
    const bool is_ours = static_cast<std::uint32_t>(heartbeat.stamp.life) == stream_;
    if (!is_ours && sender.address && sender.address != heartbeat.address) return;
    heartbeat.rejected = heartbeat.rejected || !is_ours;
    if (std::max(heartbeat.census.members, heartbeat.census.on_websocket) > heartbeat.census.viewers ||
        !answer(now, from, sender, heartbeat,
                {.to_second = heartbeat.to_second, .is_detoured = heartbeat.is_detoured}))
      return;
    if (is_ours) sender.address = heartbeat.address;
    if (heartbeat.uplink_loss_percent > 0 || heartbeat.delivery_percent < kWholeDelivery ||
        heartbeat.census.do_most_suffer() || skipped_at_ > now - kLongestInterval)
      sender.gauge.note_harm(now);
    sender.is_at_top = heartbeat.attached && heartbeat.parent == kRoot;
    if (!heartbeat.is_detoured && !heartbeat.rejected) {
      sender.from = from;
      sender.reachable_until = now + 3 * heartbeat.interval;
    }
    const std::scoped_lock lock(mutex_);
    news_.relays.insert_or_assign(
        heartbeat.relay,
        Heard<wire::RelayHeartbeat>{heartbeat, now, sender.gauge.queues(), sender.doubled_at});
  };
  const auto on_peer = [&](const wire::EncoderHeartbeat& heartbeat) {
    if (heartbeat.stamp.life == life_) {
      const std::scoped_lock lock(mutex_);
      news_.heard_itself_at = now;
      return;
    }
    if (!answer(now, from, peer_, heartbeat, {})) return;
    prover_.note_peers_peak(heartbeat.peak_kbps);
    const bool has_this_input = may_be_one_input(heartbeat.input_mark, input_mark_);
    peers_place_ = has_this_input ? heartbeat.place : Duration{};
    leaders_recording_ = heartbeat.leads && has_this_input ? heartbeat.recording : RecordingMark{};
    const std::scoped_lock lock(mutex_);
    const wire::HeartbeatStamp& echoed = heartbeat.echo.encoder;
    news_.peer = {.heartbeat = heartbeat,
                  .at = now,
                  .sent_after = echoed.life == life_ ? began_at_ + echoed.uptime : kLongAgo};
  };
  const auto on_reply = [&](const wire::HeartbeatReply& reply) { peers_reply_.take(reply, stamp(now)); };
  return wire::dispatch<wire::RelayHeartbeat>(*message, on_relay) ||
         wire::dispatch<wire::LinkVerdict>(
             *message, [&](const auto& verdict) { prover_.on_verdict(stamp(now).uptime, verdict); }) ||
         wire::dispatch<wire::EncoderHeartbeat>(*message, on_peer) ||
         wire::dispatch<wire::HeartbeatReply>(*message, on_reply);
}

// Its heartbeats cannot be read, but a request to attach has begun alike in every version so far.
void HeartbeatCollector::note_other_version(Instant now, const Address& from, ByteView message) {
  if (!wire::offers_no_shared_version<wire::Attach>(message)) return;
  OtherVersion other{.at = now, .from = from, .protocol = message[1]};
  wire::Attach attach;
  wire::Reader reader(message.subspan(2));
  reader.fixed(attach.nonce);
  reader.text(attach.stream, kMaxNameBytes);
  reader.number(attach.relay);
  if (reader.ok() && attach.relay != kRoot) other.relay = attach.relay;
  const std::scoped_lock lock(mutex_);
  if (news_.other_versions.size() < kMostOtherVersions) news_.other_versions.insert_or_assign(from, other);
}

// A queue on the way to one relay may be at either end. One on the way to most of them is at this end.
Duration HeartbeatCollector::link_queue(Instant now) const {
  std::vector<Duration> queues;
  for (const auto& [id, relay] : relays_) {
    if (relay.heard_at > now - 2 * kLongestInterval) queues.push_back(relay.gauge.queues().inward);
  }
  if (queues.size() < 2) return {};
  const auto median = queues.begin() + (std::ssize(queues) - 1) / 2;
  std::ranges::nth_element(queues, median);
  return *median;
}

void HeartbeatCollector::prepare_trial(Instant now, const EncoderStatus& status) {
  const auto copies = std::ranges::count_if(relays_, [&](const auto& entry) {
    return entry.second.is_at_top && entry.second.heard_at > now - 2 * kLongestInterval;
  });
  prover_.note_need(now, status.frame_bytes, static_cast<std::uint32_t>(copies));
  if (status.leads || status.successor) return prover_.forget();
  std::vector<Address> at_top;
  std::vector<Address> others;
  for (const auto& [id, relay] : relays_) {
    if (now < relay.reachable_until) (relay.is_at_top ? at_top : others).push_back(relay.from);
  }
  prover_.set_relays(at_top.empty() ? std::move(others) : std::move(at_top));
}

Instant HeartbeatCollector::try_link(Instant now) {
  const std::optional<Duration> due = prover_.poll(stamp(now), port_);
  return due ? began_at_ + *due : kNever;
}

void HeartbeatCollector::on_turn(Instant now, const EncoderStatus& status, const std::optional<Address>& peer,
                                 const SoundReading& sound) {
  if (status.ready) ready_at_ = now;
  if (const std::uint64_t skipped = made_by(status).skipped; std::exchange(skipped_, skipped) != skipped)
    skipped_at_ = now;
  const bool lacks_link = peer && !status.leads && prover_.is_in_doubt();
  const bool ready = !status.leads && !lacks_link && now - ready_at_ < kReadyFor;
  const Duration queue = link_queue(now);
  // After a move, the new host speaks for this encoder.
  if (peer && !status.successor && !status.awaits_slot) {
    const wire::EncoderHeartbeat heartbeat{.stamp = stamp(now),
                                           .echo = peers_reply_.echo(),
                                           .leads = status.leads,
                                           .ready = ready,
                                           .lacks_relays = status.lacks_relays,
                                           .lacks_voters = status.lacks_voters,
                                           .lacks_link = lacks_link,
                                           .is_followed = status.fleet.relays > 0,
                                           .keys_blocked = status.keys_blocked,
                                           .voters_differ = status.voters_differ,
                                           .source = status.source,
                                           .sound = sound.state,
                                           .pause = pauses_.last_pause().as_told(now),
                                           .link_queue = queue,
                                           .common_age = status.common_age,
                                           .made = made_by(status),
                                           .peak_kbps = prover_.own_peak_kbps(),
                                           .admin = admin_address_,
                                           .recording = status.recording,
                                           .has_other_recording = status.has_other_recording,
                                           .generation = generation_,
                                           .place = place_,
                                           .input_mark = input_mark_};
    send_message(port_, *peer, SessionId{}, heartbeat);
  }
  if (peer) prepare_trial(now, status);
  const std::scoped_lock lock(mutex_);
  if (pauses_.last_pause().ended_at > news_.awake_at) news_.pauses.push_back(pauses_.last_pause());
  news_.awake_at = now;
  news_.ready = ready;
  news_.lacks_link = lacks_link;
  news_.link_queue = queue;
  news_.sound = sound;
}

void HeartbeatCollector::set_admin_address(const std::string& address) {
  if (address.size() <= wire::EncoderHeartbeat::kMaxAdminBytes) admin_address_ = address;
}

void HeartbeatCollector::set_planned(const std::vector<PlannedRelay>& relays) {
  const std::scoped_lock lock(mutex_);
  news_.planned = relays;
}

HeartbeatNews HeartbeatCollector::take_news() {
  const std::scoped_lock lock(mutex_);
  HeartbeatNews news = news_;
  news_.pauses.clear();
  news_.peer.reset();
  news_.relays.clear();
  news_.other_versions.clear();
  return news;
}

wire::MadeCounts made_by(const EncoderStatus& status) {
  return {status.frames,  status.frame_bytes, status.skipped_captures,
          status.anchors, status.keys,        status.wrong_pictures};
}

}  // namespace holdfast::inline service
