#include "core/tape/copy_choice.h"

#include <gmock/gmock.h>

#include "core/base/random.h"

namespace holdfast {
namespace {

// Up to four recorders of a live lecture, in turns of a second. For 200 turns they crash, are cut off, hear
// of each other late, and have disks on which their copy stands. Then all is well but for those disks.
class Recorders {
 public:
  explicit Recorders(std::uint64_t seed) : dice_(seed), lecture_{dice_.next()} {
    for (std::uint32_t number = 2 + dice_.below(3); number > 0; --number)
      all_.push_back({{number}, {number}, CopyChoice(lecture_)});
  }

  void turn(bool has_faults) {
    ++now_;
    for (Recorder& each : all_) {
      if (has_faults && dice_.below(40) == 0) each.away_until = now_ + static_cast<int>(dice_.below(30));
      if (has_faults && dice_.below(100) == 0) {
        each = {
            {each.state.recorder, 0, dice_.below(2) * each.state.seconds}, each.told, CopyChoice(lecture_)};
      }
      if (has_faults && dice_.below(150) == 0 && &each != all_.data()) each.is_stuck = true;
      if (!has_faults || dice_.below(3) != 0) each.told = each.state;
    }
    for (Recorder& each : all_) {
      std::vector<CopyState> others;
      for (const Recorder& other : all_) {
        if (&other != &each && now_ >= std::max(other.away_until, each.away_until))
          others.push_back(other.told);
      }
      if (!each.is_stuck) each.state.digest = now_;
      const auto giver = each.choice.choose(each.state, others, true);
      each.state.is_coding = !giver;
      if (each.is_stuck) continue;
      const double reached = giver ? std::ranges::find(others, *giver, &CopyState::recorder)->seconds
                                   : std::min<double>(now_, each.state.seconds + 10);
      each.state.seconds = std::max(each.state.seconds, reached);
    }
  }

  void expect_one_coder_and_current_copies() const {
    EXPECT_EQ(std::ranges::count_if(
                  all_, [](const Recorder& each) { return each.state.is_coding && !each.is_stuck; }),
              1);
    for (const Recorder& each : all_) EXPECT_TRUE(each.is_stuck || each.state.seconds >= now_ - 1);
  }

 private:
  struct Recorder {
    CopyState state;
    CopyState told;
    CopyChoice choice;
    int away_until = 0;
    bool is_stuck = false;
  };

  Random dice_;
  LectureId lecture_;
  std::vector<Recorder> all_;
  int now_ = 0;
};

TEST(CopyChoice, ComesToOneThatCodesAfterAnyFaults) {
  for (std::uint64_t seed = 1; seed <= 2000 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Recorders recorders(seed);
    for (int turn = 0; turn < 320; ++turn) {
      recorders.turn(turn < 200);
      if (turn >= 300) recorders.expect_one_coder_and_current_copies();
    }
  }
}

TEST(CopyChoice, SharesTheLecturesEvenly) {
  int coded = 0;
  const std::vector<CopyState> other{{.recorder = 2, .is_coding = true}};
  for (std::uint64_t id = 1; id <= 400; ++id)
    coded += CopyChoice(LectureId{id}).choose({.recorder = 1, .is_coding = true}, other, true) ? 0 : 1;
  EXPECT_NEAR(coded, 200, 40);
}

TEST(CopyChoice, TakesAWholeCopyOnlyOfTheSameArchiveAndNotADamagedOneForEver) {
  CopyChoice choice(LectureId{1});
  const std::vector<CopyState> other{{.recorder = 2, .digest = 5, .is_whole = true}};
  EXPECT_EQ(choice.choose({1, 6}, other, /*is_settling=*/true), 2U);
  EXPECT_EQ(choice.choose({1, 6}, other, /*is_settling=*/false), std::nullopt);
  int tries = 0;
  for (int turn = 0; turn < 1000; ++turn) {
    if (!choice.choose({1, 5}, other, false)) continue;
    choice.note_fetch(2, false);
    ++tries;
  }
  EXPECT_THAT(tries, testing::AllOf(testing::Ge(2), testing::Le(6)));
}

}  // namespace
}  // namespace holdfast
