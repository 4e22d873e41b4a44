#include <gmock/gmock.h>

#include "control/store/catalogue.h"

namespace holdfast {
namespace {

using namespace std::chrono;
using testing::HasSubstr;
using testing::Not;

constexpr sys_seconds kMonday = sys_days(2027y / 2 / 1);

class StudentsData : public testing::Test {
 protected:
  StudentsData() {
    tables.add_stays(
        {{lecture.id, "ada", kMonday, kMonday + 1h}, {lecture.id, "grace", kMonday + 30min, kMonday + 1h}});
  }

  Catalogue catalogue{":memory:"};
  StudentTables tables = catalogue.students();
  BookedLecture lecture{.id = LectureId{1}, .from = kMonday, .until = kMonday + 1h};
};

TEST_F(StudentsData, ALecturesAttendanceExpiresAsAWhole) {
  const std::string whole = tables.attendance(lecture);
  tables.forget_expired(kMonday + days(7) + 10min, days(7));
  EXPECT_EQ(tables.attendance(lecture), whole);
  tables.forget_expired(kMonday + days(7) + 1h, days(7));
  EXPECT_EQ(std::ranges::count(tables.attendance(lecture), '\n'), 1);
}

TEST_F(StudentsData, AttendanceThatIsTurnedOffExpiresInItsTime) {
  tables.forget_expired(kMonday, days(7));
  tables.forget_expired(kMonday + days(6), days(0));
  EXPECT_THAT(tables.attendance(lecture), HasSubstr("grace"));
  tables.forget_expired(kMonday + days(8), days(0));
  EXPECT_THAT(tables.attendance(lecture), Not(HasSubstr("grace")));
}

TEST_F(StudentsData, WhatHasExpiredIsNotGivenOutThoughItsDeletionLags) {
  tables.note_student(kMonday - days(399), {"ada", "Ada King", ""});
  tables.forget_expired(kMonday, days(7));
  StudentTables later = catalogue.students(kMonday + days(7) + 10min);
  EXPECT_THAT(later.attendance(lecture), testing::AllOf(HasSubstr("ada"), Not(HasSubstr("King"))));
  EXPECT_EQ(later.find_students("king", 1).size() + later.ids_behind({"Ada King"}).size(), 0);
  EXPECT_EQ(std::ranges::count(catalogue.students(kMonday + days(8)).attendance(lecture), '\n'), 1);
  EXPECT_THAT(tables.attendance(lecture), HasSubstr("Ada King")) << "the clocks may have been wrong";
}

TEST_F(StudentsData, ANameExpiresThoughNobodySignsIn) {
  tables.note_student(kMonday, {"ada", "Ada King", ""});
  tables.forget_expired(kMonday + days(399), days(0));
  EXPECT_EQ(tables.find_students("king", 1).size(), 1);
  tables.forget_expired(kMonday + days(401), days(0));
  EXPECT_EQ(tables.find_students("king", 1).size(), 0);
}

TEST_F(StudentsData, ANonceServesOneErrandThoughItsUsesComeTogether) {
  EXPECT_THAT(tables.use_nonces({{"a", "1"}, {"a", "2"}, {"a", "1"}, {"b", ""}, {"b", ""}}, kMonday),
              testing::ElementsAre(true, false, true, true, false));
  EXPECT_THAT(tables.use_nonces({{"a", "2"}, {"a", ""}, {"a", "1"}, {"b", "1"}, {"c", "1"}}, kMonday),
              testing::ElementsAre(false, false, true, false, true));
}

TEST_F(StudentsData, TwoSignInsOfOneStudentKeepWhatEachGave) {
  tables.note_students(kMonday, {{"ada", "Ada", "ak@example.edu"}, {"ada", "Ada King", ""}, {"ada", "", ""}});
  EXPECT_THAT(tables.ids_behind({"Ada King"}), testing::ElementsAre("ada"));
  EXPECT_THAT(tables.ids_behind({"ak@example.edu"}), testing::ElementsAre("ada"));
}

}  // namespace
}  // namespace holdfast
