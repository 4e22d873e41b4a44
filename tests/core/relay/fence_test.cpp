#include <gtest/gtest.h>

#include "core/wire/server_messages.h"
#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

std::uint8_t type_of(const Packet& packet) {
  return packet.bytes.at(sizeof(SessionId));
}

// Relay 3 stays with the deposed leader, and goes on feeding a sibling as its spare parent.
TEST(Fence, ARelayTakesNoFramesFromAParentThatIsStillInAnOldTerm) {
  MiniFleet fleet(steady_screen(300), 2);
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(5s);
  ASSERT_TRUE(fleet.encoder(0).status(fleet.now()).leads);

  bool loses_new_frames = false;
  int old_pieces = 0;
  fleet.tamper = [&](const Packet& packet) {
    const auto is_old = [](std::size_t server) { return server == 0 || server == 3; };
    const bool is_piece = type_of(packet) == wire::Piece::kType;
    if (is_old(packet.from) == is_old(packet.to)) return is_old(packet.to) || !is_piece || !loses_new_frames;
    if (packet.to == 3)
      return packet.from != MiniFleet::kSecondEncoder && type_of(packet) == wire::Receipt::kType;
    if (packet.from != 3 || packet.to == MiniFleet::kSecondEncoder) return false;
    old_pieces += is_piece ? 1 : 0;
    return true;
  };
  const auto bytes_taken = [&] {
    return fleet.relay(1).status(fleet.now()).stream_bytes + fleet.relay(2).status(fleet.now()).stream_bytes;
  };
  for (int step = 0; step < 300 && !fleet.encoder(1).status(fleet.now()).leads; ++step) fleet.run(10ms);
  ASSERT_TRUE(fleet.encoder(1).status(fleet.now()).leads);
  fleet.run(100ms);
  loses_new_frames = true;
  fleet.run(2 * MiniFleet::kOneWay);

  const std::uint64_t before = bytes_taken();
  old_pieces = 0;
  fleet.run(100ms);
  EXPECT_GT(old_pieces, 0);
  EXPECT_EQ(bytes_taken(), before);
}

}  // namespace
}  // namespace holdfast
