#include <gtest/gtest.h>

#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

// Two relays of one seat each, which viewers 0 and 1 have. The test speaks for pages on further connections.
class FullLecture : public testing::Test {
 protected:
  FullLecture() {
    fleet.add_viewer(fleet.add_relay(0, {.max_viewers = 1}));
    fleet.run(3s);
    fleet.add_viewer(fleet.add_relay(0, {.max_viewers = 1}));
    fleet.run(8s);
  }

  void say(const auto& message) {
    fleet.send({.hop = Hop::kViewerToRelay, .connection = page, .bytes = bytes_of(message)});
    fleet.run(30ms);
  }

  bool is_seated_at_relay_1(SeatPass pass) { return is_seated_at(1, pass); }

  bool is_seated_at(std::size_t relay, SeatPass pass) {
    page = ConnectionId{raw(page) + 1};
    fleet.open(0, page, relay, Carrier::kWebTransport);
    const Instant from = fleet.now();
    say(wire::Hello{
        .stream = "lecture", .viewer = ViewerId{raw(page)}, .pass = pass, .report = {.number = 1}});
    return !fleet.events(EventKind::kAdmitted, from).empty();
  }

  SeatPass begin_reload() {
    fleet.viewer(0).leave(fleet.now(), true);
    fleet.run(300ms);
    return fleet.viewer(0).pass();
  }

  MiniFleet fleet{steady_screen(4000)};
  ConnectionId page{1000};
};

TEST_F(FullLecture, HoldsTheSeatOfAPageThatReloadsTwiceInARow) {
  const SeatPass pass = begin_reload();
  ASSERT_TRUE(is_seated_at_relay_1(pass));
  say(wire::Goodbye{.may_return = true});
  fleet.run(2s);
  EXPECT_FALSE(is_seated_at_relay_1({}));
  EXPECT_TRUE(is_seated_at_relay_1(pass));
}

TEST_F(FullLecture, HoldsTheSeatsOfTwoPagesThatReloadAtDifferentRelays) {
  begin_reload();
  fleet.run(1s);
  fleet.viewer(1).leave(fleet.now(), true);
  for (int newcomer = 0; newcomer < 60; ++newcomer) ASSERT_FALSE(is_seated_at(2, {})) << newcomer;
  EXPECT_TRUE(is_seated_at(2, fleet.viewer(1).pass()));
}

TEST_F(FullLecture, GivesTheSeatOfAPageThatReloadsToNoCopyOfAnothersTab) {
  const SeatPass pass = begin_reload();
  EXPECT_FALSE(is_seated_at_relay_1(fleet.viewer(1).pass()));
  EXPECT_TRUE(is_seated_at_relay_1(pass));
}

TEST_F(FullLecture, HoldsTheSeatOfASlowPageFromNewcomersForFifteenSeconds) {
  fleet.run(30s);
  begin_reload();
  const Instant from = fleet.now();
  while (fleet.now() < from + 40s && !is_seated_at_relay_1({})) fleet.run(500ms);
  EXPECT_NEAR(to_seconds(fleet.now() - from), 15, 1);
}

TEST_F(FullLecture, ThatEveryoneHasLeftHoldsItsSeatsNoLonger) {
  fleet.run(30s);
  fleet.viewer(1).leave(fleet.now(), true);
  begin_reload();
  fleet.run(16s);
  EXPECT_TRUE(is_seated_at_relay_1({}));
}

// It may have been closed, and the other may have lost its relay.
TEST_F(FullLecture, GivesTheSeatOfAPageThatStaysAwayToAnotherWatcherSooner) {
  fleet.run(30s);
  begin_reload();
  fleet.run(6s);
  EXPECT_TRUE(is_seated_at_relay_1(fleet.viewer(1).pass()));
}

TEST(FullRelay, ThatHasNeverHeardAnEncoderSendsViewersToTheOthersThatItsFileLists) {
  MiniFleet fleet(steady_screen(4000));
  fleet.suspend_encoder(1h);
  fleet.add_relay(0, {.listed = {{RelayId{2}, "", "2"}}, .max_viewers = 1});
  fleet.add_relay(0, {.max_viewers = 1});
  fleet.run(40s);
  fleet.add_viewer(1);
  fleet.run(1s);
  const std::size_t late = fleet.add_viewer(1);
  fleet.run(2s);
  EXPECT_TRUE(fleet.viewer(late).status(fleet.now()).seated);
  EXPECT_TRUE(fleet.events(EventKind::kTurnedAway).empty());
}

}  // namespace
}  // namespace holdfast
