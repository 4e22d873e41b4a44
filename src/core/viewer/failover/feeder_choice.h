#pragma once

#include "core/viewer/failover/counter.h"
#include "core/viewer/failover/dialer.h"
#include "core/viewer/playout/playout.h"

namespace holdfast::inline core {

// Judges a viewer's seats: which have stalled, which is the feeder, and whether a better one is to be had.
class FeederChoice {
 public:
  // `turn`, from 0 to 1, is its place among the many who would all change their feeder at once.
  FeederChoice(const Playout& playout, LinkSet& set, Dialer& dialer, const Counter& counter, Alarm& alarm,
               double turn)
      : playout_(playout), set_(set), dialer_(dialer), counter_(counter), alarm_(alarm), turn_(turn) {}

  void on_wait_ack(Instant now, Link& link, const wire::WaitAck& ack, Duration ping);
  void on_frame(Instant now, Link& link, const FrameHeader& frame);

  void poll(Instant now);
  void ask_preferred(Instant now);
  void keep_best_carrier(Instant now);
  void give_up_seat(Instant now, Link& link);

  // It has been well and better than the feeder in each of its answers for a while.
  [[nodiscard]] static bool is_preferred(const Link& link);
  // It must show that for twice as long.
  static void put_off(Instant now, Link& link);
  bool is_stalled(Instant now, const Link& link);
  bool is_silent(Instant now, const Link& link);
  [[nodiscard]] bool has_picture_of(const Link& link) const;

 private:
  bool is_better(Instant now, const Link& link, const Link& feeder);
  bool is_worth_its_seat(Instant now, const Link& link);
  [[nodiscard]] bool has_turn(const Link& preferred) const;

  const Playout& playout_;
  LinkSet& set_;
  Dialer& dialer_;
  const Counter& counter_;
  Alarm& alarm_;
  double turn_;
  bool is_restless_ = false;       // the last two changes of feeder were close together
  Instant changed_at_ = kLongAgo;  // the feeder
};

}  // namespace holdfast::inline core
