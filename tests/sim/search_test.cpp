#include <gmock/gmock.h>

#include "search/masked_events.h"
#include "search/random_fleet.h"
#include "search/shrink.h"

namespace holdfast::search {
namespace {

struct Trouble {
  double from_s = 0;
  double until_s = 0;
  bool of_encoder = false;
};

Trouble trouble_of(const FaultSpec& event) {
  const double last_s = event.repeat ? event.repeat->until_s.high : event.at_s.high;
  const bool lasts = event.for_s.has_value();
  return {event.at_s.low, last_s + (lasts ? event.for_s->high : 0) + (event.after_key_ms ? 4 : 0),
          event.who.kind == TargetSpec::Kind::kEncoder || event.who.kind == TargetSpec::Kind::kStandby};
}

TEST(Search, InAMaskedSeedEveryFaultHasASpare) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Dice dice{Random(seed)};
    Json json = random_fleet(dice, seed, {.encoders = dice.whole(1, 2), .is_masked = true});
    add_masked_events(dice, json);
    const Scenario scenario = parse_scenario(json.dump());
    EXPECT_TRUE(scenario.checks.masked);
    EXPECT_FALSE(scenario.events.empty());
    for (std::size_t index = 0; index < scenario.events.size(); ++index) {
      const Trouble one = trouble_of(scenario.events[index]);
      EXPECT_TRUE(!one.of_encoder || scenario.encoders == 2) << seed;
      for (std::size_t earlier = 0; earlier < index; ++earlier) {
        const Trouble other = trouble_of(scenario.events[earlier]);
        EXPECT_TRUE(one.of_encoder != other.of_encoder || one.from_s > other.until_s + 4.9) << seed;
      }
    }
  }
}

TEST(Search, ShrinkingKeepsOnlyWhatTheFailureNeeds) {
  const Json scenario =
      Json::parse(R"({"links": {"a": {"breaks": []}}, "cohorts": [{"name": "a"}, {"name": "b"}],
      "events": [{"who": {"cohort": "a"}}, {"who": {"cohort": "b"}}, {"who": {"role": "hub"}}]})");
  const auto has_b = [](const Json& smaller) {
    return smaller["events"].dump().find("\"b\"") != std::string::npos;
  };
  EXPECT_EQ(shrink(scenario, has_b),
            Json::parse(
                R"({"links": {"a": {}}, "cohorts": [{"name": "b"}], "events": [{"who": {"cohort": "b"}}]})"));
}

}  // namespace
}  // namespace holdfast::search
