// What is said of the source, of a lone encoder and of capacity.
#include "staged_fleet.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::AnyOf;
using testing::ContainsRegex;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

TEST_F(DiagnosisTest, BlamesNothingInAHealthyFleet) {
  relays[0].status.census.on_poor_links = 10;
  relays[0].status.census.frozen = 1;
  pass(10s);
  EXPECT_THAT(ever_blamed, IsEmpty());
  EXPECT_TRUE(is_well());
}

TEST_F(DiagnosisTest, BlamesOnlyTheSourceThoughEveryoneFreezes) {
  fps = 0;
  status.common_age = 5s;
  pass(5s);
  EXPECT_THAT(blamed(), only("source bad"));
  fps = 32;
  status.common_age = 300ms;
  freeze_everyone();
  thaw();
  EXPECT_THAT(blamed(), only("source warning: Live, at 32 frames a second. No frame was made for 5 s"));
  EXPECT_THAT(ever_blamed, Each(AnyOf(StartsWith("source bad"), ContainsRegex("^source warning: .* ago"))));
  pass(kFaultMemory);
  EXPECT_THAT(blamed(), IsEmpty());
}

TEST_F(DiagnosisTest, BlamesAnEncoderThatCannotKeepUp) {
  fps = 12;
  for (int second = 0; second < 4; ++second) {
    status.skipped_captures += 18;
    pass(1s);
  }
  EXPECT_THAT(blamed(), only("source warning: The encoder skips 60%"));
}

TEST_F(DiagnosisTest, BlamesOnlyTheEncoderForItsPause) {
  encoder_runs = false;
  for_all([](RelayStatus& relay) {
    relay.starved = true;
    relay.attached = false;
  });
  pass(9s);
  EXPECT_THAT(blamed(), only("encoder bad: This encoder has stood still for 9 s"));
  encoder_runs = true;
  status.skipped_captures += 270;
  pass(2s);
  for_all([](RelayStatus& relay) {
    relay.starved = false;
    relay.attached = true;
  });
  freeze_everyone();
  thaw();
  EXPECT_THAT(blamed(), only("encoder warning: This encoder stood still for 9 s"));
  EXPECT_THAT(ever_blamed, always("This encoder"));
}

TEST_F(DiagnosisTest, BlamesCapacityForRefusalsAndNamesTheSetting) {
  for_all([](RelayStatus& relay) {
    relay.own.free_seats = 0;
    relay.capacity.limit = RefusalReason::kEgress;
  });
  relays[0].status.own.refusals += 6;
  pass(2s);
  EXPECT_THAT(blamed(), only("capacity bad: 0 free seats. 6 joins refused"));
  EXPECT_THAT(blamed(), only("relay.egress_mbps"));
}

TEST_F(DiagnosisTest, SoundThatIsSilentOrAbsentIsAWarningAndAMetric) {
  sound = {SoundState::kHeard, 500, -20};
  pass(2s);
  EXPECT_THAT(ever_blamed, IsEmpty());
  EXPECT_THAT(metrics(), AllOf(HasSubstr("\nholdfast_sound_packets_total 500\n"),
                               HasSubstr("\nholdfast_sound_level_dbfs -20\n")));
  sound.state = SoundState::kSilent;
  pass(1s);
  EXPECT_THAT(blamed(), only("source warning: Live, at 32 frames a second. Its sound is silent"));
  EXPECT_THAT(metrics(), HasSubstr("\nholdfast_sound_silent 1\n"));
  sound.state = SoundState::kAbsent;
  pass(1s);
  EXPECT_THAT(blamed(), only("It has no sound track"));
  EXPECT_THAT(metrics(), HasSubstr("\nholdfast_sound_absent 1\n"));
}

TEST_F(DiagnosisTest, AVoterWithNoViewersIsNoFaultAndNoLimitToRaise) {
  start_fleet(2);
  relays[0].status = {.attached = true, .capacity = {0}};
  relays[1].status.capacity.limit = RefusalReason::kEgress;
  pass(20s);
  EXPECT_THAT(ever_blamed, IsEmpty());
  EXPECT_TRUE(is_well());
  relays[1].status.own.free_seats = 0;
  pass(2s);
  EXPECT_THAT(blamed(), only("The limit on 1 relay is \"egress\""));
}

TEST_F(DiagnosisTest, ALoneEncoderThatRestartsDuringALectureIsAmberForAMinute) {
  status.has_begun = true;
  encoder_runs = false;
  for_all([](RelayStatus& relay) { relay.starved = true; });
  pass(3s);
  start_encoder();
  encoder_runs = true;
  pass(500ms);
  for_all([](RelayStatus& relay) { relay.starved = false; });
  pass(30s);
  EXPECT_THAT(blamed(), only("encoder warning: This encoder restarted during the lecture, and was away for"));
  EXPECT_TRUE(is_well());
  pass(kFaultMemory);
  EXPECT_THAT(blamed(), IsEmpty());
}

TEST_F(DiagnosisTest, ASourceThatIsLostAcrossARestartOfEveryServerIsRedUntilTheLectureEnds) {
  status = {.leads = true, .source = SourceState::kNotStarted};
  status.has_begun = true;
  fps = 0;
  start_encoder();
  for (std::uint32_t place = 0; place < relays.size(); ++place) start_relay(place);
  for_all([](RelayStatus& relay) { relay.census = {}; });
  pass(4s);
  for_all([](RelayStatus& relay) { relay.census = {.viewers = 9}; });
  pass(70s);
  EXPECT_THAT(blamed(), only("source bad: The lecture has begun"));
  EXPECT_FALSE(is_well());
  status.has_begun = false;
  pass(1s);
  EXPECT_THAT(blamed(), only("source warning: Waiting"));
  EXPECT_TRUE(is_well()) << "these have come for the next lecture";
}

TEST_F(DiagnosisTest, ALostSourceStaysOnShowForAMinute) {
  status.source = SourceState::kDisconnected;
  pass(6s);
  status.source = SourceState::kLive;
  pass(51s);
  EXPECT_THAT(blamed(), only("source warning: Live, at 32 frames a second. It was lost for 6 s, 50 s ago."));
  EXPECT_TRUE(is_well());
  pass(11s);
  EXPECT_THAT(blamed(), IsEmpty());
}

TEST_F(DiagnosisTest, FreezesFromSkippedCapturesAreNotBlamedOnTheStudentsLinks) {
  fps = 4;
  freeze_everyone();
  for (int second = 0; second < 30; ++second) {
    status.skipped_captures += 26;
    pass(1s);
  }
  EXPECT_THAT(ever_blamed, always("source warning: The encoder skips"));
}

TEST_F(DiagnosisTest, ACommonFrameThatStandsStillIsAFaultThoughNobodyIsAMember) {
  for_all([](RelayStatus& relay) { relay.census = {.viewers = 2}; });
  status.common_age = 53s;
  pass(7s);
  EXPECT_THAT(blamed(), only("relays bad: 4 relays attached. No frame has been common for 53 s"));
  EXPECT_FALSE(is_well());
}

TEST_F(DiagnosisTest, AFleetWithNoSeatIsNotWell) {
  for_all([](RelayStatus& relay) { relay = {.attached = true, .capacity = {0, RefusalReason::kEgress}}; });
  pass(2s);
  EXPECT_THAT(blamed(), only("capacity bad: 0 free seats. No relay can seat anybody."));
  EXPECT_THAT(blamed(), only("relay.egress_mbps"));
  EXPECT_FALSE(is_well());
}

TEST_F(DiagnosisTest, AFleetHasNoSeatWhenOnlyAVoterIsLeft) {
  relays[0].status = {.attached = true, .capacity = {0, RefusalReason::kSeats}};
  for (const int place : {1, 2, 3}) relays[place].runs = false;
  pass(6s);
  EXPECT_EQ(blamed().back(), "capacity bad: 0 free seats. No relay can seat anybody.");
}

TEST_F(DiagnosisTest, RefusalsThatNewSeatsHaveCuredAreOver) {
  for_all([](RelayStatus& relay) { relay.own.free_seats = 0; });
  for (int second = 0; second < 22; ++second) {
    // Those who wait take a moment to hear of the seats.
    if (second == 20) relays[2].status.own.free_seats = 100;
    ++relays[0].status.own.refusals;
    pass(1s);
    EXPECT_EQ(is_well(), second >= 20) << second;
  }
  ever_blamed.clear();
  pass(30s);
  EXPECT_THAT(ever_blamed, always("capacity warning: 100 free seats."));
}

TEST_F(DiagnosisTest, RefusalsThatGoOnBesideFreeSeatsAreAFaultAndNameTheRelayThatHasThem) {
  for_all([](RelayStatus& relay) { relay.own.free_seats = 0; });
  relays[2].status.own.free_seats = 100;
  for (int round = 0; round < 4; ++round) {
    relays[0].status.own.refusals += 4;
    pass(4s);
  }
  EXPECT_THAT(blamed(), only("unable to reach the free seats, at relay 2."));
  EXPECT_FALSE(is_well());
}

}  // namespace
}  // namespace holdfast
