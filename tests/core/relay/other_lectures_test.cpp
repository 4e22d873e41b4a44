// What the other lectures of a host hold for their own lost viewers.
#include <gtest/gtest.h>

#include "core/relay/admission/ledger.h"
#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

// Another lecture holds both seats of the relay that this one's only viewer has as its spare.
bool is_rescued_beside(const Ledger::Entry& other_lecture) {
  MiniFleet fleet(steady_screen(2000));
  const auto ledger = std::make_shared<Ledger>();
  fleet.add_relay();
  fleet.add_relay(0, {.max_viewers = 2, .ledger = ledger});
  fleet.add_viewer(1);
  fleet.run(8s);
  Ledger::Account other(ledger);
  other.post(other_lecture);
  const Instant lost_at = fleet.now();
  fleet.tamper = [](Packet& packet) { return packet.hop != Hop::kToViewer || packet.from != 1; };
  fleet.run(400ms);
  return !fleet.events(EventKind::kAdmitted, lost_at).empty();
}

TEST(SeatsOfAnotherLecture, GoToAViewerWhoHasLostItsRelayIfTheyAreOnlyOwed) {
  EXPECT_TRUE(is_rescued_beside({.seat = {.seats = 1}, .owed = 2}));
}

TEST(SeatsOfAnotherLecture, StayWithPagesThatAreReloading) {
  EXPECT_FALSE(is_rescued_beside({.seat = {.seats = 1}, .kept = 2, .owed = 2}));
}

}  // namespace
}  // namespace holdfast
