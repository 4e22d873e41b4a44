#include "script.h"

namespace holdfast {
namespace {

using enum EventKind;
using enum FaultKind;

// Frame 150 is displayed at 5,030 ms.
class Timing : public testing::Test, public Script {
 protected:
  void block_ann(FaultKind kind, TrueTime from, TrueTime until) {
    fault(kind, FaultTarget::kViewer, 0, from, until);
  }

  // Ann shows frames `first` to `last` late by `delay`, and none of those that the wait overtakes.
  void lag(std::uint64_t first, std::uint64_t last, Duration delay) {
    const TrueTime ends = captured(last) + delay;
    std::erase_if(lines, [&](const Line& line) {
      return is(kDisplayed, kAnn, last + 1, kFrames)(line) && line.at <= ends;
    });
    edit(is(kDisplayed, kAnn, first, last),
         [&](Line& line) { line.at = captured(raw(line.event.frame)) + delay; });
  }

  void refuse(TrueTime at) {
    start.refusals_required = true;
    turn_away(at);
  }
};

TEST_F(Timing, AGapOf500msPasses) {
  freeze(150, 500ms);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, ALongerGapFailsOnlyForACoveredViewer) {
  freeze(150, 500ms + 1us);
  EXPECT_THAT(failing(), fails("recovery"));
  viewers[0].covered = false;
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, AGapStillOpenAtTheEndCounts) {
  freeze(570, 5s);
  EXPECT_THAT(failing(), fails("recovery"));
  viewers[0].leaves = captured(570) + 530ms;
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, AnOldPictureDoesNotCloseAGap) {
  freeze(150, 600ms);
  add(kViewers, 5300ms, about(kDisplayed, kAnn, 150));
  EXPECT_THAT(failing(), fails("recovery"));
}

TEST_F(Timing, BlockedTimeIsLeftOut) {
  freeze(150, 1800ms);
  block_ann(kOutage, 5100ms, 6400ms);
  EXPECT_THAT(failing(), fails());
  faults[0].until -= 1ms;
  EXPECT_THAT(failing(), fails("recovery"));
}

TEST_F(Timing, SomeEventsNeverBlock) {
  freeze(150, 600ms);
  for (const FaultKind kind : {kClock, kReplay, kGroupRate}) {
    block_ann(kind, 5s, 6s);
  }
  fault(kClock, FaultTarget::kEncoder, 0, 5s, 6s);
  fault(kPause, FaultTarget::kRelay, 1, 5s, 6s);
  fault(kPartition, FaultTarget::kRelay, 0, 5s, 6s).peer_viewers = {1};
  EXPECT_THAT(failing(), fails("recovery"));
}

TEST_F(Timing, AFaultAnywhereOnThePathBlocks) {
  freeze(150, 600ms);
  edit(during(kRelay0, 0s, 1us), [](Line& line) { line.event.relay = RelayId{1}; });
  const std::vector<FaultNote> each{
      {.kind = kPause, .target = FaultTarget::kEncoder},
      {.kind = kDegrade, .target = FaultTarget::kRelay, .id = 0},
      {.kind = kPause, .target = FaultTarget::kRelay, .id = 1},
      {.kind = kPartition, .target = FaultTarget::kRelay, .id = 1, .peer_servers = {RelayId{0}}},
      {.kind = kPartition, .target = FaultTarget::kEncoder, .peer_servers = {RelayId{1}}},
      {.kind = kPartition, .target = FaultTarget::kRelay, .id = 0, .peer_all_viewers = true}};
  for (const FaultNote& one : each) {
    faults = {one};
    faults[0].from = 5100ms;
    faults[0].until = 5200ms;
    EXPECT_THAT(failing(), fails());
  }
}

TEST_F(Timing, BlocksOver1300msInAllMoveAGapToCheck6) {
  freeze(150, 3s);
  block_ann(kOutage, 5100ms, 5800ms);
  block_ann(kBreak, 6s, 6600ms);
  EXPECT_THAT(failing(), fails("recovery"));
  faults[1].until += 1ms;
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, TheReturnBoundRunsFromTheEndOfTheBlock) {
  freeze(150, 6s);
  block_ann(kStall, 5100ms, 7000ms);  // J is 2,530 ms with no key
  EXPECT_THAT(failing(), fails());
  faults[0].until -= 1ms;
  EXPECT_THAT(failing(), fails("return"));
  refuse(11s);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, TheReturnBoundRunsFromTheStartOfAnEndlessBlock) {
  freeze(150, 4100ms);
  fault(kDegrade, FaultTarget::kRelay, 0, 5100ms, kForever);
  EXPECT_THAT(failing(), fails());
  faults[0].from -= 1ms;
  EXPECT_THAT(failing(), fails("return"));
}

TEST_F(Timing, PicturesAlreadyOnTheirWayDoNotPutOffTheStartOfAnEndlessBlock) {
  freeze(150, 4010ms);
  fault(kDegrade, FaultTarget::kRelay, 0, 5010ms, kForever);
  EXPECT_THAT(failing(), fails());
  faults[0].from -= 1ms;
  EXPECT_THAT(failing(), fails("return"));
}

TEST_F(Timing, ABlockOnALaterRequestDoesNotExcuseALateRefusal) {
  viewers[0].home = RelayId{1};
  fault(kPause, FaultTarget::kEncoder, 0, 5100ms, 6500ms);
  fault(kDegrade, FaultTarget::kRelay, 1, 1s, kForever);
  refuse(6500ms + 2530ms + 1500ms);
  add(kViewers, 15s, {.kind = kAsked, .viewer = kAnn});
  freeze(150, 10100ms);
  EXPECT_THAT(failing(), fails("seats"));
  faults[0].until -= 1ms;
  EXPECT_THAT(failing(), fails("return", "seats"));
}

TEST_F(Timing, ALostRelayStopsExcusingGapsOnceAnotherGivesAPicture) {
  move(160, captured(160) + 21ms);
  erase([](const Line& line) { return line.event.kind == kParted; });
  fault(kDegrade, FaultTarget::kRelay, 0, 5s, kForever);
  freeze(170, 500ms);
  EXPECT_THAT(failing(), testing::Not(testing::Contains("recovery")));
  freeze(200, 500ms + 1us);
  EXPECT_THAT(failing(), testing::Contains("recovery"));
}

TEST_F(Timing, CatchingUpIsJudgedWhileTheLostRelayStaysLost) {
  move(160, captured(160) + 21ms);
  erase([](const Line& line) { return line.event.kind == kParted; });
  fault(kDegrade, FaultTarget::kRelay, 0, 5s, kForever);
  lag(160, 279, 1100ms);
  EXPECT_THAT(failing(), testing::Not(testing::Contains("no_hiding")));
  lag(160, 281, 1100ms);
  EXPECT_THAT(failing(), testing::Contains("no_hiding"));
}

TEST_F(Timing, AClockErrorDoesNotEndTheCatchingUpAtItsFirstPicture) {
  lag(151, 180, 2s);
  block_ann(kStall, 5040ms, captured(151) + 2s - 1ms);
  EXPECT_EQ(judge().violations(Rule::kDelay), 0U);
  EXPECT_EQ(judge(3ms).violations(Rule::kDelay), 0U);
  lag(400, 430, 1100ms);
  EXPECT_EQ(judge(3ms).violations(Rule::kDelay), 1U);
}

TEST_F(Timing, AHardBlockExcusesOnlyTheGapThatItTouches) {
  freeze(150, 2s);
  block_ann(kRebind, 5030ms, 5030ms);
  EXPECT_THAT(failing(), fails());
  faults[0].from = faults[0].until = 5029ms;
  EXPECT_THAT(failing(), fails("recovery"));
  faults[0] = {kKill, FaultTarget::kEncoder, 0, 5010ms, 5029ms};
  EXPECT_THAT(failing(), fails("recovery"));
}

TEST_F(Timing, ABlockIsAsLongAsItActsOnThisViewer) {
  edit(during(kRelay0, 0s, 1us), [](Line& line) { line.event.relay = RelayId{1}; });
  freeze(150, 3s);
  fault(kPause, FaultTarget::kRelay, 1, 5100ms, 8100ms);
  add(kRelay0, 0s, {.kind = kFedBy, .relay = RelayId{1}, .count = 1});
  add(kRelay0, 6401ms, {.kind = kFedBy, .relay = kRoot, .count = 1});
  EXPECT_EQ(judge().violations(Rule::kGap), 0U);
  lines.back().at -= 1ms;
  EXPECT_EQ(judge().violations(Rule::kGap), 1U);
}

TEST_F(Timing, AJoinerWhoseFirstPictureIsOlderThanAKillMustCatchUp) {
  join_late(3s, 97);
  fault(kKill, FaultTarget::kEncoder, 0, captured(97) + 5ms, 4s);
  erase(is(kDisplayed, kAnn, 98, kFrames));
  edit(is(kDisplayed, kAnn), [](Line& line) { line.at = 5s; });
  EXPECT_EQ(judge().violations(Rule::kCatchUp), 1U);
}

TEST_F(Timing, ARefusalAnswersABlockForGood) {
  fault(kPause, FaultTarget::kEncoder, 0, 5100ms, 6500ms);
  refuse(7s);
  add(kViewers, 15s, {.kind = kAsked, .viewer = kAnn});
  erase(is(kDisplayed, kAnn, 152, 454));
  edit(is(kDisplayed, kAnn, 151), [](Line& line) { line.at = 15100ms; });
  EXPECT_THAT(failing(), fails("seats"));
}

TEST_F(Timing, AKeyOfItsOwnNeedsASevereBlock) {
  make_join_key(193);
  send_join_key(kRelay0, 193);
  block_ann(kOutage, 5s, 6s);
  const Report report = judge();
  EXPECT_EQ(report.violations(Check::kRecovery), 2U) << "it is sent one, and causes one";
  EXPECT_EQ(report.key_bytes_to_members, 3 * kKeyBytes);
  faults[0].kind = kSleep;
  EXPECT_EQ(judge().violations(Rule::kKeySent), 1U) << "its pictures were back by then";
  faults[0].until = 6440ms;
  EXPECT_THAT(failing(), fails());
  faults[0].from = faults[0].until = 1s;
  EXPECT_THAT(failing(), fails("recovery"));
}

// The join key of frame 289 is sent at 9,642 ms.
TEST_F(Timing, ASevereBlockEarnsAKeyOnlyUntilThePictureIsBack) {
  make_join_key(289);
  send_join_key(kRelay0, 289);
  block_ann(kSleep, 5s, 7s);
  Script early = *this;
  early.freeze(150, 4600ms);
  EXPECT_EQ(early.judge().violations(Rule::kKeySent), 1U);
  freeze(150, 4634ms);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, AnUncoveredViewerExplainsAKeyOnlyWhileItNeedsOne) {
  viewers[0].covered = false;
  make_join_key(193);
  EXPECT_EQ(judge().violations(Rule::kKeyCaused), 1U);
  freeze(150, 501ms);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, AJoinMayTakeJ) {
  const Duration bound = 2500ms + 30ms + 300ms;
  join_late(captured(97) + 30ms - bound, 97);
  EXPECT_THAT(failing(), fails());
  EXPECT_EQ(judge().links.at("far").join_ms.max, 2830);
  lives[0].born -= 1ms;
  EXPECT_THAT(failing(), fails("join"));
  block_ann(kOutage, 1s, 1001ms);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, ASevereBlockAddsOnlyItsOwnTimeToAJoin) {
  const TrueTime asked = captured(193) + 30ms - 2830ms - 1400ms;
  join_late(asked, 193);
  const std::vector<FaultNote> each{{.kind = kPause, .target = FaultTarget::kEncoder},
                                    {.kind = kKill, .target = FaultTarget::kEncoder},
                                    {.kind = kKill, .target = FaultTarget::kRelay},
                                    {.kind = kSleep, .target = FaultTarget::kViewer}};
  for (const FaultNote& one : each) {
    faults = {one};
    faults[0].from = asked + 1s;
    faults[0].until = asked + 2400ms;
    EXPECT_THAT(failing(), testing::Not(testing::Contains("join")));
    faults[0].until -= 1ms;
    EXPECT_THAT(failing(), testing::Contains("join"));
  }
}

TEST_F(Timing, AnEndlessBlockLeavesAJoinTheBoundOfCheck6) {
  join_late(1s, 193);
  fault(kDegrade, FaultTarget::kRelay, 0, captured(193) + 30ms - 2830ms - 1500ms, kForever);
  EXPECT_THAT(failing(), fails());
  faults[0].from -= 1ms;
  EXPECT_THAT(failing(), fails("join"));
}

TEST_F(Timing, ALostHomeBlocksAJoinOnlyUntilAnotherRelayAnswers) {
  join_late(3s, 193);
  viewers[0].home = RelayId{1};
  fault(kDegrade, FaultTarget::kRelay, 1, 1s, kForever);
  for (const EventKind answer : {kRedirected, kTurnedAway}) {
    add(kRelay0, captured(193) + 30ms - 2830ms, {.kind = answer, .viewer = kAnn});
    EXPECT_THAT(failing(), fails());
    lines.back().at -= 1ms;
    EXPECT_THAT(failing(), fails("join"));
    lines.pop_back();
  }
}

TEST_F(Timing, ALostRelayDoesNotBlockARequestAfterARefusal) {
  viewers[0].home = RelayId{1};
  fault(kDegrade, FaultTarget::kRelay, 0, 5100ms, kForever);
  freeze(150, 10s);
  add(kViewers, 6s, {.kind = kParted, .viewer = kAnn});
  refuse(6s);
  add(kViewers, captured(150) + 30ms + 10s - 2530ms, {.kind = kAsked, .viewer = kAnn});
  EXPECT_THAT(failing(), fails("seats"));
  lines.back().at -= 1ms;
  EXPECT_THAT(failing(), fails("join", "seats"));
}

TEST_F(Timing, ASharedLinkLengthensJ) {
  join_late(200ms, 97);
  EXPECT_THAT(failing(), fails("join"));
  fault(kGroupRate, FaultTarget::kViewer, 0, 0s, 10s).mbps = 5;
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, ARefusalEndsAWaitAndAskingAgainStartsOne) {
  join_late(0s, 193);
  refuse(1s);
  add(kViewers, 4s, {.kind = kAsked, .viewer = kAnn});
  EXPECT_THAT(failing(), fails());
  add(kViewers, 2s, {.kind = kAsked, .viewer = kAnn});
  EXPECT_THAT(failing(), fails("join"));
}

TEST_F(Timing, ASeatThatComesAfterARefusalEarnsAKey) {
  join_late(0s, 193);
  refuse(1s);
  EXPECT_THAT(failing(), fails());
  erase(is(kWelcomed, kAnn));
  EXPECT_THAT(failing(), fails("recovery"));
}

TEST_F(Timing, RefusalsFollowTheScenario) {
  start.refusals_required = true;
  EXPECT_THAT(failing(), fails("join"));
  join_late(2s, 97);
  refuse(2100ms);
  add(kViewers, 3s, {.kind = kAsked, .viewer = kAnn});
  EXPECT_THAT(failing(), fails());
  start.refusals_required = false;
  EXPECT_THAT(failing(), fails("join"));
  start.refusals_optional = true;
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, AViewerThatNeverStartedFails) {
  viewers.push_back({.number = 2, .link = "far", .covered = true, .joins = 1s});
  EXPECT_THAT(failing(), fails("return", "join"));
}

TEST_F(Timing, OnlyViewersWithAPictureAreBeingServed) {
  join_late(2s, 97);
  start.min_admitted = {{3s, 1}, {4s, 2}};
  EXPECT_THAT(failing(), fails());
  start.min_admitted = {{3s, 2}};
  EXPECT_THAT(failing(), fails("join"));
}

TEST_F(Timing, NoRelaySeatsMoreThanItsLimit) {
  relays[0].max_viewers = 1;
  EXPECT_THAT(failing(), fails("join"));
}

TEST_F(Timing, AFullRelayMayNotTakeASeatBack) {
  add(kRelay0, captured(599) + 31ms, {.kind = kReleased, .viewer = kAnn});
  EXPECT_THAT(failing(), fails("join"));
  add(kViewers, captured(599) + 30ms, {.kind = kParted, .viewer = kAnn});
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, NoRelayMayTakeASeatToAdmitAnotherWhateverItsLimit) {
  relays[0].max_viewers = 100;
  add(kRelay0, captured(599) + 30ms, {.kind = kHandedOver, .viewer = kAnn});
  add(kRelay0, captured(599) + 31ms, {.kind = kReleased, .viewer = kAnn});
  EXPECT_THAT(failing(), fails());
  add(kRelay0, captured(599) + 32ms, {.kind = kAdmitted, .viewer = ViewerId{0xc0}});
  EXPECT_EQ(judge().violations(Rule::kEvicted), 1U);
}

TEST_F(Timing, ASlowRelayBlocksOnlyBelowAHalfAndExcusesNoEviction) {
  fault(FaultKind::kSlow, FaultTarget::kRelay, 0, 5100ms, 8s);
  freeze(150, 3s);
  faults.back().share = 0.5;
  EXPECT_EQ(judge().violations(Rule::kGap), 1U);
  faults.back().share = 0.49;
  EXPECT_EQ(judge().violations(Rule::kGap), 0U);
  turn_away(7s);
  EXPECT_EQ(judge().violations(Rule::kEvicted), 1U);
  fault(FaultKind::kOutage, FaultTarget::kViewer, 0, 6s, 6100ms);
  EXPECT_EQ(judge().violations(Rule::kEvicted), 1U) << "nor with a brief block";
  faults.front().kind = FaultKind::kPause;
  EXPECT_EQ(judge().violations(Rule::kEvicted), 0U);
}

TEST_F(Timing, ReleasingTheSeatOfAnEarlierLifeIsNoEviction) {
  const ViewerId earlier{0xa1};
  lives.push_back({.number = 0, .viewer = earlier, .born = -1s});
  relays[0].max_viewers = 3;
  add(kRelay0, 1ms, {.kind = kAdmitted, .viewer = earlier});
  add(kRelay0, 10s, {.kind = kReleased, .viewer = earlier});
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, RefusingAnUnblockedWatcherIsAnEviction) {
  refuse(10s);
  EXPECT_THAT(failing(), fails("join"));
}

TEST_F(Timing, CatchingUpMayTakeFourSeconds) {
  lag(1, 120, 1100ms);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, ABlockBeforeTheFirstPictureDoesNotShortenCatchingUp) {
  lag(1, 120, 1100ms);
  block_ann(kRebind, 500ms, 500ms);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, CatchingUpForLongerFails) {
  lag(1, 121, 1100ms);
  EXPECT_THAT(failing(), fails("no_hiding"));
}

TEST_F(Timing, PicturesThatABlockHeldUpArePartOfCatchingUp) {
  lag(1, kFrames, 1000ms - 1us);
  edit(is(kDisplayed, kAnn, 301, 310), [](Line& line) { line.at += 1ms; });
  EXPECT_THAT(failing(), fails("no_hiding"));
  block_ann(kOutage, captured(311), captured(301) + 1000ms);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, CatchingUpStartsWithThePictureThatFollowsABlock) {
  lag(1, kFrames, 1000ms - 1us);
  block_ann(kOutage, captured(330) - 10ms, captured(330) - 9ms);  // frame 300 follows it
  edit(is(kDisplayed, kAnn, 410, 419), [](Line& line) { line.at += 1ms; });
  EXPECT_THAT(failing(), fails());
  edit(is(kDisplayed, kAnn, 421, 430), [](Line& line) { line.at += 1ms; });
  EXPECT_THAT(failing(), fails("no_hiding"));
}

TEST_F(Timing, OneSecondOfWatchingHasAFrameRate) {
  erase([](const Line& line) { return is(kDisplayed, kAnn)(line) && raw(line.event.frame) % 2 == 0; });
  viewers[0].leaves = captured(1) + 1030ms;
  EXPECT_EQ(judge().violations(Rule::kFrameRate), 1U);
}

TEST_F(Timing, ADelayOfOneSecondPassesCheck8ButIsNotFresh) {
  lag(1, kFrames, 1000ms);
  EXPECT_THAT(failing(), fails("return"));
  lag(1, kFrames, 1000ms - 1us);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Timing, OverOneFrameInAHundredLateFails) {
  lag(1, kFrames, 1000ms - 1us);
  edit(is(kDisplayed, kAnn, 301, 305), [](Line& line) { line.at += 1ms; });
  EXPECT_THAT(failing(), fails());
  edit(is(kDisplayed, kAnn, 306), [](Line& line) { line.at += 1ms; });
  EXPECT_THAT(failing(), fails("no_hiding"));
}

TEST_F(Timing, TwentyFramesASecondAreEnoughExceptForAWitness) {
  erase([](const Line& line) { return is(kDisplayed, kAnn)(line) && raw(line.event.frame) % 4 == 0; });
  EXPECT_THAT(failing(), fails());
  viewers[0].witness = true;
  EXPECT_THAT(failing(), fails("no_hiding"));
  viewers[0].witness = false;
  erase([](const Line& line) { return is(kDisplayed, kAnn)(line) && raw(line.event.frame) % 8 == 2; });
  EXPECT_THAT(failing(), fails("no_hiding"));
}

TEST_F(Timing, SixtyCapturesBackIsTooFarUnlessSomeoneWasBlocked) {
  const auto predict_from_1 = [&](std::uint64_t frame) {
    edit([&](const Line& line) { return raw(line.event.frame) == frame; },
         [](Line& line) {
           line.event.reference = FrameId{1};
           line.event.read_slot = 7;
         });
  };
  predict_from_1(60);
  EXPECT_THAT(failing(), fails());
  predict_from_1(61);
  EXPECT_EQ(judge().violations(Check::kNoHiding), 2U);
  block_ann(kBreak, 1s, 1010ms);
  EXPECT_EQ(judge().violations(Check::kNoHiding), 1U);
  fault(kPause, FaultTarget::kEncoder, 0, 1s, 1010ms);
  EXPECT_THAT(failing(), fails());
}

}  // namespace
}  // namespace holdfast
