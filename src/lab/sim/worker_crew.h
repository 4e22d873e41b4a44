#pragma once

#include <deque>
#include <functional>

#include "core/host/host.h"
#include "core/host/worker.h"

namespace holdfast::inline lab::sim {

// A worker's thread stands still for this long, beyond its usual hiccups.
struct WorkerPause {
  WorkerIndex worker = 1;
  Instant from;
  Instant until;
};

// A simulated host's further threads. Mail takes a drawn time each way, and now and then a thread loses its
// core. No fault is noted for either, so the checker excuses nothing. Times are by the host's clock.
class WorkerCrew {
 public:
  WorkerCrew(Instant now, std::uint64_t seed, const HostConfig& config, Host& host, HostDriver& driver,
             const std::vector<WorkerPause>& pauses);
  ~WorkerCrew();

  [[nodiscard]] SharedBerth place(LectureId lecture, TabKey tab);
  // As the host's own, for a connection on any worker.
  void on_viewer_opened(Instant now, LectureId lecture, ConnectionId connection, Carrier carrier,
                        const SharedBerth& berth);
  void on_viewer_message(Instant now, ConnectionId connection, ByteView message);
  void on_viewer_closed(Instant now, ConnectionId connection);
  void send_to_worker(Instant now, WorkerIndex worker, ToWorker message);
  // The whole host's, of which each thread has an equal part.
  void set_cpu_budget(CpuBudget budget);
  // Runs the workers and the host.
  Instant poll(Instant now);

 private:
  class Thread;

  Host& host_;
  std::shared_ptr<Dispatcher> dispatcher_;
  Random random_;
  std::vector<std::unique_ptr<Thread>> threads_;  // from the second worker on
  boost::unordered_flat_map<ConnectionId, Thread*> owners_;
};

}  // namespace holdfast::inline lab::sim
