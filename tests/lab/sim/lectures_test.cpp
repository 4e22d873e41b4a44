// Several lectures on one fleet, and the checker's part in judging them.
#include <nlohmann/json.hpp>

#include "core/wire/lecture_id.h"
#include "run.h"

namespace holdfast {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

Json cohort(const std::string& lecture, int count, double from_s = 3) {
  return {{"name", lecture},  {"lecture", lecture},
          {"link", "plain"},  {"count", count},
          {"relays", {0, 3}}, {"joins", {{{"from_s", from_s}, {"to_s", from_s + 1}, {"count", count}}}}};
}

// Algebra goes on throughout, while botany gives way to chemistry.
Scenario timetable(const std::string& patch = "{}") {
  Json json = Json::parse(R"({"duration_s": 18, "encoders": 2, "stream": {"sound": true, "max_mbps": 3.2},
    "lectures": [{"name": "algebra"}, {"name": "botany", "to_s": 9, "first_frame": 77},
                 {"name": "chemistry", "from_s": 9, "encoders": 1}]})");
  json["cohorts"] = {cohort("algebra", 6), cohort("botany", 8), cohort("chemistry", 8, 12)};
  json.merge_patch(Json::parse(patch));
  return small_scenario(json.dump());
}

std::string sites_with(int max_viewers) {
  return R"("sites": [{"name": "only", "relays": [0, 3], "core_rtt_ms": 1, "core_loss_pct": 0, "egress_mbps": 2000,
             "max_viewers": )" +
         std::to_string(max_viewers) + "}]";
}

const SimulatedRun& calm_run() {
  static const SimulatedRun run(
      timetable(R"({"checks": {"masked": true, "min_admitted": [{"at_s": 17, "count": 14}]}})"));
  return run;
}

// The calm run's verdict, after `change` has seen each event of one lecture's viewers. False leaves it out.
Report judge_changed(const std::string& lecture, const std::function<bool(StampedEvent&)>& change) {
  return calm_run().judge_changed([&](const LogOwner& owner, StampedEvent& stamped) {
    return owner.role != NodeRole::kViewers || owner.lecture != first_lecture_of(lecture) || change(stamped);
  });
}

Event first_of_algebra(EventKind kind) {
  for (const StoredLog& log : calm_run().records.logs) {
    if (log.owner.lecture != first_lecture_of("algebra")) continue;
    EventReader reader(log);
    for (StampedEvent stamped; reader.next(stamped);) {
      if (stamped.event.kind == kind) return stamped.event;
    }
  }
  throw std::runtime_error("no such event");
}

TEST(Lectures, ComeAndGoBesideOneThatStays) {
  const SimulatedRun& run = calm_run();
  run.expect_all_checks();
  EXPECT_EQ(run.report.viewers.admitted, 22U);
  EXPECT_EQ(run.report.all.freezes, 0U);
  ASSERT_EQ(run.report.lectures.size(), 3U);
  std::uint64_t frames = 0;
  for (const auto& [name, figures] : run.report.lectures) frames += figures.frames_displayed;
  EXPECT_EQ(frames, run.report.all.frames_displayed);
  EXPECT_EQ(run.events(EventKind::kToldEnded).size(), 8U);
}

// Of nine relays, three carry it and two are its reserves.
TEST(Lectures, AViewerIsSentOnFromAHomeThatDoesNotCarryIts) {
  Json patch =
      Json::parse("{" + sites_with(100) + R"(, "duration_s": 10, "lectures": [{"name": "algebra"}]})");
  patch["cohorts"] = Json::array({cohort("algebra", 12)});
  patch["sites"][0]["relays"] = patch["cohorts"][0]["relays"] = {0, 8};
  const SimulatedRun run(timetable(patch.dump()));
  run.expect_all_checks();
  EXPECT_EQ(run.report.viewers.admitted, 12U);
  EXPECT_FALSE(run.events(EventKind::kRedirected).empty());
}

TEST(Lectures, TheSeatsOfOneThatEndsAreRecordedAsFree) {
  EXPECT_EQ(calm_run().events(EventKind::kAdmitted).size() - calm_run().events(EventKind::kReleased).size(),
            14U);
}

TEST(Lectures, ThreadsDoNotChangeTheResult) {
  const SimulatedRun threaded(timetable(), 1, {.threads = 3});
  EXPECT_EQ(threaded.report.events, calm_run().report.events);
  EXPECT_EQ(threaded.report.all.sent_bytes, calm_run().report.all.sent_bytes);
}

TEST(Lectures, OneThatLosesItsEncodersCostsAnotherNothing) {
  const SimulatedRun run(timetable(R"({"events": [
    {"at_s": 6, "kind": "kill", "who": {"role": "standby", "lecture": "botany"}, "for_s": null},
    {"at_s": 7, "kind": "kill", "who": {"role": "encoder", "lecture": "botany"}, "for_s": null}]})"));
  run.expect_all_checks();
  EXPECT_GT(run.report.lectures.at("botany").raw_gap_ms.max, 1500);
  EXPECT_LT(run.report.lectures.at("algebra").raw_gap_ms.max, 100);
  EXPECT_EQ(run.events(EventKind::kToldEnded).size(), 8U);
}

TEST(Lectures, AnEndedOneLeavesItsSeatsToTheNext) {
  const SimulatedRun run(timetable("{" + sites_with(5) + "}"));
  run.expect_all_checks();
  EXPECT_EQ(run.report.viewers.admitted, 22U);
}

TEST(Lectures, TheNextOnesBookingTakesNoSeatFromTheClassThatIsOn) {
  Json patch = Json::parse("{" + sites_with(100) + R"(, "duration_s": 12,
    "links": {"plain": {"down": {"loss": {"pct": 8}}}},
    "lectures": [{"name": "algebra"}, {"name": "chemistry", "from_s": 11.9}]})");
  patch["sites"][0].merge_patch({{"relays", {0, 2}}, {"egress_mbps", 200}});
  patch["cohorts"] = {cohort("algebra", 30), cohort("chemistry", 50)};
  for (Json& each : patch["cohorts"]) each["relays"] = {0, 2};
  patch["cohorts"][0]["joins"][0]["to_s"] = 10;
  patch["cohorts"][1]["joins"][0].merge_patch({{"from_s", 11.99}, {"to_s", 11.99}});
  SimulatedRun(timetable(patch.dump())).expect_all_checks();
}

TEST(Lectures, ShareEachRelaysSeats) {
  const SimulatedRun run(timetable("{" + sites_with(2) + R"(, "checks": {"refusals": "required"}})"));
  run.expect_all_checks();
}

TEST(Lectures, ARelayIsKilledAndAnotherDrainsUnseen) {
  const SimulatedRun run(timetable(R"({"duration_s": 24, "checks": {"masked": true}, "events": [
    {"at_s": 8, "kind": "kill", "who": {"relay_ids": [1]}, "for_s": 3},
    {"at_s": 19, "kind": "drain", "who": {"relay_ids": [2]}}]})"));
  run.expect_all_checks();
}

TEST(Lectures, AViewerThatComesAfterTheEndIsToldSo) {
  const SimulatedRun run(
      timetable(Json{{"cohorts", {cohort("algebra", 1), cohort("botany", 4, 12)}}}.dump()));
  run.expect_all_checks();
  EXPECT_EQ(run.events(EventKind::kToldEnded).size(), 4U);
}

TEST(LecturesUnderControl, ChangeOnTheHourWhileItIsDown) {
  const SimulatedRun run(timetable(R"({"checks": {"masked": true}, "events": [
    {"at_s": 6, "kind": "kill", "who": {"role": "control"}, "for_s": null}]})"));
  run.expect_all_checks();
  EXPECT_EQ(run.report.viewers.admitted, 22U);
  EXPECT_EQ(run.events(EventKind::kToldEnded).size(), 8U);
}

TEST(LecturesUnderControl, AreNotEndedByItsClock) {
  const SimulatedRun run(timetable(R"({"checks": {"masked": true}, "events": [
    {"at_s": 5, "kind": "clock", "who": {"role": "control"}, "for_s": null, "step_ms": 7200000, "drift_ppm": 0}]})"));
  run.expect_all_checks();
  EXPECT_EQ(run.events(EventKind::kToldEnded).size(), 8U);
}

TEST(LecturesUnderControl, AreNotEndedByEveryRelaysClock) {
  const SimulatedRun run(timetable(R"({"checks": {"masked": true}, "events": [
    {"at_s": 5, "kind": "clock", "who": {"relay_ids": [0, 1, 2, 3]}, "for_s": null, "step_ms": 7200000, "drift_ppm": 0}]})"));
  run.expect_all_checks();
  EXPECT_EQ(run.events(EventKind::kToldEnded).size(), 8U);
}

TEST(LecturesUnderControl, AreNotEndedByTheClockOfARelayThatCannotHearIt) {
  const SimulatedRun run(timetable(R"({"checks": {"masked": true}, "events": [
    {"at_s": 2, "kind": "partition", "who": {"relay_ids": [1]}, "peer": {"role": "control"}, "for_s": null,
     "direction": "out", "effect": "drop"},
    {"at_s": 5, "kind": "clock", "who": {"relay_ids": [1]}, "for_s": null, "step_ms": 7200000, "drift_ppm": 0}]})"));
  run.expect_all_checks();
  EXPECT_EQ(run.events(EventKind::kToldEnded).size(), 8U);
}

TEST(LecturesUnderControl, AreNotEndedByAWrongClockAndABrokenLineWhileItIsDown) {
  const SimulatedRun run(timetable(R"({"duration_s": 12, "events": [
    {"at_s": 2, "kind": "kill", "who": {"role": "control"}, "for_s": null},
    {"at_s": 5, "kind": "clock", "who": {"relay_ids": [0, 1, 2]}, "for_s": null, "step_ms": 7200000, "drift_ppm": 0},
    {"at_s": 8, "kind": "source", "who": {"role": "encoder", "lecture": "algebra"}, "for_s": 3, "state": "lost"}],
    "lectures": [{"name": "algebra", "encoders": 1}], "cohorts": [)" +
                                   cohort("algebra", 6).dump() + "]}"));
  run.expect_all_checks();
}

// Control has the bulletin back from the hosts, and gives it to the relays that lose theirs.
TEST(LecturesUnderControl, OutliveItsDatabaseAndThenEveryRelaysDisk) {
  const SimulatedRun run(timetable(R"({"duration_s": 22, "events": [
    {"at_s": 1, "kind": "kill", "who": {"role": "control"}, "for_s": 1, "state": "wiped"},
    {"at_s": 15, "kind": "kill", "who": {"relay_ids": [0, 1, 2, 3]}, "for_s": 0.5, "state": "wiped"}],
    "checks": {"min_admitted": [{"at_s": 21, "count": 14}]}})"));
  run.expect_all_checks();
}

// Two of any three voters are dead by the time that the second class needs its key.
TEST(LecturesUnderControl, GetNewVotersForThoseThatAreLost) {
  Json patch = Json::parse(R"({"duration_s": 56, "lectures": [{"name": "algebra"}], "events": [
    {"at_s": 6, "kind": "kill", "who": {"relay_ids": [0]}, "for_s": null},
    {"at_s": 44, "kind": "kill", "who": {"relay_ids": [1]}, "for_s": null}]})");
  Json late = cohort("algebra", 2, 50);
  late.merge_patch({{"name", "late"}, {"relays", {2, 3}}});
  patch["cohorts"] = {cohort("algebra", 2), late};
  const SimulatedRun run(timetable(patch.dump()));
  run.expect_all_checks();
  EXPECT_EQ(run.report.viewers.admitted, 4U);
}

TEST(LecturesChecked, AFrameOrSoundOfAnotherBreaksCheck2) {
  for (const EventKind kind : {EventKind::kDisplayed, EventKind::kPlayed}) {
    const Event foreign = first_of_algebra(kind);
    bool is_done = false;
    const Report report = judge_changed("botany", [&](StampedEvent& stamped) {
      if (stamped.event.kind != kind || std::exchange(is_done, true)) return true;
      const ViewerId viewer = stamped.event.viewer;
      stamped.event = foreign;
      stamped.event.viewer = viewer;
      return true;
    });
    ASSERT_EQ(report.violations(Rule::kOtherLecture), 1U);
    EXPECT_THAT(report.rules.at(raw(Rule::kOtherLecture)).first.front().what,
                testing::AllOf(HasSubstr("in botany"), HasSubstr("of lecture algebra")));
  }
}

TEST(LecturesChecked, TheWordOfTheEndMustBeNeitherEarlyNorLate) {
  const auto told_at = [](TrueTime at) {
    return judge_changed("botany", [at](StampedEvent& stamped) {
      if (stamped.event.kind == EventKind::kToldEnded) stamped.at = at;
      return true;
    });
  };
  EXPECT_EQ(told_at(8999ms).violations(Rule::kEarlyEnd), 8U);
  EXPECT_TRUE(told_at(9000ms).passed());
  EXPECT_TRUE(told_at(11'550ms).passed());
  EXPECT_EQ(told_at(11'570ms).violations(Rule::kLateEnd), 8U);
  const Report never = judge_changed(
      "botany", [](StampedEvent& stamped) { return stamped.event.kind != EventKind::kToldEnded; });
  EXPECT_EQ(never.violations(Rule::kLateEnd), 8U);
}

TEST(LecturesChecked, ARelayThatIsLostForGoodExcusesTheWordOnlyForAWhile) {
  const SimulatedRun run(timetable(
      R"({"events": [{"at_s": 9.5, "kind": "kill", "who": {"relays": [0, 3], "pick": 4}, "for_s": null}]})"));
  EXPECT_EQ(run.report.violations(Rule::kLateEnd), 8U);
}

// The last picture is shown 300 ms before the end, and was captured over 500 ms before it.
TEST(LecturesChecked, WhatWasCapturedBeforeTheEndIsOwed) {
  const Report report = judge_changed("botany", [](StampedEvent& stamped) {
    return stamped.event.kind != EventKind::kDisplayed || stamped.at < 8700ms;
  });
  EXPECT_EQ(report.violations(Rule::kGap), 8U);
}

// Three relays and three viewers of each lecture, who all have one home: no lecture alone has more than
// three.
TEST(LecturesChecked, SeatsAreSummedOverThem) {
  Json patch = Json::parse(R"({"duration_s": 8, "lectures": [{"name": "algebra"}, {"name": "botany"}],
    "sites": [{"name": "only", "relays": [0, 2], "core_rtt_ms": 1, "core_loss_pct": 0, "egress_mbps": 2000, "max_viewers": 6}]})");
  patch["cohorts"] = {cohort("algebra", 3), cohort("botany", 3)};
  for (Json& each : patch["cohorts"]) each["relays"] = {0, 0};
  SimulatedRun run(small_scenario(patch.dump()));
  run.expect_all_checks();
  for (LabNote& note : run.records.notes) {
    if (auto* relay = std::get_if<RelayNote>(&note)) relay->max_viewers = 5;
  }
  EXPECT_GT(check_records(run.records).violations(Rule::kMaxViewers), 0U);
}

TEST(LecturesRead, WhatNamesNoLectureOrAWrongOneIsRefused) {
  const auto refusal = [](const std::string& patch) -> std::string {
    try {
      timetable(patch);
      return "accepted";
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  };
  EXPECT_THAT(refusal(R"({"lectures": [{"name": "algebra"}]})"), HasSubstr("cohorts[1].lecture"));
  EXPECT_THAT(refusal(R"({"lectures": null})"), HasSubstr("the scenario has no lectures"));
  EXPECT_THAT(refusal(R"({"lectures": [{"name": "a"}, {"name": "a"}]})"), HasSubstr("already used"));
  EXPECT_THAT(refusal(R"({"lectures": [{"name": "a", "from_s": 5, "to_s": 5}]})"),
              HasSubstr("lectures[0].to_s"));
  EXPECT_THAT(refusal(R"({"events": [{"at_s": 1, "kind": "kill", "who": {"role": "encoder"}, "for_s": 1}]})"),
              HasSubstr("events[0].who.lecture"));
  EXPECT_THAT(
      refusal(
          R"({"events": [{"at_s": 1, "kind": "kill", "who": {"role": "hub", "lecture": "botany"}, "for_s": 1}]})"),
      HasSubstr("events[0].who.lecture"));
}

}  // namespace
}  // namespace holdfast
