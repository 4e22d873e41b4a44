#include "media/av1/sender_stamps.h"

#include <gtest/gtest.h>

#include <functional>

namespace holdfast {
namespace {

constexpr Instant kStart{1h};
constexpr Duration kPeriod = 40ms;

// The leader's line counts from the sender's start, and this encoder's from 7 s before.
class TwoLines : public testing::Test {
 protected:
  SenderStamp own(int number) const { return {1, print(number), number * kPeriod + 7s}; }
  SenderStamp shown(int number) const { return {2, print(number), number * kPeriod}; }
  static Instant sent(int number) { return kStart + number * kPeriod; }

  void read(int first, int last, Duration delay = {}) {
    for (int number = first; number <= last; ++number) stamps.note(sent(number) + delay, own(number));
  }
  // Relays tell of most frames.
  void show(int first, int last, bool is_standby = true) {
    for (int number = first; number <= last; ++number) {
      if (number % 3 != 1) stamps.note_shown(sent(number) + 100ms, shown(number), is_standby);
    }
  }

  std::function<std::uint32_t(int)> print = [](int number) { return number + 1; };
  SenderStamps stamps;
};

TEST_F(TwoLines, AreTiedByAPictureThatBothHad) {
  read(0, 50, 2s);
  show(0, 99);
  EXPECT_TRUE(stamps.is_before(sent(105), own(98), shown(99)));
  EXPECT_FALSE(stamps.is_before(sent(105), own(99), shown(99))) << "a still screen must go on";
  EXPECT_EQ(stamps.leaders_origin(sent(105), 1), kStart + 100ms - 7s);
}

TEST_F(TwoLines, DateAPictureWhoseReferencesWereLostByWhatItShows) {
  read(0, 50);
  show(0, 120);
  stamps.note(sent(121), own(121), own(50).time);
  stamps.note(sent(122), own(122));
  EXPECT_TRUE(stamps.is_before(sent(122), stamps.find(1, own(121).time), shown(120)));
  EXPECT_FALSE(stamps.is_before(sent(122), stamps.find(1, own(122).time), shown(120)));
}

TEST_F(TwoLines, HoldNothingBackForLong) {
  read(0, 50);
  show(0, 99);
  EXPECT_FALSE(stamps.is_before(sent(99) + 9s, own(50), shown(99)));
  EXPECT_EQ(stamps.leaders_origin(sent(99) + 3s, 1), std::nullopt);
}

TEST_F(TwoLines, HurryNoEncoderThatLeads) {
  read(0, 99);
  show(0, 99, /*is_standby=*/false);
  EXPECT_EQ(stamps.leaders_origin(sent(105), 1), std::nullopt);
}

TEST_F(TwoLines, AreNotTiedByAStillScreensPackets) {
  print = [](int number) { return number % 16 + 1; };
  read(0, 99);
  show(0, 99);
  EXPECT_EQ(stamps.lead(own(99), shown(99)), std::nullopt);
}

TEST_F(TwoLines, ThatAreInStepInALoopStaySoForAStandbyThatHasJustStarted) {
  print = [](int number) { return number % 100 + 1; };
  show(0, 150);
  read(140, 155);
  EXPECT_EQ(stamps.lead(own(150), shown(150)), 0s);
}

// A picture that changes in the same way as an earlier one can give the same packet.
TEST_F(TwoLines, AreNotTiedByAPacketThatComesAgainWhileOneIsStalled) {
  print = [](int number) { return (number % 15 == 0 ? number : number % 240) + 1; };
  read(0, 220);
  show(0, 255);
  EXPECT_EQ(stamps.lead(own(220), shown(255)), -35 * kPeriod);
}

TEST_F(TwoLines, AreNotTiedIfOneIsALaterCallWithTheSameClip) {
  show(0, 99);
  read(0, 10, 6s);
  EXPECT_EQ(stamps.likely_lead(own(10), shown(99)), std::nullopt);
}

TEST_F(TwoLines, OfDifferentSourcesHoldNothingBack) {
  show(0, 99);
  print = [](int number) { return number + 1000; };
  read(0, 10);
  EXPECT_FALSE(stamps.is_before(sent(105), own(10), shown(99)));
}

}  // namespace
}  // namespace holdfast
