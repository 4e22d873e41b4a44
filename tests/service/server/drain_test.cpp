#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <future>

#include "lab/trial/port_lock.h"
#include "lab/trial/trial.h"
#include "rig.h"
#include "service/console/console.h"

namespace holdfast {
namespace {

constexpr std::uint32_t kViewers = 6;

class Drain : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(home.process().read_line(kPatience) && other.process().read_line(kPatience));
    viewers.emplace(kViewers, FleetAccess{{home.address("viewer_port"), other.address("viewer_port")}});
    ASSERT_TRUE(eventually([&] { return encoder.status()["fleet"]["members"] == kViewers; }));
    ASSERT_GT(home.viewers(), 0);
    keys = encoder.status().at("keys");
  }

  void expect_handover() {
    EXPECT_EQ(home.process().wait(kPatience).value().describe(), "exited with code 0");
    EXPECT_EQ(home.logged("drained").size(), 1) << home.log();
    EXPECT_TRUE(eventually(
        [&] { return other.status()["load"]["members"] == kViewers && viewers->watching() == kViewers; }));
    EXPECT_EQ(encoder.status().at("keys"), keys);
  }

  Server encoder = start_encoder();
  Server home = start_relay(encoder, {"--drain-timeout-s=600"});
  Server other = start_relay(encoder);
  std::optional<Viewers> viewers;
  json keys;
};

TEST_F(Drain, SigtermHandsEveryViewerOverWithNoKeyFrame) {
  home.process().signal(SIGTERM);
  expect_handover();
}

TEST_F(Drain, SoDoesTheDrainCommand) {
  std::ostringstream out;
  EXPECT_TRUE(drain_relay({}, home.address("admin_port"), out)) << out.str();
  expect_handover();
}

TEST_F(Drain, WithNowhereToGoViewersStayUntilASecondSigterm) {
  other.process().kill();
  ASSERT_TRUE(eventually([&] { return home.viewers() == kViewers; }));
  home.process().signal(SIGTERM);
  EXPECT_FALSE(home.process().wait(3s));
  EXPECT_EQ(home.viewers(), kViewers);
  home.process().signal(SIGTERM);
  EXPECT_EQ(home.process().wait(kPatience).value().describe(), "exited with code 0");
}

TEST(DrainAlone, EndsAtItsTimeout) {
  const Server encoder = start_encoder();
  Server relay = start_relay(encoder, {"--drain-timeout-s=1"});
  const Viewers viewers(1, {{relay.address("viewer_port")}});
  ASSERT_TRUE(eventually([&] { return viewers.watching() == 1; }));
  relay.process().signal(SIGTERM);
  EXPECT_EQ(relay.process().wait(kPatience).value().describe(), "exited with code 0");
  EXPECT_EQ(relay.logged("drain timed out").at(0).at("viewers"), 1);
}

TEST(DrainAlone, TheCommandAndTheEncoderSayHowManyAKillInMidDrainDropped) {
  const Server encoder = start_encoder();
  Server relay = start_relay(encoder, {"--drain-timeout-s=600"});
  const Viewers viewers(2, {{relay.address("viewer_port")}});
  ASSERT_TRUE(eventually([&] { return encoder.status()["fleet"]["viewers"] == 2; }));
  std::ostringstream out;
  auto is_clean =
      std::async(std::launch::async, [&] { return drain_relay({}, relay.address("admin_port"), out); });
  EXPECT_TRUE(eventually([&] { return encoder.status()["relays"][0]["state"] == "draining"; }));
  relay.process().kill();
  EXPECT_FALSE(is_clean.get());
  EXPECT_THAT(out.str(), testing::HasSubstr("It ended or hung in mid-drain with 2 viewers left"));
  ASSERT_TRUE(eventually([&] { return encoder.status()["relays"][0]["state"] == "stopped"; }));
  EXPECT_THAT(encoder.status()["relays"][0]["finding"]["text"], testing::HasSubstr("dropped 2 viewers"));
}

TEST(DrainAlone, TheCommandSaysThatViewersWereLeftWhateverItsOwnSettings) {
  const Server encoder = start_encoder();
  const Server relay = start_relay(encoder, {"--drain-timeout-s=2"});
  const Viewers viewers(1, {{relay.address("viewer_port")}});
  ASSERT_TRUE(eventually([&] { return relay.viewers() == 1; }));
  std::ostringstream out;
  EXPECT_FALSE(drain_relay({}, relay.address("admin_port"), out));
  EXPECT_THAT(out.str(), testing::HasSubstr("Time ran out with 1 viewers left"));
}

TEST(RollingRestart, EveryRelayDrainsAndNoAnswerIsWrong) {
  json file = json::parse(read_text(HOLDFAST_SOURCE_DIR "/scenarios/lecture-small.json"));
  file["duration_s"] = 45;
  file["events"] = json::array();
  file["checks"]["key_free_s"] = json::array();
  for (json& cohort : file["cohorts"]) {
    cohort.erase("leaves");
    cohort.update({{"count", 2}, {"joins", {{{"from_s", 3}, {"to_s", 4}, {"count", 2}}}}});
  }
  const World world(parse_scenario(file.dump()), 1);
  const ScratchFolder records;
  std::ostringstream progress;
  const TrialResult result =
      run_trial(world, {.program = HOLDFAST_PROGRAM, .records = records.path(), .rolling_restart_at = 10s},
                progress)
          .value();

  EXPECT_THAT(result.crashes, testing::IsEmpty());
  for (const RelayPlan& relay : world.relays()) {
    const std::string log = "relay-" + std::to_string(raw(relay.id)) + ".log";
    EXPECT_THAT(read_text(records.path() / log), testing::HasSubstr(R"("event":"drained")")) << log;
  }
  for (const Check check : {Check::kReferences, Check::kChecksums, Check::kKeyFrames, Check::kMerging}) {
    EXPECT_EQ(result.report.violations(check), 0) << kCheckNames.at(raw(check));
  }
  EXPECT_EQ(result.report.violations(Check::kCommon), result.report.violations(Rule::kCommonAge));
  EXPECT_EQ(result.report.viewers.admitted, world.viewers().size());
  EXPECT_EQ(result.report.viewers.refused, 0);
}

TEST(AddedRelay, TakesThoseWhoWereRefused) {
  const Server encoder = start_encoder();
  const Server full = start_relay(encoder, {"--max-viewers=2"});
  const PortLock port;
  const std::string address = "127.0.0.1:" + std::to_string(port.port());
  // A swarm must see each relay once, to learn what its address stands for.
  Server stand_in = start_relay(encoder, {"--listen=" + address, "--max-viewers=0"});
  const Viewers viewers(kViewers, {{full.address("viewer_port"), address}});
  stand_in.process().kill();
  ASSERT_TRUE(eventually([&] { return viewers.watching() == 2 && viewers.refused() == kViewers - 2; }));

  const Server added = start_relay(encoder, {"--listen=" + address});
  EXPECT_TRUE(eventually([&] { return viewers.watching() == kViewers; }));
  EXPECT_TRUE(eventually([&] { return added.viewers() == kViewers - 2; }));
}

}  // namespace
}  // namespace holdfast
