#include <gtest/gtest.h>

#include "core/base/random.h"
#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

class AFullClassThatVanishes : public testing::TestWithParam<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(Relays, AFullClassThatVanishes, testing::Values(1, 3));

TEST_P(AFullClassThatVanishes, LeavesASeatToANewcomerWhoKeepsAsking) {
  constexpr std::uint32_t kSeats = 4;
  const std::size_t size = kSeats * GetParam();
  MiniFleet fleet(steady_screen(500));
  for (std::size_t relay = 0; relay < GetParam(); ++relay) fleet.add_relay(0, {.max_viewers = kSeats});
  for (std::size_t viewer = 0; viewer < size; ++viewer) fleet.add_viewer(1 + viewer / kSeats);
  fleet.run(15s);
  fleet.answers = [size](const MiniFleet::Dial& dial) { return dial.viewer == size; };
  fleet.tamper = [size, losses = Random(1)](const Packet& packet) mutable {
    // A hello that is lost leaves a silence, as a fault of the relay would.
    if (packet.hop == Hop::kViewerToRelay) return packet.viewer == size && losses.unit() > 0.2;
    return packet.hop != Hop::kToViewer || packet.viewer == size;
  };
  fleet.run(2s);
  const std::size_t newcomer = fleet.add_viewer(1);
  const Instant asked_at = fleet.now();
  while (fleet.viewer(newcomer).status(fleet.now()).frames_displayed == 0 && fleet.now() < asked_at + 1min)
    fleet.run(500ms);
  EXPECT_FALSE(fleet.events(EventKind::kRefused, asked_at).empty()) << "the seats are held at first";
  EXPECT_LT(to_seconds(fleet.now() - asked_at), 22);
}

}  // namespace
}  // namespace holdfast
