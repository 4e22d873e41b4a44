#pragma once

#include <atomic>

#include "lab/lab_viewer/lab_viewer.h"
#include "lab/swarm/connection.h"
#include "service/records/record_store.h"

namespace holdfast::inline lab {

// How a viewer fares, for other threads to read.
enum class Standing : std::uint8_t { kAbsent, kUnseated, kRefused, kSeated, kWatching };

// A lab viewer with real connections.
class SimulatedViewer final : LabViewer {
 public:
  struct Outputs {
    Recorder& recorder;
    RecordStore* store;  // may be null
    std::atomic<Standing>& standing;
    TrueTime& wake_at;
  };

  SimulatedViewer(ThreadCommons& thread, const ViewerPlan& plan, SharedLink* shared_link, Outputs outputs);

  // Each reads only what the one before it has fetched.
  void prefetch_own() const { __builtin_prefetch(&connections_); }
  void prefetch_connections() const;
  void prefetch(TrueTime now) const;
  // Before run_ahead(), for each depth up to this one.
  static constexpr int kDeepestPrefetch = 2;
  void prefetch_all(int depth) const;
  // In real time: does all that is due, and sets `wake_at`.
  void run(TrueTime now);
  // In modelled time: takes each step up to `now` at its own time, and sets `wake_at`.
  void catch_up(TrueTime now);
  // The same, up to the arrival of the packets just read, while they are in the cache. A link keeps packets
  // in order, so no other can come first. No fault may come before `calm_until`.
  void run_ahead(TrueTime calm_until);
  // Takes every fault whose target is this viewer.
  void disrupt(const Fault& fault);
  void note_bytes() const;
  // Once the run is over. The core takes no part, so nothing more is recorded.
  void close_connections(TrueTime now);
  // Moves the last packets on. False once none is under way.
  bool drain(TrueTime now);

 private:
  struct Open {
    ConnectionId id{};
    std::unique_ptr<Connection> connection;
    TrueTime ends = kForever;  // set once the core has forgotten it
  };

  void dial(ConnectionId id, std::string_view contact, Carrier carrier) override;
  void send(ConnectionId id, ByteView message) override;
  void hang_up(ConnectionId id) override;
  std::vector<std::string> contacts() override;
  [[nodiscard]] std::string stream_name() const override {
    return device_.thread.swarm.directory.stream(device_.plan.lecture);
  }
  [[nodiscard]] bool has_websocket() const override { return device_.thread.swarm.directory.has_websocket(); }
  void on_born(ViewerId id) override;
  void on_vanished() override;
  void on_new_address() override;
  void on_forum_message(ByteView message) override;

  [[nodiscard]] TrueTime visit_due() const;
  void advance(TrueTime until, bool is_ahead);
  void use_sockets(TrueTime now);
  void take_turn(TrueTime now);
  TrueTime step(TrueTime now);
  TrueTime run_student(TrueTime now);
  void poll(Open& open, TrueTime now);
  Open* find(ConnectionId id);

  Device device_;
  Outputs outputs_;
  std::vector<Open> connections_;  // only end_step() adds any
  TrueTime step_due_{};
  TrueTime reached_ = -kForever;  // in modelled time
  std::vector<ConnectionId> failed_;
  TrueTime review_at_{};
  std::unique_ptr<Student> student_;  // if the swarm answers polls
};

}  // namespace holdfast::inline lab
