#include "core/relay/delivery/recovery.h"

#include <algorithm>

#include "core/fleet/key_vote.h"

namespace holdfast::inline core {
namespace {

// An anchor costs every viewer bytes, and up to the promised round trip of 140 ms a member's replay is
// quicker than this.
constexpr Duration kQuickWithoutAnchor = 1s;
// A viewer is promised to be within 1 s of live 4 s after its first picture.
constexpr Duration kQuick = 3200ms;  // leaves room for the frames that it keeps in hand
constexpr double kMuchQuicker = 0.7;
// A link that cannot keep up is taken to gain very slowly, so that the remedy that starts nearest live wins.
constexpr double kHighestLoad = 0.95;

double gate_seconds(const RecoveryCase& known) {
  return 1.1 * to_seconds(known.round_trip);  // some steps need a resend
}

double step_seconds(const RecoveryCase& known) {
  return gate_seconds(known) + known.spine_bytes / known.bytes_per_second;
}

Duration replay_time(const RecoveryCase& known, Duration behind) {
  const double load = std::min(replay_load(known), kHighestLoad);
  return from_seconds(to_seconds(behind) * load / (1 - load));
}

Duration key_time(const RecoveryCase& known, Duration age) {
  const Duration sending = sending_time(known);
  return sending + replay_time(known, age + sending);
}

// It comes in place of the next spine frame, and is as large as the steps that it spans.
Duration anchor_time(const RecoveryCase& known) {
  const double steps = 1 + to_seconds(*known.behind) / to_seconds(known.spine_period);
  const Duration sending = from_seconds(steps * known.spine_bytes / known.bytes_per_second);
  return known.spine_period / 2 + known.round_trip + sending + replay_time(known, sending);
}

}  // namespace

double replay_load(const RecoveryCase& known) {
  return step_seconds(known) / to_seconds(known.spine_period);
}

// A replay goes on beside a key, which has the link only while a step waits at the gate.
Duration sending_time(const RecoveryCase& known) {
  const double share = known.behind ? gate_seconds(known) / step_seconds(known) : 1;
  return known.round_trip + from_seconds(known.cached_key.bytes / (share * known.bytes_per_second));
}

std::optional<Duration> time_to_live(const RecoveryCase& known, Remedy remedy) {
  switch (remedy) {
    case Remedy::kReplay:
      if (known.behind) return replay_time(known, *known.behind);
      break;
    case Remedy::kAnchor:
      if (known.behind && known.may_use_anchor) return anchor_time(known);
      break;
    case Remedy::kCachedKey:
      if (known.may_use_cached_key) return key_time(known, known.cached_key.age);
      break;
    case Remedy::kNextKey:
      if (known.may_use_next_key) {
        const Duration age_on_arrival = kKeyLead + known.spine_period / 2;
        return known.key_wait + key_time(known, age_on_arrival);
      }
      break;
  }
  return std::nullopt;
}

Remedy choose_remedy(const RecoveryCase& known) {
  Remedy chosen = Remedy::kReplay;
  std::optional<Duration> least;
  for (const Remedy remedy : {Remedy::kReplay, Remedy::kAnchor, Remedy::kCachedKey, Remedy::kNextKey}) {
    // A key that it must be sent in any case costs nothing more.
    const bool is_cheap = remedy == Remedy::kAnchor || (known.needs_key && chosen == Remedy::kReplay);
    if (least && *least <= (is_cheap ? kQuickWithoutAnchor : kQuick)) break;
    const std::optional<Duration> time = time_to_live(known, remedy);
    if (time && (!least || *time < kMuchQuicker * *least)) {
      chosen = remedy;
      least = time;
    }
  }
  return chosen;
}

}  // namespace holdfast::inline core
