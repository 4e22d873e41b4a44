#include "control/store/catalogue.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "control/bulletin/control_key.h"
#include "control/copy/copy_folder.h"

namespace holdfast {
namespace {

using namespace std::chrono;
using testing::ElementsAre;
using testing::HasSubstr;
using enum BookedLecture::State;

constexpr sys_seconds kNow = sys_days(2027y / 2 / 1);

class Bookings : public testing::Test {
 protected:
  BookingOutcome add(minutes from, minutes until, const std::string& stream = "hall",
                     const std::string& title = "") {
    const HostOffer relay{.id = {HostKind::kRelay, 1}, .max_viewers = 100, .egress_mbps = 1000};
    const HostOffer agent{.id = {HostKind::kAgent, 1}, .encoders = 10, .ports = 100};
    const BookedLecture booking{.stream = stream, .title = title, .from = kNow + from, .until = kNow + until};
    return catalogue.book(kNow, {{relay.id, {{relay}}}, {agent.id, {{agent}}}}, {&booking, 1}).at(0);
  }

  Catalogue catalogue{":memory:"};
};

TEST_F(Bookings, OfOneStreamNeverOverlapAndHaveIdsInTheOrderOfTheirStarts) {
  const BookedLecture late = add(2h, 3h).booking;
  const BookedLecture early = add(1h, 2h).booking;
  EXPECT_LT(early.id, late.id);
  EXPECT_THAT(add(179min, 4h).refusal, HasSubstr("hall has lecture"));
  EXPECT_THAT(add(-2h, -1h).refusal, HasSubstr("has passed"));
  const BookedLecture elsewhere = add(90min, 3h, "lab").booking;
  EXPECT_THAT(catalogue.list({.ends_after = kNow}), ElementsAre(early, elsewhere, late));
  EXPECT_THAT(catalogue.list({.ends_after = kNow, .after = early.id, .most = 1}), ElementsAre(elsewhere));
}

TEST_F(Bookings, KeepTheirIdsAndStatesWhenTheTimetableIsReadAgain) {
  const LectureId id = add(1h, 2h).booking.id;
  const std::string title = "'); DROP TABLE bookings; -- Zoë $1";
  EXPECT_EQ(add(1h, 3h, "hall", title).booking.id, id);
  catalogue.advance(id, kEnded);
  const BookedLecture again = add(1h, 3h, "hall", title).booking;
  EXPECT_EQ(again.id, id);
  EXPECT_EQ(again.state, kEnded);
  EXPECT_THAT(catalogue.list({"hall", kNow}), ElementsAre(again));
}

TEST_F(Bookings, NeverGetAnIdThatWasUsed) {
  const LectureId removed = add(100h, 101h).booking.id;
  catalogue.advance(removed, kRemoved);
  EXPECT_EQ(catalogue.advance(removed, kEnded).value().state, kRemoved);
  EXPECT_GT(add(100h, 101h).booking.id, removed);
}

TEST_F(Bookings, ABulletinIsStoredOnlyOverTheOneThatItWasMadeFrom) {
  EXPECT_TRUE(catalogue.publish(0, {.revision = 1, .made_at = kNow}));
  EXPECT_FALSE(catalogue.publish(0, {.revision = 1}));
  EXPECT_FALSE(catalogue.catch_up({.revision = 1}));
  EXPECT_EQ(catalogue.bulletin().made_at, kNow);
}

class StoredFormat : public testing::Test {
 protected:
  ~StoredFormat() override { std::filesystem::remove(copy); }

  Catalogue open(const std::string& name) {
    std::filesystem::copy_file(samples / name, copy, std::filesystem::copy_options::overwrite_existing);
    return Catalogue(copy);
  }

  [[nodiscard]] auto relays_bulletin() const {
    std::vector<std::string> keys(1);
    std::ifstream(samples / "public_key") >> keys[0];
    std::ostringstream text;
    text << std::ifstream(samples / "relay-1.bulletin").rdbuf();
    return open_bulletin(text.str(), keys);
  }

  std::filesystem::path samples = HOLDFAST_SOURCE_DIR "/tests/control/store/0.6.0";
  std::string copy = testing::TempDir() + "catalogue-" + std::to_string(getpid());
};

TEST_F(StoredFormat, TheStudentsAndRevocationsOfRelease060OpenWhole) {
  Catalogue catalogue = open("catalogue.sqlite");
  const std::vector<BookedLecture> listed = catalogue.list({});
  EXPECT_TRUE(listed.at(2).record);
  EXPECT_EQ(catalogue.students().courses().at(0).stream, "physics");
  EXPECT_EQ(catalogue.students().find_students("Zoë", 9).at(0).email, "s1024@example.edu");
  EXPECT_THAT(catalogue.students().attendance(listed[0]), HasSubstr(R"("s1024","Zoë",52,3120,)"));
  EXPECT_EQ(catalogue.revocations().in_force(0, 9).at(0).student, "s1025");
  EXPECT_TRUE(catalogue.revocations().words().shuts_out(RevocationId{0x25ab642c2272560c}));
}

TEST_F(StoredFormat, TheCatalogueAndAHostsBulletinOfRelease060OpenWhole) {
  Catalogue catalogue = open("bookings-only.sqlite");
  const std::vector<BookedLecture> listed = catalogue.list({});
  const Bulletin bulletin = catalogue.bulletin();
  EXPECT_TRUE(catalogue.has_stream("botany")) << "its one lecture was removed";

  ASSERT_EQ(listed.size(), 3U);
  const BookedLecture& open = listed[0];
  EXPECT_EQ(open, (BookedLecture{open.id, "physics", "Zoë's forces", open.from, open.from + 1h, kPlanned, 120,
                                 3500, "north", "test"}));
  EXPECT_EQ(listed[1].state, kEnded);
  EXPECT_TRUE(bulletin.ended.contains(listed[1].id));
  EXPECT_EQ(bulletin.lectures.at(open.id).booking, open);
  EXPECT_EQ(bulletin.lectures.at(open.id).plan.voters.size(), 3U);
  EXPECT_TRUE(bulletin.hosts.at(host_of(RelayId{4})).is_retired);

  EXPECT_EQ(relays_bulletin(), bulletin);
}

TEST_F(StoredFormat, TheCatalogueAndAHostsBulletinOfRelease070OpenWholeAndItsOrdersHold) {
  samples = HOLDFAST_SOURCE_DIR "/tests/control/store/0.7.0";
  Catalogue catalogue = open("catalogue.sqlite");
  const std::vector<BookedLecture> law = catalogue.list({.stream = "law"});
  ASSERT_EQ(law.size(), 2U);
  EXPECT_EQ(law[0].title, "Zoë's torts");
  EXPECT_EQ(catalogue.students().find_students("ZOË", 9).at(0).email, "zoe@example.edu");
  EXPECT_EQ(catalogue.students().ids_behind({"zoë king"}).size(), 1U);
  EXPECT_THAT(catalogue.students().attendance(law[0]), HasSubstr(R"("Zoë King",10,600,)"));
  EXPECT_EQ(catalogue.revocations().in_force(0, 9).at(0).student, "s1025");

  EXPECT_EQ(relays_bulletin(), catalogue.bulletin());

  std::vector<BookedLecture> file = law;
  for (BookedLecture& row : file) row.record = true;
  file[0].until -= 30min;
  catalogue.book(law[0].from + 1min, {}, file, {}, Asker::kFile);
  EXPECT_EQ(catalogue.list({.stream = "law"}), law);
}

TEST_F(StoredFormat, TheBookingsOfRelease070HaveNoRoomUntilAFileGivesThemOne) {
  samples = HOLDFAST_SOURCE_DIR "/tests/control/store/0.7.0";
  std::vector<BookedLecture> file = open("catalogue.sqlite").list({.stream = "law"});
  EXPECT_THAT(file, testing::Each(testing::Field(&BookedLecture::room, "")));
  for (BookedLecture& row : file) row.room = "Moot court";
  Catalogue(copy).book(file.at(0).from + 1min, {}, file, {}, Asker::kFile);

  Catalogue again(copy);
  EXPECT_THAT(again.list({.stream = "law"}),
              testing::Each(testing::Field(&BookedLecture::room, "Moot court")));
  EXPECT_EQ(again.rooms().at(room_id("moot-court")).name, "Moot court");
}

void expect_timetable_of_080(Catalogue& catalogue) {
  const BookedLecture moot = catalogue.list({.stream = "moot"}).at(0);
  EXPECT_EQ(moot.title, "Zoë's moot");
  EXPECT_TRUE(moot.record && moot.is_in(room_id("main hall")) && !moot.orders.empty());
  const CampusRoom hall = catalogue.rooms().at(room_id("Main Hall"));
  EXPECT_EQ(hall.delay_s, 20U);
  EXPECT_NE(hall.keyed_at, sys_seconds{});
  const std::vector<BookedLecture> fed = catalogue.list({.stream = "PHYS-101"});
  ASSERT_EQ(fed.size(), 2U);
  EXPECT_EQ(fed[1].room, "Hörsaal 2");
  EXPECT_THAT(catalogue.calendars().coming(moot.from, "34683706992830776", {}),
              ElementsAre(testing::Key(fed[0].id), testing::Key(fed[1].id)));
  EXPECT_THAT(catalogue.recording_orders().all(),
              testing::AllOf(HasSubstr("cuts"), HasSubstr("hidden_at"), HasSubstr("deleted")));
  EXPECT_EQ(catalogue.revocations().in_force(0, 9).at(0).student, "s1025");
}

void expect_students_of_080(Catalogue& catalogue) {
  const BookedLecture law = catalogue.list({.stream = "law"}).at(0);
  EXPECT_THAT(catalogue.students().attendance(law), HasSubstr(R"("s1024","Zoë King",0,)"));
  ForumTables forums = catalogue.forums();
  const CountedTopic asked =
      forums.questions(law.id, Topic::State::kApproved, ForumTables::Order::kOldest, 9).at(0);
  EXPECT_EQ(asked.text, "Is that a tort?");
  EXPECT_EQ(asked.name, "Zoë King");
  EXPECT_THAT(asked.counts, ElementsAre(1));
  const std::vector<CountedTopic> polls = forums.polls(law.id);
  ASSERT_THAT(polls, ElementsAre(testing::Field(&Topic::state, Topic::State::kShared),
                                 testing::Field(&Topic::state, Topic::State::kDraft)));
  EXPECT_THAT(polls[0].choices, ElementsAre("Ann", "Ben"));
  EXPECT_THAT(polls[0].counts, ElementsAre(1, 1));
  EXPECT_EQ(polls[0].by_shared_links, 1U);
  const StoredVote vote = forums.votes(law.id, polls[0].id, true).at(1);
  EXPECT_EQ(vote.student, "s1024");
  EXPECT_EQ(vote.choice, 1U);
}

TEST_F(StoredFormat, TheRoomsFeedsAndForumsOfRelease080OpenWhole) {
  samples = HOLDFAST_SOURCE_DIR "/tests/control/store/0.8.0";
  Catalogue catalogue = open("catalogue.sqlite");
  expect_timetable_of_080(catalogue);
  expect_students_of_080(catalogue);

  const Bulletin own = catalogue.bulletin();
  Bulletin relays = relays_bulletin();
  for (auto& [id, booking] : relays.closed) {
    EXPECT_THAT(booking.input, testing::StartsWith("sealed:"));
    booking.input = own.closed.at(id).input;
  }
  EXPECT_EQ(relays, own);
  EXPECT_EQ(own.rooms, catalogue.rooms());
  EXPECT_NE(own.room_queues.at(room_id("Main Hall")).at(0).stamp, StampTime{});
  EXPECT_EQ(own.pauses.at(catalogue.list({.stream = "law"}).at(0).id).size(), 2U);
}

TEST_F(StoredFormat, ASealedCopyOfRelease080GivesANewCatalogueAllOfThat) {
  const CopyFolder kept(HOLDFAST_SOURCE_DIR "/tests/control/store/0.8.0/relay-1.catalogue");
  const std::array seals{copy_seal("a-sample-that-guards-nothing-number-3")};
  Catalogue catalogue(":memory:");
  for (const auto& [file, size] : kept.files()) {
    const OpenedRows opened = open_rows(seals, kept.read(file, 0));
    EXPECT_EQ(opened.end, size);
    catalogue.take_rows(opened.rows);
  }
  expect_timetable_of_080(catalogue);
  expect_students_of_080(catalogue);
}

}  // namespace
}  // namespace holdfast
