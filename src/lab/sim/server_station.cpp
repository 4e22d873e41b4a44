#include "lab/sim/server_station.h"

#include <utility>

#include "core/base/fleet_datagram.h"
#include "core/base/invariant.h"
#include "core/base/terms.h"

namespace holdfast::inline lab::sim {

ServerStation::ServerStation(const Setting& setting, Party self)
    : setting_(setting),
      self_(self),
      link_(setting.world, self),
      processor_(self.is_encoder()
                     ? std::nullopt
                     : setting.world.scenario().sites[setting.world.relay(RelayId{self.index}).site].cores) {
  log_ = open_log();
  disk_.store({}, setting.first_bulletin);
  if (self.is_encoder()) due_ = halted_until_ = setting.world.lectures()[self.lecture()].from;
}

// Logs are opened between windows, so that their order does not depend on threads. A relay of several
// lectures opens its own as it needs them.
std::unique_ptr<Recorder> ServerStation::open_log() {
  if (self_.is_encoder()) return open_log(setting_.world.lectures()[self_.lecture()].id);
  if (setting_.world.names_lectures()) return std::make_unique<NullRecorder>();
  return open_log(setting_.world.lectures().front().id);
}

std::unique_ptr<Recorder> ServerStation::open_log(LectureId lecture) {
  const LogOwner owner =
      self_.is_encoder()
          ? LogOwner{.role = NodeRole::kEncoder, .encoder = self_.slot(), .lecture = lecture}
          : LogOwner{.role = NodeRole::kRelay, .relay = RelayId{self_.index}, .lecture = lecture};
  return setting_.store.open_log(owner, stamp_);
}

void ServerStation::end_life(std::unique_ptr<Recorder> next_log) {
  stop();
  running_ = false;
  backlog_.take();
  processor_.kill(now());
  log_ = std::move(next_log);
  log_after_drain_.reset();
}

void ServerStation::apply(const Fault& fault) {
  stamp_.set(fault.from);
  link_.apply(fault);
  if (self_.is_relay()) disk_.apply(fault);
  if (fault.kind == Disruption::kClock) clock_.apply(fault);
  if (fault.kind == Disruption::kSlow) processor_.slow_down(fault);
  if (fault.kind == Disruption::kKill && running_) end_life(open_log());
  if (fault.kind == Disruption::kDrain && running_ && !log_after_drain_) log_after_drain_ = open_log();
  if (halts_server(fault)) halted_until_ = std::max(halted_until_, fault.until);
  due_ = std::max(fault.from, halted_until_);
}

void ServerStation::hear_control(TrueTime at, const std::shared_ptr<const Bulletin>& newest) {
  control_heard_at_ = at;
  if (std::exchange(bulletin_, newest) == newest) return;
  disk_.store(at, newest);
  has_new_bulletin_ = true;
  if (runs_at(at)) due_ = std::min(due_, at);
}

void ServerStation::run(TrueTime horizon) {
  for (TrueTime due = next_due(); due < horizon; due = next_due()) {
    stamp_.set(due);
    step();
  }
}

void ServerStation::begin_life() {
  if (self_.is_relay() && life_ > 0) {
    const auto recalled = std::make_shared<Bulletin>(*disk_.read());
    recalled->set_recalled(true);
    bulletin_ = recalled;
  }
  const std::uint64_t seed = setting_.world.node_seed(self_, life_++);
  clock_.restart(seed);
  control_heard_at_ = now();
  start(seed, *log_);
  running_ = true;
}

void ServerStation::step() {
  if (stalls_ && now() >= halted_until_) {
    const TrueTime until = stalls_->stands_until(now());
    if (until > now()) due_ = halted_until_ = until;
  }
  const bool halted = now() < halted_until_;
  is_costed_ = processor_.is_modelled(now());
  if (is_costed_ && !halted) processor_.wake(now());
  if (!halted && !running_) begin_life();
  if (!halted) {
    for (const Packet& packet : backlog_.take()) handle(packet);
  }
  while (inbox().next() <= now()) receive(inbox().pop());
  if (halted) return;
  if (is_costed_) {
    due_ = processor_.ready_at(now());
    if (due_ > now()) return;
    processor_.take_input(now(), [this](const Packet& packet) { handle(packet); });
  }
  if (std::exchange(has_new_bulletin_, false)) follow_bulletin();
  if (log_after_drain_) wind_up();
  due_ = poll();
  if (processor_.has_input()) due_ = now();
  if (is_retired()) {
    end_life(std::make_unique<NullRecorder>());
    due_ = halted_until_ = kForever;
  } else if (log_after_drain_ && has_wound_up()) {
    end_life(std::move(log_after_drain_));
    due_ = halted_until_ = now() + kRestartTakes;
  }
}

void ServerStation::receive(Packet&& packet) {
  if (!packet.past_link) {
    const Arrivals arrivals = link_.receive(now(), packet.shape(), packet.from);
    packet.past_link = true;
    if (arrivals.end() - arrivals.begin() != 1 || *arrivals.begin() != now()) {
      for_each_arrival(std::move(packet), arrivals, [this](Packet&& copy) { inbox().push(std::move(copy)); });
      return;
    }
  }
  if (packet.from.is_server()) traffic_.received_bytes += packet.wire_bytes;
  if (now() < halted_until_) {
    if (running_) backlog_.add(std::move(packet));
  } else if (is_costed_) {
    processor_.queue(now(), std::move(packet));
  } else {
    handle(packet);
  }
}

void ServerStation::send_datagram(const Address& to, ByteView head, ByteView body) {
  const std::size_t size = head.size() + body.size();
  invariant(size <= kMaxFleetDatagramBytes, "a message between servers is within the limit");
  if (to == Address{}) return;  // a vacant slot
  const Party server = server_at(to);
  Packet packet{.to = server,
                .wire_bytes = static_cast<std::uint16_t>(size + kFleetEnvelopeBytes + kUdpHeaderBytes)};
  packet.set_payload(head, body, bodies());
  traffic_.sent_bytes += packet.wire_bytes;
  traffic_.sent_payload_bytes += size + kFleetEnvelopeBytes;
  send(std::move(packet), setting_.world.propagation(self_, server));
}

void ServerStation::send(Packet&& packet, Duration propagation) {
  packet.from = self_;
  const TrueTime leaves = is_costed_ ? processor_.send(packet) : now();
  if (leaves >= kForever) return;
  Arrivals arrivals = link_.send(leaves, packet.shape(), packet.to);
  arrivals.delay(propagation);
  for_each_arrival(std::move(packet), arrivals, [this](Packet&& copy) { post(std::move(copy)); });
}

}  // namespace holdfast::inline lab::sim
