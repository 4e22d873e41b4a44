// A lecture, a thread and a host each have their own seats, and a join is refused only when there are none.
#include <nlohmann/json.hpp>

#include "run.h"

namespace holdfast {
namespace {

using Json = nlohmann::json;

struct SmallCampus {
  SmallCampus(int relays, double duration_s, const Json& site) {
    json["duration_s"] = duration_s;
    json["sites"][0]["relays"] = {0, relays - 1};
    json["sites"][0].merge_patch(site);
  }

  Json& add_lecture(const std::string& name) { return json["lectures"].emplace_back(Json{{"name", name}}); }

  Json& add_students(const std::string& lecture, int count, int last_home, double from_s, double to_s) {
    return json["cohorts"].emplace_back(
        Json{{"name", "cohort" + std::to_string(json["cohorts"].size())},
             {"lecture", lecture},
             {"link", "plain"},
             {"count", count},
             {"relays", {0, last_home}},
             {"joins", {{{"from_s", from_s}, {"to_s", to_s}, {"count", count}}}}});
  }

  [[nodiscard]] SimulatedRun run(std::uint64_t seed = 1, const SimulationOptions& options = {}) const {
    return SimulatedRun(small_scenario(json.dump()), seed, options);
  }

  Json json = Json::parse(R"({"encoders": 2, "lectures": [], "cohorts": [],
    "stream": {"max_mbps": 3.2, "key_bytes": 24000, "kinds": {"steady": {"change_bytes": 600}}},
    "sites": [{"name": "only", "core_rtt_ms": 2, "core_loss_pct": 0, "max_viewers": 1000, "egress_mbps": 1000}]})");
};

TEST(AHostOfTwoLectures, HasTheSeatsOfBothTogether) {
  SmallCampus campus(1, 8, {{"egress_mbps", 57}});
  for (const char* name : {"algebra", "botany"}) {
    campus.add_lecture(name);
    campus.add_students(name, 6, 0, 3, 5);
  }
  RelayStatus last;
  const auto watch = [&](RelayId, TrueTime, const RelayStatus& status) {
    last = status;
    return CpuBudget{};
  };
  campus.run(1, {.gauge_cpu = watch}).expect_all_checks();
  EXPECT_EQ(last.own.members, 12U);
  EXPECT_EQ(last.capacity, (Capacity{12, RefusalReason::kEgress}));
}

TEST(AHostOfTwoLectures, CountsEachSeatAtItsOwnCap) {
  SmallCampus campus(1, 12, {{"egress_mbps", 10000}, {"cores", 0.06}});
  campus.add_lecture("class");
  Json dear = Json::parse(small_scenario_text(campus.json.dump()))["stream"];
  dear["max_mbps"] = 30;
  campus.add_lecture("seminar")["stream"] = dear;
  campus.add_students("seminar", 1, 0, 3, 4);
  campus.add_students("class", 28, 0, 4, 9);
  campus.run().expect_all_checks();
}

TEST(HostsOfSeveralLectures, DrainInTurnWhenToldTogether) {
  SmallCampus campus(3, 34, {{"max_viewers", 12}});
  for (const char* name : {"a", "b", "c", "d"}) {
    campus.add_lecture(name)["encoders"] = 1;
    campus.add_students(name, 5, 2, 3, 5);
  }
  // The second may come when only some of the roots have heard the first.
  for (const double later_s : {0.0, 0.05}) {
    campus.json["events"] = {{{"at_s", 10}, {"kind", "drain"}, {"who", {{"relay_ids", {1}}}}},
                             {{"at_s", 10 + later_s}, {"kind", "drain"}, {"who", {{"relay_ids", {0}}}}}};
    campus.run().expect_all_checks();
  }
}

TEST(EarlyStudentsOnPoorLinks, KeepNoClassmateOut) {
  SmallCampus campus(2, 36, Json::object());
  campus.json["stream"] = {{"max_mbps", 3.2}, {"key_bytes", 120000}, {"sound", true}};
  Json& poor = campus.json["links"]["poor"] = Json::parse(small_scenario_text())["links"]["plain"];
  poor.merge_patch({{"covered", false}, {"down", {{"mbps", 1.5}, {"queue_ms", 20}}}});
  campus.add_lecture("algebra");
  campus.add_students("algebra", 5, 0, 3, 4)["link"] = "poor";
  campus.add_students("algebra", 20, 1, 26, 32);
  std::atomic<int> guesses = 0;
  const auto watch = [&](RelayId, TrueTime, const RelayStatus& status) {
    if (status.slow_link_mbps) ++guesses;
    return CpuBudget{};
  };
  const SimulatedRun run = campus.run(1, {.gauge_cpu = watch});
  ASSERT_GT(guesses, 0);
  run.expect_all_checks();
  EXPECT_EQ(run.report.viewers.admitted, 25U);
}

TEST(ACampusThatLosesMostOfItsRelays, AdmitsStudentsAtTheLast) {
  for (const int relays : {2, 3}) {
    SmallCampus campus(relays, 28, Json::object());
    campus.add_lecture("algebra");
    campus.add_students("algebra", 2, 0, 3, 4);
    campus.add_students("algebra", 2, 0, 22, 23);
    campus.json["events"] = {{{"at_s", 8},
                              {"kind", "kill"},
                              {"for_s", nullptr},
                              {"who", {{"relays", {1, relays - 1}}, {"pick", relays - 1}}}}};
    const SimulatedRun run = campus.run();
    run.expect_all_checks();
    EXPECT_EQ(run.report.viewers.admitted, 4U);
  }
}

TEST(ACampusThatLosesMostOfItsRelays, RefusesNobodyMeanwhile) {
  SmallCampus campus(3, 28, Json::object());
  campus.add_lecture("algebra");
  campus.add_students("algebra", 2, 0, 9, 10);
  campus.json["events"] = {
      {{"at_s", 8}, {"kind", "kill"}, {"for_s", nullptr}, {"who", {{"relay_ids", {1, 2}}}}}};
  const SimulatedRun run = campus.run();
  ASSERT_EQ(run.report.viewers.admitted, 2U);
  const KnownIssue issue("false-full", "join.refusals");
  run.expect_all_checks();
}

TEST(ACampusThatLosesHalfOfItsRelays, RefusesNobody) {
  for (const int lost : {0, 1}) {
    SmallCampus campus(2, 28, Json::object());
    campus.add_lecture("algebra");
    campus.add_students("algebra", 8, 1, 9, 20);
    campus.json["events"] = {
        {{"at_s", 8}, {"kind", "kill"}, {"for_s", nullptr}, {"who", {{"relay_ids", {lost}}}}}};
    const SimulatedRun run = campus.run();
    ASSERT_EQ(run.report.viewers.admitted, 8U);
    const KnownIssue issue("false-full", R"(join.refusals \([1-8]\))");
    run.expect_all_checks();
  }
}

TEST(ACampusWhoseRelaysLoseTheirDisksWhileControlIsDown, LeavesNobodyStuck) {
  for (const std::string disk : {"kept", "wiped"}) {
    SmallCampus campus(2, 21, Json::object());
    campus.add_lecture("algebra");
    campus.add_students("algebra", 2, 1, 3, 4);
    campus.json["events"] = {
        {{"at_s", 5}, {"kind", "kill"}, {"for_s", nullptr}, {"who", {{"role", "control"}}}},
        {{"at_s", 6}, {"kind", "kill"}, {"for_s", 1}, {"state", disk}, {"who", {{"relay_ids", {0, 1}}}}}};
    const SimulatedRun run = campus.run();
    ASSERT_EQ(run.report.viewers.admitted, 2U);
    if (disk == "kept") {
      run.expect_all_checks();
      continue;
    }
    const KnownIssue issue("stuck", R"((return.late|return.stuck|return.unsettled|seats.lost) \([12]\))");
    run.expect_all_checks();
  }
}

TEST(ACampusThatSplitsInHalf, KeepsItsKeysApart) {
  SmallCampus campus(2, 30, Json::object());
  campus.add_lecture("algebra");
  campus.add_students("algebra", 40, 1, 3, 26);
  campus.json["checks"] = {{"refusals", nullptr}};
  const auto cut = [&](const Json& who, const Json& peer) {
    campus.json["events"].push_back({{"at_s", 8},
                                     {"kind", "partition"},
                                     {"for_s", 12},
                                     {"effect", "drop"},
                                     {"who", who},
                                     {"peer", peer}});
  };
  for (const Json& near : {Json{{"role", "encoder"}, {"lecture", "algebra"}}, Json{{"relay_ids", {0}}}}) {
    for (const Json& far : {Json{{"role", "standby"}, {"lecture", "algebra"}}, Json{{"relay_ids", {1}}}})
      cut(near, far);
  }
  const SimulatedRun run = campus.run();
  const auto is_in_split = [](const StampedEvent& each) { return each.at > 8s && each.at < 20s; };
  EXPECT_GT(std::ranges::count_if(run.events(EventKind::kLed), is_in_split), 0);
  EXPECT_EQ(run.report.violations(Check::kKeyFrames), 0) << run.failures();
}

}  // namespace
}  // namespace holdfast
