#include "core/relay/admission/capacity.h"

#include <gtest/gtest.h>

#include "core/wire/viewer_messages.h"
#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

TEST(Capacity, IsTheLowestLimitAndNamesIt) {
  Limits limits{.max_viewers = 1500, .cpu_seats = 600, .egress_mbps = 1000, .stream_cap_mbps = 8};
  EXPECT_EQ(capacity_of(limits), (Capacity{100, RefusalReason::kEgress}));
  limits.children = 11;
  EXPECT_EQ(capacity_of(limits), (Capacity{89, RefusalReason::kEgress}));
  limits.children = 100;
  EXPECT_EQ(capacity_of(limits), (Capacity{0, RefusalReason::kEgress}));
  limits.egress_mbps = 25'000;
  EXPECT_EQ(capacity_of(limits), (Capacity{600, RefusalReason::kCpu}));
  limits.max_viewers = 500;
  EXPECT_EQ(capacity_of(limits), (Capacity{500, RefusalReason::kSeats}));
}

// Ten viewers watch at the first relay. The second has `room` seats.
struct LosingCapacity {
  static constexpr std::size_t kViewers = 10;

  explicit LosingCapacity(std::uint32_t room) {
    fleet.add_relay();
    fleet.add_relay(0, {.max_viewers = room});
    for (std::size_t count = 0; count < kViewers; ++count) fleet.add_viewer(1);
    fleet.run(8s);
    calm_until = fleet.now();
  }

  std::uint32_t viewers_at(std::size_t relay) {
    const Load load = fleet.relay(relay).status(fleet.now()).own;
    return load.members + load.guests;
  }

  Duration longest_gap() const {
    std::map<ViewerId, Instant> last;
    Duration longest{};
    for (const auto& [at, event] : fleet.events(EventKind::kDisplayed, calm_until - 100ms)) {
      Instant& before = last.try_emplace(event.viewer, at).first->second;
      longest = std::max(longest, at - std::exchange(before, at));
    }
    for (const auto& [viewer, at] : last) longest = std::max(longest, fleet.now() - at);
    return longest;
  }

  MiniFleet fleet{steady_screen(4000)};
  Instant calm_until;
};

TEST(ARelayThatLosesCapacity, MovesItsExcessToOneWithRoomUnseen) {
  LosingCapacity run(100);
  run.fleet.relay(1).set_cpu_budget({.seats = 4});
  run.fleet.run(6s);
  EXPECT_EQ(run.viewers_at(1), 4U);
  EXPECT_EQ(run.viewers_at(2), 6U);
  EXPECT_LT(run.longest_gap(), 100ms);
  EXPECT_EQ(run.fleet.encoder().status(run.fleet.now()).fleet.members, LosingCapacity::kViewers);
  for (const auto& sent : run.fleet.events(EventKind::kSent, run.calm_until)) {
    ASSERT_FALSE(is_key(sent.event.frame_kind));
  }
}

TEST(ARelayThatLosesCapacity, KeepsThoseForWhomThereIsNoRoom) {
  LosingCapacity run(2);
  run.fleet.relay(1).set_cpu_budget({.seats = 4});
  run.fleet.run(6s);
  EXPECT_EQ(run.viewers_at(1), 8U);
  EXPECT_EQ(run.viewers_at(2), 2U);
  EXPECT_LT(run.longest_gap(), 100ms);
}

TEST(ARelayThatLosesCapacity, KeepsItsViewersLiveAtALowerRateAndRefusesNewcomers) {
  LosingCapacity run(0);
  // The default budget would hide a queue.
  run.fleet.tamper = [](Packet& packet) {
    if (packet.hop == Hop::kToViewer)
      rewrite<wire::Notice>(packet.bytes, [](wire::Notice& each) { each.playout = 64ms; });
    return true;
  };
  run.fleet.run(1s);
  run.fleet.relay(1).set_cpu_budget({.seats = 4, .deepest_level = 1});
  const std::uint64_t shown = run.fleet.viewer(0).status(run.fleet.now()).frames_displayed;
  run.fleet.run(1s);
  const std::size_t newcomer = run.fleet.add_viewer(1);
  run.fleet.run(9s);
  EXPECT_NEAR(static_cast<double>(run.fleet.viewer(0).status(run.fleet.now()).frames_displayed - shown), 75,
              5);
  EXPECT_LT(run.longest_gap(), 200ms);
  EXPECT_LT(run.fleet.viewer(0).status(run.fleet.now()).delay, 150ms);
  EXPECT_EQ(run.viewers_at(1), LosingCapacity::kViewers);
  EXPECT_FALSE(run.fleet.viewer(newcomer).status(run.fleet.now()).seated);
  EXPECT_EQ(run.fleet.events(EventKind::kTurnedAway, run.calm_until).at(0).event.count,
            raw(RefusalReason::kCpu));
  EXPECT_EQ(run.fleet.encoder().status(run.fleet.now()).fleet.overloaded, 1U);
}

}  // namespace
}  // namespace holdfast
