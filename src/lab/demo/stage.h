#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "lab/demo/demo.h"
#include "lab/demo/demo_audience.h"
#include "lab/trial/fleet_config.h"
#include "lab/trial/lossy_link.h"
#include "lab/trial/port_lock.h"
#include "lab/trial/process.h"

namespace holdfast::inline lab {

// The demo's servers and viewers, and the trouble that can be made for them. Any thread may call it.
class Stage {
 public:
  static constexpr auto kTick = 10ms;

  explicit Stage(const DemoOptions& options);

  // Call it every kTick.
  void tend();
  [[nodiscard]] bool has_standby() const { return encoders_.size() == 2; }
  // http://HOST:PORT of the encoder that leads, or else of the one that did.
  std::string leaders_admin_url();
  [[nodiscard]] std::string page_address() const { return addresses_.front(); }

  // Each returns a sentence that says what it did.
  std::string add_loss();
  std::string stall_viewer();
  std::string start_join_storm();
  std::string kill_relay();
  std::string drain_relay();
  std::string kill_encoder();
  std::string kill_standby();

 private:
  struct Server {
    void tend(Instant now, Duration down_time);
    std::string end(int signal, std::string_view deed, Duration down_time);

    std::string name;
    PortLock own_port;
    Launch launch;
    std::optional<Process> process;
    Instant restart_at = kNever;  // while it is down
  };
  struct Encoder : Server {
    [[nodiscard]] std::string admin_url() const;

    PortLock admin_port;
  };
  // Viewers reach the process through a link, so that added loss reaches a real browser too.
  struct Relay : Server {
    PortLock public_port;
    std::optional<LossyLink> link;
  };

  void plan_encoders(const std::string& input);
  void plan_relay(std::uint16_t public_port);
  void start_servers();
  std::size_t find_leader();
  [[nodiscard]] Duration encoders_down_time() const;
  std::string end_relay(int signal, std::string_view deed);

  std::mutex mutex_;
  std::optional<FleetConfig> config_;
  std::deque<Encoder> encoders_;
  std::size_t leader_ = 0;
  std::deque<Relay> relays_;
  std::vector<std::string> addresses_;
  std::size_t next_victim_ = 0;
  Instant lossy_until_ = kLongAgo;
  Random random_{1};
  std::optional<DemoAudience> regulars_;
  std::optional<DemoAudience> storm_;
};

}  // namespace holdfast::inline lab
