// What the fleet's map does for running relays and viewers.
#include <gmock/gmock.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

ViewerStatus status_of(MiniFleet& fleet, std::size_t viewer) {
  return fleet.viewer(viewer).status(fleet.now());
}

// As behind a NAT that drops what a host sends to its own public address.
TEST(ARelayThatAnotherFeeds, OffersThatOneAsASpare) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t fed = fleet.add_relay(fleet.add_relay());
  fleet.run(3s);
  fleet.add_viewer(fed);
  fleet.run(5s);
  EXPECT_THAT(fleet.relay(fed).status(fleet.now()).other_relays, testing::ElementsAre("1"));
  EXPECT_TRUE(status_of(fleet, 0).has_spare);
}

TEST(AJoiner, ThatCannotReachAFreeSeatIsNotToldThatTheLectureIsFull) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_relay(0, {.max_viewers = 1});
  fleet.add_relay();
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.relay == 1; };
  fleet.add_viewer(1);
  fleet.run(5s);
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(2500ms);
  ASSERT_EQ(status_of(fleet, joiner).state, ViewerState::kRefused);
  EXPECT_EQ(status_of(fleet, joiner).refusal, RefusalReason::kUnavailable);
}

TEST(AJoiner, TakesASeatAsSoonAsItsSlowDialOpens) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_relay(0, {.max_viewers = 1});
  fleet.add_relay();
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.relay == 1; };
  fleet.add_viewer(1);
  fleet.run(5s);
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(1800ms);
  ASSERT_EQ(status_of(fleet, joiner).state, ViewerState::kRefused);
  const auto slow = std::ranges::find_if(
      fleet.dials, [&](const MiniFleet::Dial& dial) { return dial.viewer == joiner && dial.relay == 2; });
  fleet.open(joiner, slow->connection, 2, slow->carrier);
  fleet.viewer(joiner).on_opened(fleet.now(), slow->connection);
  fleet.run(300ms);
  EXPECT_TRUE(status_of(fleet, joiner).seated);
}

TEST(AJoiner, IsNotToldThatTheLectureIsFullByARelayThatIsCutOff) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 2; ++count) fleet.add_viewer(fleet.add_relay(0, {.max_viewers = 1}));
  fleet.run(5s);
  fleet.tamper = [](const Packet& packet) { return packet.hop > Hop::kServerToRelay; };
  fleet.run(1s);
  fleet.viewer(1).leave(fleet.now());
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.relay == 1; };
  fleet.viewer(0).leave(fleet.now(), true);
  const std::size_t joiner = fleet.add_viewer(1);
  fleet.run(2500ms);
  ASSERT_EQ(status_of(fleet, joiner).state, ViewerState::kRefused);
  EXPECT_EQ(status_of(fleet, joiner).refusal, RefusalReason::kUnavailable);
}

TEST(AJoiner, IsSeatedByADrainingRelayIfItCannotReachTheOther) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 2; ++count) fleet.add_relay();
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.relay == 1; };
  fleet.add_viewer(1);
  fleet.run(8s);
  fleet.relay(1).drain(fleet.now(), 20s);
  fleet.run(2s);
  fleet.add_viewer(1);
  fleet.run(500ms);
  EXPECT_EQ(fleet.relay(1).seats().size(), 1U) << "it is sent on first";
  fleet.run(2s);
  EXPECT_EQ(fleet.relay(1).seats().size(), 2U);
  EXPECT_TRUE(fleet.events(EventKind::kRefused).empty());
}

TEST(AJoiner, IsSeatedByTheOnlyRelayAtTheEndOfItsDrain) {
  MiniFleet fleet(steady_screen(4000));
  fleet.add_viewer(fleet.add_relay());
  fleet.run(4s);
  fleet.relay(1).drain(fleet.now(), 8s);
  fleet.run(4s);
  fleet.add_viewer(1);
  fleet.run(2s);
  EXPECT_EQ(fleet.relay(1).seats().size(), 2U);
  EXPECT_TRUE(fleet.events(EventKind::kRefused).empty());
}

TEST(AHiddenTab, InAFullFleetIsNotRefusedForABriefBreakOfItsRelay) {
  MiniFleet fleet(steady_screen(4000));
  for (int count = 0; count < 2; ++count) fleet.add_relay(0, {.max_viewers = 1});
  fleet.run(3s);
  fleet.add_viewer(1);
  fleet.run(5s);
  fleet.add_viewer(2);
  fleet.viewer(0).set_visible(false);
  fleet.run(8s);
  fleet.tamper = [](const Packet& packet) {
    return packet.hop > Hop::kServerToRelay || (packet.from != 1 && packet.to != 1);
  };
  fleet.run(1300ms);
  ASSERT_FALSE(fleet.events(EventKind::kTurnedAway).empty());
  EXPECT_TRUE(fleet.events(EventKind::kRefused).empty());
}

// Relay 1 has two viewers and a free seat. Relay 2 has one seat, and is cut off for now.
class Permit : public testing::Test {
 protected:
  Permit() {
    fleet.add_relay(0, {.max_viewers = 3});
    fleet.add_relay(0, {.max_viewers = 1});
    for (int count = 0; count < 2; ++count) fleet.add_viewer(1);
    fleet.run(8s);
    fleet.tamper = [](const Packet& packet) {
      return packet.hop > Hop::kServerToRelay || (packet.from != 2 && packet.to != 2);
    };
    fleet.run(1s);
    fleet.relay(1).drain(fleet.now(), 20s);
    fleet.run(2s);
  }

  RelayStatus draining() { return fleet.relay(1).status(fleet.now()); }

  MiniFleet fleet{steady_screen(4000)};
};

TEST_F(Permit, IsAwaitedByARelayThatServesAsUsual) {
  EXPECT_TRUE(draining().awaits_permit);
  fleet.add_viewer(1);
  fleet.run(3s);
  EXPECT_EQ(fleet.relay(1).seats().size(), 3U);
  EXPECT_TRUE(fleet.events(EventKind::kRefused).empty());
}

TEST_F(Permit, ComesWhenThereAreSeats) {
  fleet.add_relay();
  fleet.run(6s);
  EXPECT_TRUE(draining().drained);
}

TEST_F(Permit, IsNotAwaitedToTheEndOfTheTimeout) {
  fleet.run(16s);
  EXPECT_FALSE(draining().awaits_permit);
}

TEST_F(Permit, ThatNeverComesCostsNoJoinerAFreeSeat) {
  fleet.run(13500ms);
  ASSERT_FALSE(draining().awaits_permit);
  fleet.answers = [](const MiniFleet::Dial& dial) { return dial.relay == 1; };
  fleet.add_viewer(1);
  fleet.run(3s);
  EXPECT_EQ(fleet.relay(1).seats().size(), 3U);
  EXPECT_TRUE(fleet.events(EventKind::kRefused).empty());
  fleet.add_viewer(1);
  fleet.run(1s);
  EXPECT_EQ(fleet.relay(1).seats().size(), 3U);
}

TEST_F(Permit, ComesWithTooFewSeatsIfNoMoreAreToBeExpected) {
  fleet.tamper = [](const Packet& /*packet*/) { return true; };
  fleet.run(5s);
  EXPECT_FALSE(draining().awaits_permit);
  EXPECT_EQ(fleet.relay(2).seats().size(), 1U);
}

}  // namespace
}  // namespace holdfast
