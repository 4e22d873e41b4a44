#include "core/encoder/leadership/election.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

using enum Verdict;

// So many of five relays have lost their leader, and the encoder hears `heard`.
constexpr Survey starving(std::uint64_t relays, std::uint64_t heard = 5) {
  return {.fleet = 5,
          .recent_fleet = 5,
          .heard = heard,
          .witnesses = heard,
          .leaderless = relays,
          .deserted = relays,
          .starved = relays};
}

Candidate ready(const std::function<void(Candidate&)>& change = [](Candidate& /*same*/) {}) {
  Candidate candidate{.has_peer = true, .knows_of_picture = true, .is_up_to_date = true};
  change(candidate);
  return candidate;
}

struct Case {
  std::string name;
  Survey survey;
  Candidate candidate;
  Duration lasted;  // all that has been so for this long
  Verdict verdict;
};

TEST(Election, GivesEachCaseItsVerdict) {
  const Candidate second = ready([](Candidate& it) { it.index = 1, it.has_equal_rival = true; });
  const Candidate behind = ready([](Candidate& it) { it.is_up_to_date = false; });
  const Candidate lone = ready([](Candidate& it) { it.has_peer = false; });
  const Survey underfed{.fleet = 5, .recent_fleet = 5, .heard = 5, .witnesses = 5, .underfed = 3};
  const Survey shrunk{
      .fleet = 3, .recent_fleet = 5, .heard = 5, .witnesses = 3, .leaderless = 2, .deserted = 2};
  Survey lossy = starving(5);
  lossy.deserted = 0;
  const Survey half{.fleet = 4,
                    .recent_fleet = 4,
                    .heard = 2,
                    .witnesses = 2,
                    .leaderless = 2,
                    .deserted = 2,
                    .starved = 2};
  const std::vector<Case> cases{
      {"all is well", starving(0), ready(), 1h, kFleetIsLed},
      {"a minority is starved", starving(2), ready(), 1h, kFleetIsLed},
      {"most are starved", starving(3), ready(), 0s, kElected},
      {"most are underfed", underfed, ready(), 0s, kElected},
      {"those that the leader dropped still count", shrunk, ready(), 1s, kWaits},
      {"its own links are as bad", lossy, ready(), 1s, kWaits},
      {"half cannot elect one of two", half, ready(), 1s, kWaits},
      {"but they can a lone one", half, lone, 0s, kElected},
      {"the second of two waits", starving(5), second, 149ms, kWaits},
      {"but not for long", starving(5), second, 150ms, kElected},
      {"the small side of a split waits", starving(2, 2), ready(), 1609ms, kWaits},
      {"and then leads", starving(2, 2), ready(), 1610ms, kLastResort},
      {"the second defers", starving(2, 2), second, 2s, kWaits},
      {"a lone one needs no majority", starving(1, 1), lone, 300ms, kUnopposed},
      {"it catches up first", starving(5), behind, 1s, kWaits},
      {"until a key is as quick", starving(5), behind, 1610ms, kLastResort},
      {"the first start", starving(5), {.has_peer = true}, 300ms, kUnopposed},
      {"but not before relays have come", starving(5), {.has_peer = true}, 299ms, kWaits},
      {"it has fetched what it stepped down for", starving(1, 1),
       ready([](Candidate& it) { it.only_fetches = true; }), 0s, kResumes},
      {"one of two hears no relay", {}, ready(), 1h, kHasNoWitness},
      {"nor does a new host", {}, {.is_newcomer = true}, 1h, kHasNoWitness},
      {"a lone one begins without", {}, {}, 1610ms, kLastResort},
      {"another host has the slot", starving(5), ready([](Candidate& it) { it.holds_slot = false; }), 1h,
       kLacksSlot},
      {"its codec is busy", starving(5), ready([](Candidate& it) { it.is_source_idle = false; }), 1h,
       kWindsDown},
      {"the other has more to show", starving(5), ready([](Candidate& it) { it.must_give_way = true; }), 1h,
       kGivesWay},
      {"its source may be lost", starving(3), ready([](Candidate& it) { it.doubts_source = true; }), 1h,
       kDoubtsSource},
  };
  for (const auto& [name, survey, candidate, lasted, verdict] : cases) {
    Spells spells;
    if (has_won(survey, candidate)) spells.has_won = lasted;
    if (is_leaderless(survey, candidate).value_or(false)) spells.is_leaderless = lasted;
    EXPECT_EQ(judge(survey, candidate, spells), verdict) << name;
  }
}

}  // namespace
}  // namespace holdfast
