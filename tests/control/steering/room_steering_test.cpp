#include "control/steering/room_steering.h"

#include <gmock/gmock.h>

#include "control/bulletin/merging.h"
#include "control/steering/steering.h"

namespace holdfast {
namespace {

constexpr RoomId kHall{7};

class RoomQueues : public testing::Test {
 protected:
  RoomQueues() { bulletin.rooms[kHall] = {.name = "Hall"}; }

  void report(std::uint32_t ingest, bool is_backup, std::uint32_t late_s) {
    const HostId id{HostKind::kIngest, ingest};
    hosts[id] = {{.offer = {id}, .room_calls = {{.room = kHall, .is_backup = is_backup, .late_s = late_s}}}};
  }

  std::uint32_t listed_s() {
    bulletin = read_bulletin(write_bulletin(steer(now, bulletin, hosts, {}).bulletin));
    return bulletin.room_queues.empty() ? 0 : bulletin.room_queues.at(kHall).front().late_s;
  }

  sys_seconds now{500'000h};
  HeardHosts hosts;
  Bulletin bulletin;
};

TEST_F(RoomQueues, RiseAtOnceAndFallInFewSteps) {
  for (const auto& [told, listed] : {std::pair{1U, 0U}, {9, 9}, {10, 10}, {5, 10}, {4, 4}, {1, 0}}) {
    report(1, false, told);
    EXPECT_EQ(listed_s(), listed);
  }
}

TEST_F(RoomQueues, OutlastTheirHostThoughTheOtherOutputIsOnTime) {
  report(1, false, 14);
  report(2, true, 0);
  EXPECT_EQ(listed_s(), 14U);
  hosts[{HostKind::kIngest, 1}].silence = kHostLostAfter;
  EXPECT_EQ(listed_s(), 14U);
  now += kQueueIsListedFor - 1s;
  EXPECT_EQ(listed_s(), 14U);
  now += 1s;
  EXPECT_EQ(listed_s(), 0U);
}

TEST_F(RoomQueues, ListAStampAnewOnlyOnceTheLastNoLongerFits) {
  const auto listed_after = [&](std::uint32_t late_s, StampTime stamp) {
    report(1, false, late_s);
    hosts.begin()->second.report.room_calls.front().stamp = stamp;
    listed_s();
    return bulletin.room_queues.at(kHall).front().stamp.stamp_ms;
  };
  EXPECT_EQ(listed_after(0, {1000, 500'000}), 1000U);
  const std::uint64_t revision = bulletin.revision;
  EXPECT_EQ(listed_after(1, {61'000, 560'400}), 1000U);
  EXPECT_EQ(bulletin.revision, revision);
  EXPECT_EQ(listed_after(9, {71'000, 570'000}), 1000U);
  EXPECT_EQ(listed_after(0, {}), 1000U);
  EXPECT_EQ(listed_after(0, {1500, 600'000}), 1500U);
}

TEST(APresentersPause, OutlastsItsEncodersAndARestore) {
  const LectureId id = lecture_id_at("law", sys_seconds(500'000h));
  Bulletin old{.revision = 9};
  old.lectures[id].booking = {.id = id, .stream = "law"};
  Bulletin next = old;
  HeardHosts hosts;
  for (const std::uint32_t turns : {3, 0}) {
    hosts[{HostKind::kAgent, 1}].report.encoders = {{.lecture = id, .pause_turns = turns}};
    note_presenters_pauses(hosts, next.lectures);
    EXPECT_EQ(next.lectures[id].pause_turns, 3U);
  }
  EXPECT_EQ(merged(old, next).lectures.at(id).pause_turns, 3U);
}

}  // namespace
}  // namespace holdfast
