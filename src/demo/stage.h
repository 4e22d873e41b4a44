#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "demo/audience.h"
#include "demo/demo.h"
#include "trial/lossy_link.h"
#include "trial/port_claim.h"
#include "trial/process.h"

namespace holdfast {

// The demo's relays and viewers, and the trouble that can be made for them. Any thread may call it.
class Stage {
 public:
  Stage(const DemoOptions& options, std::uint16_t encoder_port, const std::string& fleet_secret);

  [[nodiscard]] std::string page_address() const { return addresses_.front(); }

  // Each returns a sentence that says what it did.
  std::string add_loss();
  std::string stall_viewer();
  std::string start_join_storm();
  std::string kill_relay();
  std::string drain_relay();

 private:
  // Viewers reach the process through a link, so that added loss reaches a real browser too.
  struct Relay {
    PortClaim own_port;
    PortClaim public_port;
    std::optional<LossyLink> link;
    Launch launch;
    std::optional<Process> process;
    Instant restart_at = kNever;  // while it is down
  };

  void start_relay(std::uint16_t public_port, std::uint16_t encoder_port, const std::string& fleet_secret);
  std::string end_relay(int signal, std::string_view deed);
  void tend();

  std::mutex mutex_;
  std::deque<Relay> relays_;
  std::vector<std::string> addresses_;
  std::size_t next_victim_ = 0;
  Instant lossy_until_ = kLongAgo;
  Random random_{1};
  std::optional<DemoAudience> regulars_;
  std::optional<DemoAudience> storm_;
  std::jthread thread_;
};

}  // namespace holdfast
