#pragma once

#include "control/steering/host_roll.h"
#include "lab/sim/server_station.h"

namespace holdfast::inline lab::sim {

// The control service's own roll and steering, without its database and its HTTP. It runs between the
// network's windows, since a call takes next to no time beside the half second between two.
class ControlService {
 public:
  ControlService(const Setting& setting, Network& network);

  void enlist(ServerStation& host);
  // Takes every fault of a server.
  void apply(const Fault& fault);
  [[nodiscard]] TrueTime next_due() const { return due_; }
  void run(TrueTime now);

 private:
  struct Caller {
    ServerStation* host = nullptr;
    TrueTime calls_at{};
  };

  [[nodiscard]] const Bulletin& bulletin() const { return *database_.read(); }
  // Whether it had a newer bulletin for the host.
  bool answer(TrueTime now, ServerStation& host, HostReport report);
  void turn(TrueTime now);

  const World& world_;
  Network& network_;
  ControlPaths paths_;
  std::vector<Caller> callers_;
  BulletinDisk database_;
  OwnClock clock_;
  std::optional<HostRoll> roll_;  // while it runs
  TrueTime halted_until_{};
  TrueTime turns_at_{};
  TrueTime due_{};
};

}  // namespace holdfast::inline lab::sim
