// What looks like an excuse, and is none by the letter of the promises.
#include "core/base/terms.h"
#include "script.h"

namespace holdfast {
namespace {

using enum EventKind;

class Excuses : public testing::Test, public Script {
 protected:
  [[nodiscard]] bool is_stuck() const { return judge().violations(Rule::kStuck) != 0; }

  void claim_refusal(TrueTime at, RefusalReason reason) {
    start.refusals_optional = true;
    add(kViewers, at, {.kind = kRefused, .viewer = kAnn, .count = raw(reason)});
  }
};

TEST_F(Excuses, NoKeyIsSentOncePicturesAreBackAfterALongBlock) {
  fault(FaultKind::kOutage, FaultTarget::kViewer, 0, 5s, 7s);
  freeze(150, 2100ms);
  EXPECT_EQ(judge().violations(Rule::kKeySent), 0U);
  make_join_key(257);
  send_join_key(kRelay0, 257);
  EXPECT_EQ(judge().violations(Rule::kKeySent), 1U);
}

TEST_F(Excuses, ARefusalThatNoRelayGaveIsNoAnswer) {
  freeze(150, 20s);
  add(kViewers, 12s, {.kind = kParted, .viewer = kAnn});
  claim_refusal(12s, RefusalReason::kSeats);
  EXPECT_TRUE(is_stuck());
  add(kRelay1, 1999ms, {.kind = kRedirected, .viewer = kAnn});
  add(kRelay1, 11s, {.kind = kRedirected, .viewer = kBob});
  add(kRelay1, 12001ms, {.kind = kRedirected, .viewer = kAnn});
  EXPECT_TRUE(is_stuck());
  add(kRelay1, 2s, {.kind = kRedirected, .viewer = kAnn});
  EXPECT_FALSE(is_stuck());
}

TEST_F(Excuses, ARefusalIsNoAnswerToAViewerThatKeepsItsSeat) {
  freeze(150, 20s);
  add(kRelay1, 5900ms, {.kind = kTurnedAway, .viewer = kAnn});
  claim_refusal(6s, RefusalReason::kSeats);
  EXPECT_TRUE(is_stuck());
  EXPECT_EQ(judge().violations(Rule::kEvicted), 1U) << "it is still held against the fleet";
  add(kViewers, 5950ms, {.kind = kParted, .viewer = kAnn});
  EXPECT_FALSE(is_stuck());
}

TEST_F(Excuses, ARefusalForWantOfAKeyEndsASeatAtARelay) {
  freeze(150, 20s);
  add(kViewers, 12s, {.kind = kParted, .viewer = kAnn});
  claim_refusal(12s, RefusalReason::kNoKey);
  EXPECT_TRUE(is_stuck());
  add(kRelay0, 11s, {.kind = kReleased, .viewer = kAnn});
  EXPECT_FALSE(is_stuck());
}

TEST_F(Excuses, ACutFromTheRelayThatCountsAViewerDoesNotStartItsFiveSecondsAgain) {
  move(200, 12s);
  add(kRelay0, 11s, {.kind = kDemoted, .viewer = kAnn, .session = kSession0, .view = 330});
  fault(FaultKind::kPartition, FaultTarget::kRelay, 0, 9500ms, 15s).peer_viewers = {0};
  EXPECT_EQ(judge().violations(Rule::kLeftOut), 1U);
  faults.back().peer_encoders = {0};
  EXPECT_EQ(judge().violations(Rule::kLeftOut), 0U);
}

TEST_F(Excuses, TheFiveSecondsStartAtTheKillOfTheRelayThatCountedIt) {
  move(200, 14500ms);
  add(kRelay0, 9s, {.kind = kDemoted, .viewer = kAnn, .session = kSession0, .view = 270});
  fault(FaultKind::kKill, FaultTarget::kRelay, 0, 9s, 12s);
  EXPECT_EQ(judge().violations(Rule::kLeftOut), 1U);
}

}  // namespace
}  // namespace holdfast
