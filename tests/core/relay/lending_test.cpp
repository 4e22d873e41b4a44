#include "core/relay/admission/lending.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

constexpr Instant kStart{100s};

FrameHeader frame(std::uint32_t serial, Term term = {}) {
  return {.epoch = Epoch{1}, .id = frame_id(term, serial), .serial = serial};
}

// A small lecture holds a quarter of the link, and a large one the rest.
class TwoLectures : public testing::Test {
 protected:
  TwoLectures() {
    link.set_room(1000);
    small.post(kStart, {250, 250});
    large.post(kStart, {750, 750});
  }

  // For a frame that takes 400 ms at the guaranteed rate.
  int ms_to_carry() {
    small.on_frame(kStart, frame(1), 400ms);
    int ms = 0;
    while (small.carried(kStart + ms * 1ms + 10us) == FrameId{}) ++ms;
    return ms;
  }

  Lending link;
  Lending::Line small{link};
  Lending::Line large{link};
};

TEST_F(TwoLectures, OneBorrowsWhatTheOtherLeavesIdle) {
  EXPECT_EQ(ms_to_carry(), 100);
}

TEST_F(TwoLectures, EachHasItsGuaranteeWhileBothAreBusy) {
  large.on_frame(kStart, frame(1), 200ms);
  EXPECT_EQ(ms_to_carry(), 200 + 200 / 4);
}

TEST_F(TwoLectures, ALectureThatIsNotDenseLendsNothing) {
  large.post(kStart, {750, 0});
  EXPECT_EQ(ms_to_carry(), 400);
}

TEST_F(TwoLectures, SeatsThatNobodyHasBookedAreNotLent) {
  large.post(kStart, {250, 250});
  EXPECT_EQ(ms_to_carry(), 300);
}

TEST_F(TwoLectures, SoTakingThemSlowsNobodyDown) {
  large.post(kStart, {250, 250});
  small.post(kStart, {750, 750});
  EXPECT_EQ(ms_to_carry(), 300);
}

TEST_F(TwoLectures, AFrameIsCalledCarriedAheadOnlyAtTheGuaranteedRate) {
  small.on_frame(kStart, frame(1), 400ms);
  EXPECT_EQ(small.carried(kStart + 97ms, 10ms), FrameId{});
  EXPECT_EQ(small.carried(kStart + 98ms, 10ms), frame(1).id);
}

TEST_F(TwoLectures, KeysComeBeforeLoans) {
  link.hold_back_until(kStart + 1s);
  EXPECT_EQ(ms_to_carry(), 400);
}

TEST_F(TwoLectures, AnOverbookedLinkLendsOnlyWhatItHas) {
  link.set_room(500);
  EXPECT_EQ(ms_to_carry(), 200);
}

TEST_F(TwoLectures, ALectureThatEndsWhileBusyLeavesNothingBehind) {
  {
    Lending::Line third(link);
    third.post(kStart, {500, 500});
    third.on_frame(kStart, frame(1), 10s);
  }
  EXPECT_EQ(ms_to_carry(), 100);
}

TEST_F(TwoLectures, NoReportPassesAFrameThatHasYetToArrive) {
  for (const std::uint32_t serial : {1, 3, 4}) small.on_frame(kStart, frame(serial), 10ms);
  EXPECT_EQ(small.carried(kStart + 1s), frame(1).id);
  small.on_frame(kStart + 1s, frame(2), 400ms);
  EXPECT_EQ(small.carried(kStart + 1050ms), frame(1).id);
  EXPECT_EQ(small.carried(kStart + 1101ms), frame(4).id);
}

TEST_F(TwoLectures, AFrameThatNeverComesIsGivenUp) {
  small.on_frame(kStart, frame(1), 1ms);
  for (std::uint32_t serial = 3; serial <= 40; ++serial) small.on_frame(kStart, frame(serial), 1ms);
  EXPECT_EQ(small.carried(kStart + 1s), frame(40).id);
}

TEST_F(TwoLectures, ANewLeaderCountsAfresh) {
  small.on_frame(kStart, frame(20), 1ms);
  EXPECT_EQ(small.carried(kStart + 1s), frame(20).id);
  small.on_frame(kStart + 1s, frame(12, Term{2}), 1ms);
  EXPECT_EQ(small.carried(kStart + 2s), frame(12, Term{2}).id);
}

}  // namespace
}  // namespace holdfast
