#pragma once

#include "core/fleet/server_port.h"
#include "lab/sim/network.h"
#include "lab/sim/setting.h"
#include "lab/world/own_clock.h"
#include "lab/world/server_link.h"

namespace holdfast::inline lab::sim {

struct ServerTraffic {
  std::uint64_t sent_bytes = 0;  // to other servers, with IP and UDP headers
  std::uint64_t received_bytes = 0;
  std::uint64_t sent_payload_bytes = 0;  // without the headers of IP and UDP
};

// A server's process and its place on the network: it starts, pauses, dies and starts again.
// No core keeps anything on disk, so a restart is the same whatever the disk's state.
class ServerStation : public Station {
 public:
  ServerStation(const Setting& setting, Party self);

  void run(TrueTime horizon) override;
  [[nodiscard]] TrueTime next_due() const override { return std::min(inbox().next(), due_); }
  void apply(const Fault& fault);
  [[nodiscard]] const ServerTraffic& traffic() const { return traffic_; }

 protected:
  static constexpr Duration kRestartTakes = 50ms;

  virtual void start(std::uint64_t seed, Recorder& log) = 0;
  virtual void stop() = 0;
  virtual void handle(const Packet& packet) = 0;
  // Returns when to call it again.
  virtual TrueTime poll() = 0;

  // After SIGTERM, before and after each poll. True once it has done all that it does before it exits.
  virtual void wind_up() {}
  virtual bool has_wound_up() { return true; }
  // It exits, and nothing starts it again.
  [[nodiscard]] virtual bool is_retired() const { return false; }

  std::unique_ptr<Recorder> open_log(LectureId lecture);
  void send_datagram(const Address& to, ByteView head, ByteView body);
  void send(Packet&& packet, Duration propagation);
  [[nodiscard]] Party self() const { return self_; }
  [[nodiscard]] bool runs_at(TrueTime at) const { return running_ && at >= halted_until_; }
  [[nodiscard]] const Setting& setting() const { return setting_; }
  [[nodiscard]] TrueTime now() const { return stamp_.now(); }
  [[nodiscard]] Instant own_now() const { return clock_.read(now()); }
  [[nodiscard]] TrueTime when(Instant deadline) const { return clock_.when(deadline, now()); }

 private:
  std::unique_ptr<Recorder> open_log();
  void end_life(std::unique_ptr<Recorder> next_log);
  void step();
  void receive(Packet&& packet);

  const Setting& setting_;
  Party self_;
  ServerLink link_;
  StampClock stamp_;
  OwnClock clock_;
  std::unique_ptr<Recorder> log_;
  std::unique_ptr<Recorder> log_after_drain_;  // while it drains
  Backlog backlog_;
  bool running_ = false;
  std::uint32_t life_ = 0;
  TrueTime halted_until_{};
  TrueTime due_{};
  ServerTraffic traffic_;
};

}  // namespace holdfast::inline lab::sim
