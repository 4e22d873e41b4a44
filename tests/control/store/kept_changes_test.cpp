#include <gmock/gmock.h>

#include "control/bulletin/merging.h"
#include "kits/known_kit/known_issue.h"
#include "steered_catalogue.h"

namespace holdfast {
namespace {

using namespace std::chrono;
using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;
using enum BookedLecture::State;

BookedLecture lecture_of(const std::string& stream, minutes from = 0h, minutes until = 1h) {
  return {.stream = stream, .from = kTen + from, .until = kTen + until};
}

class KeptChanges : public testing::Test, protected SteeredCatalogue {
 protected:
  SteeredCatalogue restored;
};

TEST_F(KeptChanges, AnEndByTimeIsStoredAndNoSlowClockUndoesIt) {
  const LectureId id = open(lecture_of("hall"));
  now += 1h;
  turn();
  EXPECT_EQ(catalogue.find(id).value().state, kEnded);
  now -= 10s;
  EXPECT_THAT(book(lecture_of("hall", 0h, 2h)).refusal, HasSubstr("has ended"));
}

TEST_F(KeptChanges, ALectureThatWasMadeShorterStaysEndedWhateverIsRestored) {
  restored.open(lecture_of("hall"));
  open(lecture_of("hall"));
  open(lecture_of("hall", 0h, 5min));
  now += 5min;
  turn();
  now += 30min;
  SteeredCatalogue empty;
  for (SteeredCatalogue* each : {&restored, &empty}) {
    each->catch_up_with(*this);
    EXPECT_FALSE(each->book(lecture_of("hall")).is_change);
    EXPECT_THAT(each->turn().lectures, IsEmpty());
  }
}

TEST_F(KeptChanges, ALostBookingGetsItsIdBackAfterItsStart) {
  const LectureId id = open(lecture_of("hall", 1h, 2h));
  restored.catch_up_with(*this);
  restored.now += 90min;
  restored.open(lecture_of("lab", 90min, 2h));
  EXPECT_FALSE(restored.turn().has_ended(id));
  EXPECT_EQ(restored.open(lecture_of("hall", 1h, 2h)), id);
  EXPECT_THAT(restored.turn().lectures, Contains(Key(id)));
}

TEST_F(KeptChanges, ALaterBookingOutlastsARestore) {
  const LectureId on = open(lecture_of("hall"));
  const LectureId later = open(lecture_of("hall", 24h, 25h));
  restored.catch_up_with(*this);
  ASSERT_TRUE(restored.catalogue.find(on).has_value());
  const KnownIssue issue("lost-with-the-database", "later");
  EXPECT_TRUE(restored.catalogue.find(later).has_value());
}

TEST_F(KeptChanges, ARestoreBringsNoWithdrawnKeyBack) {
  const BookedLecture booking = lecture_of("hall", 24h, 25h);
  catalogue.advance(open(booking), kRemoved);
  const LectureId second = open(booking);
  restored.catch_up_with(*this);
  EXPECT_EQ(restored.open(booking), second);
}

TEST_F(KeptChanges, ALectureThatReplacedARemovedOneCanBeChangedAfterARestore) {
  const LectureId removed = restored.open(lecture_of("hall", 0h, 5min));
  catalogue.advance(open(lecture_of("hall", 0h, 5min)), kRemoved);
  const LectureId id = open(lecture_of("hall"));
  now += 30min;
  restored.catch_up_with(*this);
  EXPECT_EQ(restored.catalogue.find(removed).value().state, kRemoved);
  EXPECT_EQ(restored.open(lecture_of("hall", 0h, 2h)), id);
}

TEST_F(KeptChanges, ALectureThatNeverOpensHasEndedAndBlocksNoOther) {
  const LectureId missed = open(lecture_of("hall", 1h, 2h));
  const LectureId cancelled = open(lecture_of("hall", 1000h, 1001h));
  catalogue.advance(cancelled, kRemoved);
  now += 3h;
  const LectureId id = open(lecture_of("hall", 3h, 4h));
  EXPECT_THAT(turn().lectures, ElementsAre(Key(id)));
  for (; now < kTen + 1100h; now += 5h) ASSERT_TRUE(turn().has_ended(missed) && turn().has_ended(cancelled));
  EXPECT_THAT(turn().closed, IsEmpty());
}

TEST_F(KeptChanges, AnOldBulletinOfAHigherRevisionUndoesNothing) {
  open(lecture_of("hall"));
  const LectureId ended = open(lecture_of("lab"));
  Bulletin old = turn();
  old.revision = 100;
  restored.now += 1min;
  const LectureId longer = restored.open(lecture_of("hall", 0h, 2h));
  const LectureId added = restored.open(lecture_of("annex"));
  restored.catalogue.advance(restored.open(lecture_of("lab")), kEnded);
  restored.hosts[{HostKind::kAgent, restored.turn().lectures.at(longer).agents[0]}].silence = 1min;
  const Bulletin own = restored.turn();
  old.lectures.at(longer).plan.encoders[1].generation = 7;
  EXPECT_TRUE(restored.catalogue.catch_up(old));
  const Bulletin next = restored.turn();
  EXPECT_THAT(next.lectures, testing::UnorderedElementsAre(Key(longer), Key(added)));
  EXPECT_TRUE(next.has_ended(ended));
  const OpenLecture& lecture = next.lectures.at(longer);
  EXPECT_GT(lecture.plan.revision, old.revision);
  EXPECT_EQ(lecture.booking.until, kTen + 2h);
  EXPECT_THAT(lecture.plan.encoders,
              ElementsAre(Field(&EncoderSlot::generation, 1), Field(&EncoderSlot::generation, 7)));
  EXPECT_FALSE(forgets_lectures(next, own) || forgets_lectures(next, old));
  EXPECT_FALSE(restored.catalogue.catch_up(old));
}

TEST_F(KeptChanges, ABulletinThatARestoredControlMakesUnheardUndoesNoChange) {
  BookedLecture booking = lecture_of("hall", 0h, 5min);
  booking.record = true;
  restored.open(booking);
  const LectureId id = open(booking);
  booking.until += 1h;
  booking.record = false;
  open(booking);
  restored.now += 1min;
  restored.open(lecture_of("lab"));
  restored.catch_up_with(*this);
  restored.now += 10min;
  ASSERT_THAT(restored.turn().lectures, Contains(Key(id)));
  EXPECT_FALSE(restored.turn().lectures.at(id).booking.record);
}

TEST_F(KeptChanges, AChangeAfterARestoreOutlastsTheBulletinThatIsHandedBack) {
  const LectureId id = restored.open(lecture_of("hall"));
  for (const hours until : {1h, 2h}) open(lecture_of("hall", 0h, until));
  EXPECT_TRUE(forgets_lectures(restored.turn(), turn()));
  restored.now += 1min;
  restored.book(lecture_of("hall", 0h, 3h));
  restored.catch_up_with(*this);
  EXPECT_EQ(restored.turn().lectures.at(id).booking.until, kTen + 3h);
}

TEST_F(KeptChanges, ALateBookingGetsNoIdThatAHostOfTheLastReleaseTakesForEnded) {
  hosts[{HostKind::kIngest, 1}].report.version = "0.6.0";
  now += 5min;
  EXPECT_GE(start_by_id(open(lecture_of("hall"))), now - 1min);
}

TEST_F(KeptChanges, AnEndComesBackFromABulletinOfALowerRevision) {
  catalogue.advance(open(lecture_of("hall")), kEnded);
  const LectureId id = restored.open(lecture_of("hall"));
  for (const char* stream : {"a", "b", "c"}) restored.open(lecture_of(stream));
  EXPECT_TRUE(forgets_lectures(restored.turn(), turn()));
  restored.catch_up_with(*this);
  EXPECT_TRUE(restored.turn().has_ended(id));
  EXPECT_EQ(restored.turn().lectures.size(), 3U);
}

TEST_F(KeptChanges, AChangeThatAnOpenLectureCannotTakeIsRefused) {
  const BookedLecture booking = lecture_of("hall");
  const LectureId id = open(booking);
  const auto refusal_with = [&](const std::string& input, std::uint32_t max_kbps) {
    BookedLecture changed = booking;
    changed.input = input;
    changed.max_kbps = max_kbps;
    return book(changed).refusal;
  };
  EXPECT_THAT(refusal_with("", 4000), HasSubstr("its cap stays 8 Mbit/s"));
  EXPECT_THAT(refusal_with("test", 0), HasSubstr("test picture"));
  EXPECT_EQ(refusal_with("rtsp://camera", 0), "");
  hosts[{HostKind::kAgent, turn().lectures.at(id).agents[0]}].silence = 1min;
  EXPECT_THAT(refusal_with("", 0), HasSubstr("is lost"));
}

TEST_F(KeptChanges, AnInputIsRefusedWhileAnyEncoderWouldKeepTheOldOne) {
  BookedLecture booking = lecture_of("hall");
  const LectureId id = open(booking);
  booking.input = "rtsp://camera";
  HeardHost& agent = hosts[{HostKind::kAgent, turn().lectures.at(id).agents[0]}];
  agent.report.version = "0.6.0";
  EXPECT_THAT(book(booking).refusal, HasSubstr("is of version 0.6.0"));
  agent.report.version = "0.7.0";
  agent.report.encoders = {{.lecture = id, .holds_slot = true, .keeps_its_input = true}};
  EXPECT_THAT(book(booking).refusal, HasSubstr("under version 0.6.0"));
  agent.report.encoders[0].keeps_its_input = false;
  agent.silence = 1min;
  turn();
  agent.silence = {};
  EXPECT_THAT(book(booking).refusal, HasSubstr("handing the lecture over"));
  agent.report.encoders.clear();
  EXPECT_TRUE(book(booking).is_change);
}

TEST_F(KeptChanges, LecturesGetARelayOfTheirSiteUntilThatIsFull) {
  const HostId relay{HostKind::kRelay, 6};
  hosts[relay] = {{{.id = relay, .site = "annex", .max_viewers = 100, .egress_mbps = 1000}}};
  for (auto& [id, host] : hosts) host.report.offer.max_viewers = 100;
  for (int count = 0; count < 8; ++count) {
    BookedLecture booking = lecture_of("course-" + std::to_string(count));
    booking.site = "annex";
    booking.class_size = 24;
    booking.max_kbps = 3200;
    open(booking);
  }
  EXPECT_EQ(turn().lectures_on(relay), 8U) << "they take over half of it";
}

TEST_F(KeptChanges, ALectureGetsARelayOfItsSiteHoweverLateItNamesThat) {
  hosts[{HostKind::kRelay, 6}] = {
      {{.id = {HostKind::kRelay, 6}, .site = "annex", .max_viewers = 100, .egress_mbps = 1000}}, 1min};
  BookedLecture booking = lecture_of("hall");
  const LectureId id = open(booking);
  hosts[{HostKind::kRelay, 6}].silence = {};
  booking.site = "annex";
  open(booking);
  EXPECT_THAT(turn().lectures.at(id).plan.relays, Contains(Field(&PlannedRelay::id, RelayId{6})));
}

TEST_F(KeptChanges, AnOpenLectureTakesSeatsAtItsFixedCap) {
  BookedLecture booking = lecture_of("hall");
  booking.class_size = 250;
  restored.book(booking);
  open(booking);
  booking.stream = "lab";
  booking.class_size = 600;
  EXPECT_EQ(restored.book(booking).refusal, "") << "neither has opened";
  EXPECT_THAT(book(booking).refusal, HasSubstr("its class needs 600"));
}

TEST_F(KeptChanges, RetiredAgentsGiveNoRoom) {
  for (std::uint32_t number = 3; number <= 5; ++number) hosts[{HostKind::kAgent, number}].is_retired = true;
  for (const char* stream : {"a", "b", "c", "d"}) open(lecture_of(stream));
  EXPECT_THAT(book(lecture_of("e")).refusal, HasSubstr("pool is full"));
}

TEST_F(KeptChanges, OnACampusThatHasShrunkAChangeIsRefusedOnlyForWhatItAdds) {
  BookedLecture booking = lecture_of("hall");
  booking.class_size = 700;
  booking.record = true;
  open(booking);
  for (std::uint32_t number = 3; number <= 5; ++number) hosts[{HostKind::kRelay, number}].is_retired = true;
  booking.record = false;
  booking.until -= 10min;
  EXPECT_TRUE(book(booking).is_change);
  BookedLecture longer = booking;
  longer.until += 1min;
  EXPECT_THAT(book(longer).refusal, HasSubstr("add a relay"));
  ++booking.class_size;
  EXPECT_THAT(book(booking).refusal, HasSubstr("add a relay"));
}

TEST_F(KeptChanges, ATimetableThatIsReadAgainBringsBackTheStreamsOfPastCourses) {
  EXPECT_THAT(book(lecture_of("history", -2h, -1h)).refusal, HasSubstr("has passed"));
  EXPECT_TRUE(catalogue.has_stream("history"));
}

TEST_F(KeptChanges, TheTimeBeforeALectureIsFreeUntilThatHasOpened) {
  open(lecture_of("hall", -50min, 2min));
  const LectureId later = open(lecture_of("hall", 12min, 1h));
  const LectureId between = open(lecture_of("hall", 2min, 11min));
  now += 2min;
  EXPECT_THAT(turn().lectures, ElementsAre(Key(between)));
  now += 9min;
  EXPECT_THAT(turn().lectures, ElementsAre(Key(later)));
}

TEST_F(KeptChanges, TheTimeThatDeletesIsRightSoonAfterAShutdown) {
  minutes lag{};
  for (now += 9h; catalogue.creep_toward(now + lag, 10min) < now + lag;) ASSERT_LE(++lag, 1h);
  const KnownIssue issue("late-deletion", "lag");
  EXPECT_LE(lag, 1min);
}

TEST_F(KeptChanges, TheTimeThatDeletesFollowsNoLeap) {
  EXPECT_EQ(catalogue.creep_toward(now + 9000h, 10min), now + 10min);
  EXPECT_EQ(catalogue.creep_toward(now - 9000h, 10min), now - 9000h);
  EXPECT_EQ(catalogue.creep_toward(now + 15min, 10min), now + 15min);
}

}  // namespace
}  // namespace holdfast
