#include "core/repair/room.h"
#include "core/wire/viewer_messages.h"
#include "spare_fixture.h"

namespace holdfast {
namespace {

class ARelayInRounds : public Watching {
 protected:
  ARelayInRounds() {
    fleet.declared_round = 4ms;
    edit = [this](Packet& packet) {
      wire::dispatch<wire::Hello>(packet.bytes, [&](wire::Hello hello) {
        hello.longest_batch = longest_batch;
        const wire::Writer changed = wire::write(hello);
        packet.bytes.assign(changed.view().begin(), changed.view().end());
      });
      fleet.send(packet, one_way);
      return false;
    };
  }

  bool hurries_within(Duration span) {
    const Instant from = fleet.now();
    fleet.run(span);
    return fleet.hurried_until > from;
  }

  Duration one_way = MiniFleet::kOneWay;
  std::uint8_t longest_batch = kLongBurst;
};

TEST_F(ARelayInRounds, NeverHurriesForANearViewerThatTakesLongBursts) {
  start(1);
  EXPECT_EQ(fleet.hurried_until, kLongAgo);
}

TEST_F(ARelayInRounds, HurriesBetweenShortBursts) {
  longest_batch = kShortBurst;
  start(1);
  EXPECT_TRUE(hurries_within(1s));
}

TEST_F(ARelayInRounds, HurriesOnlyUntilAFarViewerIsOverItsOutage) {
  one_way = 70ms;
  start(1);
  EXPECT_FALSE(hurries_within(2s));
  is_offline = true;
  EXPECT_TRUE(hurries_within(1s));
  is_offline = false;
  fleet.run(300ms);
  EXPECT_TRUE(hurries_within(100ms));
  fleet.run(3s);
  EXPECT_FALSE(hurries_within(2s));
}

TEST_F(ARelayInRounds, LeavesItsOwnWaitOutOfTheRoundTripThatItTells) {
  start(1);
  EXPECT_NEAR(to_seconds(status().round_trip), 0.018, 0.001);
}

}  // namespace
}  // namespace holdfast
