#pragma once

#include <thread>

#include "media/av1/av1_source.h"
#include "transport/net/clock.h"

namespace holdfast {

template <typename Poll>
auto wait_for(Poll poll) {
  for (;; std::this_thread::sleep_for(1ms)) {
    if (auto result = poll()) return result;
  }
}

// An encoder's source, with calls that wait for it.
struct Station : Av1Source {
  Station() : Av1Source(8, [] {}) {}

  Capture capture(const SharedPicture& picture) {
    const Instant shown = monotonic_now();
    show(picture, shown);
    // The first capture since then may have been under way already, with the picture before.
    Capture taken;
    for (int since = 0; since < 2; since += taken.at >= shown ? 1 : 0) {
      taken = *wait_for([&] { return take_capture(monotonic_now()); });
    }
    return taken;
  }

  Encoded result() {
    return *wait_for([&] { return take_encoded(monotonic_now()); });
  }

  Following see(FrameKind kind, ByteView payload) {
    follow(monotonic_now(), {kind, payload});
    wait_for([&] { return following(monotonic_now()) != Following::kBusy; });
    return following(monotonic_now());
  }
};

}  // namespace holdfast
