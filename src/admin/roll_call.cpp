#include "admin/roll_call.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "fleet/envelope.h"
#include "fleet/timing.h"

namespace holdfast {
namespace {

// An encoder hears at most 500 calls a second from a fleet of up to 2,500.
constexpr Duration kIntervalPerRelay = 2ms;
constexpr Duration kShortestInterval = 2 * kRollTick;
constexpr Duration kLongestInterval = 5s;
// A standby is behind for a moment after each spine frame.
constexpr Duration kReadyFor = 1s;

}  // namespace

wire::Spell Outage::as_told(Instant now) const {
  return length == Duration{} ? wire::Spell{} : wire::Spell{length, now - ended_at};
}

Outage Outage::from(const wire::Spell& spell, Instant heard_at) {
  return spell.length == Duration{} ? Outage{} : Outage{spell.length, heard_at - spell.ended_ago};
}

Instant PauseGauge::on_wake(Instant now) {
  if (awake_at_ && now - *awake_at_ > kPauseGap) last_pause_ = {now - *awake_at_, now};
  awake_at_ = now;
  return now + kPauseGap / 4;
}

RollCaller::RollCaller(Instant now, std::uint64_t life, RelayId relay, std::string site,
                       const std::string& contact, ServerPort& port, Recorder& recorder)
    : port_(port),
      recorder_(recorder),
      began_at_(now),
      due_at_(now),
      call_{.stamp = {.life = life},
            .relay = relay,
            .site = std::move(site),
            .address = contact.substr(0, std::min(contact.find('#'), wire::RelayCall::kMaxAddressBytes))} {}

void RollCaller::on_turn(Instant now, const RelayStatus& status, std::span<const Address> encoders) {
  watch_uplink(now, status);
  // A relay that drains may stop at any turn.
  const bool is_news = status.draining || status.attached != call_.attached;
  if (now < due_at_ && !is_news) return;

  call_.interval = std::clamp(kIntervalPerRelay * status.fleet.relays, kShortestInterval, kLongestInterval);
  due_at_ = now + call_.interval - kRollTick / 2;
  call_.stamp.uptime = now - began_at_;
  call_.parent = status.parent;
  call_.attached = status.attached;
  call_.rejected = status.rejection.has_value() && !status.attached;
  call_.has_spare_parent = status.has_spare_parent;
  call_.draining = status.draining;
  call_.overloaded = status.own.overloaded > 0;
  call_.pause = pauses_.last_pause().as_told(now);
  call_.starved = starved_.as_told(now);
  call_.uplink_loss_percent = static_cast<std::uint8_t>(std::lround(100 * status.uplink_loss));
  call_.census = status.census;
  call_.capacity = status.capacity;
  call_.free_seats = status.own.free_seats;
  call_.freezes = status.own.freezes;
  call_.refusals = status.own.refusals;

  const wire::Writer message = wire::write(call_);
  for (const Address& encoder : encoders) {
    recorder_.record({.kind = EventKind::kSentUpward,
                      .bytes = static_cast<std::uint32_t>(sizeof(SessionId) + message.view().size())});
    send_in_session(port_, encoder, SessionId{}, message.view());
  }
}

void RollCaller::watch_uplink(Instant now, const RelayStatus& status) {
  // It may have found another parent between two turns.
  if (std::exchange(failed_parents_, status.failed_parents) != status.failed_parents)
    starved_ = {kCutOffAfter, now};
  if (status.attached && !status.starved) fed_at_ = now;
  if (!fed_at_) return;
  const Duration span = now - std::max(*fed_at_, pauses_.last_pause().ended_at);
  if (span >= 2 * kRollTick) starved_ = {span, now};
}

RollKeeper::RollKeeper(Instant now, std::uint64_t life, bool has_peer, ServerPort& port)
    : port_(port), began_at_(now), life_(life), news_{.awake_at = now, .has_peer = has_peer} {}

bool RollKeeper::Freshness::accepts(const wire::CallStamp& stamp) {
  for (const wire::CallStamp& seen : {newest, earlier}) {
    if (stamp.life == seen.life && stamp.uptime <= seen.uptime) return false;
  }
  if (stamp.life != newest.life) earlier = newest;
  newest = stamp;
  return true;
}

bool RollKeeper::on_datagram(Instant now, ByteView datagram) {
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  if (!envelope || envelope->session != SessionId{}) return false;
  const auto on_relay = [&](const wire::RelayCall& call) {
    if (std::max(call.census.members, call.census.on_websocket) > call.census.viewers ||
        !relays_[call.relay].accepts(call.stamp))
      return;
    const std::scoped_lock lock(mutex_);
    news_.relays.insert_or_assign(call.relay, Heard<wire::RelayCall>{call, now});
  };
  const auto on_peer = [&](const wire::EncoderCall& call) {
    if (!peer_.accepts(call.stamp)) return;
    const std::scoped_lock lock(mutex_);
    news_.peer = {call, now};
  };
  return wire::dispatch<wire::RelayCall>(envelope->message, on_relay) ||
         wire::dispatch<wire::EncoderCall>(envelope->message, on_peer);
}

void RollKeeper::on_turn(Instant now, const EncoderStatus& status, const std::optional<Address>& peer) {
  if (status.ready) ready_at_ = now;
  const bool ready = !status.leads && now - ready_at_ < kReadyFor;
  if (peer) {
    const wire::EncoderCall call{.stamp = {life_, now - began_at_},
                                 .leads = status.leads,
                                 .ready = ready,
                                 .source = status.source,
                                 .pause = pauses_.last_pause().as_told(now)};
    send_in_session(port_, *peer, SessionId{}, wire::write(call).view());
  }
  const std::scoped_lock lock(mutex_);
  news_.awake_at = now;
  news_.pause = pauses_.last_pause();
  news_.ready = ready;
}

RollNews RollKeeper::take_news() {
  const std::scoped_lock lock(mutex_);
  RollNews news = news_;
  news_.peer.reset();
  news_.relays.clear();
  return news;
}

}  // namespace holdfast
