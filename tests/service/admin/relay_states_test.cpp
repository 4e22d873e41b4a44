// What is said of a relay that pauses, dies, drains, restarts or is cut off.
#include "staged_fleet.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(DiagnosisTest, BlamesOnlyTheRelayThatPaused) {
  relays[2].runs = false;
  pass(1s);
  relays[2].runs = true;
  relays[2].status.census.frozen = 50;
  relays[1].status.census.frozen = 30;
  thaw();
  EXPECT_THAT(ever_blamed,
              always("relays warning: 4 relays attached. Relay 2 (paused): Its process stood still for 1 s"));
  pass(kFaultMemory);
  EXPECT_THAT(blamed(), IsEmpty());
}

TEST_F(DiagnosisTest, BlamesOnlyTheDeadRelayThoughItsViewersTellOfTheirFreezesFirst) {
  relays[3].runs = false;
  relays[0].status.census = {.viewers = 100, .members = 50, .on_poor_links = 40, .frozen = 50};
  thaw();
  EXPECT_THAT(ever_blamed, always("relays warning: 3 of 4 relays attached. Relay 3 (down)"));
  EXPECT_EQ(watch->census().viewers, 200);
}

TEST_F(DiagnosisTest, BlamesARelayWhoseUplinkFlaps) {
  for (int round = 0; round < 5; ++round) {
    relays[1].status.starved = true;
    pass(1s);
    relays[1].status.starved = false;
    relays[1].status.census.frozen = 50;
    pass(2s);
  }
  EXPECT_THAT(ever_blamed, always("Relay 1 (interrupted): It was cut off"));
}

TEST_F(DiagnosisTest, BlamesARelayThatHadToLeaveAParentWhichRuns) {
  ++relays[1].status.failed_parents;
  pass(5s);
  EXPECT_THAT(ever_blamed, always("Relay 1 (interrupted)"));
}

TEST_F(DiagnosisTest, BlamesADeadHubAndNotTheRelaysThatItStarved) {
  relays[0].runs = false;
  relays[1].status.starved = true;
  pass(2s);
  relays[1].status.starved = false;
  pass(20s);
  start_relay(0);
  pass(10s);
  EXPECT_THAT(ever_blamed, always("Relay 0 ("));
  EXPECT_EQ(state_of(0), "restarted");
  EXPECT_EQ(state_of(1), "good");
}

TEST_F(DiagnosisTest, AListedRelayIsMissingUntilItIsBack) {
  relays[3].runs = false;
  pass(7200s);
  EXPECT_THAT(blamed(), only("Relay 3 (down): Not heard for 2 h, and last seen with 50 viewers"));
  start_encoder();
  pass(10s);
  EXPECT_THAT(blamed(), only("Relay 3 (unheard): Not heard since the encoder started"));
  EXPECT_FALSE(is_well());
  start_relay(3);
  pass(2s);
  EXPECT_THAT(blamed(), IsEmpty());
  EXPECT_TRUE(is_well());
}

TEST_F(DiagnosisTest, AnUnlistedRelayIsKnownAgainByItsAddressAndForgottenOnceDrained) {
  listed.clear();
  start_encoder();
  pass(10s);
  relays[3].runs = false;
  pass(5s);
  start_relay(3, 777);
  pass(2s);
  EXPECT_EQ(watch->hosts().relays().size(), 4);
  EXPECT_EQ(state_of(777), "restarted");
  relays[3].status.draining = true;
  pass(1s);
  relays[3].runs = false;
  pass(70s);
  EXPECT_EQ(watch->hosts().relays().size(), 3);
  EXPECT_TRUE(is_well());
}

TEST_F(DiagnosisTest, ADrainIsNoFaultAndTheNewestFaultComesFirst) {
  relays[1].status.draining = true;
  pass(2s);
  EXPECT_EQ(state_of(1), "draining");
  relays[1].status.census = {};
  pass(1s);
  relays[1].status.draining = false;
  start_relay(1);
  pass(5s);
  EXPECT_THAT(ever_blamed, IsEmpty());
  for (const std::uint32_t id : {0, 3}) {
    relays[id].runs = false;
    pass(5s);
  }
  EXPECT_THAT(blamed(), ElementsAre(AllOf(HasSubstr("Relay 3 (down)"), HasSubstr("trouble: relay 0."))));
}

TEST_F(DiagnosisTest, SaysHowManyViewersADrainThatWasCutShortDropped) {
  relays[1].status.draining = true;
  relays[1].status.census = {.viewers = 12, .members = 12};
  pass(2s);
  relays[1].runs = false;
  pass(5s);
  EXPECT_THAT(blamed(), only("Relay 1 (stopped): It stopped in mid-drain 5 s ago, and dropped 12 viewers."));
  relays[1].status.draining = false;
  start_relay(1);
  pass(5s);
  EXPECT_THAT(blamed(), only("Relay 1 (restarted): It dropped 12 viewers in mid-drain"));
}

TEST_F(DiagnosisTest, NamesTheVersionOfARelayThatSpeaksAnotherProtocol) {
  for (StagedRelay& relay : relays) relay.runs = false;
  start_encoder();
  wire::Writer datagram;
  datagram.fixed(SessionId{});
  // As protocols 1 and 2 have it: a nonce, the stream "a", relay 2, no site, and a role.
  datagram.rest(Bytes{wire::Attach::kType, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 'a', 2, 0, 0});
  for (int second = 0; second < 8; ++second) {
    EXPECT_FALSE(keeper->on_datagram(now, {}, datagram.view())) << "the core must refuse it";
    pass(1s);
  }
  EXPECT_EQ(state_of(2), "rejected");
  EXPECT_THAT(blamed(), ElementsAre(AllOf(HasSubstr("relays bad: Refused for its version: relay 2"),
                                          HasSubstr("protocol 1"), testing::Not(HasSubstr("secret")))));
}

TEST_F(DiagnosisTest, ARelayOfAnotherStreamIsRejectedButTakesNoOtherRelaysRow) {
  relays.emplace_back().status = {.attached = false};
  start_relay(4, 1, "chemistry");
  pass(20s);
  EXPECT_THAT(ever_blamed, testing::IsEmpty());
  start_relay(2, {}, "chemistry");
  pass(5s);
  EXPECT_EQ(state_of(2), "rejected");
}

TEST_F(DiagnosisTest, TotalsSurviveARelaysRestart) {
  relays[0].status.own.freezes = 9;
  pass(2s);
  relays[0].status.own.freezes = 0;
  start_relay(0);
  pass(2s);
  relays[0].status.own.freezes = 2;
  pass(400s);
  EXPECT_EQ(watch->totals().freezes, 11);
  EXPECT_EQ(watch->timeline().samples().size(), 300);
}

TEST_F(DiagnosisTest, ADeadRelayIsDownThoughTheEncoderStutters) {
  relays[3].runs = false;
  for (int round = 0; round < 4; ++round) {
    encoder_runs = false;
    pass(250ms);
    encoder_runs = true;
    pass(1250ms);
  }
  EXPECT_EQ(state_of(3), "down");
  EXPECT_EQ(watch->census().viewers, 150);
}

TEST_F(DiagnosisTest, NoRelayIsBlamedForAnyOfSeveralPausesOfTheEncoder) {
  const auto pause = [&](Duration span, bool starves) {
    heartbeats.clear();
    encoder_runs = false;
    relays[1].status.starved = starves;
    pass(span);
    replay_heartbeats();
    keeper->on_wake(now);
    keeper->on_turn(now, status, std::nullopt);
    watch->observe(now, status, keeper->take_news());
    encoder_runs = true;
    relays[1].status.starved = false;
  };
  for (Duration gap = 1s; gap < 9s; gap += kRollTick) {
    pause(750ms, true);
    pass(gap);
    pause(500ms, false);
    pass(6s);
  }
  EXPECT_THAT(ever_blamed, always("This encoder"));
}

TEST_F(DiagnosisTest, ARelayThatOnlyItsOwnFileListsIsMissedWhenItStops) {
  listed.pop_back();
  start_encoder();
  relays[3].sender->set_listed(true);
  pass(10s);
  relays[3].status = {.attached = true, .draining = true};
  pass(1s);
  relays[3].runs = false;
  pass(100s);
  EXPECT_THAT(blamed(), only("Relay 3 (stopped)"));
  EXPECT_FALSE(is_well());
}

TEST_F(DiagnosisTest, TwoRelaysWithOneIdAreAFault) {
  relays.emplace_back();
  start_relay(4, 3);
  pass(5s);
  EXPECT_EQ(state_of(3), "doubled");
  EXPECT_FALSE(is_well());
}

TEST_F(DiagnosisTest, ARelayThatStaysOverloadedIsNotWell) {
  relays[1].status.own.overloaded = 1;
  pass(2s);
  EXPECT_TRUE(is_well());
  pass(3s);
  EXPECT_FALSE(is_well());
  relays[1].status.own.overloaded = 0;
  pass(30s);
  EXPECT_THAT(blamed(), only("Overloaded in the last minute: relay 1."));
  EXPECT_TRUE(is_well());
}

TEST_F(DiagnosisTest, ARelayThatHasRestartedHasOneSetOfSeries) {
  status.children = {{.relay = RelayId{1}, .load = {.members = 7}},
                     {.relay = RelayId{1}, .load = {.members = 2}}};
  pass(1s);
  EXPECT_THAT(metrics(), HasSubstr("gauge\nholdfast_branch_members{relay=\"1\",site=\"\"} 2\n#"));
}

class DetourTest : public DiagnosisTest {
 protected:
  void feed_through(std::uint16_t parent, std::uint32_t child) {
    relays[child].reaches_encoder = false;
    relays[child].status.parent = RelayId{parent};
    relays[child].status.parent_address = {.port = parent};
  }
};

TEST_F(DetourTest, ARelayThatIsFedThroughAnotherIsSaidToServeAndItsViewersCount) {
  feed_through(1, 3);
  pass(10s);
  EXPECT_EQ(state_of(3), "detoured");
  EXPECT_THAT(ever_blamed, always("It is fed, but is heard only through other relays"));
  EXPECT_EQ(watch->census().viewers, 200);
  EXPECT_EQ(watch->latest().free_seats, 200);
  relays[3].reaches_encoder = true;
  pass(2s);
  EXPECT_THAT(blamed(), testing::IsEmpty());
}

TEST_F(DetourTest, ARelayThatRestartsBehindTwoOthersIsHeardUntilItDies) {
  feed_through(1, 2);
  feed_through(2, 3);
  start_relay(3);
  pass(10s);
  EXPECT_EQ(state_of(3), "detoured");
  relays[3].runs = false;
  pass(4s);
  EXPECT_EQ(state_of(3), "down");
  EXPECT_EQ(state_of(2), "detoured");
}

TEST_F(DetourTest, ThirtyRelaysBehindOneAreHeardInFourMessagesASecond) {
  start_fleet(32);
  for (std::uint32_t child = 2; child < 32; ++child) feed_through(1, child);
  pass(30s);
  for (int second = 0; second < 30; ++second) {
    relays[1].sent_upward = 0;
    pass(1s);
    EXPECT_LE(relays[1].sent_upward, 4);
    EXPECT_EQ(watch->census().viewers, 32 * 50);
    for (std::uint32_t child = 2; child < 32; ++child) EXPECT_EQ(state_of(child), "detoured");
  }
}

TEST_F(DiagnosisTest, ARelayThatGetsFewFramesIsAFaultForAsLongAsThatLasts) {
  relays[2].status.delivery = 0.05;
  pass(8s);
  for (int second = 0; second < 40; ++second) {
    relays[2].status.uplink_loss = second % 10 < 6 ? 0.1 : 0;
    pass(1s);
    ASSERT_THAT(blamed(),
                only("relays bad: 4 relays attached. Relay 2 (underfed): It gets 5% of the frames"));
    ASSERT_FALSE(is_well());
  }
  EXPECT_EQ(watch->latest().free_seats, 150);
  relays[2].status.delivery = 1;
  pass(2s);
  EXPECT_TRUE(is_well());
}

TEST_F(DiagnosisTest, ARelayWhoseCertificateHasExpiredIsAFaultUntilItIsRenewed) {
  relays[2].sender->set_certificate_lapsed(true);
  pass(2s);
  EXPECT_THAT(blamed(), only("relays bad: 4 relays attached. Relay 2 (expired): Its certificate"));
  EXPECT_FALSE(is_well());
  EXPECT_EQ(watch->latest().free_seats, 150);
  relays[2].sender->set_certificate_lapsed(false);
  pass(2s);
  EXPECT_TRUE(is_well());
}

TEST_F(DiagnosisTest, ARelaysLastShareSaysNothingOnceTheLectureHasEnded) {
  relays[2].status.delivery = 0;
  status.source = SourceState::kEnded;
  fps = 0;
  pass(20s);
  EXPECT_THAT(ever_blamed, always("The source has ended"));
}

TEST_F(DiagnosisTest, FramesThatReachNoRelayAreTheEncodersFault) {
  for_all([](RelayStatus& relay) { relay.delivery = 0.4; });
  relays[1].status.delivery = 0.6;
  pass(20s);
  EXPECT_THAT(ever_blamed, IsEmpty());
  for_all([](RelayStatus& relay) { relay.delivery = 0; });
  pass(20s);
  EXPECT_THAT(ever_blamed, always("encoder bad: Next to none of the leader's frames"));
}

TEST_F(DiagnosisTest, ARelayThatKeepsCrashingIsAFaultUntilItStaysUp) {
  for (int crash = 1; crash <= 6; ++crash) {
    start_relay(1);
    pass(4s);
    EXPECT_EQ(is_well(), crash < 3) << crash;
  }
  EXPECT_THAT(blamed(), only("relays bad: 4 relays attached. Relay 1 (unstable): It keeps restarting"));
  pass(10s);
  EXPECT_TRUE(is_well());
}

TEST_F(DiagnosisTest, ARelayThatIsCutOffAgainAndAgainIsNotWellInBetween) {
  relays[1].status.starved = true;
  pass(20s);
  relays[1].status.starved = false;
  pass(5s);
  EXPECT_TRUE(is_well()) << "one long cut is one fault";
  for (int cut = 0; cut < 3; ++cut) {
    ++relays[1].status.failed_parents;
    pass(8s);
  }
  EXPECT_FALSE(is_well());
  pass(30s);
  EXPECT_TRUE(is_well());
}

}  // namespace
}  // namespace holdfast
