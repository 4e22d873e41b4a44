#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/time.h"

namespace holdfast::inline core {

// When relays fail, all their viewers need a key for their membership at the same moment, and often through
// the same few links. No picture waits for such a key, so it takes only the room that shows.
// journal/overload.md and journal/keys-of-a-crowd.md have the runs.
class KeyPace {
 public:
  static constexpr int kLargeCrowd = 16;

  // The keys that one relay has begun at about the same time.
  struct Crowd {
    [[nodiscard]] bool is_large() const { return keys >= kLargeCrowd; }
    [[nodiscard]] bool is_under_way(Instant now) const { return is_large() && now < paced_at + kNewKeyAfter; }

    int keys = 0;
    Instant grew_at = kLongAgo;
    Instant paced_at = kLongAgo;
    Duration queue{};  // that they have lately met, on average
  };

  struct Key {
    Duration queue{};                  // on its way to the viewer
    double frames_share = 0;           // what the viewer's frames take of the usual rate
    bool was_begun_elsewhere = false;  // so it is due that much sooner
  };

  // Of the usual rate.
  double share(Instant now, const Key& key, Crowd& crowd) {
    if (now - at_ > kNewKeyAfter) begin(now, key, crowd);
    crowd.paced_at = now;
    // A radio's jitter delays one viewer, and an uplink's queue them all.
    crowd.queue += (std::clamp<Duration>(key.queue, {}, 5 * kAimedQueue) - crowd.queue) / crowd.keys;
    const Duration queue = std::clamp<Duration>(key.queue, {}, 2 * crowd.queue);
    const double seconds = to_seconds(now - std::exchange(at_, now));
    return crowd.is_large() ? among_many(now, seconds, queue, key.frames_share)
                            : among_few(now, seconds, queue, crowd.keys);
  }

 private:
  void begin(Instant now, const Key& key, Crowd& crowd) {
    spent_ = key.was_begun_elsewhere && at_ == kLongAgo ? kSpentElsewhere : Duration{};
    at_ = began_at_ = now;
    share_ = kFirstShare;
    const Instant lasted_until = crowd.is_large() ? crowd.paced_at : crowd.grew_at;
    crowd.keys = now - lasted_until > kNewKeyAfter ? 1 : crowd.keys + 1;
    crowd.grew_at = now;
  }

  // It starts slowly, and pushes once the membership is nearly due.
  double among_few(Instant now, double seconds, Duration queue, int keys) {
    // A few keys fill no uplink, so what holds them back is more likely a radio's jitter.
    const Duration doubling_of_least =
        kDoublingOfLeast * (queue > kLongestJitter ? kFullCrowd : std::min(keys, kFullCrowd)) / kFullCrowd;
    const double room = 1 - std::pow(to_seconds(queue) / to_seconds(kAimedQueue), 2);
    const double grown = share_ * std::exp2(room * seconds / to_seconds(kDoubling));
    // The quicker rise of a few keys is in time from any start.
    const Duration age = now - began_at_ + (doubling_of_least == kDoublingOfLeast ? spent_ : Duration{});
    return share_ = std::min(std::max(grown, least_share(age, doubling_of_least)), 1.0);
  }

  // Those who share a link all see its queue, and are sent their frames together. So their keys all stop
  // while frames fill it, and go on as it drains, whoever shares it and whichever relays feed them. The link
  // carries each one's frames, so about as much again cannot flood it in the time that a queue takes to show.
  double among_many(Instant now, double seconds, Duration queue, double frames_share) {
    const double growth = queue < kNoQueue ? 1 : -kIdlePart;
    const double grown = share_ * std::exp2(growth * seconds / to_seconds(kDoublingAmongMany));
    share_ = std::min(std::max(grown, kSafeToFrames * frames_share), kMostShare);
    const double room = std::clamp(2 * (1 - to_seconds(queue) / to_seconds(kStoppingQueue)), 0.0, 1.0);
    return std::max(share_ * room, std::min(least_share(now - began_at_, kDoublingOfLeast), kTrickle));
  }

  static double least_share(Duration age, Duration doubling) {
    return kLeastShare * std::exp2(to_seconds(age) / to_seconds(doubling));
  }

  static constexpr double kFirstShare = 1.0 / 32;
  static constexpr double kLeastShare = 1.0 / 2048;
  static constexpr Duration kDoubling = 80ms;
  static constexpr Duration kDoublingOfLeast = 400ms;
  static constexpr int kFullCrowd = 5;
  static constexpr Duration kAimedQueue = 20ms;
  static constexpr Duration kLongestJitter = 70ms;
  static constexpr Duration kNewKeyAfter = 1s;
  // A viewer keeps its seat at the relay that sends its key, until that has stood still for so long.
  static constexpr Duration kSpentElsewhere = 1500ms;

  static constexpr Duration kDoublingAmongMany = 200ms;
  static constexpr Duration kNoQueue = 6ms;
  static constexpr Duration kStoppingQueue = 30ms;
  // The pace settles where the link is idle for this part of the time.
  static constexpr double kIdlePart = 0.05;
  static constexpr double kSafeToFrames = 1.5;
  // The last few keys of a line should still fill their relay's link.
  static constexpr double kMostShare = 2;
  // Through a link that frames alone keep full.
  static constexpr double kTrickle = 0.01;

  Instant began_at_ = kLongAgo;
  Duration spent_{};  // before that, at another relay
  Instant at_ = kLongAgo;
  double share_ = kFirstShare;
};

}  // namespace holdfast::inline core
