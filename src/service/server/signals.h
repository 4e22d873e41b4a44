#pragma once

#include <csignal>
#include <functional>

#include "transport/net/descriptor.h"
#include "transport/net/event_loop.h"

namespace holdfast::inline service {

// Turns signals into calls on a loop: SIGINT, SIGTERM, SIGHUP and the two of ServerClock.
// Make it before any thread, so that every thread has them blocked.
class Signals {
 public:
  // `value` is what sigqueue() sent.
  using Handler = std::function<void(int signal, int value)>;

  Signals(EventLoop& loop, Handler handler);
  ~Signals();

 private:
  EventLoop& loop_;
  Descriptor descriptor_;
};

}  // namespace holdfast::inline service
