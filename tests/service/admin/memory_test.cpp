// What the page goes on saying once the evidence has gone, and what it stops saying.
#include "staged_fleet.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

TEST_F(DiagnosisTest, APictureThatStoodIsRememberedForAMinute) {
  status.source = SourceState::kDisconnected;
  pass(23s);
  status.source = SourceState::kLive;
  pass(10s);
  EXPECT_THAT(card("students"), AllOf(StartsWith("warning"), HasSubstr("The picture stood for 23 s")));
  pass(55s);
  EXPECT_THAT(card("students"), StartsWith("good"));
}

TEST_F(DiagnosisTest, AWaitForTheFirstPictureIsNoStandstill) {
  status.source = SourceState::kNotStarted;
  start_encoder();
  pass(23s);
  status.source = SourceState::kLive;
  pass(10s);
  EXPECT_THAT(card("students"), StartsWith("good"));
}

TEST_F(DiagnosisTest, PoorLinksStayNamedAsLongAsTheirFreezes) {
  for (int second = 0; second < 15; ++second) {
    for_all([](RelayStatus& relay) {
      relay.census.frozen = relay.census.on_poor_links = 10;
      ++relay.own.freezes;
    });
    pass(1s);
  }
  for_all([](RelayStatus& relay) { relay.census = {.viewers = 40, .members = 40}; });
  pass(30s);
  EXPECT_THAT(card("students"), AllOf(HasSubstr("60 freezes"), Not(HasSubstr("not known"))));
  EXPECT_THAT(blamed(), only("links warning: 0 of 160 viewers on poor links, and 0 on WebSocket. 40 froze"));
  pass(35s);
  EXPECT_THAT(blamed(), IsEmpty());
}

TEST_F(DiagnosisTest, ALongerRouteToEveryRelayIsSoonNoFullLink) {
  for (StagedRelay& relay : relays) relay.queues = {40ms, 40ms};
  pass(125s);
  EXPECT_THAT(blamed(), IsEmpty());
}

TEST_F(DiagnosisTest, AQueueThatLosesPacketsNeverPassesForARoute) {
  for (StagedRelay& relay : relays) relay.queues.inward = 80ms;
  for_all([](RelayStatus& relay) { relay.uplink_loss = 0.02; });
  pass(200s);
  EXPECT_THAT(blamed(), only("is full"));
}

TEST_F(DiagnosisTest, AServersHiccupHidesNoClassThatFellSilent) {
  encoder_runs = false;
  pass(1s);
  encoder_runs = true;
  pass(3s);
  for (StagedRelay& relay : relays) {
    relay.status.census = {};
    for (int viewer = 0; viewer < 50; ++viewer) relay.sender->note_silent_visit();
  }
  pass(3s);
  EXPECT_THAT(card("links"), StartsWith("bad: A class of 200 fell silent"));
}

class DesertionTest : public DiagnosisTest {
 protected:
  void empty_relay_2(bool is_silent, std::uint32_t moved) {
    relays[0].status.census = {.viewers = 50 + moved, .members = 50 + moved};
    pass(3s);
    relays[2].status.census = {};
    for (int viewer = 0; is_silent && viewer < 50; ++viewer) relays[2].sender->note_silent_visit();
    pass(6s);
  }
};

TEST_F(DesertionTest, ARelayThatItsViewersCanNoLongerReachIsNamedAndOffersNoSeat) {
  empty_relay_2(true, 50);
  EXPECT_THAT(blamed(), only("Relay 2 (unreached): Its 50 viewers fell silent"));
  EXPECT_THAT(card("capacity"), HasSubstr("150 free seats"));
  EXPECT_FALSE(is_well());
  relays[2].status.census = {.viewers = 1, .members = 1};
  pass(2s);
  EXPECT_THAT(blamed(), IsEmpty());
  EXPECT_TRUE(is_well());
}

TEST_F(DesertionTest, AnEarlierHiccupOfTheRelayDoesNotHideIt) {
  relays[2].runs = false;
  pass(1s);
  relays[2].runs = true;
  pass(50s);
  empty_relay_2(true, 50);
  EXPECT_EQ(state_of(2), "unreached");
}

TEST_F(DesertionTest, WithNoNewsOfItTheRelayBecomesUnknown) {
  empty_relay_2(true, 50);
  pass(5min);
  EXPECT_EQ(state_of(2), "unreached");
  EXPECT_THAT(card("relays"), StartsWith("unknown"));
  EXPECT_TRUE(is_well());
}

TEST_F(DesertionTest, ViewersWhoSaidGoodbyeOrAreGoneAltogetherSayNothingOfTheRelay) {
  empty_relay_2(false, 50);
  start_fleet(4);
  empty_relay_2(true, 0);
  EXPECT_THAT(ever_blamed, IsEmpty());
}

}  // namespace
}  // namespace holdfast
