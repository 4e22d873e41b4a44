#pragma once

#include <map>

#include "lab/swarm/lateness.h"
#include "lab/swarm/simulated_viewer.h"

namespace holdfast::inline lab {

// One thread and its viewers. It works in ticks, so that one wake-up serves many packets.
class ViewerThread {
 public:
  // `standings` is indexed as World::viewers(). A group's viewers must all be given to one worker.
  ViewerThread(SwarmCommons& swarm, const std::vector<std::uint32_t>& viewers, RecordStore* store,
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
  [[nodiscard]] Lateness lateness() const;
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
  void run_due_viewers(TrueTime now);
  void wait_for_tick(TrueTime began);

  ThreadCommons commons_;
  WallClock wall_;
  std::map<std::uint32_t, std::unique_ptr<Recorder>> logs_;  // by lecture
  std::map<std::uint32_t, SharedLink> groups_;
  std::vector<TrueTime> wake_at_;
  std::deque<SimulatedViewer> viewers_;
  std::map<std::uint32_t, SimulatedViewer*> by_index_;
  std::vector<std::pair<TrueTime, std::size_t>> due_;
  TrueTime expected_ = kForever;  // when the next turn should begin

  mutable std::mutex mutex_;
  Lateness lateness_;
  std::exception_ptr failure_;
  std::atomic<bool> ready_ = false;
  std::atomic<bool> started_ = false;
  std::thread thread_;
};

}  // namespace holdfast::inline lab
