#include <atomic>
#include <fstream>
#include <regex>
#include <thread>

#include "../admin/staged_fleet.h"
#include "service/campus/campus_admin.h"
#include "service/campus/campus_report.h"
#include "transport/http/server.h"
#include "transport/net/addresses.h"

namespace holdfast {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;
using Role = RosterHost::Role;
using State = RosterLecture::State;

// The staged fleet's real summary is that of the first lecture. The others keep the one that it had at first.
class CampusTest : public DiagnosisTest {
 protected:
  CampusTest() {
    for (const auto& [role, count] :
         {std::pair{Role::kControl, 1U}, {Role::kRelay, 4U}, {Role::kAgent, 3U}}) {
      for (std::uint32_t id = 0; id < count; ++id) {
        roster.hosts.push_back({.role = role,
                                .id = id,
                                .silence = 0s,
                                .life = 1,
                                .version = "1",
                                .revision = 1,
                                .capacity = 100,
                                .booked = 20});
      }
    }
    book("physics", State::kOpen);
    book("law", State::kOpen);
    run(6s);
  }

  RosterLecture& book(const std::string& stream, State state) {
    RosterLecture lecture{.id = LectureId{roster.lectures.size() + 1},
                          .stream = stream,
                          .from = wall,
                          .until = wall + 1h,
                          .state = state};
    if (state == State::kOpen) {
      lecture.relays = {0, 1, 2, 3};
      lecture.encoders = {{0, stream}};
    }
    return roster.lectures.emplace_back(lecture);
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end; wall += 1s) {
      pass(1s);
      campus.observe(now, wall, roster);
      for (const RosterLecture& lecture : roster.lectures) {
        healthy.stream = lecture.stream;
        campus.hear(now, lecture, lecture.stream,
                    lecture.stream != "physics" ? healthy
                    : answers                   ? read_summary(lecture_summary_json("physics", *watch))
                                                : tl::unexpected<std::string>("refused"));
      }
    }
  }

  RosterHost& host(Role role, std::uint32_t id) {
    return *std::ranges::find_if(roster.hosts,
                                 [&](const auto& each) { return each.role == role && each.id == id; });
  }

  [[nodiscard]] json all() const { return json::parse(campus_status_json(campus)); }

  [[nodiscard]] json row(const char* list, const char* key, std::string_view value) const {
    const json rows = all()[list];
    return *std::ranges::find_if(rows, [&](const json& each) { return each[key] == value; });
  }

  [[nodiscard]] std::string campus_card(std::string_view area) const {
    const json found = area == "students" ? all()["students"] : row("findings", "area", area);
    return found["level"].get<std::string>() + ": " + found["text"].get<std::string>();
  }

  void expect_all_good() const {
    for (const char* area : {"students", "lectures", "encoders", "relays", "control", "capacity"})
      EXPECT_THAT(campus_card(area), StartsWith("good: "));
    EXPECT_EQ(all()["well"], true);
    EXPECT_THAT(campus_metrics(campus), Not(HasSubstr("holdfast_lecture_trouble")));
  }

  std::chrono::sys_seconds wall{1'800'000'000s};
  Roster roster;
  CampusWatch campus{now};
  LectureSummary healthy = read_summary(lecture_summary_json("", *watch)).value();
  bool answers = true;
};

TEST_F(CampusTest, AHealthyCampusShowsSixGoodCardsAndNoSumOfFreeSeats) {
  expect_all_good();
  EXPECT_THAT(campus_card("students"), HasSubstr("400 viewers."));
  EXPECT_THAT(campus_status_json(campus) + campus_metrics(campus), Not(HasSubstr("free_seats")));
}

TEST_F(CampusTest, ALostSourceIsItsLecturesFaultAndNotTheServers) {
  status.source = SourceState::kDisconnected;
  run(5s);
  const json first = all()["lectures"][0];
  EXPECT_EQ(first["stream"], "physics");
  EXPECT_EQ(first["level"], "bad");
  EXPECT_EQ(first["troubles"][0]["area"], "source");
  EXPECT_THAT(campus_card("lectures"), AllOf(StartsWith("warning"), HasSubstr("lost in: physics.")));
  EXPECT_EQ(all()["well"], true);
  EXPECT_THAT(campus_metrics(campus),
              HasSubstr(R"(holdfast_lecture_trouble{stream="physics",area="source"} 2)"));
}

TEST_F(CampusTest, ALectureThatFinishesEarlyOrHasEndedPagesNobody) {
  wall += 50min;
  status.source = SourceState::kDisconnected;
  run(5s);
  EXPECT_THAT(campus_metrics(campus), Not(testing::ContainsRegex("_trouble[^\n]*\\} 2")));
  roster.lectures[0].state = State::kEnded;
  answers = false;
  run(5s);
  expect_all_good();
  EXPECT_THAT(campus_metrics(campus), Not(HasSubstr("physics")));
}

TEST_F(CampusTest, AClassWithNoPictureIsNotGoodNearItsEnd) {
  wall += 50min;
  status.source = SourceState::kDisconnected;
  run(5s);
  EXPECT_THAT(campus_card("students"),
              AllOf(StartsWith("warning"), HasSubstr("no live picture in: physics")));
  roster.lectures[0].lost_ingest = 2;
  run(1s);
  const json trouble = row("lectures", "stream", "physics")["troubles"][0];
  EXPECT_EQ(trouble["level"], "bad");
  EXPECT_THAT(trouble["text"].get<std::string>(), HasSubstr("ingest-2"));
}

TEST_F(CampusTest, ALectureThatIsNotHeardIsUnknownUntilItsAgentsFallSilentToo) {
  answers = false;
  run(4s);
  EXPECT_EQ(row("lectures", "stream", "physics")["level"], "unknown");
  EXPECT_TRUE(row("lectures", "stream", "physics")["viewers"].is_null());
  EXPECT_THAT(campus_card("students"), StartsWith("unknown: At least 200 viewers."));
  EXPECT_THAT(campus_metrics(campus), HasSubstr("\nholdfast_campus_unheard_lectures 1\n"));
  EXPECT_EQ(all()["well"], false);
  host(Role::kAgent, 0).silence = 4s;
  run(1s);
  EXPECT_THAT(campus_card("encoders"),
              AllOf(StartsWith("bad"), HasSubstr("agent-0 is down"), HasSubstr("fail in: physics.")));
}

TEST_F(CampusTest, NothingIsGoodBeforeItHasBeenHeard) {
  for (RosterHost& each : roster.hosts) each.silence.reset();
  for (RosterLecture& each : roster.lectures) each.encoders.clear();
  campus = CampusWatch(now);
  run(1s);
  for (const char* area : {"students", "lectures", "encoders", "relays", "capacity"})
    EXPECT_THAT(campus_card(area), StartsWith("unknown: "));
  EXPECT_EQ(all()["well"], false);
}

TEST_F(CampusTest, WaitingForAPresenterIsNoTroubleUntilTheLectureIsLate) {
  status.source = SourceState::kNotStarted;
  for_all([](RelayStatus& relay) { relay.census = {}; });
  start_encoder();
  roster.lectures[0].from = wall + 10min;
  roster.lectures[0].class_size = 30;
  campus = CampusWatch(now);
  run(30s);
  EXPECT_EQ(row("lectures", "stream", "physics")["state"], "open");
  expect_all_good();
  wall += 16min;
  run(1s);
  EXPECT_THAT(row("lectures", "stream", "physics")["troubles"][0]["text"].get<std::string>(),
              StartsWith("No presenter has come"));
}

TEST_F(CampusTest, AHostIsBlamedForWhatItsLecturesSeeOfIt) {
  relays[2].status.uplink_loss = 0.2;
  run(6s);
  const json first = all()["hosts"][0];
  EXPECT_EQ(first["name"], "relay-2");
  EXPECT_EQ(first["state"], "lossy");
  EXPECT_THAT(first["text"].get<std::string>(), StartsWith("In physics: "));
  EXPECT_EQ(all()["well"], false);
}

TEST_F(CampusTest, RecordingsWithOneCopyAreCounted) {
  for (const std::uint32_t id : {1, 2})
    roster.hosts.push_back({.role = Role::kRecorder, .id = id, .silence = 0s, .revision = 1});
  host(Role::kRecorder, 1).lone_recordings = 3;
  run(1s);
  EXPECT_THAT(campus_card("encoders"), AllOf(StartsWith("warning"), HasSubstr("one copy of 3 recordings")));
  host(Role::kRecorder, 1).is_retired = true;
  run(1s);
  EXPECT_EQ(row("hosts", "name", "recorder-1")["text"], "It has the only copy of 3 recordings.");
  host(Role::kRecorder, 1).lone_recordings = 0;
  run(1s);
  EXPECT_EQ(row("hosts", "name", "recorder-1")["text"], "It may have the only copy of some recordings.");
  host(Role::kRecorder, 1).has_handed_over = true;
  run(1s);
  EXPECT_EQ(row("hosts", "name", "recorder-1")["text"], "It can be stopped.");
}

TEST_F(CampusTest, AHostWhoseClockIsWrongIsNamed) {
  host(Role::kAgent, 2).clock_error = 5min;
  run(1s);
  EXPECT_EQ(row("hosts", "name", "agent-2")["state"], "mistimed");
}

TEST_F(CampusTest, ACrashIsRememberedAndADrainIsNot) {
  host(Role::kRelay, 1).is_draining = true;
  run(1s);
  EXPECT_EQ(all()["well"], false) << "or the next host would be stopped meanwhile";
  host(Role::kRelay, 1).is_draining = false;
  host(Role::kRelay, 1).life = host(Role::kRelay, 2).life = 2;
  run(1s);
  EXPECT_EQ(row("hosts", "name", "relay-1")["state"], "good");
  EXPECT_EQ(row("hosts", "name", "relay-2")["state"], "restarted");
  run(61s);
  expect_all_good();
}

TEST_F(CampusTest, ARetiredHostIsNotMissedAndASilentOneShowsNoOldFigures) {
  host(Role::kRelay, 3).silence = 10s;
  run(1s);
  EXPECT_TRUE(row("hosts", "name", "relay-3")["viewers"].is_null());
  EXPECT_THAT(campus_metrics(campus),
              HasSubstr(R"(holdfast_host_missing{host="relay-3",role="relay",site=""} 1)"));
  host(Role::kRelay, 3).is_retired = true;
  run(1s);
  expect_all_good();
}

TEST_F(CampusTest, BookingsMustLeaveRoomForTheLossOfAHost) {
  host(Role::kAgent, 0).booked = host(Role::kAgent, 1).booked = 95;
  book("late", State::kPlanned).fault = "The pool is full then.";
  run(1s);
  EXPECT_THAT(
      campus_card("capacity"),
      AllOf(StartsWith("warning"), HasSubstr("70% of the encoder pool is booked, which leaves no room"),
            HasSubstr("short in: late.")));
}

TEST_F(CampusTest, AFailingDatabaseAndMixedVersionsAreOnTheControlCard) {
  host(Role::kRelay, 0).version = "2";
  run(1s);
  EXPECT_THAT(campus_card("control"), AllOf(StartsWith("good"), HasSubstr("Version 2 is on 1 host.")));
  roster.fault = "The database fails.";
  run(1s);
  EXPECT_THAT(campus_card("control"), AllOf(StartsWith("bad"), HasSubstr(roster.fault)));
  EXPECT_EQ(all()["well"], false);
}

TEST_F(CampusTest, AHealthyLectureCostsOneSeriesAndAPlannedOneNone) {
  const auto series = [&] { return std::ranges::count(campus_metrics(campus), '\n'); };
  const auto before = series();
  for (int count = 0; count < 200; ++count) {
    book("open" + std::to_string(count), State::kOpen);
    book("planned" + std::to_string(count), State::kPlanned);
  }
  run(1s);
  EXPECT_EQ(series(), before + 200);
}

TEST_F(CampusTest, EveryMetricThatItsAlertRulesReadIsExported) {
  roster.hosts.push_back({.role = Role::kIngest, .certificate_expires = wall + 24h});
  status.source = SourceState::kDisconnected;
  run(5s);
  std::ostringstream file;
  file << std::ifstream(HOLDFAST_SOURCE_DIR "/packaging/alerts.yml").rdbuf();
  const std::string rules = file.str().substr(file.str().find("name: holdfast-campus"));
  const std::regex name("holdfast_\\w+");
  const std::set<std::string> names(std::sregex_token_iterator(rules.begin(), rules.end(), name), {});
  EXPECT_GT(names.size(), 4);
  for (const std::string& each : names)
    EXPECT_THAT(campus_metrics(campus), HasSubstr("# HELP " + each + ' '));
}

HttpResponse not_before(const std::atomic<bool>& is_over) {
  if (is_over) return {};
  return {.later = [&is_over] { return not_before(is_over); }};
}

TEST_F(CampusTest, EncodersThatHangOrTalkNonsenseHideNoOtherLecture) {
  const std::string summary = lecture_summary_json("physics", *watch);
  const HttpServer sound({.listen = loopback_address(0), .handler = [&](const HttpRequest& /*request*/) {
                            return HttpResponse{.body = summary};
                          }});
  std::atomic<bool> is_over = false;
  const HttpServer hung({.listen = loopback_address(0),
                         .handler = [&](const HttpRequest& /*request*/) { return not_before(is_over); }});
  const HttpServer stranger({.listen = loopback_address(0), .handler = [](const HttpRequest& /*request*/) {
                               return HttpResponse{.body = "[1]"};
                             }});
  book("art", State::kOpen).encoders = {{0, format_address(loopback_address(stranger.port()))}};
  roster.lectures[0].encoders = {{0, format_address(loopback_address(sound.port()))}};
  roster.lectures[1].encoders = {{0, format_address(loopback_address(hung.port()))}};
  const HttpHandler admin = campus_admin("token", [this] { return roster; }, {});
  const auto is_right = AllOf(HasSubstr("At least 200 viewers"), HasSubstr("Not heard: law, art."),
                              HasSubstr("timed out"), HasSubstr("is not an encoder's"));
  std::string told;
  for (int tries = 0; tries < 300 && !testing::Value(told, is_right); ++tries) {
    std::this_thread::sleep_for(200ms);
    told = admin({.method = "GET", .target = "/status", .headers = {{"authorization", "Bearer token"}}}).body;
  }
  is_over = true;
  EXPECT_THAT(told, is_right);
}

TEST_F(CampusTest, HostsAreAwaitedAfterControlsOwnPause) {
  host(Role::kAgent, 2).silence = 30s;
  run(1s);
  pass(12s);
  for (RosterHost& each : roster.hosts) each.silence = each.silence.value_or(0s) + 12s;
  host(Role::kControl, 0).silence = 0s;
  campus.observe(now, wall, roster);
  EXPECT_THAT(campus_card("relays"), AllOf(StartsWith("unknown"), Not(HasSubstr("0 of 4"))));
  EXPECT_THAT(campus_card("encoders"), Not(StartsWith("bad")));
  EXPECT_EQ(row("hosts", "name", "relay-1")["state"], "awaited");
  EXPECT_EQ(row("hosts", "name", "agent-2")["state"], "down");
  run(6s);
  EXPECT_THAT(campus_card("relays"), StartsWith("bad: 0 of 4"));
}

TEST_F(CampusTest, ARelayThatALectureCallsDownIsNotCountedInService) {
  relays[2].runs = false;
  run(4s);
  EXPECT_THAT(campus_card("relays"), HasSubstr("3 of 4 relays in service: relay-2 is down"));
}

TEST_F(CampusTest, AWatchedLectureStandsBeforeALargerEmptyOne) {
  roster.lectures[1].class_size = 900;
  healthy.viewers = 0;
  run(1s);
  EXPECT_EQ(all()["lectures"][0]["stream"], "physics");
}

TEST_F(CampusTest, WhyALectureCannotBeginIsOnTheCardAlsoWhileItsEncoderMoves) {
  RosterLecture& art = book("art", State::kOpen);
  const auto has_the_cause =
      AllOf(HasSubstr("In art: Its encoder on agent-0 stops: no such file."), Not(HasSubstr("Not heard")));
  art.encoders = {{0, "127.0.0.1:0", "no such file"}};
  run(1s);
  EXPECT_THAT(campus_card("lectures"), has_the_cause);
  art.encoders = {{2, "127.0.0.2:0"}};
  run(1s);
  EXPECT_THAT(campus_card("lectures"), has_the_cause);
}

TEST_F(CampusTest, ALectureWhoseEncoderStopsWaitsForNoPresenterAndItsPageSaysWhy) {
  RosterLecture& art = book("art", State::kOpen);
  art.title = "Fresco";
  art.encoders = {{0, "127.0.0.1:0", "the input refuses the connection"}};
  run(1s);
  EXPECT_THAT(campus_card("lectures"), AllOf(HasSubstr("0 waiting"), HasSubstr("Cannot begin: art.")));
  std::erase_if(roster.lectures, [](const RosterLecture& each) { return each.stream != "art"; });
  const HttpResponse page = campus_admin("token", [this] { return roster; }, {})(
      {.method = "GET", .target = "/status?stream=art", .headers = {{"authorization", "Bearer token"}}});
  EXPECT_EQ(page.status, 404);
  EXPECT_THAT(page.body, AllOf(HasSubstr("Fresco"), HasSubstr("the input refuses the connection")));
}

TEST_F(CampusTest, ACallThatReachesNoEncoderIsTheServersFault) {
  roster.lectures[0].called_ingest = 2;
  status.source = SourceState::kDisconnected;
  run(10s);
  EXPECT_EQ(all()["well"], true);
  run(10s);
  EXPECT_EQ(all()["well"], false);
  EXPECT_THAT(campus_status_json(campus), HasSubstr("on the line at ingest-2"));
  status.source = SourceState::kLive;
  run(3s);
  EXPECT_EQ(all()["well"], true);
}

TEST_F(CampusTest, APoolOfOneHostIsWellWithNoStandby) {
  has_peer = true;
  start_encoder();
  roster.lectures[0].fault = "it has no standby, since no second agent is in service";
  run(10s);
  EXPECT_EQ(all()["well"], false);
  std::erase_if(roster.hosts,
                [](const RosterHost& each) { return each.role == Role::kAgent && each.id > 0; });
  run(2s);
  EXPECT_EQ(all()["well"], true);
  EXPECT_THAT(campus_card("encoders"), StartsWith("warning"));
  EXPECT_THAT(campus_card("capacity"), StartsWith("good"));
  status.leads = false;
  run(5s);
  EXPECT_EQ(all()["well"], false);
}

TEST_F(CampusTest, AWaitingLectureThatLacksOnlyASpareCanBeJoined) {
  roster.lectures[0].from = wall + 4min;
  roster.lectures[0].encoders = {};
  for (const char* fault : {"it has no standby, since the pool is full",
                            "No relay of its site is in service and has room for it."}) {
    roster.lectures[0].fault = fault;
    run(5s);
    EXPECT_THAT(campus_card("capacity"), AllOf(StartsWith("warning"), Not(HasSubstr("cannot join"))));
  }
}

TEST_F(CampusTest, IsNotWellWhileItsOnlyIngestHostRunsRetired) {
  RosterHost ingest = host(Role::kAgent, 0);
  ingest.role = Role::kIngest;
  ingest.is_retired = true;
  roster.hosts.push_back(ingest);
  run(5s);
  EXPECT_EQ(all()["well"], false);
  EXPECT_THAT(campus_card("encoders"), HasSubstr("Every ingest host is retired."));
}

TEST_F(CampusTest, ALectureThatWaitsForItsHourAgainIsInNoTrouble) {
  roster.lectures[0].from = wall + 4min;
  roster.lectures[0].encoders = {};
  run(5s);
  expect_all_good();
}

TEST_F(CampusTest, FreezesAreAddedUpAcrossAnEncodersRestart) {
  relays[0].status.own.freezes = 5;
  run(3s);
  start_encoder();
  run(3s);
  relays[0].status.own.freezes = 7;
  run(3s);
  EXPECT_EQ(all()["freezes"], 7);
}

}  // namespace
}  // namespace holdfast
