#include "lab/trial/trial.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <set>

#include "lab/check/check.h"
#include "lab/swarm/directory.h"
#include "lab/swarm/swarm_run.h"
#include "lab/trial/scratch_folder.h"
#include "service/access/secrets.h"
#include "service/access/ticket.h"
#include "service/records/event_codec.h"
#include "small_world.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::Each;
using testing::Gt;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::ThrowsMessage;

constexpr Duration kPatience = 60s;

// Only those checks that hold however busy the machine is.
void expect_safe(const Report& report) {
  std::ostringstream table;
  print_report(report, table);
  for (const Check check : {Check::kReferences, Check::kChecksums, Check::kKeyFrames, Check::kMerging}) {
    EXPECT_EQ(report.violations(check), 0) << table.str();
  }
  EXPECT_EQ(report.violations(Check::kCommon), report.violations(Rule::kCommonAge)) << table.str();
}

// The lives that displayed a frame in the run's last three seconds.
std::size_t watching_at_the_end(const Records& records) {
  TrueTime end = kForever;
  for (const LabNote& note : records.notes) {
    if (const auto* run_end = std::get_if<RunEndNote>(&note)) end = run_end->at;
  }
  std::set<ViewerId> watching;
  for (const StoredLog& log : records.logs) {
    EventReader reader(log);
    for (StampedEvent next; reader.next(next);) {
      if (next.event.kind == EventKind::kDisplayed && next.at > end - 3s) watching.insert(next.event.viewer);
    }
  }
  return watching.size();
}

std::size_t starts_of(const Records& records, NodeRole role) {
  return std::ranges::count(records.logs, role, [](const StoredLog& log) { return log.owner.role; });
}

class RealProcesses : public testing::Test {
 protected:
  // Every viewer must be watching at the end.
  Records run(const nlohmann::json& scenario) {
    const World world = world_of(scenario);
    result = run_trial(world, options, progress).value();
    expect_safe(result.report);
    EXPECT_THAT(result.crashes, IsEmpty());
    Records records = read_records(scratch.path());
    EXPECT_EQ(watching_at_the_end(records), world.viewers().size());
    return records;
  }

  Process launch(const nlohmann::json& scenario) {
    std::ofstream(scratch.path() / "scenario.json") << scenario;
    return Process({.program = HOLDFAST_PROGRAM,
                    .arguments = {"trial", scratch.path() / "scenario.json", "--records", scratch.path()},
                    .log = scratch.path() / "trial.log"});
  }

  // Once its swarm has started.
  [[nodiscard]] std::vector<pid_t> children_of(const Process& trial) const {
    std::vector<pid_t> children;
    for (const RunClock clock; !fs::exists(scratch.path() / "lab.hfnotes") && clock.now() < kPatience;) {
      std::this_thread::sleep_for(20ms);
    }
    for (const fs::path& entry : fs::directory_iterator("/proc")) {
      std::string word;
      pid_t id = 0;
      pid_t parent = 0;
      std::ifstream(entry / "stat") >> id >> word >> word >> parent;
      if (parent == trial.id()) children.push_back(id);
    }
    return children;
  }

  static bool ends(pid_t id) {
    for (const RunClock clock; clock.now() < kPatience; std::this_thread::sleep_for(20ms)) {
      std::string word;
      std::string state = "Z";
      std::ifstream(fmt::format("/proc/{}/stat", id)) >> word >> word >> state;
      if (state == "Z") return true;
    }
    return false;
  }

  ScratchFolder scratch;
  TrialOptions options{.program = HOLDFAST_PROGRAM, .records = scratch.path()};
  std::ostringstream progress;
  TrialResult result;
};

TEST_F(RealProcesses, ServeAChainOfCertificatesAndOutliveASlowRelay) {
  const fs::path folder = scratch.path() / "chain";
  Process maker({.program = HOLDFAST_SOURCE_DIR "/bench/overload/make_chain.sh", .arguments = {folder}});
  ASSERT_EQ(maker.wait(kPatience).value().exit_code, 0);
  options.certificate = folder / "chain.pem";
  options.private_key = folder / "leaf.key";
  options.ca_file = folder / "root.pem";
  const Records records = run(small_scenario(
      12, R"([{"at_s": 4, "kind": "slow", "who": {"relay_ids": [1]}, "for_s": 3, "share": 0}])"));
  EXPECT_THAT(progress.str(), HasSubstr("https://"));
  const auto log =
      std::ranges::find(records.logs, RelayId{1}, [](const auto& each) { return each.owner.relay; });
  Duration longest_silence{};
  EventReader reader(*log);
  TrueTime last = kForever;
  for (StampedEvent next; reader.next(next); last = next.at)
    longest_silence = std::max(longest_silence, next.at - last);
  EXPECT_GT(longest_silence, 2s);
}

// At so high a cap a thread has few seats, so a small class wakes several.
TEST_F(RealProcesses, ShareALectureAmongThreadsOnBothCarriers) {
  nlohmann::json scenario = small_scenario(16, R"([
    {"at_s": 5, "kind": "reload", "who": {"cohort": "campus", "pick": 10}},
    {"at_s": 7, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": 1},
    {"at_s": 9, "kind": "rebind", "who": {"cohort": "campus", "pick": 10}}])");
  scenario["links"]["tcp"] = scenario["links"]["wired"];
  scenario.merge_patch(
      nlohmann::json::parse(R"({"stream": {"max_mbps": 100}, "links": {"tcp": {"udp_blocked": true}},
    "sites": [{"name": "site", "relays": [0, 1], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 100,
               "egress_mbps": 100000, "threads": 6}],
    "cohorts": [
      {"name": "campus", "link": "campus", "count": 60, "relays": [0, 1], "joins": [{"from_s": 0, "to_s": 3, "count": 60}]},
      {"name": "tcp", "link": "tcp", "count": 20, "relays": [0, 1], "joins": [{"from_s": 2, "to_s": 3, "count": 20}]}]})"));
  const Records records = run(scenario);
  EXPECT_EQ(starts_of(records, NodeRole::kRelay), 3U);
  std::set<ViewerId> members_of_further_threads;
  for (const StoredLog& log : records.logs) {
    EventReader reader(log);
    for (StampedEvent next; reader.next(next);) {
      if (next.event.kind == EventKind::kPromoted && next.event.count != 0)
        members_of_further_threads.insert(next.event.viewer);
    }
  }
  EXPECT_GT(members_of_further_threads.size(), 10U);
}

TEST_F(RealProcesses, CarryLecturesThatComeAndGo) {
  auto scenario =
      nlohmann::json::parse(std::ifstream(HOLDFAST_SOURCE_DIR "/scenarios/cases/three-lectures.json"));
  scenario.merge_patch(nlohmann::json::parse(R"({"duration_s": 32, "checks": {"refusals": "none"}, "events": [
    {"at_s": 6, "kind": "kill", "who": {"role": "encoder", "lecture": "algebra"}, "for_s": 2, "after_key_ms": 100},
    {"at_s": 7, "kind": "kill", "who": {"role": "control"}, "for_s": 7, "state": "wiped"},
    {"at_s": 20, "kind": "kill", "who": {"relay_ids": [0, 1, 2, 3]}, "for_s": 0.5, "state": "wiped"}]})"));
  scenario["sites"][0]["max_viewers"] = 20;
  result = run_trial(world_of(scenario), options, progress).value();
  expect_safe(result.report);
  EXPECT_THAT(result.crashes, IsEmpty());
  // On a busy machine the standby may have taken over by then.
  EXPECT_THAT(progress.str(), testing::ContainsRegex("kill of algebra-encoder-[12]\n"));
  ASSERT_EQ(result.report.lectures.size(), 3U);
  for (const auto& [name, figures] : result.report.lectures) EXPECT_GT(figures.frames_displayed, 0U) << name;
  EXPECT_EQ(result.report.violations(Rule::kEarlyEnd), 0U);
  const Records records = read_records(scratch.path());
  // Botany's eight are told while control is down. The others go on once it has given the relays their plans.
  std::size_t told = 0;
  for (const StoredLog& log : records.logs) {
    EventReader reader(log);
    for (StampedEvent next; reader.next(next);) told += next.event.kind == EventKind::kToldEnded ? 1 : 0;
  }
  EXPECT_EQ(told, 8U);
  EXPECT_EQ(watching_at_the_end(records), 16U);
}

TEST_F(RealProcesses, BeginEachLectureAtItsFirstFrameAndGiveItItsGuarantee) {
  auto scenario =
      nlohmann::json::parse(std::ifstream(HOLDFAST_SOURCE_DIR "/scenarios/cases/dense-relay.json"));
  scenario.merge_patch(nlohmann::json::parse(R"({"duration_s": 3, "class_size": null, "checks": null,
    "stream": {"phases": [{"kind": "still", "frames": 9000}, {"kind": "film", "frames": 9000}]},
    "lectures": [{"name": "film", "first_frame": 9000}],
    "cohorts": [{"name": "late", "lecture": "film", "link": "wired", "count": 45, "relays": [0, 0],
                 "joins": [{"from_s": 0, "to_s": 1, "count": 1}, {"from_s": 99, "to_s": 99, "count": 44}]}]})"));
  result = run_trial(world_of(scenario), options, progress).value();
  std::map<EventKind, std::uint32_t> last_view;
  for (const Records records = read_records(scratch.path()); const StoredLog& log : records.logs) {
    EventReader reader(log);
    for (StampedEvent next; reader.next(next);) last_view[next.event.kind] = next.event.view;
  }
  EXPECT_GT(last_view[EventKind::kCaptured], 10'000U) << "what a capture of the film changes";
  EXPECT_EQ(last_view[EventKind::kLed], 860U) << "its guarantee";
}

TEST_F(RealProcesses, OutliveEveryEventOnServers) {
  const Records records = run(small_scenario(28, R"([
    {"at_s": 1, "after_key_ms": 20, "kind": "pause", "who": {"relay_ids": [1]}, "for_s": 2},
    {"at_s": 4, "kind": "clock", "who": {"role": "encoder"}, "for_s": null, "step_ms": 60000, "drift_ppm": 200},
    {"at_s": 5, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": 0.5, "state": "stale", "stale_s": 2},
    {"at_s": 6, "kind": "replay", "who": {"relay_ids": [2]}, "for_s": 2, "direction": "both", "delay_ms": 2000},
    {"at_s": 7, "kind": "degrade", "who": {"relay_ids": [3]}, "for_s": 2, "loss_pct": 10, "delay_ms": 20},
    {"at_s": 9, "kind": "partition", "who": {"site": "site1"}, "peer": {"role": "other_servers"}, "for_s": 2,
     "direction": "out", "effect": "hold"},
    {"at_s": 11, "kind": "partition", "who": {"relay_ids": [1]}, "peer": {"role": "its_viewers"}, "for_s": 2,
     "direction": "both", "effect": "drop"},
    {"at_s": 14, "kind": "kill", "who": {"role": "encoder"}, "for_s": 0.5, "state": "wiped"}])"));
  EXPECT_EQ(starts_of(records, NodeRole::kEncoder), 2);
  EXPECT_EQ(starts_of(records, NodeRole::kRelay), 5);
  EXPECT_GT(result.report.relay_cpu_s.value(), 0);
}

// How many relays `parent` fed at that time, by their own records.
int relays_fed(const Records& records, RelayId parent, TrueTime at) {
  int fed = 0;
  for (const StoredLog& log : records.logs) {
    EventReader reader(log);
    for (StampedEvent each; log.owner.role == NodeRole::kRelay && reader.next(each) && each.at < at;) {
      if (each.event.kind == EventKind::kFedBy && each.event.relay == parent)
        fed += each.event.count == 1 ? 1 : -1;
    }
  }
  return fed;
}

TEST_F(RealProcesses, FindTheLeaderTheStandbyAndTheHubWhenEachEventFires) {
  nlohmann::json scenario = small_scenario(24, R"([
    {"at_s": 6, "kind": "partition", "who": {"role": "hub"}, "peer": {"role": "its_viewers"}, "for_s": 1,
     "effect": "drop"},
    {"at_s": 6, "kind": "clock", "who": {"role": "hub"}, "step_ms": 1},
    {"at_s": 8, "kind": "kill", "who": {"role": "encoder"}, "for_s": 2},
    {"at_s": 14, "kind": "pause", "who": {"role": "standby"}, "for_s": 1},
    {"at_s": 18, "kind": "kill", "who": {"role": "encoder"}, "for_s": null}])");
  scenario["encoders"] = 2;
  const Records records = run(scenario);
  std::vector<FaultNote> on_relays;
  std::vector<std::uint32_t> encoders;
  for (const LabNote& note : records.notes) {
    const auto* fault = std::get_if<FaultNote>(&note);
    if (fault != nullptr && fault->target == FaultTarget::kRelay) on_relays.push_back(*fault);
    if (fault != nullptr && fault->target == FaultTarget::kEncoder) encoders.push_back(fault->id);
  }
  EXPECT_THAT(encoders, testing::ElementsAre(0, 0, 1));
  EXPECT_EQ(starts_of(records, NodeRole::kEncoder), 3);
  // The swarm produces one of these, and the trial the other.
  ASSERT_EQ(on_relays.size(), 2);
  EXPECT_EQ(on_relays[0].id, on_relays[1].id);
  for (std::uint32_t other = 0; other < 4; ++other) {
    EXPECT_GE(relays_fed(records, RelayId{on_relays[0].id}, on_relays[0].from),
              relays_fed(records, RelayId{other}, on_relays[0].from));
  }
}

class ViewersInEitherTime : public RealProcesses, public testing::WithParamInterface<ViewerTime> {
 protected:
  ViewersInEitherTime() { options.viewer_time = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(, ViewersInEitherTime, testing::Values(ViewerTime::kReal, ViewerTime::kModelled),
                         [](const auto& each) {
                           return each.param == ViewerTime::kReal ? "Real" : "Modelled";
                         });

// The longest that each life went with no new picture, if it was in modelled time or was not.
std::vector<Duration> longest_gaps(const Records& records, bool modelled) {
  std::map<ViewerId, std::pair<TrueTime, Duration>> last_and_longest;
  for (const LabNote& note : records.notes) {
    const auto* life = std::get_if<LifeNote>(&note);
    if (life != nullptr && life->modelled == modelled) last_and_longest[life->viewer] = {kForever, {}};
  }
  for (const StoredLog& log : records.logs) {
    EventReader reader(log);
    for (StampedEvent next; reader.next(next);) {
      if (next.event.kind != EventKind::kDisplayed || !last_and_longest.contains(next.event.viewer)) continue;
      auto& [last, longest] = last_and_longest[next.event.viewer];
      longest = std::max(longest, next.at - std::exchange(last, next.at));
    }
  }
  std::vector<Duration> gaps;
  for (const auto& [viewer, each] : last_and_longest) gaps.push_back(each.second);
  return gaps;
}

TEST_F(RealProcesses, ViewersInModelledTimeShowTheirRelaysFreeze) {
  options.viewer_time = ViewerTime::kModelled;
  const Records records = run(small_scenario(
      14, R"([{"at_s": 6, "kind": "pause", "who": {"relay_ids": [0, 1, 2, 3]}, "for_s": 1.2}])"));
  // Up to half a second of pictures is in hand.
  EXPECT_THAT(longest_gaps(records, true), AllOf(SizeIs(10), Each(Gt(700ms))));
  EXPECT_THAT(longest_gaps(records, false), AllOf(SizeIs(2), Each(Gt(700ms))));
  ASSERT_TRUE(result.report.real_time);
  EXPECT_EQ(result.report.all.viewers, 12U);
  EXPECT_EQ(result.report.real_time->all.viewers, 2U);
  EXPECT_EQ(result.report.real_time->links.at("far").viewers, 1U);
}

TEST_F(RealProcesses, ViewersInModelledTimeShareTheirGroupsLink) {
  options.viewer_time = ViewerTime::kModelled;
  nlohmann::json scenario = small_scenario(12);
  scenario["cohorts"].erase(1);
  scenario["cohorts"][0]["shared"] = {{"size", 4}, {"mbps", 1}, {"queue_ms", 100}};
  result = run_trial(world_of(scenario), options, progress).value();
  expect_safe(result.report);
  const Figures& real = result.report.real_time.value().all;
  ASSERT_EQ(real.viewers, 4U);
  // The stream needs over 0.5 Mbit/s for each.
  const auto modelled_frames = result.report.all.frames_displayed - real.frames_displayed;
  EXPECT_THAT(modelled_frames, AllOf(Gt(0U), testing::Lt(4U * 11 * 20)));
}

TEST_P(ViewersInEitherTime, OutliveEveryEventOnViewers) {
  const Records records = run(small_scenario(24, R"([
    {"at_s": 8, "kind": "reload", "who": {"cohort": "campus", "pick": 1}},
    {"at_s": 8, "kind": "outage", "who": {"cohort": "campus", "pick": 1}, "for_s": 1, "direction": "both"},
    {"at_s": 8, "kind": "stall", "who": {"cohort": "campus", "pick": 1}, "for_s": 2},
    {"at_s": 8, "kind": "hide", "who": {"cohort": "campus", "pick": 1}, "for_s": 4},
    {"at_s": 8, "kind": "sleep", "who": {"cohort": "campus", "pick": 1}, "for_s": 3},
    {"at_s": 8, "kind": "rebind", "who": {"cohort": "campus", "pick": 1}},
    {"at_s": 8, "kind": "decoder_reset", "who": {"cohort": "campus", "pick": 1}},
    {"at_s": 8, "kind": "clock", "who": {"cohort": "campus", "pick": 1}, "for_s": null, "step_ms": -5000,
     "drift_ppm": 500},
    {"at_s": 8, "kind": "rate", "who": {"cohort": "far", "pick": 1}, "for_s": 3, "mbps": 0.3},
    {"at_s": 8, "kind": "bloat", "who": {"cohort": "far", "pick": 1}, "for_s": 5, "direction": "down",
     "delay_ms": 300},
    {"at_s": 8, "kind": "replay", "who": {"cohort": "far", "pick": 1}, "for_s": 2, "direction": "both",
     "delay_ms": 1000}])"));
  const auto is_life = [](const LabNote& note) { return std::holds_alternative<LifeNote>(note); };
  EXPECT_EQ(std::ranges::count_if(records.notes, is_life), 13);
}

TEST_P(ViewersInEitherTime, AreServedByWebSocketWhereUdpIsBlocked) {
  nlohmann::json scenario = small_scenario(16);
  scenario["links"]["campus"]["udp_blocked"] = true;
  run(scenario);
  EXPECT_GT(result.report.links.at("campus").bytes_ratio.value(), 0.5);
}

TEST_F(RealProcesses, TwoSharesMakeOneAudience) {
  const World world = world_of(small_scenario(14));
  LocalFleet fleet(world, {.program = HOLDFAST_PROGRAM, .records = scratch.path()});
  const auto run_share = [&, start = WallClock().now() + 2s](std::uint32_t share) {
    std::ostringstream ignored;
    run_swarm(world, {{{fleet.relay_addresses()}, share, 2, 0, start}, scratch.path()}, ignored, ignored);
  };
  {
    const std::jthread second(run_share, 1);
    run_share(0);
  }
  fleet.stop();
  const Records records = read_records(scratch.path());
  expect_safe(check_records(records));
  EXPECT_EQ(watching_at_the_end(records), world.viewers().size());
}

TEST_F(RealProcesses, AWallClockCanJumpByMonths) {
  const World world = world_of(small_scenario(14));
  const std::string key = make_secret();
  LocalFleet fleet(world, {.program = HOLDFAST_PROGRAM,
                           .records = scratch.path(),
                           .environment = {"HOLDFAST_ACCESS_SIGNING_KEYS=" + key}});
  const std::chrono::milliseconds step{std::int64_t{1} << 32};
  const RunClock clock;
  for (const RelayPlan& relay : world.relays()) {
    fleet.apply(
        {.kind = Disruption::kClock, .target = Party::relay(relay.id), .until = kForever, .step = step},
        clock);
  }
  const auto then = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now() + step);
  const std::string ticket = sign_ticket({ServerSettings().stream, "", then - 1h, then + 1h}, key);
  EXPECT_NO_THROW(SwarmDirectory(world, {fleet.relay_addresses(), ticket}));
}

TEST_F(RealProcesses, EndWithTheTrialHoweverItEnds) {
  for (const int signal : {SIGINT, SIGKILL}) {
    for (const fs::path& entry : fs::directory_iterator(scratch.path())) fs::remove(entry);
    Process trial = launch(small_scenario(600, R"([
      {"at_s": 0, "kind": "pause", "who": {"relay_ids": [1]}, "for_s": null}])"));
    const std::vector<pid_t> children = children_of(trial);
    EXPECT_EQ(children.size(), 6);
    trial.signal(signal);
    EXPECT_TRUE(trial.wait(kPatience));
    for (const pid_t child : children) EXPECT_TRUE(ends(child)) << signal;
  }
}

TEST_F(RealProcesses, BadInputIsExitCodeTwo) {
  nlohmann::json scenario = small_scenario(10);
  scenario["weather"] = "fine";
  EXPECT_EQ(launch(scenario).wait(kPatience).value().exit_code, 2);
}

TEST_F(RealProcesses, NoReportIsWrittenOverAnInput) {
  const fs::path scenario = scratch.path() / "scenario.json";
  const fs::path records = scratch.path() / "run";
  std::ofstream(scenario) << small_scenario(1);
  fs::create_symlink(scenario, scratch.path() / "symbolic.json");
  fs::create_hard_link(scenario, scratch.path() / "hard.json");
  const auto exit_code = [&](const std::vector<std::string>& arguments) {
    return Process({.program = HOLDFAST_PROGRAM, .arguments = arguments, .log = scratch.path() / "log"})
        .wait(kPatience)
        .value()
        .exit_code;
  };
  for (const char* command : {"sim", "trial"}) {
    for (const char* name : {"scenario.json", "symbolic.json", "hard.json", "new/../scenario.json"}) {
      EXPECT_EQ(exit_code({command, scenario, "--report", scratch.path() / name}), 2) << command << name;
    }
  }
  EXPECT_EQ(nlohmann::json::parse(std::ifstream(scenario)), small_scenario(1));
  EXPECT_EQ(exit_code({"sim", scenario, "--records", records, "--report", records / "lab.hfnotes"}), 2);
  ASSERT_EQ(exit_code({"sim", scenario, "--records", records, "--report", records / "report.json"}), 0);
  EXPECT_EQ(exit_code({"check", records, "--report", records / "lab.hfnotes"}), 2);
  EXPECT_EQ(exit_code({"check", records, "--report", records / "report.json"}), 0);
}

TEST_F(RealProcesses, TooLargeAWorldIsRefused) {
  nlohmann::json scenario = small_scenario(10);
  scenario["sites"][1]["relays"] = {2, 999};
  EXPECT_THAT([&] { run(scenario); }, ThrowsMessage<std::runtime_error>(HasSubstr("at most 250 relays")));
}

TEST(SwarmAlone, RefusesEventsOnServersByName) {
  const World world = world_of(small_scenario(10, R"([
    {"at_s": 1, "kind": "pause", "who": {"relay_ids": [1]}, "for_s": 1}])"));
  std::ostringstream out;
  EXPECT_THAT([&] { run_swarm(world, {}, out, out); },
              ThrowsMessage<std::runtime_error>(HasSubstr("events[0]: a swarm cannot produce a `pause`")));
}

}  // namespace
}  // namespace holdfast
