// Lectures whose class fits only at a guaranteed rate under the cap.
#include <nlohmann/json.hpp>
#include <set>

#include "run.h"

namespace holdfast {
namespace {

using Json = nlohmann::json;

// 45 fit on its one relay at 0.85 Mbit/s, and 15 at the cap. Pages turn from 6 s, and film runs from 9 s.
Json dense_relay() {
  Json json = Json::parse(load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/cases/dense-relay.json").text);
  json["checks"] = Json::object();
  return json;
}

Json cohort(const std::string& link, int count, double from_s, double to_s, int last_relay = 0) {
  return {{"name", link + std::to_string(from_s)},
          {"link", link},
          {"count", count},
          {"relays", {0, last_relay}},
          {"joins", {{{"from_s", from_s}, {"to_s", to_s}, {"count", count}}}}};
}

// Five classes of eleven. With `step` zero, all show the same at the same time.
Json five_lectures(int step) {
  Json json = dense_relay();
  json.erase("class_size");
  json["sites"][0]["egress_mbps"] = 76;
  json["stream"]["phases"] =
      Json::parse(R"([{"kind": "still", "frames": 360}, {"kind": "film", "frames": 90}])");
  json["cohorts"] = Json::array();
  for (int index = 0; index < 5; ++index) {
    const std::string name = "l" + std::to_string(index);
    json["lectures"].push_back({{"name", name}, {"first_frame", index * step}});
    json["cohorts"].push_back(cohort("campus", 11, 1 + index / 10.0, 3));
    json["cohorts"].back()["lecture"] = name;
  }
  return json;
}

// They are booked, and come too late.
void leave_most_seats_empty(Json& json) {
  for (Json& each : json["cohorts"]) {
    each["joins"] = {{{"from_s", 1}, {"to_s", 3}, {"count", 2}},
                     {{"from_s", 99}, {"to_s", 99}, {"count", 9}}};
  }
}

SimulatedRun play(const Json& json) {
  return SimulatedRun(parse_scenario(json.dump()));
}

// Before then keys are on their way, and take loans back.
double made_bytes(const SimulatedRun& run) {
  double bytes = 0;
  for (const auto& [at, event] : run.events(EventKind::kMade))
    bytes += at > 9s && !is_key(event.frame_kind) ? event.bytes : 0;
  return bytes;
}

void expect_smooth(const SimulatedRun& run) {
  run.expect_all_checks();
  EXPECT_EQ(run.report.all.freezes, 0);
  EXPECT_GE(run.report.all.fps_min, 29);
}

TEST(ADenseLecture, SeatsThreeTimesAsManyAndRefusesTheRest) {
  const SimulatedRun run = play(dense_relay());
  expect_smooth(run);
  EXPECT_GE(run.report.viewers.admitted, 45);
  EXPECT_GT(run.report.viewers.refused, 0);
  EXPECT_GE(run.report.picture_share, 0.15);
  EXPECT_LT(run.report.picture_share, 0.3);
}

TEST(ADenseLecture, SeatsAThirdMoreIfTheOperatorAllowsTheLowestRate) {
  Json json = dense_relay();
  json.merge_patch({{"class_size", 60}, {"least_mbps", 0.6}});
  json["cohorts"] = Json::array({cohort("campus", 70, 1, 6)});
  const SimulatedRun run = play(json);
  expect_smooth(run);
  EXPECT_GE(run.report.viewers.admitted, 60);
  json.erase("least_mbps");
  EXPECT_LT(play(json).report.viewers.admitted, 53);
}

TEST(ADenseLecture, IsNotMadeOfAStreamThatCannotShrink) {
  Json json = dense_relay();
  json["stream"]["shrinks"] = false;
  const SimulatedRun run = play(json);
  EXPECT_LE(run.report.viewers.admitted, 15);
  EXPECT_EQ(run.events(EventKind::kLed).at(0).event.view, 0);
}

TEST(ADenseLecture, SeatsFewerWhoseLinksAreLossy) {
  Json json = dense_relay();
  json["cohorts"] = Json::array({cohort("far", 60, 1, 8)});
  const SimulatedRun run = play(json);
  run.expect_all_checks();
  EXPECT_GE(run.report.all.fps_min, 28);
  EXPECT_GE(run.report.viewers.admitted, 31);
  EXPECT_LE(run.report.viewers.admitted, 38);
}

TEST(ADenseLecture, LetsNoRushOfKeysDelayItsFrames) {
  Json json = dense_relay();
  json["cohorts"] = {cohort("wired", 30, 1, 5), cohort("campus", 20, 10, 10.2)};
  const SimulatedRun run = play(json);
  expect_smooth(run);
  EXPECT_GT(run.report.viewers.refused, 0) << "some are told to try again";
  EXPECT_GE(run.report.viewers.admitted, 45);
}

TEST(ADenseLecture, OutlastsARelayAndItsLeaderInAFilm) {
  Json json = dense_relay();
  json.merge_patch(Json::parse(R"({"class_size": 86, "encoders": 2, "duration_s": 26,
    "stream": {"key_bytes": 25000}, "checks": {"masked": true, "refusals": "none"},
    "events": [{"at_s": 11, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": null, "state": "wiped"},
               {"at_s": 20, "kind": "kill", "who": {"role": "encoder"}, "for_s": null, "state": "wiped"}]})"));
  json["sites"][0]["relays"] = {0, 2};
  json["cohorts"] = {cohort("campus", 60, 1, 5, 2), cohort("home", 26, 1, 5, 2)};
  expect_smooth(play(json));
}

TEST(ADenseLecture, SeatsNobodyWhoAsksAgainBehindALongLineOfKeys) {
  Json json = dense_relay();
  json["duration_s"] = 16;
  json["cohorts"] = {cohort("wired", 20, 1, 5), cohort("far", 15, 10, 11), cohort("home", 25, 10, 11)};
  for (std::uint64_t seed = 1; seed <= 3; ++seed)
    SimulatedRun(parse_scenario(json.dump()), seed).expect_all_checks();
}

TEST(ADenseLecture, SpreadsALostRelaysViewersSoThatTheirKeysFindRoom) {
  const Scenario scenario =
      load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/sim/full_dense_fleet_loses_a_relay.json");
  expect_smooth(SimulatedRun(scenario, scenario.seeds.front()));
}

// Their releases fill the beacons to the standby, and some of them are sent on by the first spare that they
// ask.
TEST(ADenseLecture, OutlastsARelayThatDiesAsAThirdOfItsClassWakes) {
  Json json = Json::parse(load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/dense-lecture.json").text);
  json.merge_patch(Json::parse(R"({"class_size": 600, "duration_s": 21, "events": [
    {"at_s": 16, "kind": "stall", "who": {"cohort": "home_weak", "pick": 30}, "for_s": 2},
    {"at_s": 16, "kind": "stall", "who": {"cohort": "home", "pick": 180}, "for_s": 2},
    {"at_s": 18, "kind": "kill", "who": {"relay_ids": [3]}, "for_s": null, "state": "kept"}]})"));
  json["checks"] = {{"masked", true}, {"rejoin_s", 7}};
  for (Json& site : json["sites"]) site["egress_mbps"] = 200;
  for (Json& each : json["cohorts"]) {
    each["count"] = each["count"].get<int>() / 5;
    each["joins"] = {{{"from_s", 2}, {"to_s", 10}, {"count", each["count"]}}};
  }
  const SimulatedRun run(parse_scenario(json.dump()), 1);
  EXPECT_EQ(run.report.violations(Rule::kMessageSize), 0);
  std::set<ViewerId> back;
  for (const auto& each : run.events(EventKind::kDisplayed)) {
    if (each.at > 18500ms && each.at < 19200ms) back.insert(each.event.viewer);
  }
  EXPECT_EQ(back.size(), 600);
}

TEST(DenseLectures, BorrowEachOthersIdleRoom) {
  const SimulatedRun by_turns = play(five_lectures(90));
  const SimulatedRun at_once = play(five_lectures(0));
  expect_smooth(by_turns);
  expect_smooth(at_once);
  EXPECT_GT(by_turns.report.picture_share, 1.7 * at_once.report.picture_share.value());
}

TEST(DenseLectures, BorrowFromThoseOnOtherThreads) {
  Json json = five_lectures(90);
  json["sites"][0]["threads"] = 4;
  json["sites"][0]["cores"] = 0.1;
  expect_smooth(play(json));
}

TEST(DenseLectures, KeepTheirPictureAsTheirClassesFill) {
  // Three show film throughout, so the link limits their loans, and not the time that an answer takes.
  Json json = five_lectures(0);
  for (const int index : {0, 1, 2}) {
    json["lectures"][index]["stream"] = json["stream"];
    json["lectures"][index]["stream"]["phases"].erase(0);
  }
  json["stream"]["phases"].erase(1);
  const double full = made_bytes(play(json));
  leave_most_seats_empty(json);
  EXPECT_NEAR(made_bytes(play(json)) / full, 1, 0.02);
}

TEST(DenseLectures, KeepTheirPictureAsTheirClassesFillWhereAnswersLimitTheLoan) {
  Json json = five_lectures(90);
  const SimulatedRun of_all = play(json);
  leave_most_seats_empty(json);
  const SimulatedRun of_few = play(json);
  EXPECT_NEAR(made_bytes(of_few) / made_bytes(of_all), 1, 0.035);
  const double full = of_all.report.picture_share.value();
  const double empty = of_few.report.picture_share.value();
  EXPECT_NEAR(empty, full, 0.02);
}

TEST(DenseLectures, AreLentAsMuchWhenFullOnceTheirKeysAreOver) {
  const auto is_after_the_keys = [](const LogOwner& /*owner*/, const StampedEvent& stamped) {
    return stamped.event.kind != EventKind::kDisplayed || stamped.at > 9s;
  };
  const auto bytes_and_share = [&](const Json& json) {
    std::pair<double, double> means;
    for (std::uint64_t seed = 1; seed <= 4; ++seed) {
      const SimulatedRun run(parse_scenario(json.dump()), seed);
      means.first += made_bytes(run) / 4;
      means.second += run.judge_changed(is_after_the_keys).picture_share.value() / 4;
    }
    return means;
  };
  Json json = five_lectures(90);
  const auto [bytes_when_full, share_when_full] = bytes_and_share(json);
  leave_most_seats_empty(json);
  const auto [bytes, share] = bytes_and_share(json);
  EXPECT_NEAR(bytes / bytes_when_full, 1, 0.01);
  EXPECT_NEAR(share, share_when_full, 0.01);
}

// Either relay alone has room for its class of 40, and all ask at the first.
Json lone_lecture_on_two_relays(int viewers) {
  Json json = dense_relay();
  json["class_size"] = 40;
  json["sites"][0]["relays"] = {0, 1};
  json["cohorts"] = Json::array({cohort("campus", viewers, 1, 7)});
  return json;
}

TEST(ALoneDenseLecture, SeatsMoreThanItsClassWhileTheLinksHaveRoomAndKeepsItsPicture) {
  const SimulatedRun crowded = play(lone_lecture_on_two_relays(70));
  expect_smooth(crowded);
  EXPECT_EQ(crowded.report.viewers.admitted, 70);
  EXPECT_NEAR(made_bytes(crowded) / made_bytes(play(lone_lecture_on_two_relays(3))), 1, 0.012);
}

TEST(ALoneDenseLecture, SeatsTheRestOfItsClassOnceARelayIsLost) {
  Json json = lone_lecture_on_two_relays(20);
  json.merge_patch(Json::parse(R"({"duration_s": 30, "checks": {"masked": true, "refusals": "none"},
    "stream": {"key_bytes": 25000},
    "events": [{"at_s": 11, "kind": "kill", "who": {"relay_ids": [1]}, "for_s": null, "state": "wiped"}]})"));
  json["cohorts"].push_back(cohort("campus", 20, 11, 25));
  const SimulatedRun run = play(json);
  expect_smooth(run);
  EXPECT_EQ(run.report.viewers.admitted, 40);
}

TEST(ALoneDenseLecture, SeatsItsClassWhenStudentsCannotReachTheOtherRelay) {
  Json json = lone_lecture_on_two_relays(40);
  json.merge_patch(Json::parse(R"({"checks": {"refusals": "none"}, "stream": {"key_bytes": 25000},
    "events": [{"at_s": 0.5, "kind": "partition", "who": {"relay_ids": [1]}, "peer": {"role": "its_viewers"},
                "direction": "both", "effect": "drop", "for_s": null}]})"));
  const SimulatedRun run = play(json);
  expect_smooth(run);
  EXPECT_EQ(run.report.viewers.admitted, 40);
}

TEST(ThePictureShare, IsWholeWithNoShrinkingAndCountsACaptureThatNobodySawAsNothing) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 60, "stream": {"shrinks": true}})"));
  EXPECT_NEAR(run.report.picture_share.value(), 1, 0.02) << "the first viewer skips some as it catches up";
  const Report halved = run.judge_changed([](const LogOwner& /*owner*/, const StampedEvent& stamped) {
    return stamped.event.kind != EventKind::kDisplayed || capture_of(stamped.event.frame) % 2 == 0;
  });
  EXPECT_NEAR(halved.picture_share.value(), 0.5, 0.02);
}

TEST(TheChecker, FindsSeatsBeyondTheLinkAndAWindowThatIsOverdrawn) {
  const SimulatedRun run = play(dense_relay());
  const Report dearer = run.judge_changed([](const LogOwner& /*owner*/, StampedEvent& stamped) {
    if (stamped.event.kind == EventKind::kLed) stamped.event.view += 100;
    return true;
  });
  EXPECT_GT(dearer.violations(Rule::kOverLink), 0);
  EXPECT_EQ(dearer.violations(Rule::kOverdrawn), 0);
  const Report larger = run.judge_changed([](const LogOwner& /*owner*/, StampedEvent& stamped) {
    if (stamped.event.kind == EventKind::kMade && stamped.at > 10s) stamped.event.bytes += 1000;
    return true;
  });
  EXPECT_EQ(larger.violations(Rule::kOverLink), 0);
  EXPECT_GT(larger.violations(Rule::kOverdrawn), 0);
}

}  // namespace
}  // namespace holdfast
