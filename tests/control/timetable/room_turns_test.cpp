#include "control/timetable/room_turns.h"

#include <gmock/gmock.h>

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr sys_seconds kTen{500'000h};
constexpr LectureId kEarly{1};
constexpr LectureId kLate{2};

class RoomTurns : public testing::Test {
 protected:
  [[nodiscard]] std::vector<LectureId> fed(Duration from_ten) const {
    return lectures_to_feed(kTen + from_ten, lectures, sending);
  }

  std::vector<BookedLecture> lectures{{.id = kEarly, .from = kTen - 1h, .until = kTen},
                                      {.id = kLate, .from = kTen, .until = kTen + 1h}};
  RoomSending sending{.key_interval = 2s};
};

TEST_F(RoomTurns, EndOnTheDotAndBeginInTimeForAKey) {
  EXPECT_THAT(fed(-1min), ElementsAre(kEarly));
  EXPECT_THAT(fed(-1us), ElementsAre(kEarly, kLate));
  EXPECT_THAT(fed(0s), ElementsAre(kLate));
  for (const auto interval : {std::optional<Duration>(100s), std::optional<Duration>()}) {
    sending.key_interval = interval;
    EXPECT_THAT(fed(-200s), ElementsAre(kEarly, kLate));
  }
}

TEST_F(RoomTurns, EndByTheLaterOfTwoClocks) {
  EXPECT_EQ(clock_lag(kTen, kTen - 1s), 0s);
  EXPECT_EQ(clock_lag(kTen, kTen + 1min), 0s);
  sending.clock_lag = clock_lag(kTen, kTen + 1s);
  EXPECT_THAT(fed(-1s - 1us), ElementsAre(kEarly, kLate));
  EXPECT_THAT(fed(-1s), ElementsAre(kLate));
}

TEST_F(RoomTurns, GiveNobodyWhatALateSenderMadeBeforeTheHour) {
  sending = {.latency = 4s, .late = 30s};
  EXPECT_THAT(fed(4s), IsEmpty());
  EXPECT_THAT(fed(36s), IsEmpty());
  EXPECT_THAT(fed(37s), ElementsAre(kLate));
}

TEST_F(RoomTurns, CountFromTheBookingIfThatCameAfterTheStart) {
  lectures[1].orders = {{Ordered::kLateRoom, kTen + 10min}};
  EXPECT_THAT(fed(10min + 2s), IsEmpty());
  EXPECT_THAT(fed(10min + 3s), ElementsAre(kLate));
}

TEST_F(RoomTurns, GoToNeitherOfTwoThatARestoreHasBookedAtOnce) {
  lectures[0].until += 10min;
  EXPECT_THAT(fed(1min), IsEmpty());
  EXPECT_THAT(fed(10min), ElementsAre(kLate));
}

TEST_F(RoomTurns, FollowAnEarlyStartButNotThatOfAPageOrOfACamera) {
  lectures.erase(lectures.begin());
  lectures[0].orders = {{Ordered::kEarlyStartOfPage, kTen - 10min}};
  EXPECT_THAT(fed(-9min), IsEmpty());
  lectures[0].orders = {{Ordered::kEarlyStart, kTen - 10min}};
  EXPECT_THAT(fed(-9min), ElementsAre(kLate));
  lectures[0].input = "rtsp://camera";
  EXPECT_THAT(fed(1min), IsEmpty());
}

}  // namespace
}  // namespace holdfast
