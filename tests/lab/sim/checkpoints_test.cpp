#include <fmt/format.h>

#include "run.h"

namespace holdfast {
namespace {

// Only two of its twelve relays keep checkpoints.
SimulatedRun restart_at(double at_s) {
  return SimulatedRun(small_scenario(fmt::format(R"({{"duration_s": {}, "checks": {{"key_free_s": [[8, {}]]}},
      "sites": [{{"name": "all", "relays": [0, 11], "core_rtt_ms": 2, "core_loss_pct": 0, "max_viewers": 40, "egress_mbps": 2000}}],
      "events": [{{"at_s": {}, "kind": "kill", "who": {{"role": "encoder"}}, "for_s": 0.05, "state": "wiped"}}]}})",
                                                 std::ceil(at_s) + 3, at_s + 3, at_s)));
}

TEST(Checkpoints, KeepALoneEncodersRestartShortLongAfterTheLastKey) {
  for (const double at_s : {40.0, 41.1, 42.2}) {
    const SimulatedRun run = restart_at(at_s);
    run.expect_all_checks();
    EXPECT_LT(run.report.all.raw_gap_ms.max, 300) << at_s;
  }
}

TEST(Checkpoints, AreMadeOnlyWhileNoStandbyIsReady) {
  const SimulatedRun run(small_scenario(R"({"encoders": 2, "duration_s": 30,
      "events": [{"at_s": 12, "kind": "kill", "who": {"role": "standby"}, "for_s": 8, "state": "wiped"}]})"));
  const std::vector<StampedEvent> made = run.events(EventKind::kCheckpointed);
  ASSERT_THAT(made, testing::SizeIs(testing::AllOf(testing::Ge(2), testing::Le(4))));
  EXPECT_GT(made.front().at, 12s);
  EXPECT_LT(made.back().at, 22s);
}

TEST(CheckpointsChecked, OneThatIsSentToAViewerBreaksCheck9) {
  const Report report = restart_at(12).judge_changed([](const LogOwner& /*owner*/, StampedEvent& stamped) {
    if (stamped.event.kind == EventKind::kSent && is_key(stamped.event.frame_kind))
      stamped.event.frame_kind = FrameKind::kCheckpoint;
    return true;
  });
  EXPECT_GT(report.violations(Check::kKeyFrames), 0);
}

TEST(CheckpointsChecked, OneThatNobodyMadeStartsNoChain) {
  const Report report = restart_at(12).judge_changed([](const LogOwner& /*owner*/, StampedEvent& stamped) {
    return stamped.event.kind != EventKind::kCheckpointed;
  });
  EXPECT_GT(report.violations(Check::kChecksums), 0);
}

}  // namespace
}  // namespace holdfast
