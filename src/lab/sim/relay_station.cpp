#include "lab/sim/relay_station.h"

#include "core/base/invariant.h"
#include "core/base/neighbours.h"
#include "core/fleet/lecture_port.h"
#include "lab/world/tcp_model.h"

namespace holdfast::inline lab::sim {
namespace {

constexpr Duration kHousekeepingPeriod = 250ms;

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
    // A relay that has lost its bulletin answers that it is behind, which is no refusal.
    is_turned_away = station_.setting().world.names_lectures() && station_.bulletin()->revision == 0;
    if (is_turned_away) return;
    // The request that opens a connection names the lecture.
    const World& world = station_.setting().world;
    const LectureId lecture = world.lectures()[world.viewers()[viewer].lecture].id;
    entrant_.emplace(lecture, station_.crew_->place(lecture, TabKey{viewer + 1}));
    if (station_.serves_from_ == kForever) enter();
  }

  // The core hears of it only after the door has chosen its worker.
  void enter() {
    if (!entrant_) return;
    const auto [lecture, berth] = *std::exchange(entrant_, std::nullopt);
    known_to_core = true;
    station_.on_wanted(lecture);
    station_.crew_->on_viewer_opened(station_.own_now(), lecture, ConnectionId{id},
                                     tcp ? Carrier::kWebSocket : Carrier::kWebTransport, berth);
    for (const Bytes& message : std::exchange(unread_, {})) on_message(message);
  }

  void on_message(ByteView message) override {
    if (entrant_) unread_.emplace_back(message.begin(), message.end());
    if (known_to_core) station_.crew_->on_viewer_message(station_.own_now(), ConnectionId{id}, message);
  }

  void on_closed() override {
    entrant_.reset();
    if (std::exchange(known_to_core, false))
      station_.crew_->on_viewer_closed(station_.own_now(), ConnectionId{id});
  }

  const std::uint32_t id;
  const std::uint64_t key;
  const std::uint32_t viewer;
  const std::uint16_t first_address;
  const bool tcp;
  bool known_to_core = false;
  bool is_turned_away = false;
  TrueTime scheduled = kForever;
  std::uint64_t sent_bytes = 0;
  const std::unique_ptr<Endpoint> endpoint;

 private:
  RelayStation& station_;
  Duration propagation_;
  std::optional<std::pair<LectureId, SharedBerth>> entrant_;
  std::vector<Bytes> unread_;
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

std::optional<HostReport> RelayStation::report(TrueTime at) const {
  if (!runs_at(at)) return std::nullopt;
  HostReport report{.offer = setting().first_bulletin->hosts.at(host_of(id_)).offer,
                    .is_draining = core_->drain().has_begun(),
                    .carried = core_->carried(),
                    .life = life(),
                    .revision = bulletin()->revision,
                    .kept = bulletin()->revision,
                    .clock_ms = static_cast<std::uint64_t>(clock().wall(at).time_since_epoch() / 1ms)};
  report.offer.contact = contact_of(id_, certificate_);
  return report;
}

void RelayStation::start(std::uint64_t seed, Recorder& log) {
  const RelayPlan& plan = setting().world.relay(id_);
  if (setting().world.scenario().own_certificates) certificate_ = certificate_ % UINT8_MAX + 1;
  only_log_ = &log;
  RelayConfig config{.seed = seed,
                     .id = id_,
                     .site = setting().world.scenario().sites[plan.site].name,
                     .contact = contact_of(id_, certificate_),
                     .max_viewers = plan.max_viewers,
                     .egress_mbps = plan.egress_mbps};
  for (const RelayPlan& each : setting().world.relays()) {
    config.listed.push_back({each.id, setting().world.scenario().sites[each.site].name,
                             listed_contact(setting().world, each.id)});
  }
  start_host(seed, config);
  serves_from_ = now() + setting().relay_start_up;
  if (now() >= serves_from_) take_up_lectures();
}

void RelayStation::take_up_lectures() {
  serves_from_ = kForever;
  if (setting().world.names_lectures()) return follow_bulletin();
  std::vector<RelayId> ids;
  for (const RelayPlan& each : setting().world.relays()) ids.push_back(each.id);
  std::vector<Address> neighbours;
  for (const RelayId id : pick_neighbours(id_, ids)) neighbours.push_back(address_of(Party::relay(id)));
  core_->set_listed_relays(std::move(neighbours));
  core_->follow(own_now(), plan_of_config());
}

void RelayStation::start_host(std::uint64_t seed, const RelayConfig& config) {
  const WorkerIndex workers =
      setting().world.scenario().sites[setting().world.relay(id_).site].threads.value_or(1);
  const HostConfig host{.relay = config, .dispatcher = std::make_shared<Dispatcher>(workers)};
  // Until a gauge says otherwise, the operator has given it just the threads that its seats need.
  for (WorkerIndex worker = 0; worker < workers; ++worker)
    host.dispatcher->set_capacity(worker, (config.max_viewers + workers - 1) / workers);
  std::vector<WorkerPause> pauses;
  for (const auto& [relay, worker, from, until] : setting().stuck_workers) {
    if (relay == id_) pauses.push_back({worker, own_now() + (from - now()), own_now() + (until - now())});
  }
  HostDriver& driver = *this;
  core_.emplace(host, driver);
  crew_.emplace(own_now(), seed, host, *core_, driver, pauses);
}

LecturePlan RelayStation::plan_of_config() const {
  const Lecture& only = setting().world.lectures().front();
  LecturePlan plan{.id = only.id, .stream = only.name, .booked_seats = setting().world.scenario().class_size};
  for (std::uint32_t slot = 0; slot < only.encoders; ++slot)
    plan.encoders.push_back({address_of(Party::encoder(slot))});
  return plan;
}

void RelayStation::follow_bulletin() {
  const Bulletin& newest = *bulletin();
  core_->set_listed_contacts(contacts_in(newest));
  for (const Lecture& lecture : setting().world.lectures()) {
    if (const auto open = newest.lectures.find(lecture.id); open != newest.lectures.end()) {
      Carriage& carriage = carriages_.try_emplace(lecture.id, id_).first->second;
      carriage.follow(open->second, newest);
      core_->follow(own_now(), carriage.plan(own_now()));
    } else if (newest.has_ended(lecture.id)) {
      carriages_.erase(lecture.id);
      core_->end(own_now(), lecture.id);
    }
  }
  housekeeping_at_ = std::min(housekeeping_at_, now() + kHousekeepingPeriod);
}

void RelayStation::keep_house() {
  housekeeping_at_ = now() + kHousekeepingPeriod;
  const auto wall = std::chrono::floor<std::chrono::seconds>(clock().wall(now()));
  for (auto& [id, carriage] : carriages_) {
    if (core_->relay(id) == nullptr) continue;
    const RelayStatus status = core_->relay(id)->status(own_now());
    LecturePort port(*this, id);
    carriage.keep_house(own_now(), status, port);
    core_->follow(own_now(), carriage.plan(own_now()));
    if (carriage.has_run_out(wall, status.source, control_silence())) core_->end(own_now(), id);
  }
}

void RelayStation::on_wanted(LectureId lecture) {
  const auto found = carriages_.find(lecture);
  if (found == carriages_.end()) return;
  found->second.on_wanted(own_now());
  if (core_->relay(lecture) == nullptr) core_->follow(own_now(), found->second.plan(own_now()));
}

Recorder& RelayStation::recorder_for(LectureId lecture) {
  if (!setting().world.names_lectures()) return *only_log_;
  std::unique_ptr<Recorder>& log = logs_[lecture];
  if (!log) log = open_log(lecture);
  return *log;
}

void RelayStation::stop() {
  crew_.reset();
  core_.reset();
  carriages_.clear();
  cpu_meter_.reset();
  logs_.clear();
  for (const auto& connection : connections_) {
    if (connection) drop(*connection);
  }
  timers_ = {};
}

void RelayStation::handle(const Packet& packet) {
  if (serves_from_ != kForever && !packet.is_tcp()) return;
  if (packet.kind == PacketKind::kBetweenServers) {
    PayloadBuffer buffer;
    const std::optional<LectureDatagram> datagram = LectureDatagram::open(packet.payload(buffer));
    if (!datagram) return;
    if (Carriage::is_call(datagram->rest)) return on_wanted(datagram->lecture);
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
    if (std::exchange(connection->is_turned_away, false)) connection->endpoint->close(now());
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
    shake_hands();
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
  if (now() >= serves_from_) {
    take_up_lectures();
    for (const auto& connection : connections_) {
      if (connection) connection->enter();
    }
  }
  if (now() >= housekeeping_at_) keep_house();
  run_timers();
  if (const auto budget = cpu_meter_.poll(now(), own_now(), *core_)) crew_->set_cpu_budget(*budget);
  const TrueTime core_due = std::min({when(crew_->poll(own_now())), housekeeping_at_, serves_from_});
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
