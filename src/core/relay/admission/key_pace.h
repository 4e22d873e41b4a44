#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/time.h"

namespace holdfast::inline core {

// When relays fail, all their viewers need a key for their membership at the same moment, and often through
// the same few links. No picture waits for such a key. So it starts slowly, and takes only the room that
// shows, until the membership is nearly due. journal/overload.md has the runs.
class KeyPace {
 public:
  // The keys that one relay has begun at about the same time.
  struct Crowd {
    [[nodiscard]] bool is_large() const { return keys >= kLargeCrowd; }

    int keys = 0;
    Instant grew_at = kLongAgo;
    Instant paced_at = kLongAgo;
    Duration queue{};  // that they have lately met, on average
  };

  // Of the usual rate. A key that `was_begun_elsewhere` is due that much sooner.
  double share(Instant now, Duration own_queue, Crowd& crowd, bool was_begun_elsewhere) {
    if (now - at_ > kNewKeyAfter) {
      spent_ = was_begun_elsewhere && at_ == kLongAgo ? kSpentElsewhere : Duration{};
      at_ = began_at_ = now;
      share_ = kFirstShare;
      const Instant lasted_until = crowd.is_large() ? crowd.paced_at : crowd.grew_at;
      crowd.keys = now - lasted_until > kNewKeyAfter ? 1 : crowd.keys + 1;
      crowd.grew_at = now;
    }
    crowd.paced_at = now;
    // A radio's jitter delays one viewer, and an uplink's queue them all.
    crowd.queue += (std::clamp<Duration>(own_queue, {}, 5 * kAimedQueue) - crowd.queue) / crowd.keys;
    const Duration queue = std::clamp<Duration>(own_queue, {}, 2 * crowd.queue);
    // A few keys fill no uplink, so what holds them back is more likely a radio's jitter.
    const Duration doubling_of_least =
        kDoublingOfLeast * (queue > kLongestJitter ? kFullCrowd : std::min(crowd.keys, kFullCrowd)) /
        kFullCrowd;
    const double room =
        1 - std::pow(to_seconds(queue) / to_seconds(crowd.is_large() ? kAimedQueueOfMany : kAimedQueue), 2);
    const double grown =
        share_ * std::exp2(room * to_seconds(now - std::exchange(at_, now)) / to_seconds(kDoubling));
    // The quicker rise of a few keys is in time from any start.
    const Duration age = now - began_at_ + (doubling_of_least == kDoublingOfLeast ? spent_ : Duration{});
    const double least = kLeastShare * std::exp2(to_seconds(age) / to_seconds(doubling_of_least));
    return share_ = std::min(std::max(grown, std::min(least, kMostPushed / crowd.keys)), 1.0);
  }

 private:
  static constexpr double kFirstShare = 1.0 / 32;
  static constexpr double kLeastShare = 1.0 / 2048;
  static constexpr Duration kDoubling = 80ms;
  static constexpr Duration kDoublingOfLeast = 400ms;
  static constexpr int kFullCrowd = 5;
  static constexpr int kLargeCrowd = 16;
  static constexpr Duration kAimedQueue = 20ms;
  // Their own frames come in bursts, which queue too.
  static constexpr Duration kAimedQueueOfMany = 24ms;
  // Whatever the queue, a crowd comes to push as much as this many keys, and no more.
  static constexpr double kMostPushed = 24;
  static constexpr Duration kLongestJitter = 70ms;
  static constexpr Duration kNewKeyAfter = 1s;
  // A viewer keeps its seat at the relay that sends its key, until that has stood still for so long.
  static constexpr Duration kSpentElsewhere = 1500ms;

  Instant began_at_ = kLongAgo;
  Duration spent_{};  // before that, at another relay
  Instant at_ = kLongAgo;
  double share_ = kFirstShare;
};

}  // namespace holdfast::inline core
