#include "service/relay_server/relay_certificate.h"

#include <utility>

#include "service/server/log.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kReadPeriod = 250ms;

std::vector<std::string> students_hosts(const RelaySettings& settings) {
  std::vector<std::string> hosts{
      parse_advertised(settings.advertise.empty() ? settings.listen : settings.advertise, 1).value().host};
  if (const auto page = parse_page_url(settings.page_url)) hosts.push_back(page->host);
  return hosts;
}

}  // namespace

RelayCertificate::RelayCertificate(const RelaySettings& settings, EventLoop& loop, WallTime now,
                                   std::function<void()> on_change)
    : on_change_(std::move(on_change)) {
  if (settings.certificate.empty()) {
    current_.certificate =
        rotation_.emplace(now, std::chrono::seconds(settings.certificate_term_s)).current();
  } else {
    CertificateFiles files(settings.certificate, settings.private_key, students_hosts(settings));
    current_ = files.current();
    watcher_.emplace(loop, kReadPeriod, watch(std::move(files)));
  }
}

void RelayCertificate::advance(WallTime now) {
  if (rotation_ && rotation_->advance(now)) {
    current_.certificate = rotation_->current();
    on_change_();
  }
  const bool has_lapsed = now < current_.certificate.starts || now > current_.certificate.expires;
  if (!has_lapsed_.exchange(has_lapsed) && has_lapsed)
    log_event(LogLevel::kError, "certificate not valid now");
}

void RelayCertificate::reread() {
  if (watcher_) watcher_->ask();
}

std::vector<CertificateHash> RelayCertificate::pins() const {
  return rotation_ ? rotation_->hashes() : std::vector<CertificateHash>();
}

SideThread::Job RelayCertificate::watch(CertificateFiles files) {
  return [this, files = std::move(files)](bool is_asked) mutable -> SideThread::Sequel {
    try {
      if (!files.refresh(is_asked)) return {};
      return [this, next = files.current()] {
        current_ = next;
        on_change_();
      };
    } catch (const std::exception& error) {
      return [cause = std::string(error.what())] {
        log_event(LogLevel::kError, "certificate not reloaded", {{"cause", cause}});
      };
    }
  };
}

}  // namespace holdfast::inline service
