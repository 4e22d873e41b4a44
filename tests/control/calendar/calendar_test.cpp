#include "control/calendar/calendar.h"

#include <gmock/gmock.h>

#include <regex>

#include "control/timetable/times.h"

namespace holdfast {
namespace {

using namespace std::chrono;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr sys_seconds kNow = sys_days(2027y / 2 / 1);
const std::string kMonday = "DTSTART;TZID=Europe/Paris:20270315T090000\nDURATION:PT1H\n";

std::string event(const std::string& lines, const std::string& names = "UID:a\nSUMMARY:PHYS 101\n") {
  return "BEGIN:VEVENT\n" + names + lines + "END:VEVENT\n";
}

std::string whole(const std::string& parts) {
  return "BEGIN:VCALENDAR\n" + parts + "END:VCALENDAR\n";
}

Calendar read_text(const std::string& text, const std::string& zone = "") {
  return read_calendar(text, kNow, zone, [](std::string_view /*name*/) { return std::string(); });
}

// As "03-15T08:00", in UTC.
std::vector<std::string> starts(const std::string& parts, const std::string& zone = "") {
  const Calendar calendar = read_text(whole(parts), zone);
  EXPECT_THAT(calendar.faults, testing::IsEmpty());
  std::vector<std::string> all;
  for (const CalendarLecture& each : calendar.lectures)
    all.push_back(format_time(each.booking.from).substr(5, 11));
  std::ranges::sort(all);
  return all;
}

TEST(Calendar, ARepeatKeepsItsHourInSummerUnderEveryNameOfItsZone) {
  const std::string described =
      "BEGIN:VTIMEZONE\nTZID:Own\nBEGIN:STANDARD\nDTSTART:16010101T030000\nTZOFFSETFROM:+0200\nTZOFFSETTO:+"
      "0100\n"
      "RRULE:FREQ=YEARLY;BYDAY=-1SU;BYMONTH=10\nEND:STANDARD\nBEGIN:DAYLIGHT\nDTSTART:16010101T020000\n"
      "TZOFFSETFROM:+0100\nTZOFFSETTO:+0200\nRRULE:FREQ=YEARLY;BYDAY=-1SU;BYMONTH=3\nEND:DAYLIGHT\nEND:"
      "VTIMEZONE\n";
  const auto in = [](const std::string& zone) {
    return event("DTSTART" + zone + ":20270322T090000\nDTEND" + zone +
                 ":20270322T100000\nRRULE:FREQ=WEEKLY;COUNT=2\n");
  };
  const auto wanted = ElementsAre("03-22T08:00", "03-29T07:00");
  for (const char* zone : {"Europe/Paris", "Romance Standard Time", "\"W. Europe Standard Time\"", "Own"})
    EXPECT_THAT(starts(in(std::string(";TZID=") + zone) + described), wanted) << zone;
  EXPECT_THAT(starts("X-WR-TIMEZONE:Europe/Paris\n" + in("")), wanted);
  EXPECT_THAT(starts("X-WR-TIMEZONE:Asia/Tokyo\n" + in(""), "Europe/Paris"), wanted);
  EXPECT_THAT(starts(in(";TZID=India Standard Time")), ElementsAre("03-22T03:30", "03-29T03:30"));
}

TEST(Calendar, ARepeatEndsAsItsRuleSays) {
  for (const char* end : {"COUNT=3", "UNTIL=20270329T070000Z", "UNTIL=20270329", "UNTIL=20270329T090000"}) {
    EXPECT_THAT(starts(event(kMonday + "RRULE:FREQ=WEEKLY;" + end + '\n')),
                ElementsAre("03-15T08:00", "03-22T08:00", "03-29T07:00"))
        << end;
  }
  EXPECT_EQ(starts(event(kMonday + "RRULE:FREQ=WEEKLY;UNTIL=20270329T065959Z\n")).size(), 2U);
  EXPECT_THAT(
      starts(event("DTSTART:20270104T090000Z\nDURATION:PT1H\nRRULE:FREQ=WEEKLY;INTERVAL=2;COUNT=4\n")),
      ElementsAre("02-01T09:00", "02-15T09:00"));
  EXPECT_FALSE(read_text(whole(event(kMonday + "RRULE:FREQ=WEEKLY;COUNT=3\n"))).passes_horizon);
  const Calendar endless =
      read_text(whole(event("DTSTART:20100101T090000Z\nDURATION:PT1H\nRRULE:FREQ=DAILY\n")));
  EXPECT_EQ(endless.lectures.size(), 366U);
  EXPECT_TRUE(endless.passes_horizon);
}

TEST(Calendar, ExceptionsTakeDatesOutHoweverTheyAreWritten) {
  const std::string repeat = kMonday + "RRULE:FREQ=WEEKLY;COUNT=3\n";
  for (const std::string date :
       {";TZID=Europe/Paris:20270322T090000", ":20270322T080000Z", ":20270322T090000", ";VALUE=DATE:20270322",
        ";TZID=Romance Standard Time:20270322T000000"}) {
    const std::string changed = "RECURRENCE-ID" + date + "\nDTSTART:20270323T120000Z\nDURATION:PT1H\n";
    const std::string excepted = "EXDATE" + date + '\n';
    const auto rest = ElementsAre("03-15T08:00", "03-29T07:00");
    EXPECT_THAT(starts(event(repeat + excepted)), rest) << date;
    EXPECT_THAT(starts(event(changed + "STATUS:CANCELLED\n") + event(repeat)), rest) << date;
    EXPECT_THAT(starts(event(repeat) + event(changed, "UID:a\nSUMMARY:Canceled: PHYS 101\n")), rest) << date;
    EXPECT_THAT(starts(event(repeat) + event(changed)),
                ElementsAre("03-15T08:00", "03-23T12:00", "03-29T07:00"));
    EXPECT_THAT(starts(event(repeat + "STATUS:CANCELLED\n") + event(changed)), ElementsAre());
  }
  EXPECT_THAT(starts(event(repeat + "EXDATE:20270315T080000Z,20270322T080000Z\nRDATE:20270401T100000Z\n")),
              ElementsAre("03-29T07:00", "04-01T10:00"));
  EXPECT_THAT(starts(event(kMonday + "SEQUENCE:1\n") + event(repeat)), ElementsAre("03-15T08:00"));
}

TEST(Calendar, ACourseIsItsCodeOrElseItsWholeSummary) {
  const auto booking = [](const std::string& names) {
    return read_text(whole(event(kMonday, names))).lectures.at(0).booking;
  };
  EXPECT_EQ(booking("SUMMARY:PHYS 101: Forces\n").stream, "PHYS-101");
  EXPECT_EQ(booking("SUMMARY:GEO 101 Rocks\n").stream, "GEO-101");
  EXPECT_EQ(booking("SUMMARY:MATH 2027 - Limits\n").stream, "MATH-2027");
  for (const std::string shared : {"FALL 2027 ", "FALL 2027: ", "ROOM 101: ", "CS 101 Section ",
                                   "CS 101 - Section ", "SPR 2027: ", "LENT 2027 ", "MATH 101 "})
    EXPECT_NE(booking("SUMMARY:" + shared + "A\n").stream, booking("SUMMARY:" + shared + "B\n").stream);
  EXPECT_EQ(booking("SUMMARY:PHYS 101-002\n").stream, "PHYS-101-002");
  EXPECT_NE(booking("SUMMARY:Lecture: Law\n").stream, booking("SUMMARY:Lecture: Botany\n").stream);
  EXPECT_EQ(booking("SUMMARY:PHYS 101\nX-HOLDFAST-STREAM:physics\n").stream, "physics");
  EXPECT_EQ(booking("SUMMARY:Law\nLOCATION:Microsoft Teams Meeting; Hall A\\,\\nwest\n").room,
            "Hall A, west");
  EXPECT_EQ(booking("SUMMARY:Law\nLOCATION:TBA\n").room, "");
  const Calendar guest = read_text(whole(
      event(kMonday + "RRULE:FREQ=WEEKLY;COUNT=1\n") +
      event(kMonday + "RECURRENCE-ID:20270315T080000Z\n", "UID:a\nSUMMARY:A guest\nLOCATION:Hall B\n")));
  const BookedLecture& changed = guest.lectures.at(0).booking;
  EXPECT_EQ(changed.stream + changed.title + changed.room, "PHYS-101A guestHall B");
}

TEST(Calendar, IsReadAsProgramsSaveIt) {
  const std::string text = whole(event(
      kMonday +
          "BEGIN:VALARM\nDURATION:PT5M\nSUMMARY:Wake\nEND:VALARM\nDESCRIPTION:a\n END:VEVENT\nLOCATION:\n",
      "uid:a\nsummary;LANGUAGE=fr:Caf\xc3\n \xa9\\, 1\n"));
  for (const char* line_end : {"\n", "\r\n", "\r", "\r\r\n"}) {
    const Calendar calendar = read_text("\ufeff" + std::regex_replace(text, std::regex("\n"), line_end));
    ASSERT_EQ(calendar.lectures.size(), 1U);
    const BookedLecture& booking = calendar.lectures[0].booking;
    EXPECT_EQ(booking.title, "Café, 1");
    EXPECT_EQ(booking.until - booking.from, 1h);
    EXPECT_EQ(calendar.lectures[0].line, 2U);
  }
  const Calendar others = read_text(whole(event("DTSTART;VALUE=DATE:20270315\n") +
                                          event("DTSTART;TZID=Gone:20190101T090000\n", "UID:b\n")));
  EXPECT_EQ(others.lectures.size() + others.faults.size(), 0U);
  EXPECT_EQ(others.all_day_events, 1U);
}

TEST(Calendar, AnEventAtFaultIsNamedAndSparesTheRest) {
  const std::vector<std::pair<std::string, const char*>> cases{
      {"DTSTART:20270315T090000\nDURATION:PT1H\n", "--zone"},
      {"DTSTART;TZID=Mars/Olympus:20270315T090000\nDURATION:PT1H\n", "\"Mars/Olympus\" is not known"},
      {"DTSTART;TZID=EST:20270315T090000\nDURATION:PT1H\n", "\"EST\" is not known"},
      {"DTSTART:20270230T090000Z\nDURATION:PT1H\n", "does not exist"},
      {"DTSTART:15/03/2027\n", "DTSTART: cannot be read"},
      {"DTSTART:20270315T090000Z\n", "must last"},
      {"", "has no DTSTART"},
      {kMonday + "RRULE:FREQ=SOMETIMES\n", "RRULE: cannot be read"},
      {kMonday + "RRULE:FREQ=SECONDLY\n", "RRULE: must repeat by days"},
      {kMonday + "RRULE:FREQ=WEEKLY\nEXDATE:Easter\n", "EXDATE: cannot be read"},
      {kMonday + "RECURRENCE-ID;RANGE=THISANDFUTURE:20270315T080000Z\n", "RANGE"},
      {kMonday + "LOCATION:Caf\xe9\n", "UTF-8"}};
  for (const auto& [lines, cause] : cases) {
    const Calendar calendar = read_text(whole(event(lines) + event(kMonday, "UID:b\nSUMMARY:Law\n")));
    EXPECT_THAT(calendar.faults, ElementsAre(testing::Pair(2, HasSubstr(cause)))) << lines;
    EXPECT_EQ(calendar.lectures.size(), 1U) << lines;
    EXPECT_THAT(calendar.whole_events, ElementsAre(testing::Pair("b", "Law"))) << lines;
  }
}

TEST(Calendar, ATextThatIsNotWholeIsRefused) {
  std::string many;
  for (int number = 0; number < 400; ++number) many += event(kMonday + "RRULE:FREQ=DAILY\n", "SUMMARY:Law\n");
  const std::vector<std::pair<std::string, const char*>> cases{
      {"", "is empty"},
      {"<html>Sign in</html>", "is no iCalendar"},
      {std::string("\xff\xfe"
                   "B\0",
                   4),
       "UTF-8"},
      {whole(""), "has no events"},
      {"BEGIN:VCALENDAR\n" + event(kMonday), "is cut short"},
      {whole("BEGIN:VEVENT\n" + event(kMonday)), "line 3: begins a part out of its place"},
      {whole(many), "over 100,000 lectures"}};
  for (const auto& each : cases) {
    EXPECT_THAT([&] { read_text(each.first); },
                testing::ThrowsMessage<std::invalid_argument>(HasSubstr(each.second)));
  }
}

}  // namespace
}  // namespace holdfast
