#pragma once

#include "lab/lab_viewer/lab_viewer.h"
#include "lab/sim/network.h"
#include "lab/sim/setting.h"

namespace holdfast::inline lab::sim {

// The log that the viewers of one lecture in one shard share.
struct ViewerLog {
  StampClock stamp;
  std::unique_ptr<Recorder> recorder;
};

// A viewer with its link and its connections.
class ViewerNode final : LabViewer {
 public:
  ViewerNode(const Setting& setting, std::uint32_t index, Station& station, ViewerLog& log);
  ~ViewerNode() override;

  // The packet reaches its downlink at `packet.at`.
  void receive(Packet&& packet);
  void run(TrueTime horizon);
  void prefetch() const;
  [[nodiscard]] TrueTime next_due() const { return std::min({arrived_.next(), leaving_.next(), due_}); }
  void suffer(const Fault& fault);
  [[nodiscard]] bool admitted(TrueTime at) const { return status(at).value_or(ViewerStatus{}).seated; }
  [[nodiscard]] const std::vector<LifeNote>& lives() const { return lives_; }

 private:
  class Connection;

  void dial(ConnectionId id, std::string_view contact, Carrier carrier) override;
  void send(ConnectionId id, ByteView message) override;
  void hang_up(ConnectionId id) override;
  std::vector<std::string> contacts() override;
  [[nodiscard]] std::string stream_name() const override {
    return setting_.world.lectures()[plan_.lecture].name;
  }
  void on_born(ViewerId id) override { lives_.push_back({plan_.index, id, now()}); }
  void on_vanished() override;
  void on_new_address() override { ++address_; }

  void step(TrueTime at);
  void send_up(Packet&& packet);
  std::optional<Packet> take_from_link(PacketQueue& queue, Direction way);
  void handle(const Packet& packet);
  Connection* find(ConnectionId id);

  const Setting& setting_;
  const ViewerPlan& plan_;
  Station& station_;
  ViewerLog& log_;
  TrueTime due_;
  std::uint16_t address_ = 0;
  std::uint32_t connections_made_ = 0;
  std::uint64_t arrivals_ = 0;
  PacketQueue arrived_;
  PacketQueue leaving_;  // those in the uplink that a fault may yet catch
  std::vector<std::unique_ptr<Connection>> connections_;
  Backlog backlog_;
  ViewerLink link_;
  std::vector<LifeNote> lives_;
};

}  // namespace holdfast::inline lab::sim
