#include <gtest/gtest.h>

#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

// One viewer, who is a member at relay 1 of three.
class Handover : public testing::Test {
 protected:
  Handover() {
    for (int count = 0; count < 3; ++count) fleet.add_relay();
    fleet.run(1s);
    fleet.add_viewer(1);
    fleet.run(4s);
  }

  ViewerStatus status() { return fleet.viewer(0).status(fleet.now()); }

  MiniFleet fleet{steady_screen(4000)};
};

TEST_F(Handover, MakesAMemberElsewhereWithNoKey) {
  fleet.relay(1).drain(fleet.now());
  fleet.run(4s);
  EXPECT_NE(status().relay, RelayId{1});
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Handover, ReachesAStandInThatWasFoundBeforeTheDrain) {
  fleet.tamper = [](Packet& packet) { return packet.hop != Hop::kToViewer || packet.from != 1; };
  fleet.run(600ms);
  ASSERT_NE(status().relay, RelayId{1});
  fleet.relay(1).drain(fleet.now());
  fleet.tamper = [](Packet& /*packet*/) { return true; };
  fleet.run(5s);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 1U);
}

TEST_F(Handover, IsSpentOnTheFirstRelayThatTakesIt) {
  std::size_t lost = 0;
  bool is_dead = false;
  // The new relay's last word is that the viewer is a member.
  fleet.tamper = [&](Packet& packet) {
    if (is_dead) return packet.from != lost && packet.to != lost;
    if (packet.hop == Hop::kToViewer && packet.from != 1) {
      lost = packet.from;
      wire::dispatch<wire::Notice>(packet.bytes,
                                   [&](const wire::Notice& notice) { is_dead = notice.member; });
    }
    return true;
  };
  fleet.relay(1).drain(fleet.now());
  fleet.run(8s);
  ASSERT_TRUE(is_dead);
  EXPECT_NE(raw(status().relay), lost);
  EXPECT_TRUE(status().member);
  EXPECT_EQ(status().keys, 2U);
}

TEST(DrainingHub, FeedsItsChildrenUntilTheyHaveAnotherParent) {
  constexpr std::size_t kRelays = 70;
  MiniFleet fleet(steady_screen(400));
  for (std::size_t count = 0; count < kRelays; ++count) fleet.add_relay();
  fleet.run(3s);
  const RelayId hub = fleet.relay(kRelays).status(fleet.now()).parent;
  ASSERT_NE(hub, kRoot);
  fleet.add_viewer(kRelays);
  fleet.run(3s);

  fleet.relay(raw(hub)).drain(fleet.now());
  for (int step = 0; step < 100; ++step) {
    fleet.run(10ms);
    ASSERT_EQ(fleet.relay(kRelays).status(fleet.now()).own.members, 1U) << step;
  }
  EXPECT_EQ(fleet.relay(raw(hub)).status(fleet.now()).children, 0U);
  EXPECT_NE(fleet.relay(kRelays).status(fleet.now()).parent, hub);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).keys, 1U);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).freezes, 0U);
}

}  // namespace
}  // namespace holdfast
