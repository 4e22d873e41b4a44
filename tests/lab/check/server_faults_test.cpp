// Checks 11 and 12, and the figures that excuse nothing a server does.
#include <span>

#include "script.h"

namespace holdfast {
namespace {

using enum EventKind;
using enum FaultKind;
using testing::Contains;
using testing::Not;

constexpr FaultTarget kRelay = FaultTarget::kRelay;
constexpr FaultTarget kViewer = FaultTarget::kViewer;

// Frame 150 is displayed at 5,030 ms. Relay 0 pauses until 7 s, and Ann is refused then. J is 2,530 ms, so
// she must be back by 13,030 ms.
class Seats : public testing::Test, public Script {
 protected:
  Seats() {
    start.refusals_optional = true;
    viewers[0].retry = 2s;
    fault(kPause, kRelay, 0, 5100ms, 7s);
    turn_away(7s);
  }

  void return_at(TrueTime at) { freeze(150, at - 5030ms); }
  [[nodiscard]] bool holds() const { return judge().violations(Check::kSeats) == 0; }
};

TEST_F(Seats, ARefusalDoesNotCount) {
  return_at(13031ms);
  EXPECT_FALSE(holds());
  EXPECT_EQ(judge().violations(Check::kReturn), 0U);
  viewers[0].retry += 1ms;
  EXPECT_TRUE(holds());
}

TEST_F(Seats, OnlyCoveredViewersAreOwedOne) {
  return_at(15s);
  viewers[0].covered = false;
  EXPECT_TRUE(holds());
}

TEST_F(Seats, OneMustLastFiveSeconds) {
  return_at(13030ms);
  turn_away(18031ms);
  EXPECT_TRUE(holds());
  turn_away(18030ms);
  EXPECT_FALSE(holds());
}

TEST_F(Seats, AViewerThatWasAlreadyRefusedIsOwedNone) {
  return_at(15s);
  turn_away(5099ms);
  EXPECT_TRUE(holds());
}

TEST_F(Seats, ItsOwnBlocksAreLeftOut) {
  return_at(13530ms);
  fault(kOutage, kViewer, 0, 8s, 8500ms);
  EXPECT_TRUE(holds());
  faults[1].until -= 1ms;
  EXPECT_FALSE(holds());
  faults[1].kind = kSleep;
  EXPECT_FALSE(holds()) << "a severe one is left out like any other";
}

TEST_F(Seats, FaultsThatOverlapWithTheirWaitsAreOne) {
  end.at = 40s;
  return_at(19s);
  fault(kKill, kRelay, 1, 18030ms, 18100ms);
  EXPECT_TRUE(holds());
  faults[1].from += 1ms;
  EXPECT_FALSE(holds());
}

TEST_F(Seats, ABriefLaterFaultOnlyAddsItsOwnTimeToTheWait) {
  return_at(14330ms);
  fault(kPause, kRelay, 1, 10s, 11300ms);
  EXPECT_TRUE(holds());
  faults[1].until -= 1ms;
  EXPECT_EQ(judge().violations(Check::kSeats), 1U);
  faults[1] = {kPause, kRelay, 1, 7s, 8301ms};
  EXPECT_TRUE(holds()) << "this one is joined";
}

TEST_F(Seats, BriefFaultsInARowDoNotSwitchTheCheckOff) {
  end.at = 80s;
  return_at(79s);
  for (TrueTime at = 12s; at < 50s; at += 8s) {
    fault(kPause, kRelay, 1, at, at + 10ms);
  }
  EXPECT_FALSE(holds());
  for (FaultNote& brief : std::span(faults).subspan(1)) {
    brief.kind = kKill;
  }
  EXPECT_TRUE(holds());
  EXPECT_EQ(judge().judged[raw(Check::kSeats)], 0U);
}

TEST_F(Seats, ABriefFaultDuringALongOneWaitsForItsEnd) {
  faults[0].until = 12s;
  return_at(18030ms);
  fault(kPause, kRelay, 1, 5200ms, 5210ms);
  EXPECT_TRUE(holds());
}

TEST_F(Seats, AFaultOfOver30SecondsIsNotJudged) {
  end.at = 60s;
  faults[0].until = 35100ms;
  EXPECT_FALSE(holds());
  faults[0].until += 1ms;
  EXPECT_TRUE(holds());
}

TEST_F(Seats, ALossForGoodIsJudgedWhileTheOtherSeatsSuffice) {
  return_at(15s);
  faults[0].until = kForever;
  EXPECT_FALSE(holds());
  relays[1].max_viewers = 1;
  EXPECT_TRUE(holds());
}

TEST_F(Seats, ThoseJustDisplacedCountAmongWhoNeedOne) {
  end.at = 40s;
  return_at(25s);
  faults[0].until = 9s;
  fault(kKill, kRelay, 0, 8s, kForever);
  relays[1].max_viewers = 2;
  EXPECT_FALSE(holds());
  relays[1].max_viewers = 1;
  EXPECT_TRUE(holds());
}

TEST_F(Seats, AreJudgedUpToTheLossThatLeavesTooFew) {
  return_at(15s);
  relays[0].max_viewers = 1;
  fault(kKill, kRelay, 1, 13030ms, kForever);
  EXPECT_TRUE(holds());
  faults[1].from += 1ms;
  EXPECT_FALSE(holds());
}

TEST_F(Seats, AreJudgedAgainOnceEnoughHaveLeft) {
  end.at = 40s;
  relays[0].max_viewers = 1;
  fault(kKill, kRelay, 1, 1s, kForever);
  faults[0] = {kPause, kRelay, 0, 15100ms, 17s};
  edit(during(kViewers, 7s, 7s + 1us), [](Line& line) { line.at = 17s; });
  edit(during(kRelay1, 6995ms, 6996ms), [](Line& line) { line.at = 16995ms; });
  freeze(450, 25s);
  EXPECT_TRUE(holds());
  viewers[1].leaves = 15s;
  EXPECT_FALSE(holds());
}

TEST_F(Seats, NoSeatSufficesWithoutAnEncoder) {
  return_at(15s);
  fault(kKill, FaultTarget::kEncoder, 0, 6s, kForever);
  EXPECT_TRUE(holds());
  start.encoders = 2;
  EXPECT_FALSE(holds());
}

class Masked : public testing::Test, public Script {
 protected:
  Masked() { start.masked = true; }

  // Ann has frame 193 from its join key, and from the delta too if `had_delta`.
  void give_key(bool had_delta) {
    fault(kKill, kRelay, 0, 5s, 5001ms);
    make_join_key(193);
    send_join_key(kRelay0, 193);
    if (!had_delta) {
      erase(
          [](const Line& line) { return is(kConfirmed, kAnn, 193)(line) && !is_key(line.event.frame_kind); });
    }
  }
};

TEST_F(Masked, AServersFaultExcusesNoGap) {
  freeze(150, 501ms);
  fault(kKill, kRelay, 0, 5100ms, 5500ms);
  EXPECT_THAT(failing(), fails("masked"));
  fault(kOutage, kViewer, 0, 5100ms, 5101ms);
  EXPECT_THAT(failing(), fails());
  faults.pop_back();
  start.masked = false;
  EXPECT_THAT(failing(), fails());
}

TEST_F(Masked, ItsOwnSevereBlockLeavesTheGapToCheck6) {
  freeze(150, 2s);
  fault(kRebind, kViewer, 0, 5100ms, 5100ms);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Masked, AServersFaultDoesNotLengthenThatBound) {
  fault(kRebind, kViewer, 0, 5100ms, 5100ms);
  fault(kPause, kRelay, 0, 6s, 7s);
  Script in_time = *this;
  in_time.freeze(150, 4100ms);
  EXPECT_THAT(in_time.failing(), fails());
  freeze(150, 4101ms);
  EXPECT_THAT(failing(), fails("masked"));
}

TEST_F(Masked, AServersFaultExcusesNoLowFrameRate) {
  erase(
      [](const Line& line) { return is(kDisplayed, kAnn, 60, 540)(line) && raw(line.event.frame) % 2 == 0; });
  fault(kDegrade, kRelay, 0, 2s, 18s);
  EXPECT_THAT(failing(), fails("masked"));
}

TEST_F(Masked, AKeyInTheBackgroundIsAllowed) {
  give_key(true);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Masked, NoPictureGoesOnFromAKeyWithoutABlockOfItsOwn) {
  give_key(false);
  EXPECT_THAT(failing(), fails("masked"));
  fault(kSleep, kViewer, 0, 6s, 6100ms);
  EXPECT_THAT(failing(), fails("masked")) << "its pictures were back before the key was sent";
  faults.back().until = 6440ms;
  EXPECT_THAT(failing(), fails());
}

TEST_F(Masked, AKeyThatWasOnItsWayAtItsReturnIsExcused) {
  give_key(false);
  fault(kSleep, kViewer, 0, 6s, 6100ms);
  edit([](const Line& line) { return is(kSent, kAnn, 193)(line) && is_key(line.event.frame_kind); },
       [](Line& line) { line.at = 6090ms; });
  EXPECT_EQ(judge().violations(Rule::kFromKey), 0U);
}

TEST_F(Masked, NoSharedKeyFollowsTheFirst) {
  add(kEncoder, captured(600), {.kind = kCaptured, .epoch = kEpoch, .frame = FrameId{600}});
  add(kEncoder, captured(600),
      {.kind = kMade, .epoch = kEpoch, .frame = FrameId{600}, .frame_kind = FrameKind::kSharedKey});
  EXPECT_THAT(failing(), Contains("masked"));
  start.masked = false;
  EXPECT_THAT(failing(), Not(Contains("masked")));
}

class RawFigures : public testing::Test, public Script {};

TEST_F(RawFigures, LeaveOutOnlyTheGapsThatItsOwnBlocksTouch) {
  freeze(150, 900ms);
  freeze(300, 1200ms);
  fault(kPause, kRelay, 0, 5100ms, 5900ms);
  fault(kBreak, kViewer, 0, 10500ms, 10501ms);
  const Report report = judge();
  EXPECT_EQ(report.all.raw_gap_ms.max, 900);
  EXPECT_EQ(report.all.age_ms.max, 930);
  EXPECT_EQ(report.all.share_raw_over_250ms, 0.5);
  EXPECT_EQ(report.links.at("wired").share_raw_over_250ms, 0);
  EXPECT_EQ(report.all.worst_raw_gaps.at(0).at_s, 5.03);
  EXPECT_THAT(report.all.worst_raw_gaps.at(0).who, testing::StartsWith("viewer 0 (far) at relay 0"));
}

TEST_F(RawFigures, AgeIsWeightedByTime) {
  freeze(150, 2s);
  const Report report = judge();
  // 1% of Ann's 19,937 ms are the last 199 ms of that gap, at whose end the picture is 2,030 ms old.
  EXPECT_NEAR(*report.links.at("far").age_ms.p99, 1831 + 2, 2.5);
  EXPECT_NEAR(*report.links.at("wired").age_ms.p50, 30 + 33.333 / 2, 0.1);
}

TEST_F(RawFigures, ALateFrameThatSplitsAGapBarelyLowersTheAge) {
  freeze(150, 2s);
  add(kViewers, 6030ms, about(kDisplayed, kAnn, 151));
  const Figures far = judge().links.at("far");
  EXPECT_EQ(far.raw_gap_ms.max, 1000);
  EXPECT_NEAR(*far.age_ms.max, 2030 - 33.333, 0.01);
}

TEST_F(RawFigures, AFailoverThatItsOwnBlockTouchesIsNoSample) {
  freeze(150, 700ms);
  fault(kKill, kRelay, 0, 5100ms, 5700ms);
  EXPECT_EQ(judge().links.at("far").failover_ms.max, 700);
  fault(kStall, kViewer, 0, 5200ms, 5201ms);
  EXPECT_EQ(judge().links.at("far").failover_ms.samples, 0U);
}

TEST_F(RawFigures, CountHitchesAndUnevenTime) {
  freeze(150, 150ms);
  EXPECT_EQ(judge().all.share_raw_over_150ms, 0);
  freeze(300, 151ms);
  freeze(450, 2s);
  fault(kOutage, kViewer, 0, 15100ms, 17s);
  const Report report = judge();
  EXPECT_EQ(report.all.share_raw_over_150ms, 0.5);
  EXPECT_NEAR(*report.links.at("far").uneven_share, 301 / (19'937.0 - 2000), 1e-5);
  EXPECT_EQ(report.links.at("wired").uneven_share, 0);
}

TEST_F(RawFigures, AGapOfOneAndAHalfCapturesIsStillEven) {
  edit(is(kDisplayed, kAnn, 151), [](Line& line) { line.at = 5080ms; });
  EXPECT_EQ(judge().all.uneven_share, 0);
  edit(is(kDisplayed, kAnn, 151), [](Line& line) { line.at += 2us; });
  EXPECT_GT(judge().all.uneven_share, 0);
}

}  // namespace
}  // namespace holdfast
