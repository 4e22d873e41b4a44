#pragma once

#include <functional>
#include <memory>

#include "core/base/time.h"

namespace holdfast::inline transport {

// Waits for readable descriptors, posted work and one deadline, to the microsecond. It belongs to the thread
// that runs it; only post(), wake() and stop() may be called from others.
class EventLoop {
 public:
  // Does what is due, and returns when to be called again if nothing happens first, or kNever.
  using Turn = std::function<Instant(Instant now)>;

  EventLoop();
  ~EventLoop();

  // Calls `on_readable` once a round for as long as there is something to read.
  void watch(int descriptor, std::function<void()> on_readable);
  // Call it before closing the descriptor. It is safe from any callback, the descriptor's own included.
  void unwatch(int descriptor);

  // Calls `turn` at once, and then after each round of callbacks and at its deadline, until stop().
  void run(const Turn& turn);

  // Keeps the starts of rounds this far apart, so that under load each has a batch to work on. Waking for
  // every packet costs more than the packet does. The first events after a lull are still handled at once.
  void set_round_spacing(Duration spacing);
  // Keeps them further apart than that, if `spacing` is longer, except as the next two ask.
  void stretch_rounds(Duration spacing);
  // Neither the next round is stretched, nor any that begins within `span` of this one.
  void keep_pace(Duration span);
  // For the same rounds, a deadline is kept to a millisecond, and input waits a quarter of its usual time.
  void hurry(Duration span);

  // Runs `work` on the loop's thread, in order, before the next turn. Returns false, and drops it, if 65,536
  // are waiting.
  bool post(std::function<void()> work);
  // Causes a turn.
  void wake();
  // Makes run() return, now or when it is next called. Safe in a signal handler.
  void stop();

  // All the time spent waiting so far. The rest was work, or waiting for a core.
  [[nodiscard]] Duration idle_time() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast::inline transport
