#include "core/encoder/leadership/election.h"

#include <algorithm>

#include "core/encoder/leadership/key_limiter.h"

namespace holdfast::inline core {
namespace {

// Catching up is of use only until a key could be out instead.
constexpr Duration kLongestCatchUp = kKeySpacing - kKeyLead - 20ms;
// So that of two that start together, the first is heard of before the second gives up on it.
constexpr Duration kDeference = 400ms;
// By then relays tell of an encoder that was elected at the same moment.
constexpr Duration kTieBreak = 150ms;

// Not their sum, since on a lossy link some relay is always starved for a moment.
std::uint64_t votes(const Survey& survey) {
  return std::max(survey.deserted, survey.underfed);
}

Duration tie_break(const Candidate& candidate) {
  if (candidate.succession == Succession::kRivals) return kTieBreak;
  return candidate.has_equal_rival && candidate.succession != Succession::kOwn ? candidate.index * kTieBreak
                                                                               : Duration{};
}

}  // namespace

// A lone encoder has no rival that the other half could elect.
bool is_most_of(std::uint64_t fleet, std::uint64_t relays, const Candidate& candidate) {
  return 2 * relays + (candidate.has_peer ? 0 : 1) > fleet;
}

// Relays that still get a leader's frames are told of a fleet without those that it has lost, and a minority
// of them would pass for most of it.
bool is_elected(const Survey& survey, const Candidate& candidate) {
  const std::uint64_t fleet = 2 * survey.starved > votes(survey) ? survey.fleet : survey.recent_fleet;
  return is_most_of(fleet, votes(survey), candidate) && candidate.is_up_to_date;
}

bool has_won(const Survey& survey, const Candidate& candidate) {
  return is_elected(survey, candidate) && 2 * votes(survey) > survey.witnesses;
}

std::optional<bool> is_leaderless(const Survey& survey, const Candidate& candidate) {
  if (survey.witnesses > 0) return 2 * survey.leaderless > survey.witnesses;
  return candidate.has_peer || candidate.is_newcomer ? std::nullopt : std::optional(true);
}

Verdict judge(const Survey& survey, const Candidate& candidate, const Spells& spells) {
  using enum Verdict;
  if (!candidate.holds_slot) return kLacksSlot;
  if (!candidate.is_source_idle) return kWindsDown;
  if (candidate.must_give_way) return kGivesWay;
  if (candidate.doubts_source) return kDoubtsSource;
  if (spells.has_won && *spells.has_won >= tie_break(candidate)) return kElected;
  if (!is_leaderless(survey, candidate).has_value()) return kHasNoWitness;
  if (!spells.is_leaderless) return kFleetIsLed;
  if (candidate.only_fetches && candidate.is_up_to_date) return kResumes;

  const Duration waited = *spells.is_leaderless - candidate.index * kDeference;
  const bool is_first = survey.heard > 0 && !candidate.knows_of_picture;
  // A lone encoder has nobody to defer to, however few relays reach it.
  if (is_first || (!candidate.has_peer && candidate.is_up_to_date))
    return waited >= kPresenceCheck ? kUnopposed : kWaits;
  return waited >= kLongestCatchUp ? kLastResort : kWaits;
}

}  // namespace holdfast::inline core
