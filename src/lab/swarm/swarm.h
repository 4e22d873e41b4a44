#pragma once

#include <filesystem>
#include <memory>

#include "lab/swarm/directory.h"
#include "lab/swarm/lateness.h"
#include "lab/swarm/run_clock.h"
#include "lab/swarm/student.h"
#include "lab/swarm/viewer_time.h"
#include "lab/world/fault.h"
#include "service/records/record_store.h"

namespace holdfast::inline lab {

struct SwarmOptions {
  FleetAccess fleet;
  // Of `shares` swarms, on as many hosts, that divide the world's viewers. It counts from 0.
  std::uint32_t share = 0;
  std::uint32_t shares = 1;
  unsigned threads = 0;           // zero: as many as its viewers need
  std::optional<TrueTime> start;  // on the wall clock; by default, once every relay has answered
  bool shares_by_home = false;    // each takes the viewers of a run of relays, and not every N-th viewer
  // With that, so many of these relays' viewers are dealt to the shares of the other relays of their site.
  std::vector<std::uint32_t> scattered;
  std::uint32_t scattered_pct = 100;
  std::optional<ViewerTime> viewer_time;  // by default, usual_time()
  StudentOptions students;
};

struct SwarmStatus {
  std::uint32_t planned = 0;
  std::uint32_t present = 0;
  std::uint32_t seated = 0;
  std::uint32_t watching = 0;
  std::uint32_t refused = 0;
  unsigned threads = 0;
  std::uint32_t modelled = 0;  // of those planned
  // Of the worst thread of each kind.
  Lateness lateness;
  Lateness modelled_lateness;
  std::uint64_t overflowed_batches = 0;  // at the sockets of those in modelled time
};

// A world's viewers, joining and leaving on their plans, against a real fleet. It fires no event by itself.
// Any thread may call it.
class Swarm {
 public:
  // `store` may be null. Throws std::runtime_error if a relay does not answer, or the machine's limits are
  // too low for so many viewers.
  Swarm(const World& world, const SwarmOptions& options, RecordStore* store);
  ~Swarm();

  [[nodiscard]] const RunClock& clock() const;
  // Whether the viewer or group is in this share.
  [[nodiscard]] bool holds(Party party) const;
  // A guess, for a viewer of another share.
  [[nodiscard]] bool is_admitted(std::uint32_t viewer) const;
  // Of a fault on a relay, it produces the part between that relay and its viewers.
  void apply(const Fault& fault);
  // No further fault will begin before then, so viewers in modelled time may run ahead that far.
  void promise_calm(TrueTime until);
  // Throws if a thread has failed.
  [[nodiscard]] SwarmStatus status() const;
  // Stops the viewers where they stand, and notes the bytes that each was sent.
  void finish();
  // After finish(). Viewers that only fell silent would look like a class that has been cut off.
  void close_connections();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast::inline lab
