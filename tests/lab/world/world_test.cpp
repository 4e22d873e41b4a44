#include <gmock/gmock.h>

#include <set>

#include "kits/lab_kit/small_scenario.h"
#include "lab/world/own_clock.h"
#include "lab/world/schedule.h"

namespace holdfast {
namespace {

using testing::ElementsAre;

World with_event(const std::string& fields) {
  return {small_scenario(R"({"events": [{)" + fields + "}]}"), 1};
}

struct Scene final : Observer {
  [[nodiscard]] bool is_admitted(std::uint32_t viewer) const override { return viewer < admitted; }
  [[nodiscard]] std::uint32_t newest_maker(std::uint32_t /*lecture*/) const override { return maker; }
  [[nodiscard]] RelayId hub() const override {
    return choose_hub(World(small_scenario(), 1), [&](RelayId relay) { return work.at(raw(relay)); });
  }

  std::uint32_t admitted = 1000;
  std::uint32_t maker = 0;
  std::array<RelayWork, 4> work{};
};

TEST(World, HomesFollowZipfAndLeaversHaveJoined) {
  const World world(
      small_scenario(R"({"cohorts": [{"name": "a", "link": "plain", "count": 11000, "relays": [1, 3],
      "zipf": 1, "joins": [{"from_s": 0, "to_s": 10, "count": 11000}], "shared": {"size": 3000, "mbps": 9, "queue_ms": 9},
      "leaves": [{"from_s": 5, "to_s": 15, "count": 4000, "silent_pct": 25}]}]})"),
      1);
  const auto count = [&](auto holds) { return std::ranges::count_if(world.viewers(), holds); };
  EXPECT_NEAR(count([](const ViewerPlan& plan) { return plan.contacts[0] == RelayId{1}; }), 6000, 200);
  EXPECT_NEAR(count([](const ViewerPlan& plan) { return plan.contacts[0] == RelayId{3}; }), 2000, 200);
  EXPECT_EQ(count([](const ViewerPlan& plan) { return plan.leave_at < kForever; }), 4000);
  EXPECT_EQ(count([](const ViewerPlan& plan) { return plan.leave_at <= plan.join_at; }), 0);
  EXPECT_NEAR(count([](const ViewerPlan& plan) { return plan.leaves_silently; }), 1000, 100);
  EXPECT_EQ(world.groups().back().size, 2000);
}

TEST(World, DelaysAddUpAcrossSites) {
  const World world(small_scenario(), 1);
  const auto relay = [](std::uint32_t id) { return Party::relay(RelayId{id}); };
  EXPECT_EQ(world.propagation(relay(0), relay(1)), 250us);
  EXPECT_EQ(world.propagation(relay(0), relay(2)), 3ms);
  EXPECT_EQ(world.propagation(Party::encoder(), relay(0)), 1ms);
  const ViewerPlan viewer{.home_site = 0, .rtt = 20ms};
  EXPECT_EQ(world.propagation(viewer, RelayId{1}), 10ms);
  EXPECT_EQ(world.propagation(viewer, RelayId{3}), 13ms);
}

TEST(World, OnlySyncedBreaksComeTogether) {
  const World world(small_scenario(R"({"links": {"plain": {"breaks": [
      {"every_s": [4, 9], "ms": 100, "effect": "drop", "sync": true}, {"every_s": 5, "ms": 100, "effect": "drop"}]}}})"),
                    1);
  EXPECT_EQ(world.viewers()[0].breaks[0].first, world.viewers()[1].breaks[0].first);
  EXPECT_EQ(world.viewers()[0].breaks[0].every, world.viewers()[1].breaks[0].every);
  EXPECT_NE(world.viewers()[0].breaks[1].first, world.viewers()[1].breaks[1].first);
}

TEST(Schedule, PicksOnlyTheAdmittedWhoHaveRested) {
  const World world = with_event(R"("at_s": 5, "kind": "stall", "who": {"cohort": "class", "pick": 3},
      "for_s": [0.5, 0.9], "repeat": {"every_s": 1, "until_s": 9})");
  Schedule schedule(world);
  Scene scene;
  scene.admitted = 7;
  std::vector<std::size_t> counts;
  std::set<TrueTime> ends;
  while (schedule.next_due() != kForever) {
    const auto faults = schedule.take_due(schedule.next_due(), scene);
    counts.push_back(faults.size());
    for (const Fault& fault : faults) {
      EXPECT_LT(fault.target.index, 7);
      ends.insert(fault.until);
    }
  }
  EXPECT_THAT(counts, ElementsAre(3, 3, 1, 0, 3));
  EXPECT_EQ(ends.size(), 10);
}

TEST(Schedule, WaitsForTheNextKeyFrameFourSecondsAtMost) {
  const World world = with_event(
      R"("at_s": 5, "kind": "kill", "who": {"role": "encoder"}, "for_s": null, "after_key_ms": 30)");
  Schedule schedule(world);
  schedule.on_key_frame(4s);
  EXPECT_EQ(schedule.next_due(), 9030ms);
  EXPECT_EQ(schedule.earliest_due(5500ms), 5530ms);
  schedule.on_key_frame(6s);
  schedule.on_key_frame(6020ms);
  EXPECT_EQ(schedule.next_due(), 6030ms);
  EXPECT_EQ(schedule.take_due(6030ms, Scene()).at(0).until, kForever);
}

TEST(Schedule, OtherServersAreThoseOutsideTheWholeTarget) {
  const World world = with_event(R"("at_s": 1, "kind": "partition", "who": {"site": "away"}, "for_s": 1,
      "peer": {"role": "other_servers"}, "direction": "both", "effect": "drop")");
  const auto faults = Schedule(world).take_due(1s, Scene());
  ASSERT_EQ(faults.size(), 2);
  EXPECT_THAT(faults[1].peers.listed,
              ElementsAre(Party::encoder(), Party::relay(RelayId{0}), Party::relay(RelayId{1})));
}

std::vector<Fault> all_faults(const World& world) {
  Schedule schedule(world);
  std::vector<Fault> faults;
  while (schedule.next_due() < kForever) {
    std::ranges::copy(schedule.take_due(schedule.next_due(), Scene()), std::back_inserter(faults));
  }
  return faults;
}

TEST(Schedule, ADrawnTimeIsDrawnForEachTarget) {
  for (const std::string when : {R"("at_s": [1, 15])", R"("at_s": 1, "after_key_ms": [0, 9000])"}) {
    std::set<TrueTime> times;
    std::set<Party> targets;
    for (const Fault& fault :
         all_faults(with_event(when + R"(, "kind": "rebind", "who": {"cohort": "class", "pick": 8})"))) {
      times.insert(fault.from);
      EXPECT_TRUE(targets.insert(fault.target).second);
    }
    EXPECT_EQ(times.size(), 8);
  }
}

TEST(Schedule, ASiteCutOffRelayByRelayStaysOneSide) {
  const auto faults = all_faults(with_event(R"("at_s": [1, 9], "kind": "partition", "who": {"site": "near"},
      "peer": {"role": "other_servers"}, "effect": "drop", "for_s": 1)"));
  ASSERT_EQ(faults.size(), 2);
  EXPECT_NE(faults[0].from, faults[1].from);
  EXPECT_NE(faults[0].target, faults[1].target);
  for (const Fault& fault : faults) {
    EXPECT_THAT(fault.peers.listed,
                ElementsAre(Party::encoder(), Party::relay(RelayId{2}), Party::relay(RelayId{3})));
  }
}

TEST(Schedule, NobodyIsPickedAsItsOwnPeer) {
  const auto faults = all_faults(with_event(R"("at_s": 0, "kind": "partition", "who": {"relay_ids": [0]},
      "peer": {"relays": [0, 3], "pick": 4}, "effect": "drop", "for_s": 1)"));
  EXPECT_FALSE(faults.at(0).peers.contains(Party::relay(RelayId{0})));
}

TEST(Schedule, ThereAreNoControlServers) {
  const World world = with_event(R"("at_s": 1, "kind": "pause", "who": {"role": "control"}, "for_s": 1)");
  EXPECT_THAT(Schedule(world).take_due(1s, Scene()), testing::IsEmpty());
}

TEST(Schedule, TheEncoderAndTheStandbyAreFoundWhenTheEventFires) {
  const World world(small_scenario(R"({"encoders": 2, "events": [{"at_s": 1, "kind": "partition", "for_s": 1,
      "who": {"role": "encoder"}, "peer": {"role": "standby"}, "effect": "drop",
      "repeat": {"every_s": 1, "until_s": 2}}]})"),
                    1);
  Schedule schedule(world);
  Scene scene;
  for (scene.maker = 0; scene.maker < 2; ++scene.maker) {
    const Fault fault = schedule.take_due(schedule.next_due(), scene).at(0);
    EXPECT_EQ(fault.target, Party::encoder(scene.maker));
    EXPECT_THAT(fault.peers.listed, ElementsAre(Party::encoder(1 - scene.maker)));
  }
}

TEST(Schedule, EventsThatNameAMissingStandbyAreSkipped) {
  EXPECT_THAT(all_faults(with_event(R"("at_s": 1, "kind": "pause", "who": {"role": "standby"}, "for_s": 1)")),
              testing::IsEmpty());
  EXPECT_THAT(all_faults(with_event(R"("at_s": 1, "kind": "partition", "who": {"role": "encoder"}, "for_s": 1,
      "peer": {"role": "standby"}, "effect": "drop")")),
              testing::IsEmpty());
}

TEST(Schedule, TheHubFeedsTheMostRelaysOrElseIsTheFullest) {
  const World world = with_event(R"("at_s": 1, "kind": "pause", "who": {"role": "hub"}, "for_s": 1)");
  Scene scene;
  scene.work = {{{0, 5}, {0, 9}, {0, 2}, {0, 9}}};
  EXPECT_EQ(Schedule(world).take_due(1s, scene).at(0).target, Party::relay(RelayId{1}));
  scene.work[2].relays = 1;
  EXPECT_EQ(Schedule(world).take_due(1s, scene).at(0).target, Party::relay(RelayId{2}));
}

TEST(World, EachEncoderHasItsOwnLink) {
  const World world(small_scenario(R"({"encoders": 2, "encoder_link": {"rtt_ms": [10, 90]}})"), 1);
  EXPECT_NE(world.encoder_rtt(0), world.encoder_rtt(1));
  EXPECT_EQ(world.propagation(Party::encoder(0), Party::encoder(1)),
            (world.encoder_rtt(0) + world.encoder_rtt(1)) / 2);
}

TEST(OwnClock, DriftsAndItsTimersDriftWithIt) {
  OwnClock clock;
  clock.restart(7);
  const Instant start = clock.read(10s);
  clock.apply({.kind = Disruption::kClock, .from = 10s, .until = kForever, .drift_ppm = 250'000});
  EXPECT_EQ(clock.read(14s) - start, 5s);
  EXPECT_EQ(clock.when(start + 5s, 10s), 14s);
  EXPECT_EQ(clock.when(kNever, 10s), kForever);
}

}  // namespace
}  // namespace holdfast
