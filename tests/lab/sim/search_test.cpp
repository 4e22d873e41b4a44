#include "lab/search/search.h"

#include <gmock/gmock.h>

#include <regex>
#include <sstream>

#include "lab/search/event_parts.h"
#include "lab/search/failure_tally.h"
#include "lab/search/masked_events.h"
#include "lab/search/random_fleet.h"
#include "lab/search/shrink.h"
#include "lab/search/split_events.h"
#include "lab/world/schedule.h"

namespace holdfast::inline lab::search {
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

// Encoder 0 leads throughout.
struct FirstLeads final : Observer {
  [[nodiscard]] bool is_admitted(std::uint32_t /*viewer*/) const override { return true; }
  [[nodiscard]] std::uint32_t newest_maker(std::uint32_t /*lecture*/) const override { return 0; }
  [[nodiscard]] RelayId hub() const override { return {}; }
};

class SplitSeed {
 public:
  SplitSeed(std::uint64_t seed, int encoders) : world(draw(seed, encoders), seed) {
    for (Schedule schedule(world); schedule.next_due() != kForever;)
      std::ranges::copy(schedule.take_due(schedule.next_due(), FirstLeads()), std::back_inserter(faults));
  }

  [[nodiscard]] bool reaches(TrueTime at, Party from, Party to) const {
    return std::ranges::none_of(faults, [&](const Fault& fault) {
      return fault.kind == Disruption::kPartition && fault.active(at) &&
             ((fault.target == from && fault.peers.contains(to) && fault.acts_on(Direction::kOut)) ||
              (fault.target == to && fault.peers.contains(from) && fault.acts_on(Direction::kIn)));
    });
  }

  // Bit 0 is set if a relay hears only encoder 0, bit 1 if one hears only encoder 1, and bit 2 if one hears
  // both.
  [[nodiscard]] unsigned sides(TrueTime at) const {
    unsigned found = 0;
    for (const RelayPlan& relay : world.relays()) {
      const bool first = reaches(at, Party::encoder(0), Party::relay(relay.id));
      const bool second = reaches(at, Party::encoder(1), Party::relay(relay.id));
      found |= first && second ? 4U : (first ? 1U : 0U) | (second ? 2U : 0U);
    }
    return found;
  }

  World world;
  std::vector<Fault> faults;

 private:
  static Scenario draw(std::uint64_t seed, int encoders) {
    Dice dice{Random(seed)};
    Json json = random_fleet(dice, seed, {.encoders = encoders, .is_split = true});
    add_split_events(dice, json);
    leave_time_to_settle(json);
    return parse_scenario(json.dump());
  }
};

// How many of 200 seeds have such a fault.
int seeds_with(int encoders, const std::function<bool(const SplitSeed&, const Fault&)>& is_such) {
  int count = 0;
  for (std::uint64_t number = 0; number < 200; ++number) {
    const SplitSeed seed(number, encoders);
    count += std::ranges::any_of(seed.faults, [&](const Fault& each) { return is_such(seed, each); }) ? 1 : 0;
  }
  return count;
}

TEST(Search, SplitSeedsDrawEveryKindOfSplit) {
  const Party first = Party::encoder(0);
  const Party second = Party::encoder(1);
  EXPECT_GE(seeds_with(2, [](auto& seed, auto& fault) { return seed.sides(fault.from) == 3; }), 20)
      << "whole";
  EXPECT_GE(seeds_with(2, [](auto& seed, auto& fault) { return seed.sides(fault.from) == 7; }), 10)
      << "bridged";
  const auto is_one_way = [&](const SplitSeed& seed, const Fault& fault) {
    return seed.reaches(fault.from, first, second) != seed.reaches(fault.from, second, first);
  };
  EXPECT_GE(seeds_with(2, is_one_way), 20);
  const auto is_lost_for_good = [](const SplitSeed& /*seed*/, const Fault& fault) {
    return fault.kind == Disruption::kKill && !fault.target.is_encoder() && fault.until == kForever;
  };
  EXPECT_GE(seeds_with(2, is_lost_for_good), 10);
}

TEST(Search, SplitSeedsRestartEncodersBehindACut) {
  const auto starts_alone = [](const SplitSeed& seed, const Fault& fault) {
    return fault.kind == Disruption::kKill && fault.target.is_encoder() && fault.until != kForever &&
           std::ranges::none_of(seed.world.relays(), [&](const RelayPlan& relay) {
             return seed.reaches(fault.until, Party::relay(relay.id), fault.target);
           });
  };
  EXPECT_GE(seeds_with(1, starts_alone), 20);
  EXPECT_GE(seeds_with(2, starts_alone), 20);
}

TEST(Search, ARunLastsLongEnoughToShowWhoIsStuck) {
  const auto is_too_late = [](const SplitSeed& seed, const Fault& fault) {
    return (fault.until == kForever ? fault.from : fault.until) + 12s >= seed.world.end();
  };
  EXPECT_EQ(seeds_with(2, is_too_late), 0);
}

TEST(Search, TheSummaryCountsSeedsByCheckAndByRule) {
  const auto breaking = [](std::initializer_list<Rule> rules) {
    Report report;
    for (const Rule rule : rules) report.rules.at(raw(rule)) = {.violations = 3, .first = {{}}};
    return describe_failures(report, false);
  };
  FailureTally tally;
  tally.add(9, breaking({Rule::kStuck, Rule::kLateReturn}));
  tally.add(4, breaking({Rule::kStuck, Rule::kNoKey}));
  tally.add(7, "a broken invariant\n");
  EXPECT_EQ(tally.seeds(), 3);
  EXPECT_EQ(tally.describe(),
            "  crash: 1 (7)\n"
            "  membership: 1\n    membership.no_key: 1 (4)\n"
            "  return: 2\n    return.late: 1 (9)\n    return.stuck: 2 (4, 9)\n");
}

TEST(Search, ShardsShareOutTheSeeds) {
  for (const auto& [shard, seeds] : {std::pair{0U, " of 2 seeds"}, {1U, " of 1 seeds"}}) {
    std::ostringstream out;
    search_for_faults({.seeds = 3, .shards = 2, .shard = shard, .jobs = 2, .tree = false}, out);
    EXPECT_THAT(out.str(), testing::HasSubstr(seeds));
  }
}

TEST(Search, OneFaultPlaysEachKindInTurnAndCountsIt) {
  std::ostringstream out;
  const std::uint64_t failed = search_for_faults({.seeds = 10, .jobs = 2, .one_fault = true}, out);
  const std::string text = out.str();
  const std::regex line("([a-z-]+): (\\d+) of (\\d+)\n");
  std::uint64_t counted = 0;
  std::size_t kinds = 0;
  for (std::sregex_iterator each(text.begin(), text.end(), line); each != std::sregex_iterator(); ++each) {
    EXPECT_EQ(each->str(3), each->str(1) == "relay-pause" ? "2" : "1");
    counted += std::stoul(each->str(2));
    ++kinds;
  }
  EXPECT_EQ(kinds, 9U);
  EXPECT_EQ(counted, failed);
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
}  // namespace holdfast::inline lab::search
