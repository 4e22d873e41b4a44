#include "spare_fixture.h"

namespace holdfast {
namespace {

// Every relay tells the one viewer that it is one of many.
class InACrowd : public Watching {
 protected:
  InACrowd() {
    edit = [this](Packet& packet) {
      if (packet.hop != Hop::kToViewer) return true;
      rewrite<wire::WaitAck>(packet.bytes, [this](wire::WaitAck& ack) {
        ack.crowd = true;
        ack.tight = is_tight;
      });
      return true;
    };
  }

  bool is_tight = false;
};

TEST_F(InACrowd, ASpareThatAnswersIsAskedWithoutWaitingForOneThatDiedWithTheFeeder) {
  start(3);
  // The two spares look alike, so each takes its turn to die.
  for (const std::size_t spare : {2, 3}) {
    settled_at = fleet.now();
    suffer(unreachable, {1, spare}, 190ms);
    EXPECT_EQ(count(EventKind::kAdmitted), 1U) << spare;
    fleet.run(10s);
    ASSERT_EQ(relay(), 1U);
  }
}

TEST_F(InACrowd, ASilentFeederGivesWayToTheFirstSpareThatBringsAFrame) {
  start(3);
  suffer(unreachable, {1}, 300ms);
  EXPECT_NE(relay(), 1U);
  EXPECT_EQ(count(EventKind::kParted), 1U);
}

TEST_F(InACrowd, AHiccupIsOutwaitedOnlyInATightFleet) {
  start(3);
  suffer(unreachable, {1}, 150ms);
  fleet.run(10s);
  EXPECT_GE(count(EventKind::kAdmitted), 1U);
  is_tight = true;
  fleet.run(2s);
  settled_at = fleet.now();
  suffer(unreachable, {1}, 150ms);
  fleet.run(2s);
  EXPECT_EQ(count(EventKind::kAdmitted), 0U);
}

}  // namespace
}  // namespace holdfast
