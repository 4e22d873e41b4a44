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

TEST_F(InACrowd, ABlackoutCostsNoSeatAndNoHandshakeOnceTheFeederIsHeardAgain) {
  start(4);
  fleet.resends_syn = true;
  suffer(is_offline, true, 3s);
  fleet.run(8s);
  EXPECT_EQ(status().state, ViewerState::kLive);
  EXPECT_EQ(count(EventKind::kAdmitted), 0U);
  EXPECT_EQ(count(EventKind::kOpened), 0U);
  EXPECT_TRUE(status().has_spare);
}

// So many would shut a browser's congestion window.
TEST_F(InACrowd, ABlackoutLeavesFewerThan22MessagesUnansweredOnAnyConnection) {
  start(4);
  std::map<ConnectionId, int> sent;
  edit = [&](const Packet& packet) {
    if (packet.hop == Hop::kViewerToRelay) ++sent[packet.connection];
    return false;
  };
  fleet.answers = [](const MiniFleet::Dial& /*dial*/) { return false; };
  fleet.run(3s);
  EXPECT_EQ(sent.size(), 3U);
  for (const auto& [connection, messages] : sent) EXPECT_LT(messages, 22) << raw(connection);
}

}  // namespace
}  // namespace holdfast
