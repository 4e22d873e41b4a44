#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "core/relay/relay.h"

namespace holdfast::inline core {

// Keeps a tab with its worker. Each of the tab's connections holds it.
struct Berth {
  WorkerIndex worker = 0;
  std::atomic<bool> is_given_up = false;  // once it has no connection, it may go to any worker
};
using SharedBerth = std::shared_ptr<Berth>;

// Chooses the worker for each connection. All those of one tab go to one section, which must see them all.
// It keeps few workers awake, since a round costs much the same for ten viewers as for a hundred.
// Any thread may use it, and none does for a packet.
class Dispatcher {
 public:
  explicit Dispatcher(WorkerIndex workers) : workers_(workers) {}

  // `nearest` has the connection now, and keeps it if it is as good as any. Null means the first worker.
  [[nodiscard]] SharedBerth place(LectureId lecture, TabKey tab, WorkerIndex nearest);
  [[nodiscard]] WorkerIndex workers() const { return static_cast<WorkerIndex>(workers_.size()); }
  // The workers below this number are given new tabs.
  [[nodiscard]] WorkerIndex awake() const { return awake_; }

  // From the host.
  void set_carried(LectureId lecture, bool is_carried);
  void set_capacity(WorkerIndex worker, std::uint32_t seats);
  void count_seats(WorkerIndex worker, int change);
  [[nodiscard]] std::size_t seated(WorkerIndex worker) const;
  [[nodiscard]] bool has_better_worker(WorkerIndex worker, bool for_watcher) const;
  // About once a second.
  void sweep(Instant now);

 private:
  struct Tab {
    SharedBerth berth;
    Instant unused_since = kNever;
  };
  struct Worker {
    double capacity = UINT32_MAX;
    double seated = 0;
    double tabs = 0;

    // The share of its capacity that it would use if another relay died.
    [[nodiscard]] double prospect() const;
    [[nodiscard]] bool has_room() const;
  };

  struct Class {
    std::size_t tabs = 0;
    std::optional<WorkerIndex> home;  // while it is small
  };

  [[nodiscard]] WorkerIndex choose_for(Class& students, WorkerIndex nearest);
  [[nodiscard]] WorkerIndex choose(WorkerIndex nearest);

  mutable std::mutex mutex_;
  std::vector<Worker> workers_;
  std::atomic<WorkerIndex> awake_ = 1;
  std::map<LectureId, Class> carried_;
  std::map<std::pair<LectureId, TabKey>, Tab> tabs_;  // trees, because clients choose the keys
};

}  // namespace holdfast::inline core
