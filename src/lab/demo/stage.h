#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "lab/demo/demo_audience.h"
#include "lab/demo/demo_server.h"
#include "lab/demo/studio.h"
#include "lab/trial/lossy_link.h"
#include "lab/trial/port_lock.h"

namespace holdfast::inline lab {

// The demo's servers and viewers, and the trouble that can be made for them. Any thread may call it.
class Stage {
 public:
  static constexpr auto kTick = 10ms;

  explicit Stage(const DemoOptions& options);

  // Call it every kTick.
  void tend();
  [[nodiscard]] const Studio& studio() const { return *studio_; }
  // The main one first.
  [[nodiscard]] const std::vector<DemoLecture>& lectures() const { return lectures_; }
  [[nodiscard]] std::string page_address() const { return addresses_.front(); }

  // Each returns a sentence that says what it did. Those that act on one lecture do so on `stream`.
  std::string add_loss(const std::string& stream);
  std::string stall_viewer(const std::string& stream);
  std::string start_join_storm(const std::string& stream);
  std::string kill_relay(const std::string& stream);
  std::string drain_relay(const std::string& stream);
  std::string kill_encoder(const std::string& stream);
  std::string kill_standby(const std::string& stream);

 private:
  // Viewers reach the process through a link, so that added loss reaches a real browser too.
  struct Front {
    PortLock own_port;
    PortLock public_port;
    std::optional<LossyLink> link;
  };

  ListedRelay open_front(std::uint16_t public_port);
  std::string end_relay(int signal, std::string_view deed);

  std::mutex mutex_;
  std::deque<Front> fronts_;
  std::vector<std::string> addresses_;
  std::unique_ptr<Studio> studio_;
  std::deque<DemoServer> relays_;
  std::vector<DemoLecture> lectures_;
  std::size_t next_victim_ = 0;
  Instant lossy_until_ = kLongAgo;
  Random random_{1};
  std::map<std::string, DemoAudience> regulars_;  // by stream
  std::optional<DemoAudience> storm_;
};

}  // namespace holdfast::inline lab
