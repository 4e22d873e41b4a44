#include <gtest/gtest.h>

#include <deque>

#include "control/plan/lecture_life.h"
#include "control/plan/plan_file.h"
#include "core/wire/lecture_id.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

constexpr Instant kStart{1h};
constexpr Duration kEndsAfter = 300s;
constexpr LectureLife::Encoder kLive{true, true, SourceState::kLive};
constexpr LectureLife::Encoder kSourceless{true, true, SourceState::kDisconnected};

class Plans : public testing::Test {
 protected:
  PlanExchange make(const std::string& stream = "physics") {
    return {now, stream, [this](const Address& /*to*/, const PlanNews& news) { sent.push_back(news); }};
  }

  void deliver(PlanExchange& to) {
    for (const PlanNews& news : std::exchange(sent, {})) to.on_news(now, {}, news);
  }

  void consult_relay() {
    encoder.ask(now, {});
    deliver(relay);
    deliver(encoder);
  }

  void run(Duration span, const LectureLife::Encoder& state) {
    for (const Instant end = now + span; now < end; now += 250ms) {
      consult_relay();
      if (const auto plan = life.judge(now, encoder, state)) encoder.adopt(now, *plan);
    }
  }

  [[nodiscard]] std::uint32_t number() const { return number_of(encoder.plan().id); }

  Instant now = kStart;
  std::deque<PlanNews> sent;
  PlanExchange encoder = make();
  PlanExchange relay = make();
  std::function<std::chrono::sys_seconds()> wall = [this] {
    return std::chrono::sys_seconds(std::chrono::floor<std::chrono::seconds>(now - kStart));
  };
  LectureLife life{now, kEndsAfter, wall};
};

TEST_F(Plans, AnOlderOneIsRefusedAndAnsweredWithTheNewer) {
  LecturePlan old = relay.plan();
  old.revision = 999;
  relay.adopt(now, old);
  encoder.adopt(now, successor_of(old, true, {}));
  encoder.on_news(now, {}, relay.news(now));
  EXPECT_EQ(number(), 2U);
  deliver(relay);
  EXPECT_EQ(relay.plan(), encoder.plan());
  EXPECT_TRUE(sent.empty());
}

TEST_F(Plans, AnAgeThatARelayHasCountedCorrectsARestartedEncodersClock) {
  run(10s, kLive);
  for (const Duration ahead : {Duration{1h}, Duration{-5s}}) {
    encoder = make();
    encoder.restore(relay.revised_at() - ahead, relay.plan());
    consult_relay();
    EXPECT_EQ(encoder.revised_at(), relay.revised_at());
    run(1s, kSourceless);
    EXPECT_EQ(number(), 1U);
  }
}

TEST_F(Plans, OneOfAnotherStreamIsRefused) {
  PlanExchange other = make("maths");
  other.adopt(now, successor_of(other.plan(), true, {}));
  encoder.on_news(now, {}, other.news(now));
  EXPECT_EQ(encoder.plan(), make().plan());
}

TEST_F(Plans, TheLongestNewsOfAFleetWithNoCatalogueKeepsTo256Bytes) {
  PlanExchange plans = make(std::string(kMaxNameBytes, 'x'));
  LecturePlan plan = successor_of(plans.plan(), true, {});
  plan.revision = plan.held_until = plan.last_end = UINT32_MAX;
  plan.phase = LecturePhase::kPlayedOut;
  plans.adopt(now, plan);
  EXPECT_LE(sizeof(LectureId) + sizeof(SessionId) +
                wire::write(PlanNews{plans.written_plan(), 9000h, 9000h, 9000h}).view().size(),
            256U);
}

TEST_F(Plans, ALectureEndsOnlyAfterAnUnbrokenAbsenceOfItsSource) {
  run(1h, kSourceless);
  EXPECT_EQ(number(), 1U) << "it has not begun";
  for (const Duration stay : {1s, 29s, 59s, 3600s}) {
    run(stay, kLive);
    run(kEndsAfter, kSourceless);
  }
  EXPECT_EQ(number(), 1U);
  run(31s, kSourceless);
  EXPECT_EQ(number(), 2U);
  run(1h, kSourceless);
  EXPECT_EQ(number(), 2U);
}

TEST_F(Plans, ABookedLectureOutlastsABreak) {
  LecturePlan booked = successor_of(encoder.plan(), false, {});
  booked.held_until = 3600;
  encoder.adopt(now, booked);
  run(1s, kLive);
  run(3590s, kSourceless);
  EXPECT_EQ(number(), 2U);
  run(11s, kSourceless);
  EXPECT_EQ(number(), 3U);
  EXPECT_EQ(encoder.plan().held_until, 0U);
}

TEST_F(Plans, NoAbsenceEndsALectureIfTheOperatorSaysSo) {
  life = LectureLife(now, {}, wall);
  run(1s, kLive);
  run(1h, kSourceless);
  EXPECT_EQ(number(), 1U);
}

TEST_F(Plans, AnEncoderOnOneSideOfASplitEndsNothing) {
  run(1s, kLive);
  run(1h, {.leads = true, .source = SourceState::kDisconnected});
  run(3s, {.leads = true, .source = SourceState::kLive});
  run(1s, kLive);
  EXPECT_EQ(number(), 1U);
  LecturePlan other_sides = relay.plan();
  other_sides.revision += 120;
  encoder.adopt(now, other_sides);
  run(1min, kLive);
  EXPECT_EQ(number(), 1U);
}

TEST_F(Plans, NorDoesItGoOnWithALectureThatMayBeOver) {
  run(1s, kLive);
  run(1h, {.leads = true, .source = SourceState::kDisconnected});
  run(1min, {.leads = true, .source = SourceState::kLive});
  EXPECT_TRUE(life.seems_over(now, encoder)) << "so it makes no frame";
  run(4s, kLive);
  EXPECT_EQ(number(), 2U);
}

TEST_F(Plans, ALeaderThatWakesEndsNothingOnAnAnswerThatWaitedForIt) {
  run(1s, kLive);
  encoder.ask(now, {});
  deliver(relay);
  now += 1h;
  LecturePlan standbys = relay.plan();
  standbys.revision += 120;
  relay.adopt(now, standbys);
  deliver(encoder);
  EXPECT_EQ(life.judge(now, encoder, kLive), std::nullopt);
  run(1s, kLive);
  EXPECT_EQ(number(), 1U);
}

TEST_F(Plans, AnEncoderWithNoDiskLearnsFromARelayThatItsSourceIsOfAnotherLecture) {
  run(1s, kLive);
  now += 1h;
  encoder = make();
  life = LectureLife(now, kEndsAfter, wall);
  run(250ms, kLive);
  EXPECT_EQ(number(), 2U);
  EXPECT_NEAR(encoder.plan().last_end, 31, 1) << "and not the hour since";
  EXPECT_FALSE(life.is_left_over(encoder, SourceState::kLive, now - 1s));
}

TEST_F(Plans, ASourceThatOutlastsAnEndIsLeftOverUntilItComesAnew) {
  run(1s, kLive);
  encoder.adopt(now, successor_of(encoder.plan(), true, {}));
  EXPECT_TRUE(life.is_left_over(encoder, SourceState::kLive, kStart));
  EXPECT_TRUE(life.is_left_over(encoder, SourceState::kDisconnected, kNever));
  EXPECT_FALSE(life.is_left_over(encoder, SourceState::kLive, now + 1s));
}

TEST_F(Plans, ASourceThatOutlastsAnEndIsLeftOverAfterARestartToo) {
  run(1s, kLive);
  encoder.adopt(now, successor_of(encoder.plan(), true, {}));
  now += 5s;
  EXPECT_TRUE(life.is_left_over(encoder, SourceState::kLive, kStart));
  life = LectureLife(now, kEndsAfter, wall);
  EXPECT_TRUE(life.is_left_over(encoder, SourceState::kLive, kStart)) << "the last presenter is on the air";
  EXPECT_FALSE(life.is_left_over(encoder, SourceState::kLive, kStart, /*caller=*/std::nullopt)) << "a camera";
}

class AStayer : public Plans {
 protected:
  AStayer() {
    run(1s, kLive);
    encoder.adopt(now, successor_of(encoder.plan(), true, {}));
    life.watch_caller(now, encoder, SourceState::kLive, kStart, {"desk"});
  }

  bool withholds_new_call(const std::string& host) {
    now += 1s;
    life.watch_caller(now, encoder, SourceState::kLive, now, {host});
    return life.is_left_over(encoder, SourceState::kLive, now, SourceCaller{host});
  }

  // The other encoder says all along that it knows of a stayer.
  bool withholds_second_call(const std::string& host) {
    life.consult_peer(now, encoder, true);
    life.watch_caller(now, encoder, SourceState::kLive, now, {.has_hung_up = true});
    life.consult_peer(now, encoder, true);
    return withholds_new_call(host);
  }

  void restart_after(Duration pause) {
    const std::string kept = life.stayer();
    now += pause;
    life = LectureLife(now, kEndsAfter, wall);
    life.restore_stayer(now, kept);
  }
};

TEST_F(AStayer, IsWithheldThroughNewCallsAndRestartsUntilItsGoodbye) {
  EXPECT_TRUE(withholds_new_call("desk"));
  EXPECT_FALSE(withholds_new_call("laptop"));
  restart_after(4min);
  EXPECT_TRUE(withholds_new_call("desk"));
  const SourceCaller gone{.has_hung_up = true};
  life.watch_caller(now, encoder, SourceState::kLive, now, gone);
  EXPECT_TRUE(life.is_left_over(encoder, SourceState::kLive, now, gone)) << "its last pictures";
  restart_after(1s);
  EXPECT_FALSE(withholds_new_call("desk"));
}

TEST_F(AStayer, IsWithheldByAnEncoderThatWasDownAtTheEndOnTheOthersWord) {
  for (const bool other_knows : {false, true}) {
    now += 10s;
    life = LectureLife(now, kEndsAfter, wall);
    EXPECT_TRUE(life.consult_peer(now, encoder, std::nullopt));
    EXPECT_FALSE(life.consult_peer(now + 3s, encoder, std::nullopt)) << "the other may be down";
    EXPECT_FALSE(life.consult_peer(now, encoder, other_knows));
    EXPECT_EQ(withholds_new_call("desk"), other_knows);
  }
  life.consult_peer(now, encoder, true);
  life.watch_caller(now, encoder, SourceState::kLive, now, {.has_hung_up = true});
  life.consult_peer(now, encoder, true);
  EXPECT_FALSE(withholds_new_call("desk")) << "it has seen the goodbye itself";
}

TEST_F(AStayer, StaysGoneThoughAnEncoderThatMissedTheGoodbyeComesBack) {
  LectureLife other(now, kEndsAfter, wall);
  other.restore_stayer(now, life.stayer());
  ASSERT_FALSE(withholds_second_call("desk"));
  restart_after(10s);
  life.consult_peer(now, encoder, !other.stayer().empty());
  const KnownIssue issue("stale-last-presenter", "the next presenter is withheld");
  EXPECT_FALSE(withholds_new_call("desk")) << "the next presenter is withheld";
  EXPECT_FALSE(withholds_second_call("desk"));
}

TEST_F(AStayer, KeepsNobodyElseOffAtAnEncoderThatWasDownAtTheEnd) {
  const bool leader_knows = !life.stayer().empty();
  now += 10s;
  life = LectureLife(now, kEndsAfter, wall);
  life.consult_peer(now, encoder, leader_knows);
  const KnownIssue issue("anyone-for-the-last-presenter", "the next presenter is withheld");
  EXPECT_FALSE(withholds_new_call("laptop")) << "the next presenter is withheld";
  EXPECT_FALSE(withholds_second_call("laptop"));
}

TEST_F(AStayer, KeepsNobodyOffAfterALongSilence) {
  restart_after(7min);
  EXPECT_FALSE(withholds_new_call("desk"));
}

TEST_F(Plans, AnEncoderThatSleptThroughAnEndWithholdsTheLastPresenter) {
  run(100s, kLive);
  LecturePlan next = successor_of(encoder.plan(), true, wall());
  next.phase = LecturePhase::kBegun;
  now += 20s;
  encoder.adopt(now - 5s, next);
  life.follow(now, encoder);
  EXPECT_TRUE(life.is_left_over(encoder, SourceState::kLive, now - 25s));
  EXPECT_FALSE(life.is_left_over(encoder, SourceState::kLive, now - 15s));
  EXPECT_FALSE(life.is_left_over(encoder, SourceState::kLive, kStart, /*caller=*/std::nullopt));
}

TEST_F(Plans, EveryServerKeepsToTheClockOfTheEncoderThatBeganTheLecture) {
  run(100s, kLive);
  EXPECT_EQ(relay.clock_ahead(now, wall() + 25s), -25s);
  EXPECT_EQ(relay.clock_ahead(now, wall() + 1h), 0s);
  life = LectureLife(now, kEndsAfter, [this] { return wall() - 25s; });
  run(1h, kLive);
  EXPECT_EQ(relay.clock_ahead(now, wall()), 0s);
  EXPECT_EQ(life.last_live(now, encoder), wall() + 1s);
}

class StoredPlans : public Plans {
 protected:
  ~StoredPlans() override { std::filesystem::remove_all(folder); }

  const std::filesystem::path folder = testing::TempDir() + "plans-" + std::to_string(getpid());
  const std::filesystem::path path = folder / "new" / "a.plan";
};

TEST_F(StoredPlans, AnOlderOneNeverReplacesANewer) {
  EXPECT_FALSE(PlanFile(path).load());
  encoder.adopt(now, successor_of(encoder.plan(), true, {}));
  const std::chrono::system_clock::time_point then{1'800'000'000s};
  PlanFile(path).store({encoder.written_plan(), then});
  PlanFile file(path);
  EXPECT_EQ(file.load().value().revised_at, then);
  file.store({relay.written_plan(), then + 1h});
  EXPECT_EQ(PlanFile(path).load().value().written_plan, encoder.written_plan());
}

TEST_F(StoredPlans, ADamagedFileAndAFolderThatCannotBeMadeAreErrors) {
  PlanFile(path).store({encoder.written_plan()});
  std::filesystem::resize_file(path, 20);
  EXPECT_THROW(PlanFile(path).load(), std::runtime_error);
  EXPECT_THROW(PlanFile(path / "b.plan").store({encoder.written_plan()}), std::runtime_error);
}

}  // namespace
}  // namespace holdfast
