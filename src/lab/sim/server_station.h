#pragma once

#include "core/fleet/server_port.h"
#include "lab/sim/network.h"
#include "lab/sim/processor.h"
#include "lab/sim/setting.h"
#include "lab/world/own_clock.h"
#include "lab/world/server_link.h"

namespace holdfast::inline lab::sim {

struct ServerTraffic {
  std::uint64_t sent_bytes = 0;  // to other servers, with IP and UDP headers
  std::uint64_t received_bytes = 0;
  std::uint64_t sent_payload_bytes = 0;  // without the headers of IP and UDP
};

inline bool halts_server(const Fault& fault) {
  return fault.kind == Disruption::kKill || fault.kind == Disruption::kPause ||
         fault.kind == Disruption::kStall;
}

// A server's process and its place on the network: it starts, pauses, dies and starts again.
// A relay's disk holds only the bulletin. An encoder has that from its agent, which outlives it.
class ServerStation : public Station {
 public:
  ServerStation(const Setting& setting, Party self);

  void run(TrueTime horizon) override;
  [[nodiscard]] TrueTime next_due() const override { return std::min(inbox().next(), due_); }
  void apply(const Fault& fault);
  void share_uplink(std::shared_ptr<SiteUplink> uplink) { link_.share(std::move(uplink)); }
  void run_on(Machine& machine) {
    link_.run_on(machine);
    stalls_.emplace(machine.stalls());
  }
  [[nodiscard]] const ServerTraffic& traffic() const { return traffic_; }
  [[nodiscard]] Party self() const { return self_; }

  // Its side of a call to control. With no report it makes none.
  [[nodiscard]] virtual std::optional<HostReport> report(TrueTime at) const = 0;
  [[nodiscard]] const std::shared_ptr<const Bulletin>& bulletin() const { return bulletin_; }
  void hear_control(TrueTime at, const std::shared_ptr<const Bulletin>& newest);

 protected:
  static constexpr Duration kRestartTakes = 50ms;

  virtual void start(std::uint64_t seed, Recorder& log) = 0;
  virtual void stop() = 0;
  virtual void follow_bulletin() = 0;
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
  void shake_hands() {
    if (is_costed_) processor_.shake_hands();
  }
  [[nodiscard]] const Processor& processor() const { return processor_; }
  [[nodiscard]] bool runs_at(TrueTime at) const { return running_ && at >= halted_until_; }
  [[nodiscard]] const OwnClock& clock() const { return clock_; }
  [[nodiscard]] std::uint32_t life() const { return life_; }
  [[nodiscard]] Duration control_silence() const { return now() - control_heard_at_; }
  [[nodiscard]] const Setting& setting() const { return setting_; }
  [[nodiscard]] TrueTime now() const { return stamp_.now(); }
  [[nodiscard]] Instant own_now() const { return clock_.read(now()); }
  [[nodiscard]] TrueTime when(Instant deadline) const { return clock_.when(deadline, now()); }

 private:
  std::unique_ptr<Recorder> open_log();
  void end_life(std::unique_ptr<Recorder> next_log);
  void begin_life();
  void step();
  void receive(Packet&& packet);

  const Setting& setting_;
  Party self_;
  ServerLink link_;
  std::optional<Machine::Stalls> stalls_;
  StampClock stamp_;
  OwnClock clock_;
  BulletinDisk disk_;
  std::shared_ptr<const Bulletin> bulletin_ = setting_.first_bulletin;
  bool has_new_bulletin_ = false;
  TrueTime control_heard_at_{};
  std::unique_ptr<Recorder> log_;
  std::unique_ptr<Recorder> log_after_drain_;  // while it drains
  Backlog backlog_;
  Processor processor_;
  bool is_costed_ = false;  // this step
  bool running_ = false;
  std::uint32_t life_ = 0;
  TrueTime halted_until_{};
  TrueTime due_{};
  ServerTraffic traffic_;
};

}  // namespace holdfast::inline lab::sim
