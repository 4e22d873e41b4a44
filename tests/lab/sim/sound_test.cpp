// What viewers hear while links lose packets and servers fail.
#include <fmt/format.h>

#include "kits/known_kit/known_issue.h"
#include "run.h"

namespace holdfast {
namespace {

SimulatedRun run_with_sound(std::string_view fields) {
  return SimulatedRun(
      small_scenario(fmt::format(R"({{"encoders": 2, "stream": {{"sound": true}}, {}}})", fields)));
}

void expect_unbroken(const SimulatedRun& run) {
  EXPECT_EQ(run.failures(), "");
  EXPECT_EQ(run.report.all.sound.holes_per_min, 0);
  // In so short a run, the last hundredths are a joiner's picture catching up.
  EXPECT_LT(run.report.all.sound.skew_ms.p90.value_or(1e9), 80);
}

class SoundThroughFault : public testing::TestWithParam<const char*> {};

// Each encoder and relay has its own clock, and each run meets the fault at another point of a packet.
TEST_P(SoundThroughFault, HasNoHole) {
  for (const double at_s : {8.0, 8.007, 8.014}) {
    expect_unbroken(run_with_sound(fmt::format(R"("events": [{{"at_s": {}, {}}}])", at_s, GetParam())));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Each, SoundThroughFault,
    testing::Values(
        R"("who": {"role": "encoder"}, "kind": "kill", "for_s": null)",
        R"("who": {"role": "encoder"}, "kind": "pause", "for_s": 3)",
        R"("who": {"relay_ids": [0]}, "kind": "kill", "for_s": null)",
        R"("who": {"relay_ids": [0]}, "kind": "degrade", "for_s": 5, "loss_pct": 30, "delay_ms": 0)",
        R"("who": {"relay_ids": [0]}, "kind": "partition", "for_s": 3, "peer": {"role": "other_servers"},
                       "direction": "both", "effect": "drop")",
        R"("who": {"cohort": "class", "pick": 5}, "kind": "clock", "for_s": null, "step_ms": 0,
                       "drift_ppm": 500)"));

TEST(Sound, HasNoHoleOnALossyLink) {
  expect_unbroken(run_with_sound(R"("links": {"plain": {"rtt_ms": 40, "down": {"loss": {"pct": 8}},
                                                        "up": {"loss": {"pct": 8}}}})"));
}

// The old leader's clock reaches the standby by a long way round.
TEST(Sound, GoesOnFromTheSamePacketAfterATakeoverByAFarEncoder) {
  expect_unbroken(run_with_sound(R"("encoder_link": {"rtt_ms": 30},
      "events": [{"at_s": 6, "who": {"role": "encoder"}, "kind": "kill", "for_s": 1, "state": "wiped",
                  "repeat": {"every_s": 4.013, "until_s": 18}}])"));
}

// How far the packets' numbers slip against their captures, over two takeovers that are `apart_s` apart.
Duration slip_between_unequal_encoders(double apart_s) {
  // With this seed, one encoder is about 80 ms farther than the other.
  const SimulatedRun run(
      small_scenario(fmt::format(R"({{"encoders": 2, "duration_s": 34, "stream": {{"sound": true}},
      "encoder_link": {{"rtt_ms": [1, 100]}}, "events": [{{"at_s": 8, "who": {{"role": "encoder"}}, "kind": "kill",
      "for_s": 1, "repeat": {{"every_s": {}, "until_s": {}}}}}]}})",
                                 apart_s, 9 + apart_s)),
      4);
  std::set<Duration> offsets;
  for (const auto& [at, event] : run.events(EventKind::kSounded))
    offsets.insert(at - Duration{event.count} - kAudioPacketTime * event.report);
  return *offsets.rbegin() - *offsets.begin();
}

TEST(Sound, GoesOnFromTheSamePacketWhenOneEncoderIsMuchFartherThanTheOther) {
  EXPECT_LT(slip_between_unequal_encoders(22), 1ms);
}

TEST(Sound, GoesOnFromTheSamePacketWhenSuchEncodersSoonChangePlacesAgain) {
  EXPECT_LT(slip_between_unequal_encoders(5), 1ms);
}

TEST(Sound, StaysWithAPictureThatIsOver600MillisecondsBehind) {
  const SimulatedRun run = run_with_sound(R"("links": {"plain": {"covered": false, "rtt_ms": 250}})");
  EXPECT_GT(run.report.all.delay_ms.p50, 750);
  EXPECT_LT(run.report.all.sound.skew_ms.p90.value(), 80);
  EXPECT_EQ(run.report.all.sound.holes_per_min, 0);
}

TEST(Sound, IsInStepWithAJoinersFirstPicture) {
  const SimulatedRun run =
      run_with_sound(R"("cohorts": [{"name": "class", "link": "plain", "count": 30, "relays": [0, 3],
      "zipf": 0, "joins": [{"from_s": 3, "to_s": 15, "count": 30}]}])");
  EXPECT_LT(run.report.all.sound.skew_ms.max.value_or(1e9), 3300);
  const KnownIssue issue("old-first-picture", "skew_ms");
  EXPECT_LT(run.report.all.sound.skew_ms.max.value_or(0), 200);
}

class SoundOnALongLink : public testing::TestWithParam<int> {};

TEST_P(SoundOnALongLink, StaysWithAWholePicture) {
  const SimulatedRun run = run_with_sound(fmt::format(
      R"("duration_s": 60, "links": {{"plain": {{"covered": false, "rtt_ms": {}}}}})", GetParam()));
  EXPECT_EQ(run.failures(), "");
  EXPECT_LT(run.report.all.sound.skew_ms.p90.value_or(1e9), 80);
  // The sound waits once, if it began before the link was known to be long.
  EXPECT_LT(run.report.all.sound.holes_per_min.value_or(1e9), 1.2);
  EXPECT_LT(run.report.all.sound.skew_ms.p99.value_or(1e9), 200);
  EXPECT_GT(run.report.all.fps_min, 28);
  EXPECT_LT(run.report.all.age_ms.p99.value_or(1e9), 9 * GetParam());
  const KnownIssue issue("late-time-shift", "holes_per_min",
                         GetParam() < 400 ? KnownIssue::kSometimes : KnownIssue::kAlways);
  EXPECT_EQ(run.report.all.sound.holes_per_min, 0);
}

INSTANTIATE_TEST_SUITE_P(RoundTrips, SoundOnALongLink, testing::Values(300, 400, 600));

// Each slide takes a link of 1 Mbit/s nearly 2 s.
SimulatedRun run_on_thin_link(int change_bytes) {
  return SimulatedRun(small_scenario(fmt::format(R"({{"duration_s": 200,
      "stream": {{"sound": true, "key_bytes": 200000,
                  "kinds": {{"work": {{"change_bytes": {}, "carry": 1}}, "flip": {{"change_bytes": 200000, "carry": 1}}}},
                  "phases": [{{"kind": "work", "frames": 200}}, {{"kind": "flip", "frames": 1}}]}},
      "links": {{"plain": {{"covered": false, "rtt_ms": 80, "down": {{"mbps": 1}}}}}}}})",
                                                 change_bytes)));
}

TEST(Sound, WaitsForSlidesOnAThinLink) {
  const SimulatedRun run = run_on_thin_link(100);
  EXPECT_EQ(run.failures(), "");
  // For its first 10 s, the link is not known to be thin.
  EXPECT_LT(run.report.all.sound.skew_ms.p90.value_or(1e9), 80);
  EXPECT_LT(run.report.all.sound.skew_ms.p99.value_or(1e9), 3500);
  EXPECT_GT(run.report.all.fps_min, 28);
  EXPECT_LT(run.report.all.age_ms.p99.value_or(1e9), 5000);
  const KnownIssue issue("late-time-shift", "skew_ms");
  EXPECT_LT(run.report.all.sound.skew_ms.p99.value_or(0), 200);
}

TEST(Sound, StaysWithThePictureOnALinkThatIsTooThinForTheSpine) {
  const KnownIssue issue("slide-show-on-a-thin-link", "skew_ms");
  const SimulatedRun run = run_on_thin_link(8000);
  EXPECT_LT(run.report.all.sound.skew_ms.p90.value_or(0), 80);
}

}  // namespace
}  // namespace holdfast
