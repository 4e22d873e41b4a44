// Whether an encoder that does not lead should begin to. It goes by what the relays say, and never by its own
// view of the leader, since it may be the one that is cut off.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/time.h"

namespace holdfast::inline core {

// By then every relay that knows of a stream has found an encoder that has just started.
inline constexpr Duration kPresenceCheck = 300ms;

// Counts of relays.
struct Survey {
  std::uint64_t fleet = 0;
  std::uint64_t recent_fleet = 0;
  std::uint64_t heard = 0;
  std::uint64_t witnesses = 0;   // heard for long enough to tell whether there is a leader
  std::uint64_t leaderless = 0;  // they have none, or a worse one than this encoder would be
  std::uint64_t deserted = 0;    // leaderless, and not just for a bad link
  std::uint64_t starved = 0;
  std::uint64_t underfed = 0;
};

// The two do not yet hear each other for so long after a slot has changed hands.
inline constexpr Duration kSuccessionLasts = 600ms;

// Which of the two has just taken the slot of the leader.
enum class Succession : std::uint8_t { kNeither, kOwn, kRivals };

struct Candidate {
  std::uint32_t index = 0;
  bool has_peer = false;
  bool is_newcomer = false;  // it has taken another host's place, so a lecture may be under way
  bool holds_slot = true;
  bool is_source_idle = true;    // it has finished the work of its last run
  bool must_give_way = false;    // the other encoder has more to show, or may have
  bool doubts_source = false;    // what cut the leader off may have cut its own source off too
  bool has_equal_rival = false;  // the other encoder is a standby too, and has as much to show
  Succession succession{};
  bool knows_of_picture = false;
  bool is_up_to_date = false;  // it has decoded that picture
  bool only_fetches = false;   // it stepped down for a later picture, and not for a living rival
};

// How long each has been so without a break, or nothing if it is not so now.
struct Spells {
  std::optional<Duration> has_won;
  std::optional<Duration> is_leaderless;
};

enum class Verdict : std::uint8_t {
  // It stands by.
  kLacksSlot,
  kWindsDown,
  kGivesWay,
  kDoubtsSource,
  kHasNoWitness,
  kFleetIsLed,
  kWaits,
  // It leads.
  kElected,
  kResumes,
  kUnopposed,
  kLastResort,
};

constexpr bool leads(Verdict verdict) {
  return verdict >= Verdict::kElected;
}

// Whether so many relays could elect it.
bool is_most_of(std::uint64_t fleet, std::uint64_t relays, const Candidate& candidate);
// Most of the fleet votes for it, and it can go on from the newest picture.
bool is_elected(const Survey& survey, const Candidate& candidate);
// And so do most of the relays that it hears.
bool has_won(const Survey& survey, const Candidate& candidate);
// Nothing if no relay can tell.
std::optional<bool> is_leaderless(const Survey& survey, const Candidate& candidate);

Verdict judge(const Survey& survey, const Candidate& candidate, const Spells& spells);

}  // namespace holdfast::inline core
