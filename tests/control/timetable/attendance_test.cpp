#include "control/timetable/attendance.h"

#include <gmock/gmock.h>

namespace holdfast {
namespace {

using namespace std::chrono;

constexpr sys_seconds kNine = sys_days(2027y / 2 / 1) + 9h;

std::string rows_for(std::initializer_list<std::pair<seconds, seconds>> spans) {
  const BookedLecture lecture{
      .id = LectureId{0xabc}, .stream = "physics", .from = kNine, .until = kNine + 1h};
  std::vector<Stay> stays;
  for (const auto& [from, until] : spans) stays.push_back({lecture.id, "s 1", kNine + from, kNine + until});
  const std::string csv = attendance_csv(lecture, read_stays(write_stays(stays)), {{"s 1", "Ada"}});
  return csv.substr(csv.find('\n') + 1);
}

TEST(StudentsMinutes, OverlapsAndRepeatsCountOnceAndOnlyShortBreaksCount) {
  EXPECT_EQ(rows_for({{5min, 20min}, {0min, 10min}, {0min, 3min}, {20min + 15s, 30min}, {31min, 40min}}),
            "\"physics\",\"0000000000000abc\",2027-02-01T09:00:00Z,\"s 1\",\"Ada\",39,2340,"
            "2027-02-01T09:00:00Z,2027-02-01T09:40:00Z\r\n");
}

TEST(StudentsMinutes, OnlyTheBookedTimeCounts) {
  EXPECT_THAT(rows_for({{-15min, 61min}}), testing::HasSubstr(",60,3600,"));
  EXPECT_EQ(rows_for({{-15min, -1min}}), "");
}

TEST(StudentsMinutes, WhatASpreadsheetWouldChangeIsMarkedAsText) {
  for (const std::string text : {"=1+1", " +A1", "-A1", "@SUM(A1)", "\uff1dA1", "007", "1e5", "3/4", "MARCH1",
                                 "5 pm", "TRUE", "123456789012345678", "2027-02-01", "'t Hart"})
    EXPECT_EQ(csv_text(text), "\"'" + text + '"');
  for (const std::string text :
       {"", "17", "s1024", "May", "Åsa, Lind", "535fa085-f22f-4655-948c-5a36a80215f6"})
    EXPECT_EQ(csv_text(text), '"' + text + '"');
  EXPECT_EQ(csv_text("\t=A1"), "\"' =A1\"");
  EXPECT_EQ(csv_text("a\"\r\n;=A1"), "\"a\"\"  ;'=A1\"");
}

}  // namespace
}  // namespace holdfast
