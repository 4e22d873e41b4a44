// Whose link is named when viewers suffer: the students', a relay's or the leader's.
#include "staged_fleet.h"

namespace holdfast {
namespace {

using testing::IsEmpty;

TEST_F(DiagnosisTest, BlamesARelayWhoseViewersSufferOnCleanLinks) {
  relays[2].status.census.frozen = 30;
  pass(6s);
  EXPECT_THAT(ever_blamed, always("relays warning: 4 relays attached. Relay 2 (slow)"));
  relays[2].status.census.members = 0;
  pass(9s);
  EXPECT_THAT(blamed(), only("relays bad: 4 relays attached. Relay 2 (slow): Most of its viewers trail"));
}

TEST_F(DiagnosisTest, DoesNotBlameTheWiFiOfThoseWhoLeaveARelayThatIsSuspect) {
  Census& census = relays[2].status.census;
  census.on_poor_links = 40;
  census.frozen = 50;
  relays[2].status.own.freezes += 50;
  pass(3s);
  census.viewers = census.members = census.on_poor_links = census.frozen = 15;
  pass(3s);
  EXPECT_THAT(card("relays"), testing::HasSubstr("Relay 2 (suspect)"));
  EXPECT_THAT(card("links"), testing::StartsWith("unknown"));
}

TEST_F(DiagnosisTest, BlamesTheWiFiWhenTheSameViewersLosePackets) {
  relays[2].status.census.on_poor_links = 40;
  relays[2].status.census.frozen = 50;
  for (int second = 0; second < 15; ++second) {
    pass(1s);
    ASSERT_THAT(card("students"), testing::StartsWith("warning: 200 viewers. 50 froze"));
    ASSERT_THAT(card("relays"), testing::StartsWith("unknown: 4 relays attached. Relay 2 (suspect)"));
    ASSERT_THAT(card("links"), testing::StartsWith("unknown: 40 of 200 viewers on poor links"));
  }
  pass(1s);
  EXPECT_THAT(card("relays"), testing::StartsWith("good")) << "the relay has found no fault with its link";
  EXPECT_THAT(blamed(), only("links bad"));
  EXPECT_THAT(blamed(), only("Most are at south"));
}

TEST_F(DiagnosisTest, BlamesLinksThatLookCleanOnlyForFreezesThatGoOn) {
  freeze_everyone();
  thaw();
  EXPECT_THAT(ever_blamed, IsEmpty());
  freeze_everyone();
  pass(20s);
  EXPECT_THAT(ever_blamed, always("links warning"));
}

TEST_F(DiagnosisTest, OneViewerWhoKeepsFreezingIsNoEvidenceAgainstItsRelay) {
  for_all([](RelayStatus& relay) { relay.census = {.viewers = 4, .members = 4}; });
  relays[1].status.census = {.viewers = 4, .members = 4, .on_websocket = 1, .on_poor_links = 1, .frozen = 1};
  for (int second = 0; second < 20; ++second) {
    relays[1].status.own.freezes += 2;
    pass(1s);
  }
  EXPECT_THAT(ever_blamed, always("links warning: 1 of 16 viewers on poor links"));
}

// As in the demo, whose links are lossy.
TEST_F(DiagnosisTest, OneViewerWhoStallsIsNoEvidenceAgainstPoorLinks) {
  for_all([](RelayStatus& relay) { relay.census = {.viewers = 3, .members = 3, .on_poor_links = 1}; });
  relays[1].status.census.frozen = 1;
  relays[1].status.own.freezes = 1;
  thaw();
  EXPECT_THAT(ever_blamed, IsEmpty());
  relays[1].status.census.frozen = 1;
  relays[1].status.own.freezes += 2;
  pass(5s);
  EXPECT_THAT(blamed(), only("1 froze in 10 s")) << "it froze twice";
  thaw();
  for_all([](RelayStatus& relay) { relay.census.frozen = 1; });
  pass(5s);
  EXPECT_THAT(blamed(), only("4 froze in 10 s"));
}

TEST_F(DiagnosisTest, TellsOneRelaysLinkFromTheEncoders) {
  relays[1].status.uplink_loss = 0.2;
  pass(5s);
  EXPECT_THAT(blamed(), only("Relay 1 (lossy): Its link from the encoder loses 20%"));
  for_all([](RelayStatus& relay) { relay.uplink_loss = 0.2; });
  pass(5s);
  EXPECT_THAT(blamed(), only("encoder bad: Every relay loses packets"));
}

TEST_F(DiagnosisTest, LossThatAllShareIsTheEncodersThoughItComesAndGoesUnevenly) {
  relays[1].status.uplink_loss = 0.7;
  pass(1s);
  for_all([](RelayStatus& relay) { relay.uplink_loss = 0.7; });
  pass(10s);
  for_all([](RelayStatus& relay) { relay.uplink_loss = 0.07; });
  relays[2].status.uplink_loss = 0.04;
  pass(2s);
  EXPECT_THAT(ever_blamed, always("encoder bad: Every relay loses packets"));
}

TEST_F(DiagnosisTest, SharedLossStaysTheEncodersForAWhileAfterItServesOneRelayFirst) {
  for_all([](RelayStatus& relay) { relay.uplink_loss = 0.3; });
  pass(5s);
  relays[2].status.uplink_loss = 0;
  pass(8s);
  EXPECT_THAT(ever_blamed, always("encoder bad: Every relay loses packets"));
  pass(4s);
  EXPECT_THAT(blamed(), only("(lossy)"));
}

TEST_F(DiagnosisTest, BlamesTheEncoderWhenNoRelayHearsIt) {
  relays[0].status.attached = false;
  pass(7s);
  EXPECT_THAT(blamed(), only("Relay 0 (detached)"));
  for_all([](RelayStatus& relay) { relay.attached = false; });
  pass(7s);
  EXPECT_THAT(blamed(), only("encoder bad: The relays run, but none hears the encoder"));
}

TEST_F(DiagnosisTest, NamesTheLinksOfViewersWhoAreFarOrOnThinLinks) {
  relays[1].status.census = {.viewers = 4, .on_poor_links = 4, .on_slow_links = 4};
  pass(30s);
  EXPECT_THAT(ever_blamed, always("links warning: 4 of 154 viewers on poor links"));
  EXPECT_THAT(blamed(), only("4 have a round trip over 300 ms, or under 1 Mbit/s"));
}

TEST_F(DiagnosisTest, NamesARelaysFullLinkAndNotItsStudents) {
  relays[1].queues.outward = 80ms;
  relays[1].status.census = {.viewers = 50, .on_poor_links = 50, .frozen = 50, .on_slow_links = 50};
  pass(40s);
  EXPECT_THAT(blamed(), only("relays bad: 4 relays attached. Relay 1 (congested): Its own link is full"));
  relays[1].queues = {};
  relays[1].status.census = {.viewers = 5, .members = 5};
  pass(20s);
  EXPECT_THAT(blamed(),
              only("relays warning: 4 relays attached. Relay 1 (congested): Its own link was full"));
  EXPECT_THAT(ever_blamed, always("Relay 1 (congested)"));
}

TEST_F(DiagnosisTest, NamesARelayThatHasFoundItsLinkSlowAndSentItsViewersAway) {
  relays[1].status.slow_link_mbps = 24.3;
  relays[1].status.capacity = {2, RefusalReason::kEgress};
  relays[1].status.census = {};
  pass(5s);
  EXPECT_THAT(blamed(), only("Relay 1 (congested): Its own link was full, so it keeps to 2 seats"));
  relays[1].status.slow_link_mbps.reset();
  pass(1s);
  EXPECT_THAT(blamed(), testing::IsEmpty());
}

TEST_F(DiagnosisTest, AFullLinkIsOverOnceTheClassHasGone) {
  relays[1].status.slow_link_mbps = 24.3;
  relays[1].status.census = {};
  pass(5s);
  EXPECT_FALSE(is_well());
  for_all([](RelayStatus& relay) { relay.census = {}; });
  pass(2s);
  EXPECT_THAT(blamed(), only("Relay 1 (congested): Its own link was full, so it keeps to"));
  EXPECT_TRUE(is_well());
}

TEST_F(DiagnosisTest, AShortQueueIsTheRelaysFaultIfItsViewersLinksTurnPoorJustThen) {
  relays[1].queues.outward = 100ms;
  relays[1].status.census = {.viewers = 50, .members = 50, .on_poor_links = 50, .frozen = 50};
  pass(1s);
  relays[1].queues = {};
  pass(30s);
  EXPECT_THAT(ever_blamed, always("relays warning: 4 relays attached. Relay 1 (congested)"));
  pass(kFaultMemory);
  relays[1].queues.outward = 100ms;
  pass(500ms);
  relays[1].queues = {};
  pass(5s);
  EXPECT_THAT(blamed(), only("links bad")) << "links that were poor long before are not its fault";
}

TEST_F(DiagnosisTest, HeartbeatsThatWaitedForAPausedEncoderAreNoQueue) {
  heartbeats.clear();
  encoder_runs = false;
  pass(9s);
  replay_heartbeats();
  encoder_runs = true;
  freeze_everyone();
  thaw();
  EXPECT_THAT(ever_blamed, always("This encoder"));
}

TEST_F(DiagnosisTest, ALongerRouteThatHarmsNobodyIsNoFault) {
  relays[1].queues = {40ms, 40ms};
  pass(30s);
  EXPECT_THAT(ever_blamed, IsEmpty());
}

TEST_F(DiagnosisTest, TellsAFullLinkToOneRelayFromTheLeadersOwn) {
  relays[1].queues.inward = 100ms;
  relays[1].status.uplink_loss = 0.5;
  pass(10s);
  EXPECT_THAT(ever_blamed, always("Relay 1 (congested): The link from the encoder to it is full"));
  start_fleet(4);
  ever_blamed.clear();
  relays[0].queues.inward = 100ms;
  relays[0].status.uplink_loss = 0.8;
  pass(1s);
  for (StagedRelay& relay : relays) relay.queues.inward = 100ms;
  relays[1].status.attached = false;
  freeze_everyone();
  pass(30s);
  EXPECT_THAT(ever_blamed, always("The leader's own link is full"));
  EXPECT_THAT(blamed(), only("encoder bad"));
}

TEST_F(DiagnosisTest, LossOnALinkBetweenServersIsNotWellAndThenStaysOnShowForAMinute) {
  relays[1].status.uplink_loss = 0.1;
  pass(6s);
  EXPECT_FALSE(is_well());
  relays[1].status.uplink_loss = 0;
  pass(50s);
  EXPECT_THAT(blamed(),
              only("relays warning: 4 relays attached. Relay 1 (lossy): The link from its parent lost"));
  EXPECT_TRUE(is_well());
  pass(15s);
  for_all([](RelayStatus& relay) { relay.uplink_loss = 0.2; });
  pass(6s);
  for_all([](RelayStatus& relay) { relay.uplink_loss = 0; });
  pass(50s);
  EXPECT_THAT(blamed(), only("encoder warning: Every relay lost packets from the encoder for 6 s"));
}

TEST_F(DiagnosisTest, NamesARelayWhoseViewersAloneHavePoorLinks) {
  relays[2].status.census = {.viewers = 50, .members = 50, .on_poor_links = 40, .frozen = 50};
  pass(16s);
  EXPECT_THAT(blamed(), only("poor at relay 2, so check the server's own link too"));
}

TEST_F(DiagnosisTest, StudentsAreNotBlamedForARelaysLinkThatDropsPacketsWithNoQueue) {
  relays[2].status.census = {.viewers = 50, .members = 50, .on_poor_links = 50, .frozen = 50};
  pass(12s);
  relays[2].status.slow_link_mbps = 8;
  pass(5s);
  EXPECT_THAT(ever_blamed, always("Relay 2 (congested): Its own link"));
}

TEST_F(DiagnosisTest, NamesTheSiteWhenTheLinksOfAllItsRelaysAreFull) {
  for (const std::size_t id : {2, 3}) {
    relays[id].queues.outward = 80ms;
    relays[id].status.census = {.viewers = 50, .on_poor_links = 50};
  }
  pass(10s);
  EXPECT_THAT(blamed(), only("The link of all relays at south is full"));
}

class LostClassTest : public DiagnosisTest {
 protected:
  void lose_class(bool is_silent) {
    for (StagedRelay& relay : relays) {
      for (int viewer = 0; is_silent && viewer < 50; ++viewer) relay.sender->note_silent_visit();
      relay.status.census = {};
    }
  }
};

TEST_F(LostClassTest, IsAFaultOfTheLinksUntilItIsBack) {
  lose_class(true);
  pass(90s);
  EXPECT_THAT(ever_blamed, always("links bad: A class of 200 fell silent"));
  EXPECT_FALSE(is_well());
  for_all([](RelayStatus& relay) { relay.census = {.viewers = 30, .members = 30}; });
  pass(2s);
  EXPECT_TRUE(is_well());
}

TEST_F(LostClassTest, IsNotOneThatLeaves) {
  lose_class(false);
  pass(30s);
  EXPECT_THAT(ever_blamed, testing::IsEmpty());
}

TEST_F(LostClassTest, IsNotOneThatShutsItsLaptopsAfterTheLecture) {
  status.source = SourceState::kEnded;
  fps = 0;
  lose_class(true);
  pass(30s);
  EXPECT_THAT(ever_blamed, always("The source has ended"));
}

}  // namespace
}  // namespace holdfast
