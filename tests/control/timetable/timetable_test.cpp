#include <gmock/gmock.h>

#include <set>

#include "control/timetable/times.h"
#include "control/timetable/timetable_file.h"

namespace holdfast {
namespace {

using namespace std::chrono;

constexpr sys_seconds kNine = sys_days(2027y / 2 / 1) + 9h;

TEST(TimetableFile, IsReadAsSpreadsheetsSaveIt) {
  const BookedLecture wanted{.stream = "hall",
                             .title = R"(Forces, "and"; so on)",
                             .from = kNine,
                             .until = kNine + 1h,
                             .class_size = 30};
  for (const char* text :
       {"stream,from,until,title\nhall,2027-02-01T09:00Z,2027-02-01T10:00Z,\"Forces, \"\"and\"\"; so on\"",
        "\ufeffTitle;Desk;Stream;From;Until;Class size\r\n\"Forces, \"\"and\"\"; so on\";\"A\r\n1\";hall;"
        "2027-02-01 10:00:00+01:00;2027-02-01 11:00+0100;30.0\r\n;;;;;\r\n",
        "Spring, 2027\r\rstream\tfrom\tuntil\ttitle\r hall \t2027-02-01T09:00Z\t2027-02-01T10:00Z\tForces, "
        "\"and\"; so "
        "on\r\r"}) {
    const std::vector<TimetableRow> rows = parse_timetable(text);
    ASSERT_EQ(rows.size(), 1U) << text;
    EXPECT_EQ(rows[0].booking, wanted) << text;
  }
  EXPECT_EQ(format_time(kNine), "2027-02-01T09:00:00Z");
}

TEST(StreamNamed, TakesACourseAsItsUniversityWritesIt) {
  for (const char* course : {"PHYS-101", "PHYS 101", " PHYS\u00a0 101 ", "PHYS 101\u200b"})
    EXPECT_EQ(stream_named(course), "PHYS-101") << course;
  std::set<std::string> streams;
  const std::vector<std::string> courses{"C",
                                         "C++",
                                         "C#",
                                         "Öl 1",
                                         "Ol 1",
                                         "物理",
                                         "化学",
                                         "A/B",
                                         "A & B",
                                         std::string(40, 'x') + '1',
                                         std::string(40, 'x') + '2'};
  for (const std::string& course : courses) {
    EXPECT_NO_THROW(require_stream_name(*streams.insert(stream_named(course)).first)) << course;
  }
  EXPECT_EQ(streams.size(), courses.size());
  EXPECT_EQ(stream_named("Économie générale"), "Economie-generale-9942cb2c") << "links hold it";
  for (const char* course : {"", " ", "?", "a\nb", "caf\xe9"})
    EXPECT_THROW(stream_named(course), std::invalid_argument) << course;
  EXPECT_EQ(
      parse_timetable("Course,From,Until\nPHYS 101,2027-02-01T09:00Z,2027-02-01T10:00Z").at(0).booking.stream,
      "PHYS-101");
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
      {std::string(kMaxTimetableBytes + 1, ','), "larger than 8 MiB"}};
  for (const auto& each : cases) {
    EXPECT_THAT([&] { parse_timetable(each.first); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(each.second)));
  }
}

TEST(TimetableFile, FindsItsColumnsHoweverTheyAreWritten) {
  const BookedLecture wanted{
      .stream = "hall", .from = kNine, .until = kNine + 1h, .class_size = 120, .record = true};
  const std::string row = "\nA;hall;B;2027-02-01T09:00:00.000Z;2027-02-01T10:00Z\u00a0;120;yes\n";
  for (const std::string names :
       {"desk;stream;note;from;until;class size\u00a0;record\u00a0",
        "desk;stream;note;from;until;\"class\r\nsize\";\u200brecord",
        "desk;stream;note;from;until;ClassSize;record\xa0",
        "All streams, from now until \"June\ndesk;stream;note;from;until;class_size;record",
        "\"Spring\ndesk;stream;note;from;until;class_size;record",
        "desk;stream;\"a\nnote\";from;until;class_size;record",
        "\"house, desk\";stream;note;from;until;class_size;record",
        "house, desk;stream;note;from;until;class_size;record"}) {
    std::vector<TimetableRow> rows;
    EXPECT_NO_THROW(rows = parse_timetable(names + row)) << names;
    EXPECT_THAT(rows, testing::ElementsAre(testing::Field(&TimetableRow::booking, wanted))) << names;
  }
}

TEST(TimetableFile, IsRefusedIfARowOrACellWouldBeLost) {
  const std::string names = "stream\tfrom\tuntil\tnote\n";
  const std::string row = "hall\t2027-02-01T09:00Z\t2027-02-01T10:00Z\t";
  const std::vector<std::pair<std::string, const char*>> cases{
      {names + row + "\"\n" + row + "\"\n", "line 2: a quote stands alone"},
      {names + row + "\"\t\"\n", "line 2: a quote stands alone"},
      {names + row + "\"\nlaw\t\"\n", "line 2: a quote stands alone"},
      {names + row + "\"Tis\n" + row + "12\"\n", "line 2: a quote opens a cell that holds the next rows"},
      {names + row + "\"\n" + row + "\"Hamlet\"\n", "line 2: a cell goes on after its closing quote"},
      {names + row + "\"Hamlet\" and its sources\n", "line 2: a cell goes on after its closing quote"},
      {row + '\n' + names + row, "line 1: is a lecture, above the columns' names in line 2"},
      {"stream\tfrom\tuntil\trecord\tRecord\n" + row + "\tyes", "line 1: names the column record more"}};
  for (const auto& each : cases) {
    EXPECT_THAT([&] { parse_timetable(each.first); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(each.second)));
  }
}

}  // namespace
}  // namespace holdfast
