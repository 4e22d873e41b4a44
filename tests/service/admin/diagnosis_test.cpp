// What is said of the source, of a lone encoder and of capacity.
#include "staged_fleet.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;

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
  EXPECT_THAT(ever_blamed, always("source bad"));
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

}  // namespace
}  // namespace holdfast
