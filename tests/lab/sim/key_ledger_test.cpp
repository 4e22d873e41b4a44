#include <fmt/format.h>

#include "run.h"

namespace holdfast {
namespace {

// Seeds 91002382 and 71004071 of `search --wide`, in which a viewer once counted again with no key. Their
// timing moves, so the Handover tests of the relay force the same orders of events.
TEST(KeyLedger, HoldsWhereADrainMeetsALostRelay) {
  for (const std::string name : {"sim/unreleased_handover", "played/open/counted-for-a-moment"}) {
    const Scenario scenario = load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/" + name + ".json");
    const SimulatedRun run(scenario, scenario.seeds.front());
    EXPECT_FALSE(run.events(EventKind::kHandedOver).empty()) << name;
    EXPECT_THAT(run.failures(), testing::Not(testing::ContainsRegex(
                                    "no_key|references|checksums|common\\.|key_frames|merging|evicted")));
  }
}

// Two viewers of relay 0.
SimulatedRun run_pair(std::string_view events) {
  return SimulatedRun(
      small_scenario(fmt::format(R"({{"events": [{}], "cohorts": [{{"name": "class", "link": "plain",
      "count": 2, "relays": [0, 0], "joins": [{{"from_s": 3, "to_s": 4, "count": 2}}]}}]}})",
                                 events)));
}

std::ptrdiff_t keys_confirmed(const SimulatedRun& run) {
  return std::ranges::count_if(run.events(EventKind::kConfirmed),
                               [](const StampedEvent& each) { return is_key(each.event.frame_kind); });
}

TEST(AViewerThatWasLetGoWhileAway, NeedsNoKeyThoughItsRelayDiesBeforeItIsBack) {
  const SimulatedRun run = run_pair(R"(
      {"at_s": 8, "kind": "stall", "who": {"cohort": "class", "pick": 1}, "for_s": 2.2},
      {"at_s": 10.1, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": null})");
  run.expect_all_checks();
  EXPECT_EQ(keys_confirmed(run), 3)
      << "one each to join, and one for the member that was lost with the relay";
}

}  // namespace
}  // namespace holdfast
