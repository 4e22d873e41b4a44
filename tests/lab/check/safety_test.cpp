#include "script.h"

namespace holdfast {
namespace {

using enum EventKind;
using testing::Contains;
using testing::Not;

class Safety : public testing::Test, public Script {
 protected:
  // Ann withdraws just after frame 96, and starts again from the join key of frame 97.
  void reset_decoder() {
    fault(FaultKind::kDecoderReset, FaultTarget::kViewer, 0, captured(96) + 31ms, captured(96) + 31ms);
    add(kViewers, captured(96) + 31ms, {.kind = kWithdrew, .viewer = kAnn});
    for (const EventKind kind : {kSent, kReceived, kConfirmed}) {
      erase(is(kind, kAnn, 97));
    }
    make_join_key(97);
    send_join_key(kRelay0, 97);
  }

  void make_anchor(std::uint64_t frame, std::uint64_t reference, FrameKind label) {
    edit(is(kMade, {}, reference), [](Line& line) { line.event.refresh_slot = 7; });
    edit([&](const Line& line) { return raw(line.event.reference) == reference; },
         [](Line& line) { line.event.read_slot = 7; });
    edit([&](const Line& line) { return raw(line.event.frame) == frame; },
         [&](Line& line) {
           line.event.frame_kind = label;
           line.event.reference = FrameId{reference};
           line.event.read_slot = 7;
         });
  }

  void erase_declarations(std::uint64_t first, std::uint64_t last) {
    erase([&](const Line& line) {
      return (line.event.kind == kCommonDeclared || line.event.kind == kCited) && line.at > captured(first) &&
             line.at < captured(last + 1);
    });
  }

  void stop_citing(SessionId session, TrueTime from, TrueTime until = kForever) {
    erase([&](const Line& line) {
      return line.event.kind == kCited && line.event.session == session && line.at >= from && line.at < until;
    });
  }

  // Relay 0 dies for good at 5 s with only Ann, who moves to relay 1 at once and is a member there from 8 s.
  void fail_over(TrueTime promoted = 8s) {
    erase([](const Line& line) { return line.event.viewer == kBob; });
    viewers.pop_back();
    lives.pop_back();
    move(150, promoted);
    erase(during(kRelay0, 5s, kForever));
    fault(FaultKind::kKill, FaultTarget::kRelay, 0, 5s, kForever);
    stop_citing(kSession0, 5s);
  }

  // The encoder's next declaration after `at` is of frame 137 again, and cites the reports of that frame.
  void declare_again(TrueTime at) {
    add(kEncoder, at, about(kCommonDeclared, {}, 137));
    add(kEncoder, at, {.kind = kCited, .session = kSession0, .report = 137});
  }
};

TEST_F(Safety, AFlawlessRunPasses) {
  EXPECT_THAT(failing(), fails());
}

TEST_F(Safety, ASendBeforeTheRelayHeardFails) {
  edit(is(kHeard, kAnn, 97), [](Line& line) { line.at = captured(98) + 11ms; });
  const Report report = judge();
  EXPECT_EQ(report.violations(Check::kReferences), 1U);
  EXPECT_EQ(
      report.verdicts[0].first.at(0).what,
      "relay 0 sent frame 98 to viewer 0 (far), but the relay had not heard it confirm the reference 97");
}

TEST_F(Safety, ASendBeforeTheViewerConfirmedFailsUnlessClocksExplainIt) {
  edit(is(kConfirmed, kAnn, 97), [](Line& line) { line.at = captured(98) + 12ms; });
  erase(is(kDisplayed, kAnn, 97));
  erase_declarations(97, 97);
  EXPECT_THAT(failing(), fails("references"));
  EXPECT_THAT(failing(2ms), fails());
}

TEST_F(Safety, AReceiptBeforeConfirmingFailsWhateverTheClocks) {
  edit(is(kReceived, kAnn, 98), [](Line& line) { line.at = captured(97) + 14ms; });
  EXPECT_THAT(failing(100ms), fails("references"));
}

TEST_F(Safety, AReceiptThatNoRelaySentFails) {
  erase(is(kSent, kAnn, 98));
  EXPECT_THAT(failing(), fails("references"));
}

TEST_F(Safety, CallingAFrameAKeyDoesNotMakeItOne) {
  edit(is(kSent, kAnn, 98), [](Line& line) { line.event.frame_kind = FrameKind::kJoinKey; });
  EXPECT_THAT(failing(), fails("references"));
}

TEST_F(Safety, ASendIsAllowedUntilTheRelayHearsTheWithdrawal) {
  reset_decoder();
  add(kRelay0, captured(97) + 1ms, about(kSent, kAnn, 96));
  add(kRelay0, captured(97) + 2ms, {.kind = kHeardWithdrawal, .viewer = kAnn});
  EXPECT_THAT(failing(), fails());
  add(kRelay0, captured(97) + 3ms, about(kSent, kAnn, 96));
  EXPECT_THAT(failing(), fails("references"));
}

TEST_F(Safety, LateFeedbackDoesNotUndoAWithdrawal) {
  reset_decoder();
  add(kRelay0, captured(97) + 2ms, {.kind = kHeardWithdrawal, .viewer = kAnn});
  add(kRelay0, captured(97) + 3ms, about(kHeard, kAnn, 89));
  add(kRelay0, captured(97) + 4ms, about(kSent, kAnn, 96));
  EXPECT_THAT(failing(), fails("references"));
}

TEST_F(Safety, WhatARelayHeardDiesWithIt) {
  edit(during(kRelay0, captured(599), kForever), [](Line& line) { line.log = kNextRelay0; });
  EXPECT_THAT(failing(), Contains("references"));
}

TEST_F(Safety, AWrongPictureFails) {
  edit(is(kDisplayed, kAnn, 98), [](Line& line) { ++line.event.checksum; });
  EXPECT_THAT(failing(), fails("checksums"));
}

TEST_F(Safety, APictureOfAnotherEncoderRunFails) {
  edit(is(kDisplayed, kAnn, 98), [](Line& line) { line.event.epoch = Epoch{2}; });
  EXPECT_THAT(failing(), fails("checksums"));
}

TEST_F(Safety, APictureWithNoChainFails) {
  erase(is(kConfirmed, kAnn, 98));
  EXPECT_THAT(failing(), fails("checksums"));
}

TEST_F(Safety, AWithdrawalBreaksTheChain) {
  add(kViewers, captured(599), {.kind = kWithdrew, .viewer = kAnn});
  EXPECT_THAT(failing(), fails("checksums"));
}

TEST_F(Safety, AFrameThatReadsTheWrongSlotFails) {
  edit(is(kMade, {}, 98), [](Line& line) { line.event.read_slot = 3; });
  EXPECT_THAT(failing(), fails("checksums"));
}

TEST_F(Safety, ADeclarationBeforeAMemberConfirmedFails) {
  edit(is(kConfirmed, kAnn, 97), [](Line& line) { line.at = captured(97) + 29ms; });
  EXPECT_THAT(failing(), fails("common"));
}

TEST_F(Safety, OnlyTheCitedViewCounts) {
  edit(is(kConfirmed, kAnn, 97), [](Line& line) { line.at = captured(97) + 29ms; });
  add(kRelay0, captured(97), {.kind = kDemoted, .viewer = kAnn, .session = kSession0, .view = 97});
  add(kRelay0, captured(97) + 26ms, {.kind = kPromoted, .viewer = kAnn, .session = kSession0, .view = 98});
  EXPECT_THAT(failing(), fails());
}

TEST_F(Safety, CitationsAreFollowedDownTheTree) {
  erase([](const Line& line) { return line.event.kind == kCited && line.event.session == kSession0; });
  for (std::uint32_t frame = 1; frame <= kFrames; frame += 8) {
    add(kRelay1, captured(frame) + 25ms, {.kind = kCited, .session = kSession0, .report = frame});
  }
  EXPECT_THAT(failing(), fails());
  edit(is(kConfirmed, kAnn, 97), [](Line& line) { line.at = captured(97) + 29ms; });
  EXPECT_THAT(failing(), fails("common"));
}

TEST_F(Safety, CitingAReportThatWasNeverSentFails) {
  add(kEncoder, captured(97) + 28ms, {.kind = kCited, .session = kSession1, .report = 105});
  EXPECT_THAT(failing(), fails("common"));
}

TEST_F(Safety, AnAnchorNeedsACommonReference) {
  make_anchor(105, 89, FrameKind::kAnchor);
  EXPECT_THAT(failing(), fails());
  EXPECT_EQ(judge().anchors, 1U);
  erase_declarations(89, 89);
  EXPECT_THAT(failing(), fails("common"));
}

TEST_F(Safety, AnAnchorCannotPassAsASpineFrame) {
  make_anchor(105, 89, FrameKind::kSpine);
  erase_declarations(89, 89);
  EXPECT_THAT(failing(), fails("common"));
}

TEST_F(Safety, EightReferencesAreTheMost) {
  edit(is(kMade, {}, 98), [](Line& line) { line.event.count = 8; });
  EXPECT_THAT(failing(), fails());
  edit(is(kMade, {}, 98), [](Line& line) { line.event.count = 9; });
  EXPECT_THAT(failing(), fails("common"));
}

TEST_F(Safety, TheCommonFrameStaysUnderFourSecondsOldUnlessAServerIsBlocked) {
  erase_declarations(105, 201);
  EXPECT_THAT(failing(), fails());
  erase_declarations(209, 209);
  EXPECT_THAT(failing(), fails("common"));
  fault(FaultKind::kPause, FaultTarget::kRelay, 1, 7s, 8s);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Safety, AServerThatIsLostForGoodExcusesAnOldCommonFrameOnlyForAWhile) {
  erase_declarations(105, 209);
  start.encoders = 2;
  fault(FaultKind::kKill, FaultTarget::kEncoder, 1, 3300ms, kForever);
  EXPECT_THAT(failing(), fails());
  faults[0].from = 3200ms;
  EXPECT_THAT(failing(), fails("common"));
}

TEST_F(Safety, AMemberMayTrailByTheLimitAndNoMore) {
  erase([](const Line& line) { return line.event.viewer == kAnn && raw(line.event.frame) > 140; });
  viewers[0].leaves = captured(141);
  add(kRelay0, captured(141), {.kind = kDemoted, .viewer = kAnn, .session = kSession0, .view = 141});
  declare_again(captured(141) + 1760ms);
  EXPECT_THAT(failing(), fails());
  declare_again(captured(141) + 1761ms);
  EXPECT_THAT(failing(), fails("membership"));
}

TEST_F(Safety, AMemberTrailsFromTheFrameMadeLastWhicheverRunItIsOf) {
  const auto rival = [](std::uint32_t capture) {
    Event key = about(kMade, {}, 1);
    key.frame = frame_id(Term{9}, capture);
    return key;
  };
  const auto confirm = [&](std::uint32_t capture, TrueTime at) {
    Event key = rival(capture);
    key.kind = kConfirmed;
    key.viewer = kAnn;
    add(kViewers, at, key);
  };
  start.encoders = 2;
  for (const std::uint32_t capture : {50, 51, 140, 141}) {
    add(kNextEncoder, captured(capture), {.kind = kCaptured, .epoch = kEpoch, .frame = rival(capture).frame});
    add(kNextEncoder, captured(capture) + 3ms, rival(capture));
  }
  confirm(50, captured(130));
  EXPECT_EQ(judge().violations(Rule::kTrailing), 0U) << "it is live in the first run";

  erase([](const Line& line) { return line.event.viewer == kAnn && raw(line.event.frame) - 141 < kFrames; });
  add(kRelay0, captured(141), {.kind = kDemoted, .viewer = kAnn, .session = kSession0, .view = 141});
  declare_again(captured(141) + 1760ms);
  EXPECT_EQ(judge().violations(Rule::kTrailing), 0U);
  declare_again(captured(141) + 1761ms);
  EXPECT_EQ(judge().violations(Rule::kTrailing), 1U);
  confirm(140, captured(141) + 1700ms);
  EXPECT_EQ(judge().violations(Rule::kTrailing), 1U) << "an old frame hides nothing, however late it comes";
}

TEST_F(Safety, ADeadRelaysViewersCountForTheLimitAndNoMore) {
  fail_over();
  make_join_key(225);
  send_join_key(kRelay1, 225);
  declare_again(6700ms);
  EXPECT_THAT(failing(), fails());
  declare_again(6770ms);
  EXPECT_THAT(failing(), fails("membership"));
}

TEST_F(Safety, AViewerDroppedWithItsRelayNeedsAKeyWhateverThatRelaySays) {
  fail_over();
  add(kRelay0, 4990ms, {.kind = kHandedOver, .viewer = kAnn});
  EXPECT_THAT(failing(), fails("membership"));
  EXPECT_EQ(judge().violations(Rule::kNoKey), 1U);
}

TEST_F(Safety, AViewerWhoseDemotionWasHeardBeforeTheKillIsNotDropped) {
  fail_over();
  add(kRelay0, 4950ms, {.kind = kDemoted, .viewer = kAnn, .session = kSession0, .view = 148});
  add(kRelay0, 4950ms, {.kind = kReportSent, .session = kSession0, .report = 148, .view = 148});
  EXPECT_EQ(judge().violations(Rule::kNoKey), 1U) << "the encoder still counted it";
  add(kEncoder, 4952ms, {.kind = kReportHeard, .session = kSession0, .report = 148});
  EXPECT_EQ(judge().violations(Rule::kNoKey), 0U);
}

TEST_F(Safety, ADrainIsNoFaultAndNeedsNoKey) {
  fail_over();
  faults.clear();
  EXPECT_EQ(judge().violations(Rule::kNoKey), 0U);
  is_described = false;
  EXPECT_EQ(judge().violations(Rule::kNoKey), 1U) << "with no notes, it may have been killed";
  add(kRelay0, 4990ms, {.kind = kHandedOver, .viewer = kAnn});
  EXPECT_EQ(judge().violations(Rule::kNoKey), 0U);
}

TEST_F(Safety, AKeyFromBeforeTheDropDoesNotCount) {
  fail_over();
  make_join_key(145);
  send_join_key(kRelay1, 145);
  EXPECT_EQ(judge().violations(Rule::kNoKey), 1U);
  make_join_key(153);
  send_join_key(kRelay1, 153);
  EXPECT_EQ(judge().violations(Rule::kNoKey), 0U);
}

TEST_F(Safety, AKeyCountsOnlyIfItWasSentWholeAfterTheDrop) {
  fail_over();
  make_join_key(145);
  send_join_key(kRelay1, 145);
  Event key = about(kConfirmed, kAnn, 145);
  key.frame_kind = FrameKind::kJoinKey;
  add(kViewers, 7s, key);
  EXPECT_EQ(judge().violations(Rule::kNoKey), 1U) << "it only confirmed an old one again";
  key.kind = kSent;
  key.bytes = 3 * kKeyBytes - 1;
  add(kRelay1, 6s, key);
  key.bytes = 1;
  add(kRelay1, 7100ms, key);
  EXPECT_EQ(judge().violations(Rule::kNoKey), 1U) << "it confirmed that before its last byte was sent";
  add(kRelay1, 6900ms, key);
  EXPECT_EQ(judge().violations(Rule::kNoKey), 0U);
}

TEST_F(Safety, OneThatOwesAKeyHasTheScenariosTimeFromTheFaultAndItsOwnBlocks) {
  fail_over(12s);
  EXPECT_EQ(judge().violations(Rule::kLeftOut), 1U);
  EXPECT_NEAR(judge().all.rejoin_ms.max.value_or(0), 7000, 20);
  start.rejoin = 7100ms;
  EXPECT_EQ(judge().violations(Rule::kLeftOut), 0U);
  start.rejoin = 6900ms;
  EXPECT_EQ(judge().violations(Rule::kLeftOut), 1U);
  fault(FaultKind::kOutage, FaultTarget::kViewer, 0, 10s, 10050ms);
  EXPECT_EQ(judge().violations(Rule::kLeftOut), 1U) << "a block does not start the time again";
  faults.back().until = 10200ms;
  EXPECT_EQ(judge().violations(Rule::kLeftOut), 0U);
}

TEST_F(Safety, SeatsAndHandshakesAreCountedToTheEndOfTheRun) {
  const std::uint64_t seats = judge().seats_taken;
  EXPECT_EQ(seats, 2U);
  for (const TrueTime at : {1s, 2s, 21s}) add(kViewers, at, {.kind = kOpened, .viewer = kAnn});
  move(150, 8s);
  EXPECT_EQ(judge().seats_taken, seats + 1);
  EXPECT_EQ(judge().handshakes, 2U);
}

TEST_F(Safety, AViewerThatAnotherRelayAlreadyCountsIsNotDropped) {
  fail_over();
  add(kRelay1, 4s, {.kind = kPromoted, .viewer = kAnn, .session = kSession1, .view = 121});
  add(kRelay1, 6s, {.kind = kDemoted, .viewer = kAnn, .session = kSession1, .view = 180});
  EXPECT_EQ(judge().violations(Rule::kNoKey), 0U);
}

TEST_F(Safety, AViewerThatMovesWithNoBreakInTheLeaseOfACutOffRelayIsNotDropped) {
  fault(FaultKind::kPartition, FaultTarget::kRelay, 0, 5s, 9s).peer_servers = {kRoot};
  viewers[1].covered = false;
  const auto needs_key = [&](TrueTime promoted, TrueTime demoted) {
    Script copy = *this;
    copy.move(160, promoted);
    copy.add(kRelay0, demoted, {.kind = kDemoted, .viewer = kAnn, .session = kSession0, .view = 160});
    return copy.judge().violations(Rule::kNoKey) != 0;
  };
  EXPECT_FALSE(needs_key(6s, 6499ms));
  EXPECT_TRUE(needs_key(6s, 6500ms));
  EXPECT_TRUE(needs_key(6s, 5999ms));
}

TEST_F(Safety, AViewerIsAMemberUntilItsRelayIsStopped) {
  end.at = 12s;
  erase([](const Line& line) { return line.log != kEncoder && line.at > captured(300) + 30ms; });
  erase(during(kEncoder, captured(301), kForever));
  fault(FaultKind::kKill, FaultTarget::kRelay, 0, captured(300) + 31ms, kForever);
  EXPECT_THAT(failing(), fails());
  faults[0].kind = FaultKind::kPause;
  EXPECT_THAT(failing(), fails());
}

TEST_F(Safety, ASessionMayOutliveAShortPartitionButNotALongOne) {
  fault(FaultKind::kPartition, FaultTarget::kRelay, 0, 5s, 6700ms).peer_servers = {kRoot};
  EXPECT_THAT(failing(), fails());
  faults[0].until = 7s;
  EXPECT_THAT(failing(), fails("membership"));
  faults[0].peer_servers = {RelayId{1}};
  EXPECT_THAT(failing(), fails());
}

TEST_F(Safety, ACoveredViewerIsAMemberAfterFiveSeconds) {
  edit(is(kPromoted, kAnn), [](Line& line) { line.at = captured(1) + 5030ms; });
  EXPECT_THAT(failing(), fails());
  edit(is(kPromoted, kAnn), [](Line& line) { line.at += 1ms; });
  EXPECT_THAT(failing(), fails("membership"));
  viewers[0].covered = false;
  EXPECT_THAT(failing(), fails());
}

TEST_F(Safety, MembersThatNoDeclarationCountsAreNoMembers) {
  stop_citing(kSession0, 4s, 5s);
  EXPECT_THAT(failing(), fails());
  stop_citing(kSession0, 10s, 10200ms);
  EXPECT_THAT(failing(), fails("membership"));
}

TEST_F(Safety, KeysStayTwoSecondsApartAcrossARestart) {
  end.at = 30s;
  const auto restart = [&](Duration after) {
    Script copy = *this;
    copy.make_join_key(593);
    copy.add(kNextEncoder, 21s, {.kind = kCaptured, .epoch = Epoch{2}, .frame = FrameId{1}});
    copy.add(kNextEncoder, captured(593) + 3ms + after,
             {.kind = kMade, .epoch = Epoch{2}, .frame = FrameId{1}, .frame_kind = FrameKind::kSharedKey});
    copy.add(
        kRelay1, 20s,
        {.kind = kKeyAccepted, .epoch = kEpoch, .frame = FrameId{593}, .frame_kind = FrameKind::kJoinKey});
    EXPECT_THAT(copy.failing(), Not(Contains("key_frames"))) << "no relay took the second key";
    copy.add(
        kRelay1, 22s,
        {.kind = kKeyAccepted, .epoch = Epoch{2}, .frame = FrameId{1}, .frame_kind = FrameKind::kSharedKey});
    return copy.failing();
  };
  EXPECT_THAT(restart(2000ms), Not(Contains("key_frames")));
  EXPECT_THAT(restart(2000ms - 1us), Contains("key_frames"));
}

TEST_F(Safety, AKeyThatAPauseHeldUpAlsoCountsAsMadeAtItsEnd) {
  const auto make_key = [&](std::uint64_t frame, TrueTime accepted) {
    make_join_key(frame);
    add(kRelay1, accepted,
        {.kind = kKeyAccepted, .epoch = kEpoch, .frame = FrameId{frame}, .frame_kind = FrameKind::kJoinKey});
  };
  make_key(289, captured(289) + 1s);
  make_key(385, captured(385) + 10ms);
  fault(FaultKind::kPause, FaultTarget::kEncoder, 0, captured(289) + 4ms, captured(385) + 3ms - 2s);
  EXPECT_EQ(judge().violations(Rule::kKeySpacing), 0U);
  faults[0].until += 1us;
  EXPECT_EQ(judge().violations(Rule::kKeySpacing), 1U);
  start.key_free = {{captured(289) + 1s, captured(289) + 2s}};
  EXPECT_EQ(judge().violations(Rule::kKeyFree), 1U);
  faults[0].from = captured(289) + 1s;
  EXPECT_EQ(judge().violations(Check::kKeyFrames), 0U) << "a relay had accepted it by then";
}

TEST_F(Safety, NoKeyIsMadeInAKeyFreeSpan) {
  join_late(3s, 97);
  start.key_free = {{1s, captured(97)}};
  EXPECT_THAT(failing(), fails());
  start.key_free = {{1s, captured(97) + 3ms}};
  EXPECT_THAT(failing(), fails("key_frames"));
}

TEST_F(Safety, SixtyMessagesUpwardInAnySecondAreTheMost) {
  for (int index = 0; index < 56; ++index) {
    add(kRelay1, 4900ms + index * 4ms, {.kind = kSentUpward, .bytes = 20});
  }
  EXPECT_THAT(failing(), fails());
  add(kRelay1, 5s, {.kind = kSentUpward, .bytes = 20});
  EXPECT_THAT(failing(), fails("merging"));
}

TEST_F(Safety, AReportOver256BytesFails) {
  edit(during(kRelay1, 5s, 5300ms), [](Line& line) { line.event.bytes = 257; });
  EXPECT_THAT(failing(), fails("merging"));
}

}  // namespace
}  // namespace holdfast
