#include <gtest/gtest.h>

#include <deque>

#include "control/plan/lecture_life.h"
#include "control/plan/plan_file.h"
#include "core/wire/lecture_id.h"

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

TEST_F(Plans, ABreakEndsALectureSoonerOnlyIfItsLeaderSeesAllOfIt) {
  life = LectureLife(now, kEndsAfter, wall, 30s);
  const auto stand_still = [&] { now += 2min; };
  const auto be_cut_off = [&] { run(2min, {true, false, SourceState::kDisconnected}); };
  for (const std::function<void()>& fault : std::vector<std::function<void()>>{stand_still, be_cut_off}) {
    run(1s, kLive);
    fault();
    run(25s, kSourceless);
    EXPECT_EQ(number(), 1U);
  }
  run(1s, kLive);
  run(29s, kSourceless);
  EXPECT_EQ(number(), 1U);
  run(2s, kSourceless);
  EXPECT_EQ(number(), 2U);
  run(1min, kLive);
  EXPECT_EQ(number(), 2U);
  EXPECT_EQ(encoder.plan().phase, LecturePhase::kBegun);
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

class AfterAnEnd : public Plans {
 protected:
  static constexpr LectureLife::Encoder kWithholding{.has_source = true};

  AfterAnEnd() {
    run(1s, kLive);
    encoder.adopt(now, successor_of(encoder.plan(), true, wall()));
    life.follow(now, encoder);
  }

  [[nodiscard]] bool withholds(Instant called_at) const {
    return life.is_left_over(encoder, SourceState::kLive, called_at);
  }

  LecturePlan started() {
    LecturePlan plan = encoder.plan();
    plan.revision = revision_of_start(plan);
    return plan;
  }
};

TEST_F(AfterAnEnd, NoSourceIsShownThroughNewCallsAndRestartsWhileOneKeepsComing) {
  EXPECT_TRUE(life.is_left_over(encoder, SourceState::kDisconnected, kNever));
  for (int round = 0; round < 3; ++round) {
    for (const Instant called_at : {kStart, now, kNever}) EXPECT_TRUE(withholds(called_at));
    run(1h, kWithholding);
    run(kEndsAfter, {});
    life = LectureLife(now, kEndsAfter, wall);
    life.follow(now, encoder);
  }
}

TEST_F(AfterAnEnd, AnOrderLetsInOnlyACallThatComesAfterIt) {
  run(1s, kWithholding);
  encoder.adopt(now, started());
  life.follow(now, encoder);
  EXPECT_TRUE(withholds(now - 500ms));
  EXPECT_FALSE(withholds(now));
  EXPECT_FALSE(withholds(kNever)) << "a camera";
  EXPECT_TRUE(withholds(kStart));
}

TEST_F(AfterAnEnd, AnOrderOutranksTheWaitBeyondASplit) {
  const LecturePlan other_sides = started();
  run(24h, kWithholding);
  EXPECT_TRUE(other_sides.is_newer_than(encoder.plan()));
}

TEST_F(AfterAnEnd, TheTimeoutLetsTheNextSourceInOnceAnotherServerHasConfirmedIt) {
  now += kEndsAfter * 2;
  EXPECT_EQ(life.judge(now, encoder, kWithholding), std::nullopt);
  run(250ms, kWithholding);
  EXPECT_FALSE(withholds(now));
  run(250ms, kLive);
  EXPECT_EQ(encoder.plan().phase, LecturePhase::kBegun);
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
  EXPECT_FALSE(life.is_left_over(encoder, SourceState::kLive, kNever));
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
