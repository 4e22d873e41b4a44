#include "control/steering/record_switches.h"

#include <gmock/gmock.h>

#include "control/bulletin/merging.h"
#include "control/pool/pool_placement.h"
#include "control/steering/recorder_steering.h"

namespace holdfast {
namespace {

// Agents 1 and 2 run the encoders of a lecture that is recorded.
class RecordSwitches : public testing::Test {
 protected:
  RecordSwitches() {
    bulletin.lectures[id] = {.booking = {.id = id, .stream = "law", .record = true}, .agents = {1, 2}};
    hosts[{HostKind::kRelay, 1}] = {};
    hosts[{HostKind::kRecorder, 1}].report.offer.id = {HostKind::kRecorder, 1};
    for (const std::uint32_t number : {1, 2}) {
      agent(number).report.encoders = {
          {.lecture = id, .slot = number - 1, .holds_slot = true, .revision = 1}};
    }
    turn();
    tell({1, 2});
  }

  HeardHost& agent(std::uint32_t number) { return hosts[{HostKind::kAgent, number}]; }
  OpenLecture& lecture() { return bulletin.lectures.at(id); }

  void turn(std::optional<bool> record = {}) {
    const Bulletin last = bulletin;
    if (record) {
      lecture().booking.record = *record;
      lecture().booking.changed_at += 1s;
    }
    note_switches(last, bulletin);
    steer_recorders(hosts, bulletin.lectures);
    ++bulletin.revision;
  }
  void tell(const std::vector<std::uint32_t>& agents) {
    for (const std::uint32_t number : agents) {
      agent(number).report.kept = bulletin.revision;
      agent(number).report.encoders.at(0).revision = lecture().plan.revision;
    }
    turn();
  }
  void replace_the_second() {
    agent(2).silence = kHostLostAfter;
    lecture().agents[1] = 3;
    lecture().former_agents = {2};
    agent(3).report.encoders = {{.lecture = id, .slot = 1, .generation = 1, .holds_slot = true}};
  }

  const LectureId id = lecture_id_at("law", sys_seconds(1'800'000'000s));
  HeardHosts hosts;
  Bulletin bulletin{.revision = 1};
};

TEST_F(RecordSwitches, LeaveTheSignLitAndTheRecordersAtWorkUntilBothEncodersHaveThem) {
  turn(false);
  tell({1});
  EXPECT_TRUE(lecture().is_lit());
  EXPECT_THAT(lecture().recorders, testing::ElementsAre(1));
  EXPECT_EQ(who_lacks_the_switch(hosts, lecture()), (HostId{HostKind::kAgent, 2}));
  tell({2});
  EXPECT_FALSE(lecture().is_lit());
  EXPECT_THAT(lecture().recorders, testing::IsEmpty());
}

TEST_F(RecordSwitches, AwaitAnEncoderThatLagsItsAgentAndAnAgentsDisk) {
  turn(false);
  agent(2).report.kept = bulletin.revision;
  tell({1});
  EXPECT_TRUE(lecture().is_lit());
  agent(2).report = {};
  turn();
  EXPECT_TRUE(lecture().is_lit()) << "after a restart it would begin an encoder on the record";
}

TEST_F(RecordSwitches, DoNotAwaitAnEncoderThatHasBeenReplacedUnlessARelayIsSilentToo) {
  replace_the_second();
  hosts[{HostKind::kRelay, 1}].silence = kHostLostAfter;
  turn(false);
  tell({1, 3});
  EXPECT_TRUE(lecture().is_lit());
  hosts[{HostKind::kRelay, 1}].silence = {};
  turn();
  EXPECT_FALSE(lecture().is_lit());
}

TEST_F(RecordSwitches, AwaitASilentEncoderThatNobodyReplacesUntilItsHostIsRetired) {
  replace_the_second();
  hosts.erase({HostKind::kAgent, 3});
  lecture().agents[1] = kNoAgent;
  turn(false);
  tell({1});
  EXPECT_TRUE(lecture().is_lit());
  agent(2).is_retired = true;
  turn();
  EXPECT_FALSE(lecture().is_lit());
}

TEST_F(RecordSwitches, BeginATakeWithNoWordFromADeadHost) {
  turn(false);
  tell({1, 2});
  agent(2).silence = kHostLostAfter;
  turn(true);
  EXPECT_NE(lecture().switching_since, 0U);
  tell({1});
  EXPECT_EQ(lecture().switching_since, 0U);
}

TEST_F(RecordSwitches, NumberTakesAndPausesInTheirOrderAndKeepATakeThroughOtherChanges) {
  const Take first = lecture().current_take();
  EXPECT_GE(first, Take::kLowest);
  turn(true);
  EXPECT_EQ(lecture().current_take(), first);
  const Bulletin backup = bulletin;
  turn(false);
  const Take pause = lecture().current_take();
  turn(true);
  EXPECT_LT(first, pause);
  EXPECT_LT(pause, lecture().current_take());

  Bulletin restored = backup;
  restored.revision += 100;
  EXPECT_EQ(merged(restored, bulletin).lectures.at(id).current_take(), lecture().current_take());
}

}  // namespace
}  // namespace holdfast
