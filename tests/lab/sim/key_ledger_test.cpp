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

}  // namespace
}  // namespace holdfast
