#include "core/relay/admission/key_room.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

// One of three relays that are left, which had 160 of its 250 seats taken.
class RoomForKeys : public testing::Test {
 protected:
  RoomForKeys() {
    for (std::size_t seated = 160; seated < 240; ++seated) room_.on_arrival(kLoss, seated, true);
  }

  static KeyRoom::Link link(std::size_t seated) {
    return {.seated = seated, .seats = 250, .key_seats = 1, .unused = 0.1};
  }

  static constexpr Instant kLoss = Instant{} + 10s;
  static constexpr Load kRoomyFleet{.relays = 3, .free_seats = 300, .overdrawn = 100};
  KeyRoom room_;
};

TEST_F(RoomForKeys, MovesNobodyWhileAllTheKeysFit) {
  EXPECT_EQ(room_.to_move(kLoss + 1s, link(215), kRoomyFleet), 0U);
  EXPECT_GT(room_.spare(kLoss + 1s, link(215), kRoomyFleet), 1);
}

TEST_F(RoomForKeys, MovesAsManyAsLeaveRoomForTheOthersKeys) {
  EXPECT_EQ(room_.to_move(kLoss + 1s, link(240), kRoomyFleet), 22U);
  EXPECT_EQ(room_.overdrawn(kLoss + 1s, link(240)), 80U);
}

TEST_F(RoomForKeys, TakesNoNewcomerForOneWhoOwesAKey) {
  room_ = {};
  room_.on_arrival(kLoss, 100, true);
  EXPECT_EQ(room_.overdrawn(kLoss + 1s, link(240)), 1U);
}

TEST_F(RoomForKeys, MovesNobodyToRelaysThatAreAsShort) {
  EXPECT_EQ(room_.to_move(kLoss + 1s, link(240), {.relays = 3, .free_seats = 30, .overdrawn = 240}), 0U);
}

TEST_F(RoomForKeys, MovesNobodyOnceTheKeysHaveBegunAndNeverItsOwnMembers) {
  KeyRoom::Link sending = link(240);
  sending.keys = 80;
  EXPECT_EQ(room_.to_move(kLoss + wire::kLease, sending, kRoomyFleet), 0U);
  sending = link(165);
  sending.keys = 200;
  EXPECT_EQ(room_.to_move(kLoss + 1s, sending, kRoomyFleet), 5U);
}

}  // namespace
}  // namespace holdfast
