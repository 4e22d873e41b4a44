#include "service/relay_server/relay_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "core/wire/lecture_id.h"
#include "service/relay_server/rehearsal.h"
#include "service/server/log.h"
#include "transport/net/contact.h"
#include "transport/net/host_limits.h"
#include "transport/net/link_speed.h"
#include "transport/net/places.h"
#include "transport/net/process_room.h"

namespace holdfast::inline service {
namespace {

// Drawn ids stay clear of those that people choose.
constexpr std::uint32_t kFirstDrawnId = 100'000'000;
constexpr std::uint32_t kDrawnIds = 900'000'000;
constexpr double kLeastDownloadShare = 0.05;
constexpr double kLeastDownloadMbps = 1;
constexpr Duration kHungAfter = 2s;
constexpr Duration kTellingBacklog = 20ms;
constexpr double kNoTimeForTheDoor = 0.9;
constexpr Duration kBusyLasts = 1s;
// Measured, they are 60 MB, and 60 kB. The rest is for the lectures' caches, spare connections and the
// kernel.
constexpr std::size_t kOwnBytes = 64 << 20;
constexpr std::size_t kBytesOfAViewer = 200'000;
// A player with no UDP holds one to its relay and one to each spare.
constexpr std::size_t kConnectionsOfAViewer = 3;

std::uint32_t viewers_that_host_holds() {
  const std::size_t spare = std::max(measure_room().memory_bytes, kOwnBytes) - kOwnBytes;
  const std::size_t by_connections = most_websockets(tcp_connections_of_host()) / kConnectionsOfAViewer;
  return std::clamp<std::size_t>(std::min(spare / kBytesOfAViewer, by_connections), 1,
                                 WebTransportLimits().max_sessions);
}

// What a quota leaves to each of so many threads.
double core_share_of_each(std::uint32_t threads) {
  const ProcessRoom room = measure_room();
  return std::min(room.cores / std::min(threads, room.cpus), 1.0);
}

std::filesystem::path figures_file(const RelaySettings& settings) {
  if (settings.server.state_dir.empty()) return {};
  return std::filesystem::path(settings.server.state_dir) /
         (settings.id ? fmt::format("relay-{}.host", *settings.id) : "relay.host");
}

Address fleet_address(const RelaySettings& settings, const Address& farthest) {
  if (settings.fleet_listen.empty()) return local_address_toward(farthest);
  const Address local = resolve_setting("fleet-listen", settings.fleet_listen);
  if (is_ipv4(local) && !is_ipv4(farthest)) {
    throw std::runtime_error("relay.fleet_listen is IPv4, and cannot reach the encoder at " +
                             format_address(farthest) + "; use [::]:PORT");
  }
  return local;
}

HostPort advertised_place(const RelaySettings& settings, std::uint16_t listening_port) {
  return settings.advertise.empty() ? HostPort{parse_host_port(settings.listen).value().host, listening_port}
                                    : parse_advertised(settings.advertise, listening_port).value();
}

std::vector<ListedContact> listed_contacts(const RelaySettings& settings) {
  std::vector<ListedContact> listed;
  for (const ListedRelay& relay : settings.reachable) {
    if (relay.advertise.size() <= kMaxContactBytes)
      listed.push_back({RelayId{relay.id}, relay.site, relay.advertise});
  }
  return listed;
}

double own_egress_mbps(const RelaySettings& settings) {
  const double link = settings.egress_mbps > 0 ? settings.egress_mbps : default_egress_mbps();
  if (settings.recorders_mbps >= link) {
    throw std::invalid_argument(
        "the recorder on this host would take all its link; lower recorder.egress_mbps");
  }
  return link - settings.recorders_mbps;
}

}  // namespace

RelayServer::RelayServer(const RelaySettings& settings, ServerClock& clock, Reread reread)
    : id_(RelayId{settings.id.value_or(kFirstDrawnId + draw_seed() % kDrawnIds)}),
      drain_timeout_(from_seconds(settings.drain_timeout_s)),
      egress_mbps_(own_egress_mbps(settings)),
      max_viewers_(settings.max_viewers.value_or(viewers_that_host_holds())),
      threads_(settings.threads.value_or(default_threads(
          egress_mbps_, settings.egress_mbps > 0, settings.max_viewers, measure_room().busy_threads()))),
      core_share_(core_share_of_each(threads_)),
      basics_(settings.server, clock, {NodeRole::kRelay, id_}, [this](int signal) { on_signal(signal); }),
      certificate_(settings, basics_.loop(), basics_.clock().wall(), [this] { use_new_certificate(); }),
      streams_(settings, {id_, basics_, *this, host_, ports_}),
      neighbours_(basics_.loop(), settings.neighbours, AddressBook::Start::kOnlyOnce,
                  [this] { host_->set_listed_relays(neighbours_.addresses()); }),
      fleet_(basics_.loop(), fleet_address(settings, streams_.farthest_peer()), settings.server.fleet_secret,
             [this](const Address& from, ByteView datagram) { streams_.on_datagram(from, datagram); }),
      vote_file_(basics_.loop(), basics_.clock().now(), settings.server.state_dir, name_on_disk(settings)),
      ports_(std::in_place, hire_workers(), basics_.clock(), settings, certificate_.current(),
             streams_.switchboard()),
      advertised_(advertised_place(settings, viewer_port())),
      log_(basics_.clock().now(), id_,
           settings.server.is_of_campus() ? "" : fmt::to_string(fmt::join(settings.encoders, ", "))),
      figures_(basics_.loop(), basics_.clock().now(), figures_file(settings),
               {threads_, egress_mbps_, rehearse_slowness(threads_)}),
      meter_(monotonic_now(), figures_.slowness(), egress_mbps_),
      key_reader_(basics_.loop(), std::nullopt, read_keys(std::move(reread), settings.server.fleet_secret)),
      admin_(settings.server, relay_admin(settings.server, admin_hooks())) {
  if (contact().size() > kMaxContactBytes) {
    throw std::runtime_error("advertise: the host name is " +
                             std::to_string(contact().size() - kMaxContactBytes) + " characters too long");
  }
  const auto unix_time = [this] {
    return std::chrono::floor<Duration>(basics_.clock().wall().time_since_epoch());
  };
  const RelayConfig config{.seed = draw_seed(),
                           .id = id_,
                           .site = settings.site,
                           .contact = contact(),
                           .listed = listed_contacts(settings),
                           .max_viewers = max_viewers_,
                           .egress_mbps = egress_mbps_,
                           .fleet_secret = settings.server.fleet_secret,
                           .unix_time = unix_time,
                           .ledger = streams_.ledger(),
                           .link_gauge = figures_.link_gauge(),
                           .vote_note = &vote_file_};
  host_.emplace(HostConfig{config, drain_timeout_, ports_->dispatcher()}, static_cast<HostDriver&>(*this));
  forum_.emplace(basics_.loop(), settings.server, *host_, *ports_);
  host_->set_cpu_budget(meter_.governor().budget());
  host_->set_listed_relays(neighbours_.addresses());
  streams_.start(contact(), fleet_.local_address());
  publish(host_->status(basics_.clock().now()));
  neighbours_.follow(fleet_.local_address());
}

std::vector<WorkerPorts::Thread> RelayServer::hire_workers() {
  std::vector<WorkerPorts::Thread> threads{{basics_.loop(), *this}};
  for (WorkerIndex index = 1; index < threads_; ++index) {
    workers_.push_back(
        std::make_unique<WorkerThread>(index, egress_mbps_, basics_, static_cast<Office&>(*this)));
    threads.push_back(workers_.back()->for_ports());
  }
  return threads;
}

void RelayServer::send_to_worker(WorkerIndex worker, ToWorker&& message) {
  workers_.at(worker - 1)->send(std::move(message));
}

void RelayServer::on_worker_message(WorkerIndex worker, ToHost message) {
  host_->on_worker_message(basics_.clock().now(), worker, std::move(message));
}

void RelayServer::enrol(ConnectionId connection, LectureId lecture, const Bearer& bearer) {
  ports_->enrol(connection, lecture, bearer);
  if (ServedStream* stream = streams_.find(lecture)) stream->on_viewer_opened(basics_.clock().now());
}

void RelayServer::strike(ConnectionId connection) {
  ports_->strike(connection);
  forum_->on_viewer_closed(connection);
}

bool RelayServer::take_side_message(ConnectionId connection, ByteView message) {
  if (RelayForum::is_for_it(message)) return forum_->take(basics_.clock().now(), connection, message);
  ServedStream* const stream = streams_.find(ports_->lecture_of(connection));
  return stream != nullptr && stream->take_viewer_message(basics_.clock().now(), connection, message);
}

void RelayServer::on_viewer_opened(Instant now, ConnectionId connection, Carrier carrier,
                                   const Entrant& entrant) {
  enrol(connection, entrant.lecture, entrant.bearer);
  host_->on_viewer_opened(now, entrant.lecture, connection, carrier, entrant.berth);
}

void RelayServer::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  if (wire::is_one_of<wire::Feedback>(message) || !take_side_message(connection, message))
    host_->on_viewer_message(now, connection, message);
}

void RelayServer::on_viewer_closed(Instant now, ConnectionId connection) {
  host_->on_viewer_closed(now, connection);
  strike(connection);
}

std::string RelayServer::contact() const {
  return format_contact({advertised_, certificate_.pins()});
}

void RelayServer::run() {
  log_event(LogLevel::kInfo, "relay started",
            {{"relay", raw(id_)},
             {"contact", contact()},
             {"egress_mbps", egress_mbps_},
             {"threads", ports_->dispatcher()->workers()},
             {"cpu_slowness", figures_.slowness()},
             {"fleet_port", fleet_port()},
             {"admin_port", admin_port()}});
  const ServerClock& clock = basics_.clock();
  std::vector<std::jthread> running;
  for (WorkerIndex index = 1; index < ports_->dispatcher()->workers(); ++index)
    running.push_back(workers_[index - 1]->start(ports_->of(index)));
  Instant housekeeping = kLongAgo;
  basics_.loop().run([&](Instant machine_now) {
    const Instant now = clock.from_machine(machine_now);
    Instant due = streams_.poll(machine_now);
    if (now >= housekeeping) {
      housekeeping = now + kHousekeepingPeriod;
      keep_house(now);
    }
    due = std::min(due, clock.to_machine(std::min(host_->poll(now), housekeeping)));
    // After the frames, which then have the link first.
    due = std::min(due, clock.to_machine(std::min(forum_->poll(now), housekeeping)));
    if (host_->drain().is_over()) stop_after_drain(now);
    fleet_.flush();
    watch_door(machine_now);
    return std::min(due, ports_->flush(machine_now));
  });
  running.clear();
  for (const auto& worker : workers_) {
    for (const Visit& visit : worker->open_visits(clock.now())) log_.visit_ended(visit);
  }
  for (const LectureId lecture : host_->carried()) {
    for (const Visit& visit : host_->relay(lecture)->open_visits(clock.now())) log_.visit_ended(visit);
  }
  log_event(LogLevel::kInfo, "relay stopped", {{"relay", raw(id_)}});
}

// Each thread is dealt as many handshakes, and the first has the least time for them.
void RelayServer::watch_door(Instant machine_now) {
  if (ports_->of(0).endpoint().door_backlog(machine_now) > kTellingBacklog ||
      all_threads_.busy > kNoTimeForTheDoor)
    streams_.switchboard().say_busy(machine_now + kBusyLasts);
}

void RelayServer::send_to_server(const Address& to, ByteView head, ByteView body) {
  fleet_.send_to_server(to, head, body);
}

void RelayServer::send_to_viewer(ConnectionId connection, ByteView head, ByteView body) {
  ports_->send(connection, head, body);
}

void RelayServer::close_viewer(ConnectionId connection) {
  ports_->of(0).close(connection);
  strike(connection);
}

void RelayServer::visit_ended(const Visit& visit) {
  log_.visit_ended(visit);
  if (ServedStream* stream = streams_.find(ports_->lecture_of(visit.connection)))
    stream->on_visit_ended(visit);
}

RelayHooks RelayServer::admin_hooks() {
  return {.id = id_,
          .status = [this] { return published_.get().status; },
          .figures = [this] { return published_.get().figures; },
          .drain = [this] { basics_.loop().post([this] { drain(); }); },
          .drain_left = [this] { return published_.get().drain_left; },
          .verifier = &streams_.verifier(),
          .is_hung = [this] { return monotonic_now() - published_.get().at > kHungAfter; },
          .has_lapsed_certificate = [this] { return certificate_.has_lapsed(); }};
}

void RelayServer::on_signal(int signal) {
  if (signal == SIGHUP) {
    certificate_.reread();
    key_reader_.ask();
  } else if (std::exchange(terminated_, true)) {
    basics_.loop().stop();
  } else {
    drain();
  }
}

SideThread::Job RelayServer::read_keys(Reread reread, std::string fleet_secret) {
  return [this, reread = std::move(reread), secret = std::move(fleet_secret)](bool /*is_asked*/) {
    tl::expected<Keyring, std::string> keys = tl::unexpected<std::string>("");
    try {
      keys = Keyring(reread().access, secret);
    } catch (const std::exception& error) {
      keys = tl::unexpected<std::string>(error.what());
    }
    return SideThread::Sequel([this, keys] { use_new_keys(keys); });
  };
}

void RelayServer::use_new_keys(const tl::expected<Keyring, std::string>& keys) try {
  if (!keys) throw std::runtime_error(keys.error());
  streams_.use_keys(*keys);
  log_event(LogLevel::kInfo, "ticket keys reloaded");
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kError, "ticket keys not reloaded", {{"cause", error.what()}});
}

void RelayServer::use_new_certificate() {
  ports_->set_certificate(certificate_.current());
  host_->set_contact(contact());
  log_event(LogLevel::kInfo, "certificate renewed", {{"relay", raw(id_)}, {"contact", contact()}});
}

void RelayServer::drain() {
  if (host_->drain().has_begun()) return;
  const Instant now = basics_.clock().now();
  host_->begin_drain(now);
  const RelayStatus status = host_->status(now);
  log_event(LogLevel::kInfo, "draining",
            {{"relay", raw(id_)}, {"viewers", status.own.members + status.own.guests}});
  publish(status);
}

void RelayServer::stop_after_drain(Instant now) {
  if (host_->drain().state() == Drain::State::kDone) {
    log_event(LogLevel::kInfo, "drained",
              {{"relay", raw(id_)}, {"seconds", to_seconds(host_->drain().took())}});
  } else {
    const RelayStatus status = host_->status(now);
    const std::uint32_t viewers = status.own.members + status.own.guests + status.only_counted;
    log_event(LogLevel::kWarn, "drain timed out",
              {{"relay", raw(id_)}, {"viewers", viewers}, {"child_relays", status.children}});
  }
  basics_.loop().stop();
}

void RelayServer::measure_cpu(Instant now, const RelayStatus& status) {
  const HostState state{status.own.members + status.own.guests,
                        status.capacity.seats,
                        status.stream_cap_mbps,
                        ports_->websocket_cpu_time(),
                        meter_.governor().gauge().planned_slowness(),
                        core_share_,
                        !workers_.empty()};
  meter_.measure(ports_->of(0), host_->load(), state);
  all_threads_ = meter_.figures();
  for (WorkerIndex index = 1; index <= workers_.size(); ++index) {
    if (index < ports_->dispatcher()->awake()) workers_[index - 1]->ask_to_measure(state);
    all_threads_ += workers_[index - 1]->figures();
  }
  figures_.keep(now, meter_.governor().gauge().usual_slowness());
  // The player's files need no ticket, so they get half of what the stream leaves of the link.
  const double spare_mbps = egress_mbps_ - all_threads_.wire_mbps;
  ports_->limit_downloads(std::max({spare_mbps / 2, egress_mbps_ * kLeastDownloadShare, kLeastDownloadMbps}));
  host_->set_cpu_budget(meter_.governor().budget());
}

void RelayServer::keep_house(Instant now) {
  RelayStatus status = host_->status(now);
  measure_cpu(now, status);
  certificate_.advance(basics_.clock().wall());
  host_->set_reachable(!certificate_.has_lapsed());
  log_.observe(now, status);
  HostReport report = report_of(status);
  report.fault = forum_->fault(now);
  streams_.keep_house(now, std::move(report), certificate_.has_lapsed());
  forum_->keep_house(now, streams_.forum_news());
  publish(std::move(status));
}

HostReport RelayServer::report_of(const RelayStatus& status) const {
  return {.offer = {.contact = contact(),
                    .max_viewers = max_viewers_,
                    .egress_mbps = egress_mbps_,
                    .threads = threads_},
          .is_draining = status.draining,
          .is_overloaded = status.own.overloaded > 0,
          .viewers = status.own.members + status.own.guests,
          .used = all_threads_.wire_mbps};
}

void RelayServer::publish(RelayStatus status) {
  std::vector<Figure> figures = log_.figures();
  figures.insert(
      figures.end(),
      {refused_datagrams_figure(fleet_.refused_datagrams()),
       {"relay_cpu_busy_ratio", "Share of time that the relay's busiest thread is busy", all_threads_.busy},
       {"relay_cpu_seats", "Viewers that the CPU can carry, as measured",
        static_cast<double>(host_->cpu_budget().seats)},
       {"relay_threads_in_use", "Threads that are given viewers",
        static_cast<double>(ports_->dispatcher()->awake())},
       {"relay_certificate_start_timestamp_seconds", "When its certificate began",
        static_cast<double>(std::chrono::system_clock::to_time_t(certificate_.current().certificate.starts))},
       {"relay_certificate_expiry_timestamp_seconds", "When its certificate ends",
        static_cast<double>(
            std::chrono::system_clock::to_time_t(certificate_.current().certificate.expires))},
       {"relay_certificate_pinned", "1 if it makes and renews its own certificates",
        certificate_.pins().empty() ? 0.0 : 1.0},
       {"relay_handshakes_total", "QUIC handshakes", static_cast<double>(all_threads_.handshakes)},
       {"relay_shed_handshakes_total", "QUIC handshakes dropped in a storm",
        static_cast<double>(all_threads_.shed_handshakes)},
       {"relay_unsent_packets_total", "Packets to viewers that the kernel would not take",
        static_cast<double>(all_threads_.unsent_packets)},
       {"relay_host_dropped_packets_total",
        "UDP sends that its host dropped on their way out; a batch counts once",
        static_cast<double>(times_reached(HostLimit::kSendQueue))}});
  std::ranges::move(streams_.figures(), std::back_inserter(figures));
  std::ranges::move(forum_->figures(basics_.clock().now()), std::back_inserter(figures));
  const Duration drain_left =
      host_->drain().has_begun() ? host_->drain().ends_at() - basics_.clock().now() : drain_timeout_;
  Instant all_ran_at = monotonic_now();
  for (const auto& worker : workers_) all_ran_at = std::min(all_ran_at, worker->unanswered_since());
  published_.publish({std::move(status), std::move(figures), drain_left, all_ran_at});
}

}  // namespace holdfast::inline service
