#pragma once

#include <functional>
#include <memory>

#include "control/bulletin/bulletin.h"
#include "lab/world/path_faults.h"

// The world around the control service, in a scenario that names its lectures.
namespace holdfast::inline lab {

// Each encoder has a host to itself, with no room for another.
constexpr HostId agent_of(Party encoder) {
  return {HostKind::kAgent, encoder.index + 1};
}

// Where a driver has the servers.
struct CampusAddresses {
  std::function<Address(Party)> of_server = [](Party /*server*/) { return Address{}; };
  std::function<std::string(RelayId)> of_door = [](RelayId /*relay*/) { return std::string(); };
};

// What control has steered by the time that the run starts, which is `start` after 1970. Every lecture is
// open, whether or not its class would fit. A scenario has no pool, so each keeps the encoders that it names.
Bulletin first_bulletin(const World& world, Duration start, const CampusAddresses& addresses = {});

// With several lectures, one more stream. It has no encoder, and only lets a swarm find every relay.
inline constexpr const char* kFrontDoorStream = "trial.front-door";
void add_front_door(const World& world, Bulletin& bulletin);

// A host's copy of the bulletin, through the run.
class BulletinDisk {
 public:
  void store(TrueTime now, std::shared_ptr<const Bulletin> bulletin) { copies_[now] = std::move(bulletin); }
  // Takes every fault of its host.
  void apply(const Fault& fault);
  // Of revision 0 if it has none.
  [[nodiscard]] const std::shared_ptr<const Bulletin>& read() const { return copies_.rbegin()->second; }

 private:
  std::map<TrueTime, std::shared_ptr<const Bulletin>> copies_{{-1s, std::make_shared<Bulletin>()}};
};

// The ways between control and the other servers.
class ControlPaths {
 public:
  explicit ControlPaths(const World& world) : world_(world) {}

  // Takes every fault of a server.
  void apply(const Fault& fault);
  // Whether a call that `host` makes now, over TCP, would get there and back.
  bool connects(TrueTime now, Party host);

 private:
  const World& world_;
  std::map<Party, PathFaults> faults_;
};

}  // namespace holdfast::inline lab
