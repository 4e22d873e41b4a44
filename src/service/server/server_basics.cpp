#include "service/server/server_basics.h"

#include <sys/stat.h>

#include <random>
#include <stdexcept>

#include "service/access/secrets.h"
#include "service/server/log.h"
#include "transport/http/derived_certificate.h"
#include "transport/net/addresses.h"

namespace holdfast::inline service {
namespace {

class Follower final : public Recorder {
 public:
  Follower(ServerBasics& basics, std::function<LectureId()> current)
      : basics_(basics), current_(std::move(current)) {}
  void record(const Event& event) override { basics_.recorder(current_()).record(event); }

 private:
  ServerBasics& basics_;
  std::function<LectureId()> current_;
};

}  // namespace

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
    : clock_(clock),
      signals_(loop_,
               [this, handle = std::move(on_signal)](int signal, int value) {
                 if (signal == SIGINT) {
                   loop_.stop();
                 } else if (signal == SIGTERM || signal == SIGHUP) {
                   handle(signal);
                 } else {
                   clock_.on_signal(signal, value);
                 }
               }),
      owner_(owner) {
  set_log_level(settings.log_level);
  // Other users may read nothing that a server or its children write. A stricter mask stays.
  umask(umask(S_IRWXO) | S_IRWXO);
  if (settings.records.empty()) return;
  records_ = make_folder_store(settings.records);
  usage_.emplace(*records_, owner);
}

Recorder& ServerBasics::recorder(LectureId lecture) {
  std::unique_ptr<Recorder>& log = logs_[lecture];
  owner_.lecture = lecture;
  if (!log) log = records_ ? records_->open_log(owner_, true_clock_) : std::make_unique<NullRecorder>();
  return *log;
}

std::unique_ptr<Recorder> ServerBasics::open_section_log(LectureId lecture) const {
  if (!records_) return std::make_unique<NullRecorder>();
  return records_->open_log({.role = NodeRole::kSection, .relay = owner_.relay, .lecture = lecture},
                            true_clock_);
}

Recorder& ServerBasics::recorder_following(std::function<LectureId()> current) {
  // A server that records nothing still leaves a log.
  recorder(current());
  return *followers_.emplace_back(std::make_unique<Follower>(*this, std::move(current)));
}

HttpServerConfig admin_listener_config(const ServerSettings& settings, const HttpHandler& handler) {
  HttpServerConfig config{.listen = resolve_setting("admin-listen", settings.admin_listen),
                          .handler = handler,
                          .also_plain = true};
  if (!settings.admin_token.empty()) {
    config.identity =
        make_https_identity(derive_certificate(settings.admin_token, kAdminCertificateName).certificate);
  }
  return config;
}

AdminListener::AdminListener(const ServerSettings& settings, const HttpHandler& handler) {
  if (!settings.admin_listen.empty())
    server_ = std::make_unique<HttpServer>(admin_listener_config(settings, handler));
}

}  // namespace holdfast::inline service
