#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace holdfast::inline transport::quic {

// By then its client has sent it again, and again.
inline constexpr Duration kLongestWaitOfAHello = 2s;

// A thread takes turns between its handshakes and all its other work, of which it has just done `others`.
// Handshakes may start for this long. So they have all the time that is idle, and a sixth where none is,
// which a relay that is full can spare.
constexpr Duration turn_of_handshakes(Duration others) {
  return std::clamp<Duration>(others / 5, 500us, 5ms);
}

}  // namespace holdfast::inline transport::quic
