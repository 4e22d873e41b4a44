#pragma once

#include <optional>

#include "core/viewer/viewer.h"
#include "lab/lab_viewer/dial_throttle.h"
#include "lab/lab_viewer/speaker.h"
#include "lab/world/own_clock.h"

namespace holdfast::inline lab {

// One viewer of a scenario through all its lives: the production core, and all that befalls it apart from its
// link. The simulator and the swarm each derive from it, and add connections.
// Unless it is halted, a step is: begin_step(), any inputs, then end_step().
class LabViewer : public ViewerHost {
 public:
  LabViewer(const World& world, const ViewerPlan& plan, Recorder& recorder);

  // Takes every fault whose target is this viewer. A step is then due.
  void apply(const Fault& fault);
  // Before this time it runs no code.
  [[nodiscard]] TrueTime halted_until() const { return halted_until_; }

  void begin_step(TrueTime now);
  void on_opened(ConnectionId connection);
  void on_message(ConnectionId connection, ByteView message);
  void on_closed(ConnectionId connection);
  // Returns when the next step is due, if no input comes first.
  TrueTime end_step();
  // After that. Its steps before this time only show and play, and send nothing, if no input comes first.
  [[nodiscard]] TrueTime quiet_until() const;

  // Nothing before it joins, between its lives and after it leaves.
  [[nodiscard]] std::optional<ViewerStatus> status(TrueTime now) const;
  // As Viewer's.
  void prefetch_core(int depth) const {
    if (core_) core_->prefetch(depth);
    if (depth == 0) speaker_.prefetch();
  }

 protected:
  // Of the step.
  [[nodiscard]] TrueTime now() const { return now_; }

  // As ViewerHost's connect() and close(), once the browser lets the handshake start. The second may name a
  // connection that never came to that.
  virtual void dial(ConnectionId id, std::string_view contact, Carrier carrier) = 0;
  virtual void hang_up(ConnectionId id) = 0;
  // What the join endpoint would give it now.
  virtual std::vector<std::string> contacts() = 0;
  [[nodiscard]] virtual std::string stream_name() const { return ViewerConfig().stream; }
  [[nodiscard]] virtual bool has_websocket() const { return true; }
  virtual void on_born(ViewerId id) = 0;
  // Its connections end without a word.
  virtual void on_vanished() = 0;
  virtual void on_new_address() = 0;
  virtual void on_forum_message(ByteView /*message*/) {}

 private:
  void connect(ConnectionId id, std::string_view contact, Carrier carrier) final;
  void close(ConnectionId id) final;
  bool decoder_ready() final { return now_ >= decoder_free_at_; }
  void decode(const DecodeOrder& order) final;
  void play(const SoundOrder& order) final;

  void follow_plan();
  void begin_life();
  void vanish();

  const World& world_;
  const ViewerPlan& plan_;
  Recorder& recorder_;
  OwnClock clock_;
  Speaker speaker_{recorder_};
  std::optional<Viewer> core_;
  // All that a page keeps through a reload.
  SeatPass kept_pass_;
  std::string kept_contact_;
  DialThrottle throttle_{Random(0)};
  std::vector<ConnectionId> refused_dials_;
  std::uint32_t lives_ = 0;
  TrueTime now_{};
  TrueTime born_at_;   // of its next life
  TrueTime plan_due_;  // when follow_plan() next has work
  TrueTime core_due_ = kForever;
  TrueTime rejoin_at_ = kForever;
  TrueTime halted_until_{};
  TrueTime hidden_until_{};
  TrueTime decoder_free_at_{};
  bool had_input_ = false;
  bool hidden_ = false;
  bool decoder_lost_ = false;
};

}  // namespace holdfast::inline lab
