// What is not known is shown as unknown, and students who freeze are never good.
#include "staged_fleet.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

TEST_F(DiagnosisTest, OneFreezeAtOneRelayIsNotGood) {
  ++relays[1].status.own.freezes;
  pass(3s);
  EXPECT_THAT(card("students"), StartsWith("warning: 200 viewers. 1 freeze in the last minute."));
}

TEST_F(DiagnosisTest, FreezesThatGoOnAreAFaultThoughNoAreaShowsTheirCause) {
  EXPECT_EQ(card("students"), "good: 200 viewers. No freeze in the last minute.");
  for (int second = 0; second < 8; ++second) {
    relays[1].status.own.freezes += 3;
    pass(1s);
  }
  EXPECT_THAT(card("students"), AllOf(StartsWith("bad"), HasSubstr("The cause is not known")));
  EXPECT_THAT(card("links"), StartsWith("unknown"));
  EXPECT_THAT(metrics(), AllOf(HasSubstr("holdfast_trouble{area=\"students\"} 2\n"),
                               HasSubstr("holdfast_trouble{area=\"links\"} Nan\n")));
  EXPECT_FALSE(is_well());
  pass(40s);
  EXPECT_THAT(card("students"), StartsWith("warning: 200 viewers. 24 freezes in the last minute."));
  EXPECT_TRUE(is_well());
  pass(21s);
  EXPECT_THAT(card("students"), StartsWith("good"));
}

TEST_F(DiagnosisTest, AFaultOfAServerDoesNotExcuseTheFreezesThatItCauses) {
  relays[3].runs = false;
  pass(3s);
  relays[0].status.own.freezes += 50;
  pass(5s);
  EXPECT_EQ(card("students"), "warning: 150 viewers. 50 freezes in the last minute.");
}

TEST_F(DiagnosisTest, StudentsWithNoPictureAreNotGood) {
  status.source = SourceState::kDisconnected;
  pass(1s);
  EXPECT_EQ(card("students"), "warning: 200 viewers. They have no live picture.");
}

TEST_F(DiagnosisTest, TheLossOfBothEncodersIsToldByTheOneThatStarts) {
  status.has_begun = true;
  encoder_runs = false;
  for_all([](RelayStatus& relay) { relay.starved = true; });
  pass(8s);
  has_peer = encoder_runs = true;
  start_encoder();
  start_peer();
  pass(500ms);
  for_all([](RelayStatus& relay) { relay.starved = false; });
  pass(30s);
  EXPECT_THAT(blamed(),
              only("No encoder served the class until this one started. Its picture stood for 8 s"));
  EXPECT_THAT(card("students"), StartsWith("warning: 200 viewers. The picture stood for 8 s"));
}

TEST_F(DiagnosisTest, NothingIsKnownOfSeatsOrStudentsWhileNoRelayIsHeard) {
  for (StagedRelay& relay : relays) relay.runs = false;
  pass(5s);
  for (const char* area : {"students", "links", "capacity"})
    EXPECT_EQ(card(area), "unknown: No relay is heard.") << area;
}

TEST_F(DiagnosisTest, NothingIsGoodBeforeAnythingIsHeard) {
  has_peer = true;
  status.leads = false;
  start_encoder();
  keeper->on_turn(now, status, std::nullopt);
  watch->observe(now, status, keeper->take_news());
  for (const char* area : {"students", "source", "encoder", "relays", "links", "capacity"})
    EXPECT_THAT(card(area), AllOf(StartsWith("unknown"), Not(HasSubstr("Nobody is watching")))) << area;
  EXPECT_FALSE(is_well());
}

TEST_F(DiagnosisTest, NoAreaIsGoodOnTheFiguresOfAnEncoderThatHangs) {
  encoder_runs = false;
  pass(3s);
  for (const char* area : {"students", "source", "relays", "links", "capacity"})
    EXPECT_THAT(card(area), StartsWith("unknown")) << area;
}

TEST_F(DiagnosisTest, ARelayThatIsStillDeadRanksAbovePausesThatAreOver) {
  relays[3].runs = false;
  pass(10s);
  relays[1].runs = false;
  pass(1s);
  relays[1].runs = true;
  pass(2s);
  EXPECT_EQ(state_of(1), "paused");
  EXPECT_EQ(status_json()["relays"][0]["id"], 3);
  EXPECT_THAT(blamed(), only("Relay 3 (down)"));
}

TEST_F(DiagnosisTest, ADrainedRelayIsNotCalledDownByAnEncoderThatNeverHeardIt) {
  relays[3].status = {.attached = true, .draining = true};
  pass(1s);
  relays[3].runs = false;
  pass(5s);
  start_encoder();
  pass(10s);
  EXPECT_THAT(blamed(),
              only("Relay 3 (unheard): Not heard since the encoder started, 10 s ago. It may be drained"));
}

TEST_F(DiagnosisTest, ALeaderThatWakesClaimsNothingUntilItHasHeardTheOther) {
  has_peer = true;
  status.fleet.relays = 4;
  start_encoder();
  start_peer();
  pass(10s);
  encoder_runs = false;
  peer_status = {.leads = true, .source = SourceState::kLive, .fleet = {.relays = 4}};
  pass(5s);
  EXPECT_EQ(status_json()["encoder"]["leads"], false);
  keeper->on_wake(now);
  keeper->on_turn(now, status, std::nullopt);
  watch->observe(now, status, keeper->take_news());
  EXPECT_EQ(status_json()["encoder"]["leads"], false);
  EXPECT_THAT(card("encoder"), HasSubstr("may have been replaced"));
  encoder_runs = true;
  pass(1s);
  EXPECT_EQ(status_json()["encoder"]["leader"], 2);
}

TEST_F(DiagnosisTest, ASourceIsNotBlamedForTheRelayThatCopiesIt) {
  relays[2].sender->set_copies_source(true);
  pass(2s);
  status.source = SourceState::kDisconnected;
  pass(2s);
  EXPECT_THAT(card("source"), HasSubstr("lecturer's machine"));
  relays[2].runs = false;
  pass(4s);
  EXPECT_THAT(card("source"), AllOf(HasSubstr("Relay 2, which copies it"), Not(HasSubstr("lecturer"))));
}

TEST_F(DiagnosisTest, TheWaitForTheFirstPresenterIsNoStall) {
  status.source = SourceState::kNotStarted;
  fps = 0;
  start_encoder();
  pass(20s);
  ever_blamed.clear();
  status.source = SourceState::kLive;
  pass(1s);
  fps = 32;
  pass(30s);
  EXPECT_THAT(ever_blamed, IsEmpty());
}

TEST_F(DiagnosisTest, AFaultThatIsOlderThanTheRecordIsNotMadeShorter) {
  relays[0].status.attached = false;
  pass(600s);
  EXPECT_THAT(blamed(), only("no parent has counted it for over 89 s"));
}

TEST_F(DiagnosisTest, AHealthyFleetShowsSixGoodCards) {
  for (int second = 0; second < 90; ++second) {
    for (const char* area : {"students", "source", "encoder", "relays", "links", "capacity"})
      ASSERT_THAT(card(area), testing::StartsWith("good: ")) << second;
    pass(1s);
  }
}

TEST_F(DiagnosisTest, StudentsWhoChangeTheirRelayAreCountedOnce) {
  const auto report = [&](std::uint32_t first, std::uint32_t second, int seconds) {
    relays[0].status.census = {.viewers = first, .members = first};
    relays[1].status.census = {.viewers = second, .members = second};
    std::vector<int> counts;
    for (; seconds > 0; --seconds) {
      pass(1s);
      counts.push_back(status_json()["fleet"]["viewers"]);
      EXPECT_THAT(card("students"), testing::HasSubstr(std::to_string(counts.back()) + " viewers"));
    }
    return counts;
  };
  EXPECT_THAT(report(50, 70, 2), testing::Each(200)) << "the relay that they left has not heard of it";
  EXPECT_THAT(report(30, 70, 1), testing::Each(200));
  EXPECT_THAT(report(30, 50, 3), testing::Each(200)) << "the next does not count them yet";
  EXPECT_THAT(report(50, 50, 2), testing::Each(200));
  EXPECT_EQ(report(50, 49, 4).back(), 199) << "one has left";
}

}  // namespace
}  // namespace holdfast
