#include "spare_fixture.h"

namespace holdfast {
namespace {

class Counted : public Watching {
 protected:
  Census census() { return fleet.relay(1).status(fleet.now()).census; }
};

TEST_F(Counted, AViewerThatAloneFallsSilentIsAGuest) {
  start(1);
  ASSERT_EQ(census().members, 1U);
  is_offline = true;
  fleet.run(3s);
  EXPECT_EQ(census().viewers, 1U);
  EXPECT_EQ(census().guests(), 1U);
}

TEST(ALateStream, StillMakesItsViewersMembers) {
  MiniFleet fleet{steady_screen(2000)};
  fleet.slow_encoder(0, 350ms);
  const std::size_t viewer = fleet.add_viewer(fleet.add_relay());
  fleet.run(8s);
  EXPECT_TRUE(fleet.viewer(viewer).status(fleet.now()).member);
}

TEST_F(Counted, ViewersWhoCannotReachTheirRelayAreNotCountedThere) {
  start(2);
  fleet.add_viewer(1);
  fleet.run(5s);
  ASSERT_EQ(census().viewers, 2U);
  unreachable = {1};
  fleet.run(4s);
  EXPECT_EQ(census().viewers, 0U);
}

TEST_F(Counted, ALoneViewerWhoLeftDuringACutIsNotCountedThereAfterIt) {
  start(2);
  unreachable = {1};
  suffer(cut_off, {1}, 4s);
  ASSERT_EQ(relay(), 2U);
  for (int step = 0; step < 30; ++step) {
    fleet.run(100ms);
    ASSERT_EQ(census().viewers, 0U) << step;
  }
}

}  // namespace
}  // namespace holdfast
