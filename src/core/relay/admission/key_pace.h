#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/time.h"

namespace holdfast::inline core {

// When a site's relays fail, all its viewers need a key for their membership at the same moment, and through
// the same few uplinks. No picture waits for such a key. So it starts slowly, and takes only the room that
// shows, until the membership is nearly due. journal/overload.md has the runs.
class KeyPace {
 public:
  // The keys that one relay has begun at about the same time.
  struct Crowd {
    int keys = 0;
    Instant grew_at = kLongAgo;
  };

  // Of the usual rate.
  double share(Instant now, Duration queue, Crowd& crowd) {
    if (now - at_ > kNewKeyAfter) {
      at_ = began_at_ = now;
      share_ = kFirstShare;
      crowd = {now - crowd.grew_at > kNewKeyAfter ? 1 : crowd.keys + 1, now};
    }
    // A few keys fill no uplink, so what holds them back is more likely a radio's jitter.
    const Duration doubling_of_least = kDoublingOfLeast * std::min(crowd.keys, kFullCrowd) / kFullCrowd;
    const double room = 1 - std::pow(to_seconds(queue) / to_seconds(kAimedQueue), 2);
    const double grown =
        share_ * std::exp2(room * to_seconds(now - std::exchange(at_, now)) / to_seconds(kDoubling));
    const double least = kLeastShare * std::exp2(to_seconds(now - began_at_) / to_seconds(doubling_of_least));
    return share_ = std::min(std::max(grown, least), 1.0);
  }

 private:
  static constexpr double kFirstShare = 1.0 / 32;
  static constexpr double kLeastShare = 1.0 / 2048;
  static constexpr Duration kDoubling = 80ms;
  static constexpr Duration kDoublingOfLeast = 400ms;
  static constexpr int kFullCrowd = 5;
  static constexpr Duration kAimedQueue = 20ms;
  static constexpr Duration kNewKeyAfter = 1s;

  Instant began_at_ = kLongAgo;
  Instant at_ = kLongAgo;
  double share_ = kFirstShare;
};

}  // namespace holdfast::inline core
