#pragma once

#include <optional>

#include "core/base/time.h"

// How a viewer that is behind, or has no picture, is brought to the live edge.
namespace holdfast::inline core {

// All that the choice depends on.
struct RecoveryCase {
  struct Key {
    Duration age{};  // of its picture
    double bytes = 0;
  };

  // The viewer's link.
  Duration round_trip{};
  double bytes_per_second = 0;

  // The stream.
  Duration spine_period{};
  double spine_bytes = 0;  // of a usual spine frame
  Key cached_key;
  Duration key_wait{};  // until the encoder can have made the next

  // The age of the first spine frame that the viewer lacks. Empty if it holds none from which to replay.
  std::optional<Duration> behind{};
  bool may_use_anchor = true;
  bool may_use_cached_key = true;
  bool may_use_next_key = true;
  bool needs_key = false;  // to be a member, whatever the remedy
};

// In the order of their cost: a key costs the viewer's link, and the next key the servers too.
enum class Remedy : std::uint8_t { kReplay, kAnchor, kCachedKey, kNextKey };

// The time that replay takes for each second of the stream. At 1 or more it never catches up.
double replay_load(const RecoveryCase& known);

// Of a key, until the relay has heard that it arrived.
Duration sending_time(const RecoveryCase& known);

// Empty if the remedy is not to be had.
std::optional<Duration> time_to_live(const RecoveryCase& known, Remedy remedy);

// The cheapest remedy that is quick enough. If none is, a dearer one must be much quicker to be chosen.
Remedy choose_remedy(const RecoveryCase& known);

}  // namespace holdfast::inline core
