#include "service/relay_server/relay_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "core/wire/lecture_id.h"
#include "service/relay_server/rehearsal.h"
#include "service/server/log.h"
#include "transport/net/contact.h"
#include "transport/net/link_speed.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

// Drawn ids stay clear of those that people choose.
constexpr std::uint32_t kFirstDrawnId = 100'000'000;
constexpr std::uint32_t kDrawnIds = 900'000'000;
constexpr double kWirePerMessageByte = 1.06;
constexpr double kLeastDownloadShare = 0.05;
constexpr double kLeastDownloadMbps = 1;
constexpr Duration kHungAfter = 2s;

std::filesystem::path figures_file(const RelaySettings& settings) {
  if (settings.server.state_dir.empty()) return {};
  return std::filesystem::path(settings.server.state_dir) /
         (settings.id ? fmt::format("relay-{}.host", *settings.id) : "relay.host");
}

Address fleet_address(const RelaySettings& settings, const std::deque<ServedStream>& streams) {
  std::vector<Address> encoders;
  for (const ServedStream& stream : streams)
    std::ranges::copy(stream.encoders(), std::back_inserter(encoders));
  std::erase(encoders, Address{});
  // The socket must reach the hardest of them.
  const Address farthest = std::ranges::max(encoders, {}, [](const Address& encoder) {
    return std::pair(!is_ipv4(encoder), !is_loopback(encoder));
  });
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

}  // namespace

RelayServer::RelayServer(const RelaySettings& settings, ServerClock& clock, Reread reread)
    : id_(RelayId{settings.id.value_or(kFirstDrawnId + draw_seed() % kDrawnIds)}),
      drain_timeout_(from_seconds(settings.drain_timeout_s)),
      egress_mbps_(settings.egress_mbps > 0 ? settings.egress_mbps : default_egress_mbps()),
      basics_(settings.server, clock, {NodeRole::kRelay, id_}, [this](int signal) { on_signal(signal); }),
      certificate_(settings, basics_.loop(), basics_.clock().wall(), [this] { use_new_certificate(); }),
      streams_(open_streams(settings)),
      neighbours_(basics_.loop(), settings.neighbours, AddressBook::Start::kOnlyOnce,
                  [this] { host_->set_listed_relays(neighbours_.addresses()); }),
      fleet_(basics_.loop(), fleet_address(settings, streams_), settings.server.fleet_secret,
             [this](const Address& from, ByteView datagram) {
               stream_of(LectureDatagram::open(datagram).value_or(LectureDatagram{}).lecture)
                   .on_datagram(from, datagram);
             }),
      ports_(std::in_place, basics_.loop(), basics_.clock(), settings, certificate_.current(), switchboard_,
             static_cast<ViewerPorts::Listener&>(*this)),
      advertised_(advertised_place(settings, viewer_port())),
      log_(basics_.clock().now(), id_, fmt::to_string(fmt::join(settings.encoders, ", "))),
      figures_(basics_.loop(), basics_.clock().now(), figures_file(settings),
               {settings.threads, egress_mbps_, rehearse_slowness(settings.threads)}),
      gauge_({.at = monotonic_now()}, settings.threads, figures_.slowness()),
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
                           .max_viewers = settings.max_viewers.value_or(WebTransportLimits().max_sessions),
                           .egress_mbps = egress_mbps_,
                           .fleet_secret = settings.server.fleet_secret,
                           .unix_time = unix_time,
                           .link_gauge = figures_.link_gauge()};
  host_.emplace(HostConfig{config, drain_timeout_}, static_cast<HostDriver&>(*this));
  host_->set_cpu_budget({.seats = gauge_.seats(), .seats_for_now = gauge_.seats_for_now()});
  host_->set_listed_relays(neighbours_.addresses());
  for (ServedStream& stream : streams_) stream.start(contact(), fleet_.local_address());
  publish(host_->status(basics_.clock().now()));
  neighbours_.follow(fleet_.local_address());
}

// Only the first stream's encoder must have an address at once, since it shows which of its own the relay
// needs.
std::deque<ServedStream> RelayServer::open_streams(const RelaySettings& settings) {
  std::deque<ServedStream> streams;
  for (const RelaySettings& own : settings.by_stream()) {
    ServedStream& stream = streams.emplace_back(
        own, ServedStream::Server{id_, basics_, *this, host_, ports_},
        streams.empty() ? AddressBook::Start::kWithOneFound : AddressBook::Start::kAtOnce);
    switchboard_.add(stream.name(), stream.router());
    by_first_lecture_[first_lecture_of(stream.name())] = &stream;
  }
  return streams;
}

ServedStream& RelayServer::stream_of(LectureId lecture) {
  const auto found = by_first_lecture_.find(first_of_its_stream(lecture));
  return found == by_first_lecture_.end() ? streams_.front() : *found->second;
}

void RelayServer::on_viewer_opened(Instant now, LectureId lecture, ConnectionId connection, Carrier carrier) {
  host_->on_viewer_opened(now, lecture, connection, carrier);
}

void RelayServer::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  if (wire::is_one_of<wire::Feedback>(message) ||
      !stream_of(ports_->lecture_of(connection)).take_viewer_message(now, connection, message))
    host_->on_viewer_message(now, connection, message);
}

void RelayServer::on_viewer_closed(Instant now, ConnectionId connection) {
  host_->on_viewer_closed(now, connection);
}

std::string RelayServer::contact() const {
  return format_contact({advertised_, certificate_.pins()});
}

void RelayServer::run() {
  log_event(LogLevel::kInfo, "relay started",
            {{"relay", raw(id_)},
             {"contact", contact()},
             {"egress_mbps", egress_mbps_},
             {"cpu_slowness", figures_.slowness()},
             {"fleet_port", fleet_port()},
             {"admin_port", admin_port()}});
  const ServerClock& clock = basics_.clock();
  Instant housekeeping = kLongAgo;
  basics_.loop().run([&](Instant machine_now) {
    const Instant now = clock.from_machine(machine_now);
    Instant due = kNever;
    for (ServedStream& stream : streams_) due = std::min(due, stream.poll(machine_now));
    if (now >= housekeeping) {
      housekeeping = now + kHousekeepingPeriod;
      keep_house(now);
    }
    due = std::min(due, clock.to_machine(std::min(host_->poll(now), housekeeping)));
    if (host_->drain().is_over()) stop_after_drain(now);
    fleet_.flush();
    return std::min(due, ports_->flush(machine_now));
  });
  for (const LectureId lecture : host_->carried()) {
    for (const Visit& visit : host_->relay(lecture)->open_visits(clock.now())) log_.visit_ended(visit);
  }
  log_event(LogLevel::kInfo, "relay stopped", {{"relay", raw(id_)}});
}

void RelayServer::send_to_server(const Address& to, ByteView head, ByteView body) {
  fleet_.send_to_server(to, head, body);
}

void RelayServer::send_to_viewer(ConnectionId connection, ByteView head, ByteView body) {
  ports_->send(connection, head, body);
}

void RelayServer::close_viewer(ConnectionId connection) {
  ports_->close(connection);
}

void RelayServer::visit_ended(const Visit& visit) {
  log_.visit_ended(visit);
  stream_of(ports_->lecture_of(visit.connection)).on_visit_ended(visit);
}

RelayHooks RelayServer::admin_hooks() {
  return {.id = id_,
          .status = [this] { return published_.get().status; },
          .figures = [this] { return published_.get().figures; },
          .drain = [this] { basics_.loop().post([this] { drain(); }); },
          .drain_left = [this] { return published_.get().drain_left; },
          .verifier = &streams_.front().router().verifier(),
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
    tl::expected<Keyrings, std::string> keys;
    try {
      for (const RelaySettings& each : reread().by_stream())
        keys->emplace(each.server.stream, Keyring(each.access, secret));
    } catch (const std::exception& error) {
      keys = tl::unexpected<std::string>(error.what());
    }
    return SideThread::Sequel([this, keys] { use_new_keys(keys); });
  };
}

void RelayServer::use_new_keys(const tl::expected<Keyrings, std::string>& keys) try {
  if (!keys) throw std::runtime_error(keys.error());
  for (const ServedStream& stream : streams_) {
    if (!keys->contains(stream.name()))
      throw std::runtime_error("the config no longer has the stream " + stream.name());
  }
  for (ServedStream& stream : streams_) stream.use_keys(keys->at(stream.name()));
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
  const CpuSample sample{.at = monotonic_now(),
                         .idle = ports_->idle_time(),
                         .http_cpu = ports_->websocket_cpu_time(),
                         .sent_bytes = status.sent_bytes,
                         .handshakes = ports_->endpoint().counters().handshakes,
                         .viewers = status.own.members + status.own.guests,
                         .stream_cap_mbps = status.stream_cap_mbps};
  gauge_.add(sample);
  figures_.keep(now, gauge_.usual_slowness());
  dropper_.update(now, std::max(gauge_.busy(), gauge_.sent_mbps() * kWirePerMessageByte / egress_mbps_),
                  sample.viewers > status.capacity.seats);
  // The player's files need no ticket, so they get half of what the stream leaves of the link.
  const double spare_mbps = egress_mbps_ - gauge_.sent_mbps() * kWirePerMessageByte;
  ports_->limit_downloads(std::max({spare_mbps / 2, egress_mbps_ * kLeastDownloadShare, kLeastDownloadMbps}));
  host_->set_cpu_budget({.seats = gauge_.seats(),
                         .deepest_level = dropper_.deepest_level(),
                         .busy = gauge_.busy(),
                         .seats_for_now = gauge_.seats_for_now()});
  log_event(LogLevel::kDebug, "cpu",
            {{"seats", gauge_.seats()},
             {"viewers", sample.viewers},
             {"busy", gauge_.busy()},
             {"deepest_level", dropper_.deepest_level()},
             {"sent_bytes", sample.sent_bytes},
             {"handshakes", sample.handshakes}});
}

void RelayServer::keep_house(Instant now) {
  RelayStatus status = host_->status(now);
  measure_cpu(now, status);
  certificate_.advance(basics_.clock().wall());
  host_->set_reachable(!certificate_.has_lapsed());
  log_.observe(now, status);
  const std::string own_contact = contact();
  for (ServedStream& stream : streams_) stream.keep_house(now, own_contact, certificate_.has_lapsed());
  publish(std::move(status));
}

void RelayServer::publish(RelayStatus status) {
  const WebTransportCounters quic = ports_->endpoint().counters();
  std::vector<Figure> figures = log_.figures();
  figures.insert(
      figures.end(),
      {refused_datagrams_figure(fleet_.refused_datagrams()),
       {"relay_cpu_busy_ratio", "Share of time that the relay's thread is busy", gauge_.busy()},
       {"relay_cpu_seats", "Viewers that the CPU can carry, as measured",
        static_cast<double>(gauge_.seats())},
       {"relay_certificate_start_timestamp_seconds", "When its certificate began",
        static_cast<double>(std::chrono::system_clock::to_time_t(certificate_.current().certificate.starts))},
       {"relay_certificate_expiry_timestamp_seconds", "When its certificate ends",
        static_cast<double>(
            std::chrono::system_clock::to_time_t(certificate_.current().certificate.expires))},
       {"relay_certificate_pinned", "1 if it makes and renews its own certificates",
        certificate_.pins().empty() ? 0.0 : 1.0},
       {"relay_handshakes_total", "QUIC handshakes", static_cast<double>(quic.handshakes)},
       {"relay_shed_handshakes_total", "QUIC handshakes dropped in a storm",
        static_cast<double>(quic.shed_handshakes)},
       {"relay_unsent_packets_total", "Packets to viewers that the kernel would not take",
        static_cast<double>(ports_->endpoint().udp_counters().unsent_packets)}});
  for (ServedStream& stream : streams_) {
    for (Figure& figure : stream.figures()) {
      const auto same = std::ranges::find(figures, figure.name, &Figure::name);
      if (same == figures.end()) {
        figures.push_back(std::move(figure));
      } else {
        same->value += figure.value;
      }
    }
  }
  const Duration drain_left =
      host_->drain().has_begun() ? host_->drain().ends_at() - basics_.clock().now() : drain_timeout_;
  published_.publish({std::move(status), std::move(figures), drain_left, monotonic_now()});
}

}  // namespace holdfast::inline service
