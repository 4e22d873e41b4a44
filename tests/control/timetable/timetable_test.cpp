#include <gmock/gmock.h>

#include "control/timetable/times.h"
#include "control/timetable/timetable_file.h"
#include "core/wire/lecture_id.h"

namespace holdfast {
namespace {

using namespace std::chrono;

constexpr sys_seconds kNine = sys_days(2027y / 2 / 1) + 9h;

BookedLecture booked(sys_seconds from, bool is_always_on = false) {
  return {lecture_id_at("hall", from), "hall", "", from, from + 1h, is_always_on};
}

class Timetable : public testing::Test {
 protected:
  // Whether the plan changed.
  bool follow(sys_seconds now) {
    std::erase_if(bookings, [&](const BookedLecture& each) { return each.id < plan.id; });
    const std::optional<LecturePlan> due = plan_due(now, plan, bookings);
    EXPECT_TRUE(!due || due->is_newer_than(plan));
    plan = due.value_or(plan);
    return due.has_value();
  }

  LecturePlan plan{.id = first_lecture_of("hall"), .stream = "hall"};
  std::vector<BookedLecture> bookings{booked(kNine), booked(kNine + 1h)};
};

TEST_F(Timetable, OpensALectureEarlyAndEndsItOnTimeWhateverItsPresenterDoes) {
  EXPECT_FALSE(follow(kNine - 15min - 1s));
  EXPECT_TRUE(follow(kNine - 15min));
  EXPECT_EQ(plan.id, booked(kNine).id);
  plan.phase = LecturePhase::kBegun;
  EXPECT_FALSE(follow(kNine + 1h - 1s));
  while (follow(kNine + 1h)) continue;
  EXPECT_EQ(plan.id, booked(kNine + 1h).id);
  EXPECT_TRUE(plan.needs_new_source) << "one who runs over is not shown to the next class";
}

TEST_F(Timetable, CutsNoUnbookedLectureShortBeforeTheBookedOnesStart) {
  plan.phase = LecturePhase::kBegun;
  EXPECT_FALSE(follow(kNine - 1s));
  EXPECT_TRUE(follow(kNine));
  EXPECT_FALSE(plan.needs_new_source) << "its presenter may have come very early";
}

TEST_F(Timetable, ShowsACameraOnlyFromTheStart) {
  bookings = {booked(kNine, true)};
  plan.needs_new_source = true;
  EXPECT_FALSE(follow(kNine - 1s));
  EXPECT_TRUE(follow(kNine));
  EXPECT_FALSE(plan.needs_new_source);
}

TEST_F(Timetable, PassesOverWhatIsRemovedOrWasMissed) {
  bookings.push_back(booked(kNine + 2h));
  bookings[1].state = BookedLecture::State::kRemoved;
  EXPECT_FALSE(follow(kNine + 1h));
  EXPECT_TRUE(follow(kNine + 2h));
  EXPECT_EQ(plan.id, booked(kNine + 2h).id);
}

TEST(TimetableFile, IsReadAsSpreadsheetsSaveIt) {
  const BookedLecture wanted{
      .stream = "hall", .title = R"(Forces, "and"; so on)", .from = kNine, .until = kNine + 1h};
  for (const char* text :
       {"stream,from,until,title\nhall,2027-02-01T09:00Z,2027-02-01T10:00Z,\"Forces, \"\"and\"\"; so on\"",
        "\ufeffTitle;Room;Stream;From;Until;always_on\r\n\"Forces, \"\"and\"\"; so on\";\"A\r\n1\";hall;"
        "2027-02-01 10:00:00+01:00;2027-02-01 11:00+0100;FALSE\r\n;;;;;\r\n",
        "Spring, 2027\r\rstream\tfrom\tuntil\ttitle\r hall \t2027-02-01T09:00Z\t2027-02-01T10:00Z\tForces, "
        "\"and\"; so "
        "on\r\r"}) {
    const std::vector<TimetableRow> rows = parse_timetable(text);
    ASSERT_EQ(rows.size(), 1U) << text;
    EXPECT_EQ(rows[0].booking, wanted) << text;
  }
  EXPECT_EQ(format_time(kNine), "2027-02-01T09:00:00Z");
}

TEST(TimetableFile, NamesTheLineAndTheCauseOfAFault) {
  const std::string head = "stream,from,until\n\nhall,2027-02-01T09:00Z,";
  const std::vector<std::pair<std::string, const char*>> cases{
      {"", "line 1: must name the columns"},
      {head + "2027-02-01T10:00", "line 3: until: must be a date and time with its zone"},
      {head + "2027-02-30T10:00Z", "line 3: until: must be a date"},
      {head + "2027-02-01T08:00Z", "line 3: until: must be 1 minute to 24 hours"},
      {head + "2027-02-01T10:00Z,more", "line 3: has more cells"},
      {head + "\"2027", "line 3: a quote is not closed"},
      {std::string("\xff\xfes\0", 4), "is not UTF-8"},
      {std::string(kMaxTimetableBytes + 1, ','), "larger than 4 MiB"}};
  for (const auto& each : cases) {
    EXPECT_THAT([&] { parse_timetable(each.first); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(each.second)));
  }
}

}  // namespace
}  // namespace holdfast
