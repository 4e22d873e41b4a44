#include "spare_fixture.h"

namespace holdfast {
namespace {

using ABlackout = Watching;

TEST_F(ABlackout, CostsNoSeatAndNoHandshakeOnceTheFeederIsHeardAgain) {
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
TEST_F(ABlackout, LeavesFewerThan22MessagesUnansweredOnAnyConnection) {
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

using ASilentFeeder = Watching;

TEST_F(ASilentFeeder, GivesWayToTheFirstSpareThatBringsAFrame) {
  start(3);
  suffer(unreachable, {1}, 300ms);
  EXPECT_NE(relay(), 1U);
  EXPECT_EQ(count(EventKind::kParted), 1U);
}

}  // namespace
}  // namespace holdfast
