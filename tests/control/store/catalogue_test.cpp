#include "control/store/catalogue.h"

#include <gmock/gmock.h>

#include "core/wire/lecture_id.h"

namespace holdfast {
namespace {

using namespace std::chrono;
using testing::ElementsAre;

constexpr sys_seconds kNow = sys_days(2027y / 2 / 1);

class Bookings : public testing::Test {
 protected:
  BookedLecture add(minutes from, minutes until, const std::string& stream = "hall",
                    const std::string& title = "") {
    return catalogue.add(kNow, {.stream = stream, .title = title, .from = kNow + from, .until = kNow + until},
                         stream == "hall" ? plan.id : first_lecture_of(stream));
  }

  Catalogue catalogue{":memory:"};
  LecturePlan plan{.id = first_lecture_of("hall"), .stream = "hall"};
};

TEST_F(Bookings, OfOneStreamNeverOverlapAndHaveIdsInTheOrderOfTheirStarts) {
  const BookedLecture late = add(2h, 3h);
  const BookedLecture early = add(1h, 2h);
  EXPECT_LT(early.id, late.id);
  EXPECT_THROW(add(179min, 4h), BookingConflict);
  EXPECT_THROW(add(-2h, -1h), BookingConflict);
  const BookedLecture elsewhere = add(90min, 3h, "lab");
  EXPECT_THAT(catalogue.list("", kNow), ElementsAre(early, elsewhere, late));
  EXPECT_THAT(catalogue.from(kNow, plan), ElementsAre(early));
  plan.id = early.id;
  EXPECT_THAT(catalogue.from(kNow, plan), ElementsAre(early, late));
}

TEST_F(Bookings, KeepTheirIdsAndStatesWhenTheTimetableIsReadAgain) {
  const LectureId id = add(1h, 2h).id;
  catalogue.advance(id, BookedLecture::State::kEnded);
  const std::string title = "'); DROP TABLE lectures; -- Zoë $1";
  const BookedLecture again = add(1h, 2h, "hall", title);
  EXPECT_EQ(again.id, id);
  EXPECT_EQ(again.state, BookedLecture::State::kEnded);
  EXPECT_THAT(catalogue.list("hall", kNow), ElementsAre(again));
}

TEST_F(Bookings, NeverGetAnIdThatWasUsed) {
  const LectureId removed = add(1h, 2h).id;
  catalogue.advance(removed, BookedLecture::State::kRemoved);
  EXPECT_EQ(catalogue.advance(removed, BookedLecture::State::kEnded).value().state,
            BookedLecture::State::kRemoved);
  EXPECT_GT(add(1h, 2h).id, removed);
  plan.id = lecture_id_at("hall", kNow + 5s);
  EXPECT_GT(add(-5min, 5min).id, plan.id);
  plan.id = lecture_id_at("hall", kNow + 15min);
  EXPECT_THROW(add(5min, 10min), BookingConflict);
}

}  // namespace
}  // namespace holdfast
