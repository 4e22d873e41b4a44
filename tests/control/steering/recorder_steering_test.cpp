#include "control/steering/recorder_steering.h"

#include <gmock/gmock.h>

#include "core/base/random.h"

namespace holdfast {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kGigabyte = 1'000'000'000;
constexpr std::uint32_t kCapKbps = 4000;
constexpr std::uint64_t kBytesInASecond = kCapKbps * std::uint64_t{125};

class Recorders : public testing::Test {
 protected:
  void add_disks(const std::vector<std::uint64_t>& sizes) {
    for (const std::uint64_t size : sizes) {
      const auto number = static_cast<std::uint8_t>(hosts.size() + 1);
      const HostId id{HostKind::kRecorder, number};
      hosts[id].report = {.offer = {.id = id, .address = {{number}, 1}}, .free_bytes = size};
    }
  }
  HostReport& report(std::uint32_t number) { return hosts.at({HostKind::kRecorder, number}).report; }
  OpenLecture& open() {
    const LectureId id{lectures.size() + 1};
    return lectures[id] = {{.id = id, .record = true}, {.max_kbps = kCapKbps}};
  }
  void steer() { steer_recorders(hosts, lectures); }
  void fill(std::uint32_t number) {
    report(number).free_bytes = 0;
    report(number).fault = "Its disk is full.";
  }
  // Whether any disk took a second of it.
  bool write(const OpenLecture& lecture) {
    bool is_written = false;
    for (const std::uint32_t number : lecture.recorders) {
      HostReport& recorder = report(number);
      if (std::ranges::count(recorder.carried, lecture.booking.id) == 0)
        recorder.carried.push_back(lecture.booking.id);
      if (recorder.free_bytes < kBytesInASecond) {
        fill(number);
      } else {
        recorder.free_bytes = recorder.free_bytes.value() - kBytesInASecond;
        is_written = true;
      }
    }
    return is_written;
  }

  HeardHosts hosts;
  std::map<LectureId, OpenLecture> lectures;
};

TEST_F(Recorders, WithTheMostRoomAreNamed) {
  add_disks({kGigabyte, 100 * kGigabyte, kGigabyte, 100 * kGigabyte});
  const OpenLecture& lecture = open();
  steer();
  EXPECT_THAT(lecture.recorders, ElementsAre(2, 4));
}

TEST_F(Recorders, WithAmpleRoomShareTheLectures) {
  add_disks({500 * kGigabyte, 500 * kGigabyte, 90'000 * kGigabyte, 90'000 * kGigabyte});
  const OpenLecture& first = open();
  const OpenLecture& second = open();
  steer();
  EXPECT_THAT(first.recorders, ElementsAre(1, 2));
  EXPECT_THAT(second.recorders, ElementsAre(3, 4));
}

TEST_F(Recorders, AreRelievedBeforeTheyAreFull) {
  add_disks({kGigabyte, kGigabyte, kGigabyte});
  const OpenLecture& lecture = open();
  steer();
  report(1).free_bytes = 30 * kBytesInASecond;
  steer();
  EXPECT_THAT(lecture.recorders, ElementsAre(1, 2, 3));
}

TEST_F(Recorders, ThatAreFullGiveWayToAFifthAndASixthOnceThoseAreFed) {
  add_disks(std::vector(6, kGigabyte));
  const OpenLecture& lecture = open();
  for (const std::uint32_t number : {1, 2, 3, 4}) {
    steer();
    fill(number);
  }
  steer();
  EXPECT_THAT(lecture.recorders, ElementsAre(1, 2, 3, 4, 5, 6));
  write(lecture);
  steer();
  EXPECT_THAT(lecture.recorders, ElementsAre(1, 2, 5, 6));
}

TEST_F(Recorders, ThatAreFullAreRelievedByOneWithAnotherFault) {
  add_disks(std::vector(3, kGigabyte));
  const OpenLecture& lecture = open();
  report(3).fault = "It cannot read an old recording.";
  steer();
  for (const std::uint32_t number : {1, 2}) fill(number);
  steer();
  EXPECT_THAT(lecture.recorders, ElementsAre(1, 2, 3));
}

TEST_F(Recorders, ThatAreRetiredGoOnWhileNoOtherHasRoom) {
  add_disks({kGigabyte});
  const OpenLecture& lecture = open();
  steer();
  add_disks({0, 0});
  hosts.at({HostKind::kRecorder, 1}).is_retired = true;
  steer();
  EXPECT_THAT(lecture.recorders, testing::Contains(1));
}

TEST_F(Recorders, DoNotAllGetALectureWhoseCopyCannotBeMade) {
  add_disks(std::vector(8, kGigabyte));
  const OpenLecture& lecture = open();
  for (int turn = 0; turn < 8; ++turn) {
    steer();
    for (const std::uint32_t number : lecture.recorders) report(number).fault = "It cannot make the copy.";
  }
  EXPECT_THAT(lecture.recorders, testing::SizeIs(4));
}

TEST_F(Recorders, GetNoReliefWhileTheLeaderHoldsALateSenderBack) {
  add_disks(std::vector(4, kGigabyte));
  const OpenLecture& lecture = open();
  steer();
  write(lecture);
  for (const std::uint32_t number : lecture.recorders) report(number).held_back = {lecture.booking.id};
  steer();
  EXPECT_TRUE(lecture.is_unrecorded);
  EXPECT_THAT(lecture.recorders, ElementsAre(1, 2));
}

TEST_F(Recorders, WriteEveryLectureWhileAnyHasRoom) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    Random dice(seed);
    hosts.clear();
    lectures.clear();
    for (std::uint64_t count = 3 + dice.below(6); count > 0; --count) add_disks({dice.below(kGigabyte)});
    for (std::uint64_t count = 1 + dice.below(12); count > 0; --count) open();
    // It reports twice in a second, and may be given each lecture in that time.
    const auto has_room = [&](const auto& each) {
      return each.second.report.free_bytes > 3 * lectures.size() * kBytesInASecond;
    };
    for (int second = 0; std::ranges::any_of(hosts, has_room); ++second) {
      steer();
      for (const auto& [id, lecture] : lectures)
        ASSERT_TRUE(write(lecture)) << "seed " << seed << ", second " << second;
    }
  }
}

TEST(RecordersReport, TellsAFullDiskFromOneOfUnknownSize) {
  for (const std::optional<std::uint64_t> bytes : {std::optional<std::uint64_t>(), {0}, {kGigabyte}})
    EXPECT_EQ(read_report(write_report({.free_bytes = bytes})).free_bytes, bytes);
}

}  // namespace
}  // namespace holdfast
