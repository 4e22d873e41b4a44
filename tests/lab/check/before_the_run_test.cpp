// What a fleet recorded before the run: its restart with records, and an earlier load test.
#include "script.h"

namespace holdfast {
namespace {

using enum EventKind;

// The run begins at 60 s.
class BeforeTheRun : public testing::Test, public Script {
 protected:
  BeforeTheRun() {
    for (Line& line : lines) line.at += 60s;
    for (ViewerNote& viewer : viewers) viewer.joins += 60s;
    for (LifeNote& life : lives) life.born += 60s;
    start.at += 60s;
    end.at += 60s;
    for (const SessionId session : {kSession0, kSession1}) {
      add(kEncoder, 60s, {.kind = kSessionGranted, .session = session});
    }
  }

  static constexpr SessionId kOld{0x40};
};

TEST_F(BeforeTheRun, ARelayMayHaveKeptNoRecords) {
  add(kEncoder, 10s, {.kind = kSessionGranted, .session = kOld});
  add(kEncoder, 56s, {.kind = kReportHeard, .session = kOld, .report = 1});
  add(kEncoder, 56s, about(kCommonDeclared, {}, 1000));
  EXPECT_THAT(failing(), fails());
  add(kEncoder, 57s, about(kCommonDeclared, {}, 1000));
  EXPECT_THAT(failing(), fails("common"));
  add(kEncoder, 57s, {.kind = kReportHeard, .session = kOld, .report = 2});
  EXPECT_THROW(std::ignore = judge(), std::runtime_error);
}

TEST_F(BeforeTheRun, AllIsJudgedOnceEveryServerKeepsRecordsAndNoOtherSwarmWatches) {
  add(kEncoder, 30s, about(kCommonDeclared, {}, 1000));
  add(kRelay0, 10s, {.kind = kSentUpward});
  add(kRelay1, 27s, {.kind = kSentUpward});
  add(kEncoder, 10s, {.kind = kSessionGranted, .session = kOld});
  EXPECT_THAT(failing(), fails("common"));
  add(kRelay1, 28s, {.kind = kAdmitted, .viewer = kAnn});
  add(kRelay1, 28s, {.kind = kReleased, .viewer = kAnn});
  EXPECT_THAT(failing(), fails());
}

TEST_F(BeforeTheRun, TheLimitOnMessagesHoldsToo) {
  add(kRelay1, 10s, {.kind = kSentUpward, .bytes = 257});
  EXPECT_THAT(failing(), fails("merging"));
}

TEST_F(BeforeTheRun, AParentMayHaveKeptNoRecords) {
  add(kRelay0, 10s, {.kind = kAttached, .relay = kRoot, .session = kOld});
  add(kRelay0, 56s, {.kind = kDetached, .session = kOld});
  EXPECT_THAT(failing(), fails());
  lines.back().at = 57s;
  EXPECT_THROW(std::ignore = judge(), std::runtime_error);
}

TEST_F(BeforeTheRun, AnEarlierSwarmsViewersAreNotTheseOnes) {
  const Report alone = judge();
  add(kRelay1, 10s, {.kind = kAdmitted, .viewer = kAnn});
  add(kRelay1, 11s, {.kind = kPromoted, .viewer = kAnn, .session = kSession1, .view = 1});
  add(kRelay1, 12s, about(kSent, kAnn, 2));
  add(kRelay1, 20s, {.kind = kDemoted, .viewer = kAnn, .session = kSession1, .view = 2});
  add(kRelay1, 20s, {.kind = kReleased, .viewer = kAnn});
  const Report report = judge();
  EXPECT_TRUE(report.passed());
  EXPECT_EQ(report.judged, alone.judged);
}

}  // namespace
}  // namespace holdfast
