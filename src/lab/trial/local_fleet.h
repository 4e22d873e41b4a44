#pragma once

#include <functional>
#include <map>

#include "lab/trial/fleet_config.h"
#include "lab/trial/fleet_switch.h"
#include "lab/trial/local_campus.h"
#include "lab/trial/port_lock.h"
#include "lab/trial/process.h"
#include "lab/trial/stand_in_agent.h"
#include "lab/world/time_slices.h"
#include "service/records/record_store.h"
#include "transport/net/addresses.h"

namespace holdfast::inline lab {

struct FleetOptions {
  std::filesystem::path program = holdfast_program();
  std::filesystem::path records;  // the servers keep none if it is empty
  std::filesystem::path logs;     // a folder, for each server's stderr; if empty they share this process's
  // Added to the command lines. The encoders are told of no scenario or input but these.
  std::vector<std::string> encoder_arguments;
  std::vector<std::string> relay_arguments;
  std::uint32_t relay_threads = 1;       // where a site names none
  std::vector<std::string> environment;  // NAME=VALUE
};

// What a server has cost, over all its lives that have ended.
struct ServerUsage {
  double cpu_s = 0;
  std::uint64_t peak_memory_bytes = 0;
};

// A world's servers as processes on loopback, joined by a FleetSwitch and a fresh fleet secret.
// It belongs to one thread.
class LocalFleet {
 public:
  // Returns once every relay is attached, or is ready if there are several lectures. Throws
  // std::runtime_error, with the server's own complaint, if one does not come up.
  LocalFleet(const World& world, FleetOptions options);

  // HOST:PORT of each relay's page, in the order of World::relays(). A restart keeps it.
  [[nodiscard]] std::vector<std::string> relay_addresses() const;

  // Call it once the run has begun, if there are several lectures.
  void begin(const RunClock& clock);
  // Starts any fault on a server, except its part toward viewers, which is Swarm::apply()'s.
  void apply(const Fault& fault, const RunClock& clock);
  // SIGTERM: the server hands over its work and exits, and tend() starts it again.
  void restart_gently(Party party);
  // Begins and ends lectures, ends the kills and pauses whose time is up, and notices servers that have
  // ended. Call it often, and at the time that it returns.
  TrueTime tend(TrueTime now);
  // Whether the server runs now, and has been attached since it started.
  [[nodiscard]] bool is_up(Party server) const { return servers_.at(server).up; }
  // Whether it is up and not paused.
  [[nodiscard]] bool is_running(Party server) const {
    return is_up(server) && !servers_.at(server).paused_until;
  }
  [[nodiscard]] Address admin_address(Party server) const {
    return loopback_address(servers_.at(server).admin_port.port());
  }
  // `encoder`, `encoder-1`, `encoder-2`, `relay-N` or `control`. With several lectures, an encoder's begins
  // with its lecture's.
  [[nodiscard]] std::string name_of(Party server) const;

  // One line for each server that ended unasked. It stays down.
  [[nodiscard]] const std::vector<std::string>& crashes() const { return crashes_; }
  [[nodiscard]] std::uint64_t bytes_between_servers() const { return switch_.sent_bytes(); }
  // Kills every server.
  std::map<Party, ServerUsage> stop();

 private:
  struct Server {
    PortLock fleet_port;
    PortLock viewer_port;
    PortLock admin_port;
    std::optional<StandInAgent> agent;
    std::unique_ptr<Process> process;
    bool up = false;
    bool draining = false;
    bool killed = false;
    TrueTime dead_until = kForever;  // kForever too while it is alive
    std::optional<TrueTime> paused_until;
    TimeSlices slices;
    bool is_stopped = false;
    int drift_ppm = 0;
    TrueTime drift_until = kForever;
    Duration step{};
    ServerUsage usage;
  };

  static std::map<Party, Server> plan(const World& world);
  [[nodiscard]] std::map<Party, Address> fleet_addresses() const;
  [[nodiscard]] std::vector<Address> encoders_of(std::uint32_t lecture) const;
  [[nodiscard]] ListedRelay listed(RelayId relay) const;
  [[nodiscard]] FleetConfig write_config() const;
  [[nodiscard]] CampusAddresses campus_addresses() const;
  void start(Party party);
  [[nodiscard]] std::vector<std::string> relay_arguments(Party party) const;
  [[nodiscard]] std::vector<std::string> encoder_arguments(Party party) const;
  void give_agent(Party encoder, Launch& launch);
  void tend_campus(TrueTime now);
  void await(Party party, Instant deadline);
  void read_news(Party party, Duration timeout);
  // Stops it or lets it go on. Returns when that may change.
  static TrueTime give_time(Server& server, TrueTime now);
  void bury(Server& server, const Ending& ending);
  [[nodiscard]] std::string obituary(Party party, const std::string& what) const;

  const World& world_;
  FleetOptions options_;
  std::string secret_;
  TrueTime screen_started_ = WallClock().now();
  std::map<Party, Server> servers_;
  FleetSwitch switch_;
  FleetConfig config_ = write_config();
  std::optional<LocalCampus> campus_;  // with several lectures
  std::vector<std::string> crashes_;
};

}  // namespace holdfast::inline lab
