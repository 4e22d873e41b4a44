#include "lab/lab_viewer/speaker.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

class SpeakerTest : public testing::Test, private Recorder {
 protected:
  using Numbers = std::vector<std::uint32_t>;

  void give(TrueTime now, std::uint32_t number, TrueTime start) {
    speaker_.give(now, ViewerId{1}, {.number = number, .opus = opus_}, start);
  }

  Numbers played_by(TrueTime now) {
    speaker_.run(now);
    return played_;
  }

  Speaker speaker_{*this};
  Duration last_age_{};

 private:
  void record(const Event& event) override {
    played_.push_back(event.report);
    last_age_ = Duration{event.count};
  }

  Bytes opus_{1};
  Numbers played_;
};

TEST_F(SpeakerTest, RecordsAPacketOnceItHasBegun) {
  give(0ms, 1, 100ms);
  EXPECT_EQ(played_by(99ms), Numbers{});
  EXPECT_EQ(played_by(107ms), Numbers{1});
  EXPECT_EQ(last_age_, 7ms);
}

TEST_F(SpeakerTest, DoesNotPlayAPacketThatComesLate) {
  give(91ms, 1, 100ms);
  give(110ms, 2, 120ms);
  EXPECT_EQ(played_by(1s), Numbers{2});
}

TEST_F(SpeakerTest, SkipsAPacketWhenTheDelayFalls) {
  give(0ms, 1, 100ms);
  give(0ms, 2, 118ms);
  give(0ms, 3, 138ms);
  EXPECT_EQ(played_by(1s), (Numbers{1, 3}));
}

TEST_F(SpeakerTest, PlaysNothingInAStall) {
  for (std::uint32_t number = 1; number <= 5; ++number) give(0ms, number, number * 20ms);
  speaker_.silence(45ms, 90ms);
  EXPECT_EQ(played_by(1s), (Numbers{1, 5}));
}

}  // namespace
}  // namespace holdfast
