#include "service/ingest/ingest_server.h"

#include "service/server/certificate_files.h"
#include "service/server/input_log.h"
#include "transport/net/places.h"
#include "transport/srt/srt_log.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kCertificatePeriod = 2s;

HostPort page_listen(const IngestSettings& settings) {
  return parse_host_port(settings.page_listen.empty() ? settings.listen : settings.page_listen).value();
}

Address resolve(const std::string& key, const HostPort& listen) {
  const auto address = resolve_address(listen);
  if (!address) throw std::runtime_error("ingest." + key + ": " + address.error());
  return *address;
}

// No key may cross a network in the clear.
bool takes_pages(const IngestSettings& settings) {
  return !settings.certificate.empty() || is_loopback(page_listen(settings));
}

HostPort advertised_place(const IngestSettings& settings) {
  const std::string& named = settings.advertise.empty() ? settings.listen : settings.advertise;
  return parse_advertised(named, parse_host_port(settings.listen).value().port).value();
}

Address fleet_address(const IngestSettings& settings) {
  return is_loopback(advertised_place(settings)) ? loopback_address(0) : bindable({});
}

HostOffer offer_of(const IngestSettings& settings) {
  const HostPort place = advertised_place(settings);
  const std::string web = settings.certificate.empty() ? "http://" : "https://";
  const auto url = [&](const std::string& scheme, const std::string& listen) {
    return listen.empty() ? ""
                          : scheme + format_host_port({place.host, parse_host_port(listen).value().port});
  };
  const std::string page =
      settings.page_listen.empty() ? web + format_host_port(place) : url(web, settings.page_listen);
  return {.id = {HostKind::kIngest, settings.id.value_or(1)},
          .contact = format_host_port(place),
          .entrances = {.page = takes_pages(settings) ? page : "",
                        .rtmp = url("rtmp://", settings.rtmp_listen),
                        .rtmps = url("rtmps://", settings.rtmps_listen),
                        .whip = url(web, settings.whip_listen)}};
}

}  // namespace

IngestServer::IngestServer(const IngestSettings& settings, ServerClock& clock)
    : offer_(offer_of(settings)),
      basics_(settings.server, clock, {},
              [this](int signal) {
                if (signal == SIGTERM) basics_.loop().stop();
              }),
      // Two hosts may both have been left with no number.
      reception_(settings.id ? format_host_id(offer_.id) : "", settings.server.presenters_secret()),
      fleet_(basics_.loop(), fleet_address(settings), settings.server.fleet_secret,
             [this](const Address& from, ByteView datagram) { on_datagram(from, datagram); }),
      control_(basics_.loop(), settings.server, offer_.id,
               [this] {
                 informed_reception();
                 shut_out_revoked(monotonic_now());
               }),
      calls_(basics_.loop(), settings.server.state_dir + '/' + format_host_id(offer_.id)),
      queues_(basics_.loop(), settings.server.state_dir + '/' + format_host_id(offer_.id) + ".queues"),
      srt_(parse_host_port(settings.listen).value(), restored_reception(), calls_.kept()) {
  revocations_.keep_on_disk(basics_.loop(), settings.server.state_dir, control_.bulletin());
  route_srt_log(log_input);
  const HttpsIdentity identity = watch_certificate(settings);
  if (!settings.rtmp_listen.empty())
    rtmp_.emplace(resolve("rtmp_listen", parse_host_port(settings.rtmp_listen).value()), nullptr, reception_);
  if (!settings.rtmps_listen.empty()) {
    rtmps_.emplace(resolve("rtmps_listen", parse_host_port(settings.rtmps_listen).value()), identity,
                   reception_);
  }
  if (!settings.whip_listen.empty()) {
    whip_.emplace(resolve("whip_listen", parse_host_port(settings.whip_listen).value()),
                  advertised_place(settings).host, identity, reception_);
  }
  if (takes_pages(settings)) {
    page_.emplace(resolve("page_listen", page_listen(settings)), identity, settings.server, reception_);
  } else {
    log_event(LogLevel::kInfo, "presenter's page not taken", {{"cure", "set ingest.certificate"}});
  }
}

HttpsIdentity IngestServer::watch_certificate(const IngestSettings& settings) {
  if (settings.certificate.empty()) return nullptr;
  CertificateFiles files(settings.certificate, settings.private_key, {advertised_place(settings).host});
  certificate_ = files.current().certificate;
  certificate_watch_.emplace(basics_.loop(), kCertificatePeriod,
                             [this, own = files](bool /*is_asked*/) mutable -> SideThread::Sequel {
                               try {
                                 if (own.refresh(/*reread=*/false)) {
                                   return [this, next = own.current()] {
                                     page_->set_identity(next.https);
                                     if (rtmps_) rtmps_->set_identity(next.https);
                                     if (whip_) whip_->set_identity(next.https);
                                     certificate_ = next.certificate;
                                   };
                                 }
                               } catch (const std::runtime_error& error) {
                                 log_event(LogLevel::kError, "certificate not reloaded",
                                           {{"cause", error.what()}});
                               }
                               return {};
                             });
  return files.current().https;
}

Reception& IngestServer::informed_reception() {
  reception_.follow(control_.share(), control_.lent_secret());
  revocations_.take(control_.bulletin());
  return reception_;
}

Reception& IngestServer::restored_reception() {
  set_clock(monotonic_now());
  reception_.places().read(calls_.kept_places());
  reception_.read_queues(queues_.kept());
  return informed_reception();
}

void IngestServer::set_clock(Instant now) {
  const auto own = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  reception_.set_origin(control_.campus_time(now).value_or(own) - now.time_since_epoch());
}

void IngestServer::on_datagram(const Address& from, ByteView datagram) {
  const std::optional<LectureDatagram> opened = LectureDatagram::open(datagram);
  if (opened && opened->lecture == LectureId{}) revocations_.on_message(monotonic_now(), from, opened->rest);
}

void IngestServer::shut_out_revoked(Instant now) {
  revocations_.keep_house(now, control_.is_current());
  if (page_ && control_.bulletin().revision > 0 && !revocations_.is_behind(now))
    page_->shut_out(revocations_.all());
}

void IngestServer::run() {
  log_event(LogLevel::kInfo, "ingest started", {{"address", offer_.contact}});
  Instant house_at = kLongAgo;
  basics_.loop().run([&](Instant now) {
    // Not in every round, since each answer of a relay begins one.
    if (now >= house_at) {
      shut_out_revoked(now);
      house_at = now + kHousekeepingPeriod;
    }
    fleet_.flush();
    set_clock(now);
    control_.report({.offer = offer_,
                     .carried = reception_.lectures_with_a_call(),
                     .certificate_starts = reported_time(certificate_.starts),
                     .certificate_expires = reported_time(certificate_.expires),
                     .room_calls = reception_.room_calls()});
    calls_.keep(srt_.served(), reception_.places().write(wall_us_now()));
    queues_.keep(reception_.write_queues());
    return house_at;
  });
  log_event(LogLevel::kInfo, "ingest stopped");
}

}  // namespace holdfast::inline service
