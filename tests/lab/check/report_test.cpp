#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "lab/check/histogram.h"
#include "script.h"

namespace holdfast {
namespace {

using enum EventKind;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Reporting : public testing::Test, public Script {
 protected:
  static nlohmann::json as_json(const Report& report) {
    const std::string file = testing::TempDir() + "holdfast-report-" + std::to_string(getpid());
    write_report_json(report, file);
    nlohmann::json json = nlohmann::json::parse(std::ifstream(file));
    std::filesystem::remove(file);
    return json;
  }

  void expect_refused(const char* cause) {
    EXPECT_THAT([&] { return judge(); }, ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
  }
};

TEST_F(Reporting, GivesThePromisedFigures) {
  freeze(150, 400ms);
  other_notes = {ViewerBytesNote{0, 299'000},
                 ViewerBytesNote{0, 299'000},
                 ViewerBytesNote{1, 299'000},
                 RelayCpuNote{RelayId{0}, 1.5},
                 RelayCpuNote{RelayId{1}, 0.25},
                 ServerBytesNote{700},
                 ServerBytesNote{30}};
  const nlohmann::json json = as_json(judge());
  const nlohmann::json expected = {{"/relays", 2},
                                   {"/viewers/asked", 2},
                                   {"/viewers/admitted", 2},
                                   {"/viewers/refused", 0},
                                   {"/violations/return", 0},
                                   {"/rules/return.stuck", 0},
                                   {"/judged/checksums", 2 * 599 - 11},
                                   {"/judged/join", 2},
                                   {"/judged/seats", 0},
                                   {"/judged/masked", 0},
                                   {"/server_sent_bytes", 730},
                                   {"/all/share_raw_over_150ms", 0.5},
                                   {"/all/uneven_share", 0.010032},
                                   {"/key_frames", 1},
                                   {"/anchors", 0},
                                   {"/key_bytes_to_members", 0},
                                   {"/encoder_reports_per_s", 7.5},
                                   {"/relay_cpu_s", 1.75},
                                   {"/relay_sent_bytes", 897'000},
                                   {"/viewer_seconds", 39.873334},
                                   {"/all/frames_displayed", 2 * 599 - 11},
                                   {"/all/bytes_ratio", 1.5},
                                   {"/all/share_over_250ms", 0.5},
                                   {"/all/freezes", 1},
                                   {"/all/net_gap_ms/max", 400},
                                   {"/all/delay_ms/p99", 30},
                                   {"/all/join_ms/p50", 63.333},
                                   {"/all/failover_ms/p99", nullptr},
                                   {"/links/far/bytes_ratio", 2},
                                   {"/links/wired/share_over_250ms", 0}};
  for (const auto& [pointer, value] : expected.items()) {
    EXPECT_EQ(json.at(nlohmann::json::json_pointer(pointer)), value) << pointer;
  }
  EXPECT_NEAR(json["all"]["fps_min"].get<double>(), 588 / 19.9367, 0.001);
}

TEST_F(Reporting, ALinkClassThatNobodyUsesHasFiguresToo) {
  start.links = {"far", "spare"};
  const Report report = judge();
  EXPECT_GT(report.links.at("far").frames_displayed, 0U);
  EXPECT_EQ(report.links.at("spare").frames_displayed, 0U);
  EXPECT_FALSE(report.links.at("spare").delay_ms.p50);
}

TEST_F(Reporting, FailoverIsTheRawGap) {
  move(170, 6s);
  freeze(150, 700ms);
  fault(FaultKind::kKill, FaultTarget::kRelay, 0, 5s, 9s);
  const Figures far = judge().links.at("far");
  EXPECT_EQ(far.failover_ms.samples, 1U);
  EXPECT_EQ(far.failover_ms.max, 700);
  EXPECT_EQ(far.net_gap_ms.max, 53.334) << "from the first piece that relay 1 sent";
}

TEST_F(Reporting, IsTheSameOnAnyNumberOfThreads) {
  erase(is(kHeard, {}, 100, 300));
  EXPECT_EQ(as_json(check_records(records(), {.threads = 1})),
            as_json(check_records(records(), {.threads = 7})));
}

TEST_F(Reporting, WordsTheFirstViolations) {
  freeze(150, 600ms);
  std::ostringstream text;
  print_report(judge(), text, true);
  EXPECT_THAT(text.str(),
              HasSubstr("at 5.030 s: a net gap of 600 ms: viewer 0 (far) at relay 0, from frame 150 to 168"));
  EXPECT_THAT(text.str(), HasSubstr("recovery.gap (1)"));
  EXPECT_THAT(text.str(), HasSubstr("1 of the twelve checks fails."));
  EXPECT_EQ(as_json(judge())["first_violations"]["recovery"][0]["rule"], "recovery.gap");
}

TEST_F(Reporting, EachCheckHasACaseInAMaskedRunWithAFault) {
  start.masked = true;
  fault(FaultKind::kPause, FaultTarget::kRelay, 1, 1s, 2s);
  EXPECT_THAT(judge().judged, testing::Each(testing::Gt(0U)));
}

TEST_F(Reporting, EventsAfterTheEndAreLeftOut) {
  erase(is(kHeard, kAnn, 593));
  end.at = captured(594);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Reporting, WithoutNotesOnlySafetyIsJudged) {
  is_described = false;
  freeze(150, 2s);
  EXPECT_THAT(failing(), fails());
  EXPECT_EQ(as_json(judge())["violations"]["recovery"], nullptr);
  erase(is(kConfirmed, kAnn, 98));
  EXPECT_THAT(failing(), fails("checksums"));
}

TEST_F(Reporting, ABrowserIsJudgedByTheRelaysRecord) {
  is_described = false;
  erase(during(kViewers, 0s, kForever));
  EXPECT_THAT(failing(), fails());
  EXPECT_EQ(judge().viewers.unrecorded, 2U);
  erase(is(kHeard, kAnn, 97));
  EXPECT_THAT(failing(), fails("references"));
}

TEST_F(Reporting, MissingRecordsNeverPass) {
  const std::vector<Line> all = lines;
  for (const auto& [log, cause] : {std::pair{kEncoder, "encoder's records"},
                                   {kRelay1, "records of relay 1"},
                                   {kViewers, "viewers' records"}}) {
    lines = all;
    erase(during(log, 0s, kForever));
    expect_refused(cause);
  }
  for (const Log log : {kEncoder, kRelay0, kRelay1, kViewers}) {
    lines = all;
    erase(during(log, 15s, kForever));
    EXPECT_FALSE(judge().passed()) << "log " << int{log} << " was cut short";
  }
  lines = all;
  end.at = kForever;
  expect_refused("no end");
  EXPECT_THROW(check_records({}), std::runtime_error);
}

TEST(Histogram, ErrsUpwardByAFifthOfAPercentAtMost) {
  check::Histogram histogram;
  for (std::uint64_t value = 1; value <= 1'000'000; ++value) {
    histogram.add(value);
  }
  const Spread spread = histogram.spread(1);
  EXPECT_THAT(*spread.p50, testing::AllOf(testing::Ge(500'000), testing::Le(501'000)));
  EXPECT_THAT(*spread.p999, testing::AllOf(testing::Ge(999'000), testing::Le(1'000'000)));
  EXPECT_EQ(spread.mean, 500'000.5);
}

}  // namespace
}  // namespace holdfast
