#pragma once

#include <optional>

#include "sim/network.h"
#include "sim/own_clock.h"
#include "sim/setting.h"
#include "viewer/viewer.h"

namespace holdfast::sim {

// The log that the viewers of one shard share.
struct ViewerLog {
  StampClock stamp;
  std::unique_ptr<Recorder> recorder;
};

// One viewer of the scenario, through all its lives: its link, its connections and its core.
class ViewerNode final : ViewerHost {
 public:
  ViewerNode(const Setting& setting, std::uint32_t index, Station& station, ViewerLog& log);
  ~ViewerNode() override;

  // The packet reaches its downlink at `packet.at`.
  void receive(Packet&& packet);
  void run(TrueTime horizon);
  [[nodiscard]] TrueTime next_due() const { return std::min(arrived_.next(), due_); }
  void apply(const Fault& fault);
  [[nodiscard]] bool admitted(TrueTime now) const { return core_ && core_->status(clock_.read(now)).seated; }
  [[nodiscard]] const std::vector<LifeNote>& lives() const { return lives_; }

 private:
  class Connection;

  void connect(ConnectionId id, std::string_view contact, Carrier carrier) override;
  void send(ConnectionId id, ByteView message) override;
  void close(ConnectionId id) override;
  bool decoder_ready() override { return now_ >= decoder_free_at_; }
  void decode(const DecodeOrder& order) override;
  void play(ByteView /*opus*/, Instant /*play_at*/) override {}

  void step();
  void follow_plan();
  void begin_life();
  void vanish();
  void handle(const Packet& packet);
  void poll();
  Connection* find(ConnectionId id);
  [[nodiscard]] Instant own_now() const { return clock_.read(now_); }

  const Setting& setting_;
  const ViewerPlan& plan_;
  Station& station_;
  ViewerLog& log_;
  TrueTime now_{};
  TrueTime due_;
  TrueTime plan_due_;  // when follow_plan() next has work
  TrueTime halted_until_{};
  TrueTime hidden_until_{};
  TrueTime decoder_free_at_{};
  TrueTime core_due_ = kForever;
  bool had_input_ = false;
  bool hidden_ = false;
  bool decoder_lost_ = false;
  std::uint16_t address_ = 0;
  std::uint64_t arrivals_ = 0;
  OwnClock clock_;
  PacketQueue arrived_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::optional<Viewer> core_;
  ViewerLink link_;
  Backlog backlog_;
  TrueTime born_at_;
  std::uint32_t connections_made_ = 0;
  std::vector<LifeNote> lives_;
};

}  // namespace holdfast::sim
