// A page turn holds a dense lecture's frames up for longer than a fault holds those of any other.
#include "spare_fixture.h"

namespace holdfast {
namespace {

// The parameter says whether the page is of release 0.7.0, which knows no patience.
class InADenseLecture : public Watching, public testing::WithParamInterface<bool> {
 protected:
  InADenseLecture() {
    ScreenModel screen = steady_screen(2000);
    screen.shrinks = true;
    fleet.restart_encoder(screen, 0, {.seed = 2, .max_mbps = 3.2, .guaranteed_mbps = 1, .playout = 500ms});
    edit = [](Packet& packet) {
      if (GetParam() && packet.hop == Hop::kToViewer)
        rewrite<wire::Notice>(packet.bytes, [](wire::Notice& notice) { notice.patience = {}; });
      return true;
    };
    start(2);
  }
};

INSTANTIATE_TEST_SUITE_P(OldPage, InADenseLecture, testing::Bool());

TEST_P(InADenseLecture, AWaitForTheLinkTakesNoSecondSeat) {
  suffer(unreachable, {1}, 200ms);
  fleet.run(2s);
  EXPECT_EQ(count(EventKind::kAdmitted), 0U);
  EXPECT_EQ(status().freezes, 0U);
}

TEST_P(InADenseLecture, ALostRelayStillCostsNoFreeze) {
  suffer(unreachable, {1}, 3s);
  EXPECT_EQ(relay(), 2U);
  EXPECT_EQ(status().freezes, 0U);
}

}  // namespace
}  // namespace holdfast
