#include "service/server/server_basics.h"

#include <random>
#include <stdexcept>

#include "service/access/secrets.h"
#include "service/server/log.h"
#include "transport/http/derived_certificate.h"
#include "transport/net/addresses.h"

namespace holdfast::inline service {

Address resolve_setting(std::string_view name, const std::string& text) {
  const auto address = resolve_address(text);
  if (!address) {
    throw std::runtime_error(std::string(name) + ": " + address.error());
  }
  return *address;
}

std::uint64_t draw_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

Figure refused_datagrams_figure(std::uint64_t count) {
  return {"refused_datagrams_total", "Datagrams on the fleet port that the fleet secret did not open",
          static_cast<double>(count)};
}

ServerBasics::ServerBasics(const ServerSettings& settings, ServerClock& clock, LogOwner owner,
                           std::function<void(int)> on_signal)
    : clock_(clock), signals_(loop_, [this, handle = std::move(on_signal)](int signal, int value) {
        if (signal == SIGINT) {
          loop_.stop();
        } else if (signal == SIGTERM || signal == SIGHUP) {
          handle(signal);
        } else {
          clock_.on_signal(signal, value);
        }
      }) {
  set_log_level(settings.log_level);
  if (settings.records.empty()) {
    recorder_ = std::make_unique<NullRecorder>();
  } else {
    records_ = make_folder_store(settings.records);
    recorder_ = records_->open_log(owner, true_clock_);
  }
}

AdminListener::AdminListener(const ServerSettings& settings, const HttpHandler& handler) {
  if (settings.admin_listen.empty()) return;
  HttpServerConfig config{.listen = resolve_setting("admin-listen", settings.admin_listen),
                          .handler = handler,
                          .also_plain = true};
  if (!settings.admin_token.empty()) {
    config.identity =
        make_https_identity(derive_certificate(settings.admin_token, kAdminCertificateName).certificate);
  }
  server_ = std::make_unique<HttpServer>(std::move(config));
}

}  // namespace holdfast::inline service
