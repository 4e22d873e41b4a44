#include "lab/sim/relay_station.h"

#include "core/base/invariant.h"
#include "core/base/neighbours.h"
#include "core/fleet/lecture_port.h"
#include "lab/world/tcp_model.h"

namespace holdfast::inline lab::sim {
namespace {

std::uint64_t key_of(const Packet& from_viewer) {
  return (std::uint64_t{from_viewer.from.index} << 32) | from_viewer.connection;
}

// By the scenario alone, since what a relay says of the fleet's seats may be wrong.
bool others_lack_seats(const World& world, RelayId relay, TrueTime at) {
  std::int64_t seats = 0;
  for (const RelayPlan& other : world.relays()) seats += other.id == relay ? 0 : other.max_viewers;
  const auto wants_one = [&](const ViewerPlan& each) {
    return each.join_at <= at && at < std::min(each.leave_at, world.lectures()[each.lecture].until);
  };
  return std::ranges::count_if(world.viewers(), wants_one) > seats;
}

}  // namespace

class RelayStation::Connection final : public EndpointHost {
 public:
  Connection(RelayStation& station, std::uint32_t number, const Packet& first)
      : id(number),
        key(key_of(first)),
        viewer(first.from.index),
        first_address(first.address),
        tcp(first.is_tcp()),
        endpoint(
            station.setting().make_endpoint(Side::kRelay, tcp, viewer, station.id_, station.now(), *this)),
        station_(station),
        propagation_(station.setting().propagation(viewer, station.id_)) {}

  void transmit(Packet&& packet) override {
    packet.to = Party::viewer(viewer);
    packet.connection = static_cast<std::uint32_t>(key);
    packet.keys = id;
    if (tcp) packet.address = first_address;
    sent_bytes += packet.wire_bytes - (tcp ? kTcpHeaderBytes : kUdpHeaderBytes);
    station_.send(std::move(packet), propagation_);
  }

  void occupy_link(std::size_t payload_bytes) override { sent_bytes += payload_bytes; }
  BodyCache& bodies() override { return station_.bodies(); }

  void on_opened() override {
    known_to_core = true;
    // The request that opens a connection names the lecture.
    const World& world = station_.setting().world;
    station_.core_->on_viewer_opened(station_.own_now(), world.lectures()[world.viewers()[viewer].lecture].id,
                                     ConnectionId{id}, tcp ? Carrier::kWebSocket : Carrier::kWebTransport);
  }

  void on_message(ByteView message) override {
    if (known_to_core) station_.core_->on_viewer_message(station_.own_now(), ConnectionId{id}, message);
  }

  void on_closed() override {
    if (std::exchange(known_to_core, false))
      station_.core_->on_viewer_closed(station_.own_now(), ConnectionId{id});
  }

  const std::uint32_t id;
  const std::uint64_t key;
  const std::uint32_t viewer;
  const std::uint16_t first_address;
  const bool tcp;
  bool known_to_core = false;
  TrueTime scheduled = kForever;
  std::uint64_t sent_bytes = 0;
  const std::unique_ptr<Endpoint> endpoint;

 private:
  RelayStation& station_;
  Duration propagation_;
};

RelayStation::RelayStation(const Setting& setting, RelayId id)
    : ServerStation(setting, Party::relay(id)), id_(id), connections_(1) {}

RelayStation::~RelayStation() = default;

void RelayStation::add_sent_bytes(std::vector<std::uint64_t>& by_viewer) const {
  for (const ViewerBytesNote& sent : sent_on_dropped_) by_viewer[sent.number] += sent.bytes;
  for (const auto& connection : connections_) {
    if (connection) by_viewer[connection->viewer] += connection->sent_bytes;
  }
}

RelayWork RelayStation::work(TrueTime at) const {
  if (!runs_at(at)) return {};
  const RelayStatus status = core_->status(own_now());
  return {status.children, status.own.members + status.own.guests};
}

void RelayStation::start(std::uint64_t seed, Recorder& log) {
  const RelayPlan& plan = setting().world.relay(id_);
  const bool makes_certificate = setting().world.scenario().own_certificates;
  if (makes_certificate) certificate_ = certificate_ % UINT8_MAX + 1;
  only_log_ = &log;
  RelayConfig config{.seed = seed,
                     .id = id_,
                     .site = setting().world.scenario().sites[plan.site].name,
                     .contact = contact_of(id_, certificate_),
                     .max_viewers = plan.max_viewers,
                     .egress_mbps = plan.egress_mbps};
  for (const RelayPlan& each : setting().world.relays())
    config.listed.push_back({each.id, setting().world.scenario().sites[each.site].name, contact_of(each.id)});
  if (makes_certificate) {
    for (ListedContact& each : config.listed) each.contact.erase(each.contact.find('#'));
  }
  core_.emplace(HostConfig{config}, static_cast<HostDriver&>(*this));
  std::vector<RelayId> ids;
  for (const RelayPlan& each : setting().world.relays()) ids.push_back(each.id);
  std::vector<Address> neighbours;
  for (const RelayId id : pick_neighbours(id_, ids)) neighbours.push_back(address_of(Party::relay(id)));
  core_->set_listed_relays(std::move(neighbours));
  follow_timetable();
}

LecturePlan RelayStation::plan_of(std::uint32_t lecture) const {
  const Lecture& spec = setting().world.lectures()[lecture];
  LecturePlan plan{.id = spec.id, .stream = spec.name};
  for (std::uint32_t slot = 0; slot < spec.encoders; ++slot)
    plan.encoders.push_back({address_of(Party::encoder(slot, lecture))});
  if (!setting().world.names_lectures()) return plan;
  const auto& [class_size, placement] = setting().timetable[lecture];
  plan.booked_seats = class_size;
  for (const RelayId relay : placement.relays)
    plan.relays.push_back({relay, address_of(Party::relay(relay))});
  return plan;
}

// Each relay has the whole timetable, as it has its config file.
void RelayStation::follow_timetable() {
  const std::vector<Lecture>& lectures = setting().world.lectures();
  timetable_due_ = kForever;
  for (std::uint32_t index = 0; index < lectures.size(); ++index) {
    const Lecture& lecture = lectures[index];
    if (lecture.is_on(now())) core_->follow(own_now(), plan_of(index));
    if (now() >= lecture.until) {
      core_->end(own_now(), lecture.id);
    } else {
      timetable_due_ = std::min(timetable_due_, now() < lecture.from ? lecture.from : lecture.until);
    }
  }
}

Recorder& RelayStation::recorder_for(LectureId lecture) {
  if (!setting().world.names_lectures()) return *only_log_;
  std::unique_ptr<Recorder>& log = logs_[lecture];
  if (!log) log = open_log(lecture);
  return *log;
}

void RelayStation::stop() {
  core_.reset();
  logs_.clear();
  for (const auto& connection : connections_) {
    if (connection) drop(*connection);
  }
  timers_ = {};
}

void RelayStation::handle(const Packet& packet) {
  if (packet.kind == PacketKind::kBetweenServers) {
    PayloadBuffer buffer;
    if (const std::optional<LectureDatagram> datagram = LectureDatagram::open(packet.payload(buffer)))
      core_->on_server_message(own_now(), datagram->lecture, address_of(packet.from), datagram->rest);
    return;
  }
  if (pins_old_certificate(packet)) {
    turn_away(packet, PacketKind::kClose);
    return;
  }
  Connection* connection = find_or_accept(packet);
  if (connection == nullptr) {
    // TCP answers a segment of an unknown connection. QUIC, having lost the keys, says nothing.
    if (packet.kind == PacketKind::kTcp) turn_away(packet, PacketKind::kTcpReset);
  } else if (!connection->endpoint->finished()) {
    connection->endpoint->on_packet(now(), packet);
    schedule(*connection);
  }
}

RelayStation::Connection* RelayStation::find_or_accept(const Packet& packet) {
  Connection* connection = nullptr;
  if (packet.keys != 0) {
    connection = connections_[packet.keys].get();
  } else if (const auto found = by_viewer_.find(key_of(packet)); found != by_viewer_.end()) {
    connection = found->second;
  } else {
    connections_.push_back(std::make_unique<Connection>(*this, connections_.size(), packet));
    connection = by_viewer_[key_of(packet)] = connections_.back().get();
  }
  const bool moved_tcp =
      connection != nullptr && connection->tcp && connection->first_address != packet.address;
  return moved_tcp ? nullptr : connection;
}

// Only WebTransport pins one.
bool RelayStation::pins_old_certificate(const Packet& packet) const {
  const std::uint32_t pinned = packet.connection >> kCertificateShift;
  return packet.kind == PacketKind::kHello && pinned != kAnyCertificate && pinned != certificate_;
}

void RelayStation::turn_away(const Packet& packet, PacketKind answer) {
  send({.to = packet.from,
        .connection = packet.connection,
        .keys = packet.keys,
        .number = packet.is_tcp() ? 0U : 1U,
        .address = packet.address,
        .wire_bytes = kTcpHeaderBytes,
        .kind = answer},
       setting().propagation(packet.from.index, id_));
}

TrueTime RelayStation::poll() {
  if (now() >= timetable_due_) follow_timetable();
  run_timers();
  if (setting().gauge_cpu && now() >= next_gauging_at_) {
    next_gauging_at_ = now() + 100ms;
    core_->set_cpu_budget(setting().gauge_cpu(id_, now(), core_->status(own_now())));
  }
  const TrueTime core_due = std::min(when(core_->poll(own_now())), timetable_due_);
  return timers_.empty() ? core_due : std::min(core_due, timers_.top().first);
}

bool RelayStation::has_wound_up() {
  if (!core_->drain().is_over()) return false;
  if (core_->drain().state() == Drain::State::kTimedOut && others_lack_seats(setting().world, id_, now())) {
    forced_stops_.push_back(
        {.kind = Disruption::kKill, .target = self(), .from = now(), .until = now() + kRestartTakes});
  }
  for (const auto& connection : connections_) {
    if (connection) close_viewer(ConnectionId{connection->id});
  }
  return true;
}

void RelayStation::send_to_viewer(ConnectionId id, ByteView head, ByteView body) {
  invariant(head.size() + body.size() <= kMaxMessageBytes, "a message to a viewer is within the limit");
  Connection* connection = connections_.at(raw(id)).get();
  if (connection == nullptr || !connection->known_to_core) return;
  connection->endpoint->send(now(), head, body);
  schedule(*connection);
}

void RelayStation::close_viewer(ConnectionId id) {
  Connection* connection = connections_.at(raw(id)).get();
  if (connection == nullptr || !std::exchange(connection->known_to_core, false)) return;
  connection->endpoint->close(now());
  schedule(*connection);
}

void RelayStation::schedule(Connection& connection) {
  const TrueTime due = std::max(connection.endpoint->due(), now());
  if (due >= connection.scheduled) return;
  connection.scheduled = due;
  timers_.emplace(due, connection.id);
}

void RelayStation::run_timers() {
  while (!timers_.empty() && timers_.top().first <= now()) {
    const auto [due, id] = timers_.top();
    timers_.pop();
    Connection* connection = connections_[id].get();
    if (connection == nullptr || connection->scheduled != due) continue;
    connection->scheduled = kForever;
    if (connection->endpoint->finished()) {
      drop(*connection);
      continue;
    }
    if (connection->endpoint->due() <= now()) connection->endpoint->on_timer(now());
    schedule(*connection);
  }
}

void RelayStation::drop(Connection& connection) {
  sent_on_dropped_.push_back({connection.viewer, connection.sent_bytes});
  by_viewer_.erase(connection.key);
  connections_[connection.id].reset();
}

}  // namespace holdfast::inline lab::sim
