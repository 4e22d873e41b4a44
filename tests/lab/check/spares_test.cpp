// Spare relays and spare parents: who is blocked, who is owed a key, and whose seat is taken.
#include "script.h"

namespace holdfast {
namespace {

using enum EventKind;
using enum FaultKind;

constexpr FaultTarget kRelay = FaultTarget::kRelay;

// Frame 150 is displayed at 5,030 ms.
class Spares : public testing::Test, public Script {
 protected:
  // Relay 1 sends Ann pieces of the first key too, every 50 ms.
  void feed_ann(TrueTime from, TrueTime until) {
    Event piece = about(kSent, kAnn, 1);
    piece.bytes = 1000;
    for (TrueTime at = from; at <= until; at += 50ms) {
      add(kRelay1, at, piece);
    }
  }

  // Relay 1 counts Ann too, until `until`.
  void count_ann_at_relay_1(TrueTime until) {
    add(kRelay1, 4s, {.kind = kPromoted, .viewer = kAnn, .session = kSession1, .view = 1000});
    add(kRelay1, until, {.kind = kDemoted, .viewer = kAnn, .session = kSession1, .view = 1001});
  }

  void give_key(std::uint64_t frame) {
    make_join_key(frame);
    send_join_key(kRelay0, frame);
  }

  void feed_relay_0(RelayId parent, TrueTime from, TrueTime until = kForever) {
    add(kRelay0, from, {.kind = kFedBy, .relay = parent, .count = 1});
    if (until != kForever) {
      add(kRelay0, until, {.kind = kFedBy, .relay = parent});
    }
  }

  // Relay 0 gives its session up at 10 s, and its members count again in a new one from `heard`.
  void change_session(TrueTime heard) {
    const SessionId next{0x52};
    std::erase_if(lines, [&](const Line& line) {
      return line.event.session == kSession0 && line.at > 10s && line.at < heard;
    });
    edit([](const Line& line) { return line.event.session == kSession0 && line.at > 10s; },
         [&](Line& line) { line.event.session = next; });
    add(kRelay0, 10s, {.kind = kDetached, .session = kSession0});
    add(kRelay0, 10s, {.kind = kAttached, .relay = kRoot, .session = next});
    for (const ViewerId viewer : {kAnn, kBob}) {
      add(kRelay0, 10s, {.kind = kPromoted, .viewer = viewer, .session = next, .view = 1});
    }
    viewers[0].covered = viewers[1].covered = false;
  }
};

TEST_F(Spares, AViewerThatTwoRelaysFeedIsBlockedOnlyWhileBothAre) {
  freeze(150, 600ms);
  fault(kPause, kRelay, 0, 5100ms, 5200ms);
  EXPECT_THAT(failing(), fails());
  feed_ann(5s, 5600ms);
  EXPECT_THAT(failing(), fails("recovery"));
  fault(kDegrade, kRelay, 1, 5100ms, 5200ms);
  EXPECT_THAT(failing(), fails());
  faults[1].until -= 1ms;
  EXPECT_THAT(failing(), fails("recovery"));
}

TEST_F(Spares, ARelayThatTheViewerHasLeftFeedsItNothing) {
  freeze(150, 600ms);
  fault(kPause, kRelay, 0, 5100ms, 5200ms);
  feed_ann(5s, 5600ms);
  add(kViewers, 4s, {.kind = kWelcomed, .viewer = kAnn, .relay = RelayId{1}});
  EXPECT_THAT(failing(), fails("recovery"));
  add(kViewers, 5s, {.kind = kParted, .viewer = kAnn, .relay = RelayId{1}});
  EXPECT_THAT(failing(), fails());
}

TEST_F(Spares, ASecondSeatBlocksNobodyWhileTheFirstRelayFeeds) {
  freeze(150, 600ms);
  add(kViewers, 4s, {.kind = kWelcomed, .viewer = kAnn, .relay = RelayId{1}});
  fault(kPause, kRelay, 1, 5100ms, 5200ms);
  EXPECT_THAT(failing(), fails("recovery"));
  add(kRelay1, 5100ms, about(kSent, kAnn, 1));
  EXPECT_THAT(failing(), fails("recovery"));
  erase(is(kReceived, kAnn, 151, 166));
  erase(is(kSent, kAnn, 151, 166));
  EXPECT_THAT(failing(), fails());
}

TEST_F(Spares, AViewerHandedToARelayWhoseHubHasJustDiedIsBlocked) {
  add(kRelay2, 0s, {.kind = kAttached, .relay = kRoot, .session = SessionId{0x52}});
  edit(during(kRelay1, 0s, 1us), [](Line& line) { line.event.relay = RelayId{2}; });
  fault(kKill, kRelay, 2, 5s, 6s);
  freeze(150, 1200ms);
  erase(is(kReceived, kAnn, 151, 184));
  erase(is(kSent, kAnn, 151, 184));
  add(kViewers, 5020ms, {.kind = kWelcomed, .viewer = kAnn, .relay = RelayId{1}});
  EXPECT_THAT(failing(), fails("recovery")) << "it still has its seat at relay 0";
  add(kViewers, 5040ms, {.kind = kParted, .viewer = kAnn});
  EXPECT_THAT(failing(), fails());
}

TEST_F(Spares, ARelayThatTwoParentsFeedIsBlockedOnlyWhileBothAre) {
  freeze(150, 600ms);
  feed_relay_0(RelayId{1}, 0s);
  fault(kPause, kRelay, 1, 5100ms, 5200ms);
  EXPECT_THAT(failing(), fails());
  feed_relay_0(kRoot, 1s);
  EXPECT_THAT(failing(), fails("recovery"));
  fault(kPartition, kRelay, 0, 5100ms, 5200ms).peer_encoders = {1};
  EXPECT_THAT(failing(), fails("recovery"));
  faults[1].peer_encoders = {0};
  EXPECT_THAT(failing(), fails());
}

TEST_F(Spares, ARelayHangsFromTheLastParentThatFedIt) {
  freeze(150, 600ms);
  feed_relay_0(kRoot, 0s, 2s);
  feed_relay_0(RelayId{1}, 1s, 5s);
  fault(kPause, kRelay, 1, 5100ms, 5200ms);
  EXPECT_THAT(failing(), fails());
  feed_relay_0(kRoot, 5150ms);
  EXPECT_THAT(failing(), fails("recovery"));
}

TEST_F(Spares, SiblingsThatFeedEachOtherAreNoWayAroundACut) {
  freeze(150, 600ms);
  feed_relay_0(kRoot, 0s);
  feed_relay_0(RelayId{1}, 0s);
  for (const RelayId parent : {kRoot, RelayId{0}}) {
    add(kRelay1, 0s, {.kind = kFedBy, .relay = parent, .count = 1});
  }
  fault(kPartition, FaultTarget::kEncoder, 0, 5100ms, 5200ms).peer_servers = {RelayId{0}};
  EXPECT_THAT(failing(), fails("recovery"));
  faults[0].peer_servers.push_back(RelayId{1});
  EXPECT_THAT(failing(), fails());
  for (const Log relay : {kRelay0, kRelay1}) {
    add(relay, 5s, {.kind = kFedBy, .relay = kRoot});
  }
  EXPECT_THAT(failing(), fails()) << "now they have only each other";
}

TEST_F(Spares, LosingTheRelayThatCountsItEarnsOneKey) {
  give_key(193);
  fault(kKill, kRelay, 1, 5s, 6s);
  add(kViewers, 4s, {.kind = kWelcomed, .viewer = kAnn, .relay = RelayId{1}});
  EXPECT_THAT(failing(), fails("recovery")) << "a seat is not enough";
  count_ann_at_relay_1(5s);
  EXPECT_THAT(failing(), fails());
  give_key(257);
  EXPECT_THAT(failing(), fails("recovery"));
}

TEST_F(Spares, AKeyThatDiedWithItsRelayIsNotThatOneKey) {
  count_ann_at_relay_1(5s);
  fault(kKill, kRelay, 1, 5s, 5500ms);
  make_join_key(193);
  send_join_key(kRelay1, 193);
  give_key(257);
  fault(kKill, kRelay, 1, 6500ms, 7s);
  add(kViewers, 6s, {.kind = kWelcomed, .viewer = kAnn, .relay = RelayId{1}});
  EXPECT_EQ(judge().violations(Rule::kKeySent), 1U) << "the first arrived";
  erase([](const Line& line) {
    return is(kConfirmed, kAnn, 193)(line) && line.event.frame_kind == FrameKind::kJoinKey;
  });
  EXPECT_EQ(judge().violations(Rule::kKeySent), 0U);
  faults.back().kind = kPause;
  EXPECT_EQ(judge().violations(Rule::kKeySent), 1U) << "its relay could have finished it";
  faults.back().kind = kKill;
  add(kViewers, 6450ms, {.kind = kParted, .viewer = kAnn, .relay = RelayId{1}});
  EXPECT_EQ(judge().violations(Rule::kKeySent), 1U) << "the viewer had walked away from it";
}

TEST_F(Spares, AKeyThatEndedTheWaitIsThatOneKey) {
  count_ann_at_relay_1(5s);
  fault(kKill, kRelay, 1, 5s, 6s);
  freeze(180, 600ms);
  fault(kSleep, FaultTarget::kViewer, 0, 6100ms, 6200ms);
  give_key(193);
  give_key(257);
  erase([](const Line& line) {
    return line.event.kind == kConfirmed && line.event.frame_kind == FrameKind::kJoinKey;
  });
  EXPECT_EQ(judge().violations(Rule::kKeySent), 0U) << "the first never arrived";
  Event whole = about(kConfirmed, kAnn, 193);
  whole.frame_kind = FrameKind::kJoinKey;
  add(kViewers, 6500ms, whole);
  EXPECT_EQ(judge().violations(Rule::kKeySent), 1U);
}

TEST_F(Spares, AKeyFromBeforeTheRelayCountedItIsNotThatKey) {
  fault(kDegrade, kRelay, 1, 1s, 6s);
  give_key(97);
  Event whole = about(kConfirmed, kAnn, 97);
  whole.frame_kind = FrameKind::kJoinKey;
  add(kViewers, 3500ms, whole);
  freeze(90, 600ms);
  fault(kSleep, FaultTarget::kViewer, 0, 3100ms, 3200ms);
  count_ann_at_relay_1(5s);
  give_key(193);
  EXPECT_EQ(judge().violations(Rule::kKeySent), 0U);
}

TEST_F(Spares, AKillThatComesDuringAPauseEarnsThatKeyToo) {
  give_key(193);
  count_ann_at_relay_1(5s);
  fault(kPause, kRelay, 1, 5s, 5800ms);
  EXPECT_EQ(judge().violations(Rule::kKeySent), 1U);
  fault(kKill, kRelay, 1, 5300ms, 6s);
  EXPECT_EQ(judge().violations(Rule::kKeySent), 0U);
}

TEST_F(Spares, AKillAboveThatRelayEarnsAKeyOnlyIfItBlocksFor1500ms) {
  give_key(217);
  count_ann_at_relay_1(6500ms);
  add(kRelay2, 0s, {.kind = kAttached, .relay = kRoot, .session = SessionId{0x52}});
  edit(during(kRelay1, 0s, 1us), [](Line& line) { line.event.relay = RelayId{2}; });
  fault(kKill, kRelay, 2, 5s, 6500ms);
  EXPECT_EQ(judge().violations(Rule::kKeySent), 0U);
  faults[0].until -= 1ms;
  EXPECT_EQ(judge().violations(Rule::kKeySent), 1U);
}

TEST_F(Spares, AShortFaultOnTheWayOfItsReportsLeavesAViewerAMember) {
  edit(during(kRelay0, 0s, 1us), [](Line& line) { line.event.relay = RelayId{1}; });
  feed_relay_0(kRoot, 0s);
  add(kRelay0, 10100ms, {.kind = kDemoted, .viewer = kAnn, .session = kSession0, .view = 304});
  add(kRelay0, 12s, {.kind = kPromoted, .viewer = kAnn, .session = kSession0, .view = 360});
  fault(kPause, kRelay, 1, 10s, 11500ms);
  EXPECT_EQ(judge().violations(Rule::kLeftOut), 0U);
  faults[0].until -= 1ms;
  EXPECT_EQ(judge().violations(Rule::kLeftOut), 1U);
}

TEST_F(Spares, TheKeyOfALostRelayExcusesNoGap) {
  give_key(193);
  fault(kKill, kRelay, 1, 5s, 6s);
  count_ann_at_relay_1(5s);
  freeze(150, 501ms);
  EXPECT_THAT(failing(), fails("recovery"));
}

TEST_F(Spares, BlocksCloseTogetherAreJoinedToEarnThatKey) {
  give_key(193);
  count_ann_at_relay_1(6500ms);
  fault(kPause, kRelay, 1, 5s, 5600ms);
  fault(kPause, kRelay, 1, 5749ms, 6500ms);
  EXPECT_THAT(failing(), fails());
  faults[1].until -= 1ms;
  EXPECT_THAT(failing(), fails("recovery"));
  faults[1] = {kPause, kRelay, 1, 5750ms, 6600ms};
  EXPECT_THAT(failing(), fails("recovery"));
}

// The last report of the old session is heard at 9,927 ms, and the limit is 1,750 ms.
TEST_F(Spares, AChangeOfParentKeepsMembersIfTheRelayIsHeardInTime) {
  change_session(11500ms);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Spares, MembersOfARelayThatIsHeardLaterNeedAKey) {
  change_session(11700ms);
  EXPECT_THAT(failing(), fails("membership"));
  viewers[0].round_trip = viewers[1].round_trip = 300ms;
  EXPECT_EQ(judge().violations(Rule::kNoKey), 2U) << "a viewer's own distance gives its relay no time";
}

TEST_F(Spares, ASessionMayBeCountedTwice) {
  change_session(10s);
  edit([](const Line& line) { return line.event.session == SessionId{0x52}; },
       [](Line& line) { line.event.session = kSession0; });
  viewers[0].covered = true;
  EXPECT_THAT(failing(), fails());
  edit(is(kConfirmed, kAnn, 401), [](Line& line) { line.at = captured(401) + 29ms; });
  EXPECT_THAT(failing(), fails("common"));
}

TEST_F(Spares, AConnectionThatOnlyWaitsTakesNoSeat) {
  relays[1].max_viewers = 0;
  add(kRelay1, 1s, {.kind = kAdmitted, .viewer = kAnn});
  add(kRelay1, 9s, {.kind = kReleased, .viewer = kAnn});
  add(kViewers, 9s, {.kind = kParted, .viewer = kAnn, .relay = RelayId{1}});
  EXPECT_THAT(failing(), fails());
  feed_ann(5s, 5s);
  EXPECT_THAT(failing(), fails("join"));
}

TEST_F(Spares, ASeatIsDividedAsItsBytesAreWhetherOrNotTheRelayAdmitsIt) {
  relays[1].max_viewers = 1;
  // Relay 0 sends each viewer 30,000 bytes a second.
  const auto feed_both = [&](std::uint32_t bytes) {
    Script copy = *this;
    for (const ViewerId viewer : {kAnn, kBob}) {
      Event piece = about(kSent, viewer, 1);
      piece.bytes = bytes;
      copy.add(kRelay1, 5100ms, piece);
      copy.add(kRelay1, 5900ms, piece);
    }
    return copy.failing();
  };
  EXPECT_THAT(feed_both(15'000), fails());
  EXPECT_THAT(feed_both(15'001), fails("join"));
}

TEST_F(Spares, ARelayMaySend60ToEachParentAnd130InAll) {
  const auto send = [&](std::uint32_t peer, int count) {
    for (int index = 0; index < count; ++index) {
      add(kRelay1, 4900ms + index * 1ms, {.kind = kSentUpward, .bytes = 20, .peer = peer});
    }
  };
  send(1, 60);
  send(2, 60);
  send(3, 6);
  EXPECT_THAT(failing(), fails());
  lines.back().event.peer = 2;
  EXPECT_THAT(failing(), fails("merging"));
  lines.back().event.peer = 3;
  send(4, 1);
  EXPECT_THAT(failing(), fails("merging"));
}

}  // namespace
}  // namespace holdfast
