#include "service/relay_server/relay_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "core/fleet/envelope.h"
#include "service/server/input_log.h"
#include "service/server/log.h"
#include "transport/net/contact.h"
#include "transport/net/link_speed.h"
#include "transport/net/places.h"
#include "transport/srt/srt_log.h"

namespace holdfast::inline service {
namespace {

// Drawn ids stay clear of those that people choose.
constexpr std::uint32_t kFirstDrawnId = 100'000'000;
constexpr std::uint32_t kDrawnIds = 900'000'000;
// An empty relay stays this long, so that the encoders and `holdfast drain` can tell its end from a crash.
constexpr Duration kFarewell = 750ms;
constexpr double kWirePerMessageByte = 1.06;
constexpr double kLeastDownloadShare = 0.05;
constexpr double kLeastDownloadMbps = 1;
constexpr Duration kHungAfter = 2s;

Address fleet_address(const RelaySettings& settings, std::vector<Address> encoders) {
  std::erase(encoders, Address{});
  // The socket must reach the harder of the two.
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

std::unique_ptr<SrtSplitter> open_splitter(const RelaySettings& settings, const AddressBook& encoders) {
  if (settings.input.empty()) return nullptr;
  std::vector<CopyTarget> targets;
  for (const auto& [input, passphrase] : settings.encoder_inputs) {
    const HostPort encoder = parse_host_port(settings.encoders.at(targets.size())).value();
    targets.push_back({encoder.host, input, passphrase});
  }
  route_srt_log(log_input);
  auto splitter = SrtSplitter::open(settings.input, targets, log_input);
  if (!splitter) throw std::runtime_error("relay.input: " + splitter.error());
  (*splitter)->set_hosts(encoders.addresses());
  return *std::move(splitter);
}

}  // namespace

RelayServer::RelayServer(const RelaySettings& settings, ServerClock& clock, Reread reread)
    : id_(RelayId{settings.id.value_or(kFirstDrawnId + draw_seed() % kDrawnIds)}),
      drain_timeout_(from_seconds(settings.drain_timeout_s)),
      egress_mbps_(settings.egress_mbps > 0 ? settings.egress_mbps : default_egress_mbps()),
      basics_(settings.server, clock, {NodeRole::kRelay, id_}, [this](int signal) { on_signal(signal); }),
      certificate_(settings, basics_.loop(), basics_.clock().wall(), [this] { use_new_certificate(); }),
      router_(settings, basics_.clock(), [this] { basics_.loop().wake(); }),
      encoders_(basics_.loop(), settings.encoders, AddressBook::Start::kWithOneFound,
                [this] { relay_->set_encoders(encoders_.addresses()); }),
      neighbours_(basics_.loop(), settings.neighbours, AddressBook::Start::kOnlyOnce,
                  [this] { relay_->set_listed_relays(neighbours_.addresses()); }),
      fleet_(basics_.loop(), fleet_address(settings, encoders_.addresses()), settings.server.fleet_secret,
             [this](const Address& from, ByteView datagram) { on_datagram(from, datagram); }),
      lecture_(basics_.loop(), settings.server,
               "relay-" + (settings.id ? std::to_string(*settings.id) : settings.listen), fleet_,
               lecture_hooks()),
      caption_port_(basics_.clock(), router_.desk(), relay_, *this),
      ports_(basics_.loop(), basics_.clock(), settings, certificate_.current(), router_, relay_,
             caption_port_),
      advertised_(advertised_place(settings, viewer_port())),
      log_(basics_.clock().now(), id_, fmt::to_string(fmt::join(settings.encoders, ", "))),
      gauge_({.at = monotonic_now()}, settings.threads),
      splitter_(open_splitter(settings, encoders_)),
      key_reader_(basics_.loop(), std::nullopt, read_keys(std::move(reread), settings.server.fleet_secret)),
      admin_(settings.server, relay_admin(settings.server, admin_hooks())) {
  if (contact().size() > kMaxContactBytes) {
    throw std::runtime_error("advertise: the host name is " +
                             std::to_string(contact().size() - kMaxContactBytes) + " characters too long");
  }
  const auto unix_time = [this] {
    return std::chrono::floor<Duration>(basics_.clock().wall().time_since_epoch());
  };
  core_config_ = {.id = id_,
                  .stream = settings.server.stream,
                  .site = settings.site,
                  .listed = listed_contacts(settings),
                  .max_viewers = settings.max_viewers.value_or(WebTransportLimits().max_sessions),
                  .egress_mbps = egress_mbps_,
                  .fleet_secret = settings.server.fleet_secret,
                  .unix_time = unix_time};
  begin_lecture();
  heartbeats_.emplace(
      monotonic_now(), draw_seed(), settings.server.stream, id_, settings.site, contact(), lecture_,
      [this](const Address& to, ByteView message) {
        relay_->send_upward(basics_.clock().now(), to, message);
      },
      basics_.recorder());
  heartbeats_->set_listed(settings.is_listed);
  heartbeats_->set_copies_source(!settings.input.empty());
  encoders_.follow(fleet_.local_address());
  neighbours_.follow(fleet_.local_address());
}

void RelayServer::on_datagram(const Address& from, ByteView datagram) {
  const auto [message, is_foreign] = lecture_.sort(from, datagram);
  if (message.empty() || heartbeats_->on_datagram(monotonic_now(), from, message) || is_foreign) return;
  const Instant now = basics_.clock().now();
  if (!take_full_holders(message) && !caption_port_.captions().on_server_message(now, from, message))
    relay_->on_server_message(now, from, message);
}

LectureKeeper::Hooks RelayServer::lecture_hooks() {
  return {.send = [this](const Address& to,
                         ByteView message) { relay_->send_upward(basics_.clock().now(), to, message); },
          .dependants = [this] { return relay_->children(); },
          .on_ended = [this] { begin_lecture(); }};
}

void RelayServer::begin_lecture() {
  const Instant now = basics_.clock().now();
  router_.set_lecture(lecture_.plan().id);
  ports_.expel_all();
  if (relay_) at_last_end_ = status_at(now);
  caption_port_.begin_lecture();
  core_config_.seed = draw_seed();
  core_config_.lecture = lecture_.plan().id;
  core_config_.contact = contact();
  core_config_.encoders = encoders_.addresses();
  if (relay_) core_config_.appointed = relay_->appointed();
  relay_.emplace(now, core_config_, static_cast<RelayHost&>(*this), basics_.recorder());
  relay_->set_cpu_budget({.seats = gauge_.seats(), .seats_for_now = gauge_.seats_for_now()});
  relay_->set_listed_relays(neighbours_.addresses());
  if (drain_deadline_ != kNever) relay_->drain(now);
  publish(status_at(now));
}

RelayStatus RelayServer::status_at(Instant now) const {
  RelayStatus status = relay_->status(now);
  status.sent_bytes += at_last_end_.sent_bytes;
  status.failed_parents += at_last_end_.failed_parents;
  status.own.freezes += at_last_end_.own.freezes;
  status.own.refusals += at_last_end_.own.refusals;
  return status;
}

std::string RelayServer::contact() const {
  return format_contact({advertised_, certificate_.pins()});
}

void RelayServer::run() {
  log_event(LogLevel::kInfo, "relay started",
            {{"relay", raw(id_)},
             {"contact", contact()},
             {"egress_mbps", egress_mbps_},
             {"fleet_port", fleet_port()},
             {"admin_port", admin_port()}});
  const ServerClock& clock = basics_.clock();
  Instant housekeeping = kLongAgo;
  basics_.loop().run([&](Instant machine_now) {
    const Instant now = clock.from_machine(machine_now);
    const Instant next_wake = heartbeats_->on_wake(machine_now);
    if (now >= housekeeping) {
      housekeeping = now + kHousekeepingPeriod;
      keep_house(now);
    }
    const Instant due =
        clock.to_machine(std::min({relay_->poll(now), caption_port_.poll(machine_now), housekeeping}));
    fleet_.flush();
    return std::min({due, next_wake, ports_.flush(machine_now)});
  });
  for (const Visit& visit : relay_->open_visits(clock.now())) log_.visit_ended(visit);
  log_event(LogLevel::kInfo, "relay stopped", {{"relay", raw(id_)}});
}

void RelayServer::send_to_server(const Address& to, ByteView head, ByteView body) {
  lecture_.send_to_server(to, head, body);
}

void RelayServer::send_to_viewer(ConnectionId connection, ByteView head, ByteView body) {
  ports_.send(connection, head, body);
}

void RelayServer::close_viewer(ConnectionId connection) {
  ports_.close(connection);
}

void RelayServer::visit_ended(const Visit& visit) {
  log_.visit_ended(visit);
  if (visit.end == VisitEnd::kSilent) heartbeats_->note_silent_visit();
}

RelayHooks RelayServer::admin_hooks() {
  return {.id = id_,
          .status = [this] { return published_.get().status; },
          .figures = [this] { return published_.get().figures; },
          .drain = [this] { basics_.loop().post([this] { drain(); }); },
          .drain_left = [this] { return published_.get().drain_left; },
          .verifier = &router_.verifier(),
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
  router_.verifier().reload(*keys);
  router_.desk().reload(keys->settings());
  log_event(LogLevel::kInfo, "ticket keys reloaded");
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kError, "ticket keys not reloaded", {{"cause", error.what()}});
}

void RelayServer::use_new_certificate() {
  ports_.set_certificate(certificate_.current());
  relay_->set_contact(contact());
  log_event(LogLevel::kInfo, "certificate renewed", {{"relay", raw(id_)}, {"contact", contact()}});
}

void RelayServer::drain() {
  if (drain_deadline_ == kNever) {
    const Instant now = basics_.clock().now();
    drain_deadline_ = now + drain_timeout_;
    relay_->drain(now);
    const RelayStatus status = status_at(now);
    log_event(LogLevel::kInfo, "draining",
              {{"relay", raw(id_)}, {"viewers", status.own.members + status.own.guests}});
    publish(status);
  }
}

void RelayServer::stop_if_drained(Instant now, const RelayStatus& status) {
  const std::uint32_t viewers = status.own.members + status.own.guests + status.only_counted;
  drained_at_ = status.drained ? std::min(drained_at_, now) : kNever;
  if (status.drained && now >= std::min(drained_at_ + kFarewell, drain_deadline_)) {
    log_event(
        LogLevel::kInfo, "drained",
        {{"relay", raw(id_)}, {"seconds", to_seconds(drained_at_ - (drain_deadline_ - drain_timeout_))}});
    basics_.loop().stop();
  } else if (now >= drain_deadline_) {
    log_event(LogLevel::kWarn, "drain timed out",
              {{"relay", raw(id_)}, {"viewers", viewers}, {"child_relays", status.children}});
    basics_.loop().stop();
  }
}

void RelayServer::measure_cpu(Instant now, const RelayStatus& status) {
  const CpuSample sample{.at = monotonic_now(),
                         .idle = ports_.idle_time(),
                         .http_cpu = ports_.websocket_cpu_time(),
                         .sent_bytes = status.sent_bytes,
                         .handshakes = ports_.endpoint().counters().handshakes,
                         .viewers = status.own.members + status.own.guests,
                         .stream_cap_mbps = status.stream_cap_mbps};
  gauge_.add(sample);
  dropper_.update(now, std::max(gauge_.busy(), gauge_.sent_mbps() * kWirePerMessageByte / egress_mbps_),
                  sample.viewers > status.capacity.seats);
  // The player's files need no ticket, so they get half of what the stream leaves of the link.
  const double spare_mbps = egress_mbps_ - gauge_.sent_mbps() * kWirePerMessageByte;
  ports_.limit_downloads(std::max({spare_mbps / 2, egress_mbps_ * kLeastDownloadShare, kLeastDownloadMbps}));
  relay_->set_cpu_budget({.seats = gauge_.seats(),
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

void RelayServer::tell_of_holders(Instant now) {
  const auto list = holders_.next_list(now, id_, router_.verifier().limit(), ports_.personal_seats());
  for (const Address& encoder : relay_->encoders()) {
    if (list && encoder != Address{}) relay_->send_upward(now, encoder, wire::write(*list).view());
  }
  router_.verifier().bar(holders_.barred(now));
}

bool RelayServer::take_full_holders(ByteView datagram) {
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  return envelope && wire::dispatch<FullHolders>(envelope->message, [this](const FullHolders& full) {
           const Instant now = basics_.clock().now();
           const std::vector<ConnectionId> surplus = holders_.take(now, full, ports_.personal_seats());
           router_.verifier().bar(holders_.barred(now));
           for (const ConnectionId connection : surplus) ports_.expel(connection);
         });
}

void RelayServer::keep_house(Instant now) {
  tell_of_holders(now);
  lecture_.remind(relay_->encoders());
  RelayStatus status = status_at(now);
  measure_cpu(now, status);
  certificate_.advance(basics_.clock().wall());
  relay_->set_reachable(!certificate_.has_lapsed());
  heartbeats_->set_certificate_lapsed(certificate_.has_lapsed());
  log_.observe(now, status);
  heartbeats_->on_turn(monotonic_now(), status, relay_->encoders());
  if (splitter_) splitter_->set_hosts(relay_->encoders(), relay_->successors(now));
  stop_if_drained(now, status);
  publish(std::move(status));
}

void RelayServer::publish(RelayStatus status) {
  std::vector<std::string> contacts = status.other_relays;
  contacts.insert(contacts.begin(), contact());
  router_.set_contacts(std::move(contacts));
  router_.set_source(status.source);

  const WebTransportCounters quic = ports_.endpoint().counters();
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
        static_cast<double>(ports_.endpoint().udp_counters().unsent_packets)}});
  std::ranges::move(caption_port_.figures(), std::back_inserter(figures));
  const Duration drain_left =
      drain_deadline_ == kNever ? drain_timeout_ : drain_deadline_ - basics_.clock().now();
  published_.publish({std::move(status), std::move(figures), drain_left, monotonic_now()});
}

}  // namespace holdfast::inline service
