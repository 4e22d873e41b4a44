#include "core/relay/admission/key_room.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

// One of three relays that are left, which had 160 of its 250 seats taken.
KeyRoom room_with(std::uint32_t rescued) {
  return {.seated = 160 + rescued,
          .seats = 250,
          .keys = static_cast<double>(rescued),
          .movable = rescued,
          .key_seats = 1,
          .unused = 0.1};
}

const Load kRoomyFleet{.relays = 3, .members = 450, .free_seats = 300, .overdrawn = 100};

TEST(RoomForKeys, MovesNobodyWhileAllTheKeysFit) {
  EXPECT_EQ(room_with(45).to_move(kRoomyFleet), 0U);
  EXPECT_GT(room_with(45).spare(kRoomyFleet), 1);
}

TEST(RoomForKeys, MovesAsManyAsLeaveRoomForTheOthersKeys) {
  EXPECT_EQ(room_with(80).to_move(kRoomyFleet), 31U);
  EXPECT_EQ(room_with(80).overdrawn(), 80U);
}

TEST(RoomForKeys, TakesNoNewcomerForOneWhoOwesAKey) {
  KeyRoom room = room_with(80);
  room.keys = 1;
  EXPECT_EQ(room.overdrawn(), 1U);
}

TEST(RoomForKeys, MovesNobodyToRelaysThatAreAsShort) {
  EXPECT_EQ(room_with(80).to_move({.relays = 3, .members = 720, .free_seats = 30, .overdrawn = 240}), 0U);
}

TEST(RoomForKeys, MovesTheEndOfItsLineOnceTheOthersHaveSentTheirs) {
  KeyRoom room = room_with(85);
  room.keys = 50;
  EXPECT_EQ(room.to_move({.relays = 3, .members = 720, .free_seats = 30, .overdrawn = 50}), 16U);
}

TEST(RoomForKeys, MovesNobodyWhoseKeyIsFarAlongAndNeverItsOwnMembers) {
  KeyRoom room = room_with(80);
  room.movable = 5;
  EXPECT_EQ(room.to_move(kRoomyFleet), 5U);
}

}  // namespace
}  // namespace holdfast
