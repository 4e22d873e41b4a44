#include <csignal>

#include "lab/demo/demo_server.h"
#include "lab/demo/studio.h"
#include "lab/trial/fleet_config.h"
#include "lab/trial/port_lock.h"
#include "service/access/secrets.h"

namespace holdfast::inline lab {
namespace {

class LoneStudio final : public Studio {
 public:
  // The encoder is down for as long as the packaged service leaves it so.
  LoneStudio(const DemoOptions& options, const std::vector<ListedRelay>& relays)
      : viewers_(options.viewers),
        config_({loopback_address(fleet_port_.port())}, relays),
        encoder_("The encoder",
                 enlist({.arguments = {"encoder", "--log-level=warn", "--input=" + options.input,
                                       "--listen=" + loopback(fleet_port_),
                                       "--admin-listen=" + loopback(admin_port_)},
                         .shares_stdin = true}),
                 1s) {}

  [[nodiscard]] Launch enlist(Launch server) const override {
    server.arguments.push_back(config_.flag());
    server.environment = {"HOLDFAST_FLEET_SECRET=" + secret_};
    return server;
  }

  std::vector<DemoLecture> open() override {
    encoder_.await_start();
    return {{ServerSettings().stream, viewers_}};
  }

  [[nodiscard]] std::string describe() const override { return "an encoder"; }
  [[nodiscard]] std::string admin_url() const override { return "http://" + loopback(admin_port_); }
  void tend(Instant now) override { encoder_.tend(now); }

  std::string kill_encoder(const std::string& /*stream*/, bool is_leader) override {
    return is_leader ? encoder_.end(SIGKILL, kKilled)
                     : "There is no standby, since only one encoder can open this input.";
  }

 private:
  std::uint32_t viewers_;
  std::string secret_ = make_secret();
  PortLock fleet_port_;
  PortLock admin_port_;
  FleetConfig config_;
  DemoServer encoder_;
};

}  // namespace

std::unique_ptr<Studio> make_lone_studio(const DemoOptions& options, const std::vector<ListedRelay>& relays) {
  return std::make_unique<LoneStudio>(options, relays);
}

}  // namespace holdfast::inline lab
