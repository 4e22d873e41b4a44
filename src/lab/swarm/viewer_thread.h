#pragma once

#include <map>

#include "lab/swarm/lateness.h"
#include "lab/swarm/simulated_viewer.h"

namespace holdfast::inline lab {

// One thread and its viewers. It works in ticks, so that one wake-up serves many packets.
class ViewerThread {
 public:
  // `standings` is indexed as World::viewers(). A group's viewers must all be given to one worker.
  ViewerThread(SwarmCommons& swarm, ViewerTime time, std::vector<std::uint32_t> viewers, RecordStore* store,
               std::span<std::atomic<Standing>> standings);
  ~ViewerThread() { stop(); }

  void await_ready() { ready_.wait(false); }
  // The swarm's clock may be set until this is called.
  void start() {
    started_ = true;
    started_.notify_one();
  }

  // Any thread may call these.
  void apply(const Fault& fault);
  void promise_calm(TrueTime until);
  [[nodiscard]] Lateness lateness() const;
  [[nodiscard]] std::uint64_t overflowed_batches() const { return overflowed_batches_; }
  [[nodiscard]] bool is_modelled() const { return commons_.is_modelled(); }
  // Throws what ended the thread, if anything has.
  void check() const;

  void stop();
  // After stop().
  void note_bytes() const;
  void close_connections();
  // False once no packet is under way.
  bool drain();

 private:
  Instant turn();
  void note_lateness(TrueTime now);
  void find_due(std::span<const TrueTime> wake_at, TrueTime now);
  void run_in_real_time(TrueTime now);
  void run_in_modelled_time();
  void catch_up(std::span<const TrueTime> wake_at, TrueTime until);
  void run_ahead();
  void post(std::function<void()> work);
  void apply_faults();
  void wait_for_tick(TrueTime began);

  ThreadCommons commons_;
  Duration tick_;
  std::map<std::uint32_t, std::unique_ptr<Recorder>> logs_;  // by lecture
  std::map<std::uint32_t, SharedLink> groups_;
  std::vector<TrueTime> wake_at_;
  std::deque<SimulatedViewer> viewers_;  // those in groups first
  std::size_t in_groups_ = 0;
  TrueTime groups_reached_{};
  std::vector<Fault> faults_;  // to apply
  TrueTime calm_until_{};
  TrueTime next_calm_until_{};  // once those are applied
  std::map<std::uint32_t, SimulatedViewer*> by_index_;
  std::vector<std::pair<TrueTime, std::size_t>> due_;
  TrueTime expected_ = kForever;  // when the next turn should begin

  mutable std::mutex mutex_;
  Lateness lateness_;
  std::exception_ptr failure_;
  std::atomic<std::uint64_t> overflowed_batches_ = 0;
  std::atomic<bool> ready_ = false;
  std::atomic<bool> started_ = false;
  std::thread thread_;
};

}  // namespace holdfast::inline lab
