// The rules of check 6 that hold whatever blocks a viewer: nobody is stuck, and a calm fleet settles.
#include "script.h"

namespace holdfast {
namespace {

using enum EventKind;
using enum FaultKind;

constexpr FaultTarget kRelay = FaultTarget::kRelay;

// Frame 150 is displayed at 5,030 ms, and frame 360 at 12,030 ms.
class Liveness : public testing::Test, public Script {
 protected:
  Liveness() {
    start.refusals_optional = true;
    viewers[1].covered = false;
  }

  [[nodiscard]] bool breaks(Rule rule) const { return judge().violations(rule) != 0; }

  void lead(Log encoder, TrueTime at, std::uint32_t term) {
    add(encoder, at, {.kind = kLed, .epoch = kEpoch, .frame = frame_id(Term{term}, 0)});
  }
};

TEST_F(Liveness, TenSecondsWithNoPictureAreStuck) {
  Script shorter = *this;
  shorter.freeze(150, 10s);
  EXPECT_EQ(shorter.judge().violations(Rule::kStuck), 0U);
  freeze(150, 10s + 1us);
  EXPECT_TRUE(breaks(Rule::kStuck));
  viewers[0].covered = false;
  EXPECT_FALSE(breaks(Rule::kStuck));
}

TEST_F(Liveness, OldPicturesDoNotCount) {
  edit(is(kDisplayed, kAnn, 150, kFrames), [](Line& line) { line.at += 970ms; });
  EXPECT_TRUE(breaks(Rule::kStuck));
  edit(is(kDisplayed, kAnn, 300), [](Line& line) { line.at -= 1us; });
  EXPECT_FALSE(breaks(Rule::kStuck));
}

TEST_F(Liveness, ARefusalCountsUntilTheViewerAsksAgain) {
  freeze(150, 20s);
  turn_away(6s);
  EXPECT_FALSE(breaks(Rule::kStuck));
  add(kViewers, 9s, {.kind = kAsked, .viewer = kAnn});
  EXPECT_TRUE(breaks(Rule::kStuck));
}

TEST_F(Liveness, ItsOwnBlockStartsTheTenSecondsAgain) {
  freeze(150, 20s);
  fault(kRebind, FaultTarget::kViewer, 0, 10s, 10s);
  EXPECT_FALSE(breaks(Rule::kStuck));
  faults[0].from = faults[0].until = 9999ms;
  EXPECT_TRUE(breaks(Rule::kStuck));
}

TEST_F(Liveness, AnyRouteCountsThoughTheViewerIsBlockedOnItsOwn) {
  freeze(150, 20s);
  fault(kDegrade, kRelay, 0, 5s, kForever);
  EXPECT_TRUE(breaks(Rule::kStuck));
  fault(kPause, kRelay, 1, 9990ms, 10s);
  EXPECT_TRUE(breaks(Rule::kStuck));
  faults[1].until += 1us;
  EXPECT_FALSE(breaks(Rule::kStuck));
}

TEST_F(Liveness, TwoRoutesInTurnAreNotOneThroughout) {
  freeze(150, 20s);
  fault(kPause, kRelay, 0, 11s, 12s);
  fault(kPause, kRelay, 1, 13s, 14s);
  EXPECT_FALSE(breaks(Rule::kStuck));
}

TEST_F(Liveness, APartitionTouchesOnlyThePairsThatItCuts) {
  freeze(150, 20s);
  fault(kPartition, FaultTarget::kEncoder, 0, 5s, kForever).peer_servers = {RelayId{0}};
  fault(kPartition, kRelay, 1, 5s, kForever).peer_viewers = {0};
  EXPECT_TRUE(breaks(Rule::kStuck)) << "through relay 0 and then relay 1";
  faults[1].peer_servers = {RelayId{0}};
  EXPECT_FALSE(breaks(Rule::kStuck));
}

TEST_F(Liveness, AStandbyIsARunningEncoder) {
  freeze(150, 20s);
  fault(kKill, FaultTarget::kEncoder, 0, 5s, kForever);
  EXPECT_FALSE(breaks(Rule::kStuck));
  start.encoders = 2;
  EXPECT_TRUE(breaks(Rule::kStuck));
}

TEST_F(Liveness, ACalmFleetShowsAFreshPictureEveryTwoSeconds) {
  fault(kDegrade, kRelay, 0, 2s, kForever);
  freeze(450, 2s);
  EXPECT_FALSE(breaks(Rule::kUnsettled));
  freeze(360, 2s + 2us);
  EXPECT_TRUE(breaks(Rule::kUnsettled));
  faults[0].from = 2031ms;
  EXPECT_FALSE(breaks(Rule::kUnsettled));
  faults[0].from = 2s;
  faults.push_back({kDegrade, kRelay, 1, 2s, kForever});
  EXPECT_FALSE(breaks(Rule::kUnsettled)) << "it has no route";
  faults[1] = {kBreak, FaultTarget::kViewer, 0, 2s, 2031ms};
  EXPECT_FALSE(breaks(Rule::kUnsettled)) << "its own block is too recent";
}

TEST_F(Liveness, ARequestHasTenSecondsToSettle) {
  join_late(2031ms, 97);
  freeze(360, 2s + 2us);
  EXPECT_FALSE(breaks(Rule::kUnsettled));
  lives[0].born = 2s;
  EXPECT_TRUE(breaks(Rule::kUnsettled));
}

TEST_F(Liveness, EncodersStartToLeadAtMostOnceWhileItIsCalm) {
  lead(kNextEncoder, 9999ms, 1);
  lead(kEncoder, 12s, 2);
  EXPECT_FALSE(breaks(Rule::kLeaders));
  lead(kNextEncoder, 15s, 3);
  EXPECT_TRUE(breaks(Rule::kLeaders));
  fault(kDegrade, kRelay, 1, 2s, kForever);
  EXPECT_TRUE(breaks(Rule::kLeaders)) << "a fault that stays in force is calm too";
  faults[0].until = 2001ms;
  EXPECT_FALSE(breaks(Rule::kLeaders));
}

TEST_F(Liveness, ARunCountsAsALeadThoughNoneWasRecorded) {
  lead(kEncoder, 12s, 2);
  const FrameId frame = frame_id(Term{3}, 450);
  add(kNextEncoder, 15s, {.kind = kCaptured, .epoch = kEpoch, .frame = frame});
  add(kNextEncoder, 15s,
      {.kind = kMade, .epoch = kEpoch, .frame = frame, .frame_kind = FrameKind::kSharedKey});
  EXPECT_TRUE(breaks(Rule::kLeaders));
}

}  // namespace
}  // namespace holdfast
