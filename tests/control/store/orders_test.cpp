#include <gmock/gmock.h>

#include <random>

#include "control/bulletin/merging.h"
#include "steered_catalogue.h"

namespace holdfast {
namespace {

using namespace std::chrono;
using testing::ElementsAre;
using testing::IsEmpty;

BookedLecture in_the_file(minutes from) {
  return {.stream = "law",
          .title = "Contracts",
          .from = kTen + from,
          .until = kTen + from + 1h,
          .class_size = 30,
          .input = "rtsp://hall",
          .record = true};
}

BookedLecture as_ordered(minutes from) {
  return {.stream = "law",
          .from = kTen + from,
          .until = kTen + from + 2h,
          .class_size = 9,
          .input = "rtsp://lab"};
}

BookedLecture values_of(BookedLecture booking) {
  booking.id = {};
  booking.changed_at = {};
  booking.orders.clear();
  return booking;
}

class LectureOrders : public testing::TestWithParam<minutes>, protected SteeredCatalogue {};

INSTANTIATE_TEST_SUITE_P(OpenOrNot, LectureOrders, testing::Values(0min, 600min));

TEST_P(LectureOrders, AFileChangesEveryFieldButThoseThatWereOrdered) {
  const LectureId id = read(in_the_file(GetParam())).booking.id;
  turn();
  BookedLecture wanted = in_the_file(GetParam());
  BookedLecture file = wanted;
  std::vector<std::string> fields{"until", "title", "class_size", "input", "record"};
  std::ranges::shuffle(fields, std::mt19937(GetParam().count()));
  for (const std::string& field : fields) {
    BookedLecture order = as_ordered(GetParam());
    keep_omitted(fields_other_than({&field, 1}), wanted, order);
    ASSERT_EQ(catalogue.book(now, hosts, {&order, 1}, fields_other_than({&field, 1})).at(0).refusal, "");
    wanted = order;
    const BookingOutcome again = read(file);
    EXPECT_FALSE(again.is_change);
    EXPECT_THAT(again.overruled, testing::HasSubstr(field));
    turn();
    EXPECT_EQ(values_of(catalogue.find(id).value()), wanted) << field;
  }
}

TEST_P(LectureOrders, AnOrderThatChangesNoValueHoldsTooAndLeavesTheRestToTheFile) {
  BookedLecture file = in_the_file(GetParam());
  file.record = false;
  const LectureId id = read(file).booking.id;
  turn();
  const std::vector<std::string> stated{"until", "record"};
  catalogue.book(now, hosts, {&file, 1}, fields_other_than(stated));
  file.record = true;
  file.until += 10min;
  file.title = "Torts";
  EXPECT_EQ(read(file).overruled, "record stays as ordered");
  file.record = false;
  EXPECT_EQ(values_of(catalogue.find(id).value()), file);
}

TEST_P(LectureOrders, OnlyAnOrderBooksARemovedLectureAgain) {
  catalogue.advance(read(in_the_file(GetParam())).booking.id, BookedLecture::State::kRemoved);
  EXPECT_EQ(read(in_the_file(GetParam())).overruled, "the lecture stays removed");
  EXPECT_THAT(catalogue.list({.ends_after = now}), IsEmpty());
  EXPECT_TRUE(book(in_the_file(GetParam())).is_change);
}

TEST(LectureOrdersAfterARestore, OutlastAFileThatIsReadBeforeTheHostsAreHeard) {
  SteeredCatalogue lost;
  SteeredCatalogue restored;
  for (SteeredCatalogue* each : {&lost, &restored}) {
    each->read(in_the_file(0min));
    each->turn();
  }
  const LectureId id = lost.open(as_ordered(0min));
  BookedLecture file = in_the_file(0min);
  file.title = "Torts";
  restored.now += 10min;
  restored.read(file);
  EXPECT_TRUE(forgets_lectures(restored.turn(), lost.turn()));
  restored.catch_up_with(lost);
  restored.read(file);
  EXPECT_EQ(values_of(restored.turn().lectures.at(id).booking), as_ordered(0min));
  EXPECT_FALSE(forgets_lectures(restored.turn(), lost.turn()));
  EXPECT_THAT(restored.catalogue.list({.ends_after = kTen}),
              ElementsAre(read_bulletin(write_bulletin(restored.turn())).lectures.at(id).booking));
}

}  // namespace
}  // namespace holdfast
