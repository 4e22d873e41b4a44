#include <gmock/gmock.h>

#include "control/bulletin/merging.h"
#include "control/timetable/timetable_file.h"
#include "steered_catalogue.h"

namespace holdfast {
namespace {

using testing::HasSubstr;

BookedLecture in_room(const std::string& stream, std::chrono::minutes from, std::chrono::minutes until,
                      const std::string& room = "Main Hall") {
  return {.stream = stream, .from = kTen + from, .until = kTen + until, .room = room};
}

class Rooms : public testing::Test, protected SteeredCatalogue {};

TEST(RoomNames, AreOneWhateverTheirCaseAndSpacesButKeepTheirWordsApart) {
  EXPECT_EQ(room_id("Hörsaal 1"), room_id(" HO\u0308RSAAL\u00a0\u2013 1"));
  EXPECT_NE(room_id("1-11"), room_id("11-1"));
  EXPECT_EQ(raw(room_id("A")), 0xaf63dc4c8601ec8c) << "encoders keep it in their addresses";
  const auto rows = parse_timetable(
      "stream,from,until,Room\nlaw,2027-02-01T10:00Z,2027-02-01T11:00Z,\" Main\r\n Hall\"\n"
      "art,2027-02-01T10:00Z,2027-02-01T11:00Z,-\n");
  EXPECT_EQ(rows.at(0).booking.room, "Main Hall");
  EXPECT_EQ(rows.at(1).booking.room, "");
  EXPECT_THROW(read_room_name(std::string(101, 'a')), std::invalid_argument);
  EXPECT_THROW(read_room_name("H\xf6rsaal"), std::invalid_argument);
}

TEST_F(Rooms, HaveOneLectureAtATime) {
  const LectureId law = open(in_room("law", 0min, 60min));
  EXPECT_THAT(book(in_room("art", 59min, 120min, "main-hall")).refusal, HasSubstr("Main Hall is taken: law"));
  EXPECT_THAT(read(in_room("art", -5min, 5min)).refusal, HasSubstr("is taken"));
  EXPECT_EQ(book(in_room("art", 60min, 120min)).refusal, "");
  EXPECT_EQ(book(in_room("music", 0min, 120min, "Annex")).refusal, "");
  EXPECT_THAT(book(in_room("law", 0min, 61min)).refusal, HasSubstr("is taken: art"));

  catalogue.advance(law, BookedLecture::State::kEnded);
  EXPECT_EQ(book(in_room("drama", 1min, 60min)).refusal, "");
}

TEST_F(Rooms, AreGivenToOnlyOneOfAFilesRowsAndMayBeLeftForAnother) {
  const std::array rows{in_room("law", 60min, 120min), in_room("art", 90min, 150min)};
  const auto outcomes = catalogue.book(now, hosts, rows, {}, Asker::kFile);
  EXPECT_EQ(outcomes[0].refusal, "");
  EXPECT_THAT(outcomes[1].refusal, HasSubstr("is taken: law"));

  const std::array moved{in_room("law", 60min, 120min, "Annex"), rows[1]};
  for (const BookingOutcome& outcome : catalogue.book(now, hosts, moved, {}, Asker::kFile))
    EXPECT_EQ(outcome.refusal, "");
}

TEST_F(Rooms, AreTakenByAnEarlyStartUnlessItIsOfAPage) {
  const LectureId law = open(in_room("law", -50min, 10min));
  const BookedLecture art = catalogue.find(open(in_room("art", 10min, 60min))).value();
  EXPECT_THROW(catalogue.start_early(now, art, Ordered::kEarlyStart), RoomIsTaken);
  EXPECT_EQ(catalogue.start_early(now, art, Ordered::kEarlyStartOfPage).has_room_from(), art.from);

  catalogue.advance(law, BookedLecture::State::kEnded);
  EXPECT_EQ(catalogue.start_early(now, art, Ordered::kEarlyStart).has_room_from(), now);
  EXPECT_THAT(book(in_room("drama", 2min, 8min)).refusal, HasSubstr("has begun early"));
}

TEST_F(Rooms, OfAnOpenLectureStay) {
  open(in_room("law", 5min, 60min));
  EXPECT_THAT(book(in_room("law", 5min, 60min, "Annex")).refusal, HasSubstr("has opened in Main Hall"));
  EXPECT_THAT(book(in_room("law", 5min, 60min, "")).refusal, HasSubstr("has opened in Main Hall"));
}

TEST_F(Rooms, KeepTheirNewestKeyThroughARestoreFromACopyOrFromAHost) {
  SteeredCatalogue old;
  old.book(in_room("law", 60min, 120min));
  book(in_room("law", 60min, 120min));
  book(in_room("art", 60min, 120min, "Annex"));
  const CampusRooms rekeyed{
      {room_id("Main Hall"), {.name = "Main Hall", .keyed_at = now, .changed_at = now}}};
  catalogue.take_rooms(rekeyed);

  Catalogue copied(":memory:");
  for (Catalogue* each : {&catalogue, &old.catalogue}) {
    each->copied().read_all(CopyPart::kTimetable, [&](std::span<const CopiedRow> rows) {
      copied.take_rows(rows);
      return true;
    });
  }
  EXPECT_EQ(copied.rooms(), catalogue.rooms());
  EXPECT_EQ(copied.list({}), catalogue.list({}));

  const Bulletin hosts_own{.revision = 1, .rooms = rekeyed};
  EXPECT_TRUE(forgets_lectures({.revision = 2, .rooms = old.catalogue.rooms()}, hosts_own));
  old.catalogue.catch_up(read_bulletin(write_bulletin(hosts_own)));
  EXPECT_EQ(old.catalogue.rooms(), rekeyed);
}

}  // namespace
}  // namespace holdfast
