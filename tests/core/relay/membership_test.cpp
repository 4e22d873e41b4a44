#include "core/relay/membership/membership.h"

#include <gtest/gtest.h>

#include "core/fleet/timing.h"
#include "kits/core_kit/frames.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

// A relay with the spine frames 1, 9, 17 and 25, of which the first is common.
class Members : public testing::Test {
 protected:
  Members() {
    stream.clock.observe(now, capture_time(26));
    stream.stream_status.common = FrameId{1};
    stream.cache.add(cut(key));
    Frame spine = key;
    for (const std::uint64_t id : {9, 17, 25})
      stream.cache.add(cut(spine = predicted(id, FrameKind::kSpine, spine, 1)));
  }

  wire::ViewerReport report_of(const std::vector<FrameId>& held) {
    wire::ViewerReport report{.number = ++reports,
                              .confirmed = {.epoch = kEpoch},
                              .newest_spine = held.back(),
                              .tenure = 1,
                              .claim = wire::Claim::kAccepted,
                              .credit = notary.signed_for(ViewerId{}, kEpoch, {.serial = 1}),
                              .lease = lease};
    for (const FrameId id : held) report.confirmed.add(id);
    return report;
  }

  Attendee& seat(const std::vector<FrameId>& held, bool is_keyed = true) {
    Attendee& viewer = *seats.emplace_back(&owned.emplace_back(now, ViewerId{}, recorder));
    wire::ViewerReport report = report_of(held);
    report.claim = wire::Claim::kOpen;
    membership.hear(now, viewer, report);
    report = report_of(held);
    if (!is_keyed) report.credit = {};
    membership.hear(now, viewer, report);
    return viewer;
  }

  void confirm(Attendee& viewer, const std::vector<FrameId>& held) {
    membership.hear(now, viewer, report_of(held));
  }
  wire::Holdings review() { return membership.review(now, seats); }

  Instant now{10s};
  Frame key = shared_key(1);
  Stream stream{{.fresh_until = kNever}, FrameCache(kEpoch)};
  NullRecorder recorder;
  Notary notary{"secret", "lecture"};
  Membership membership{stream, notary, recorder};
  Duration lease = 1h;
  std::deque<Attendee> owned;
  std::vector<Attendee*> seats;
  std::uint64_t reports = 0;
};

TEST_F(Members, ARelayWithNobodyAbstains) {
  EXPECT_TRUE(review().abstains);
}

TEST_F(Members, OnlyWhatAllOfThemHoldIsReported) {
  seat(ids(1, 9, 17, 25));
  seat(ids(1, 9, 17));
  EXPECT_EQ(review().frames, ids(1, 9, 17));
  EXPECT_EQ(review().slowest, FrameId{17});
}

TEST_F(Members, AGuestIsPromotedOnlyOnceItHoldsEveryReportedFrame) {
  seat(ids(1, 9, 17));
  review();
  Attendee& guest = seat(ids(1, 9));
  EXPECT_EQ(review().frames, ids(1, 9, 17)) << "none is taken back";
  EXPECT_FALSE(guest.is_member());
  confirm(guest, ids(1, 9, 17));
  review();
  EXPECT_TRUE(guest.is_member());
}

TEST_F(Members, AGuestNearTheLiveEdgeHoldsBackNewReports) {
  Attendee& member = seat(ids(1, 9, 17));
  review();
  seat(ids(1, 9));
  confirm(member, ids(1, 9, 17, 25));
  EXPECT_EQ(review().frames, ids(1, 9, 17));
}

TEST_F(Members, AViewerThatMovedStaysAGuestWithoutAKey) {
  const Attendee& moved = seat(ids(1, 9, 17, 25), false);
  review();
  EXPECT_FALSE(moved.is_member());
}

TEST_F(Members, ACreditThatOneRelayHasTakenPaysAtNoOther) {
  const KnownIssue issue("credit-shown-twice", "at_the_second");
  const Attendee& at_the_first = seat(ids(1, 9, 17, 25));
  review();
  EXPECT_TRUE(at_the_first.is_member());
  Membership second{stream, notary, recorder};
  Attendee at_the_second(now, ViewerId{}, recorder);
  wire::ViewerReport opening = report_of(ids(1, 9, 17, 25));
  opening.claim = wire::Claim::kOpen;
  second.hear(now, at_the_second, opening);
  second.hear(now, at_the_second, report_of(ids(1, 9, 17, 25)));
  second.review(now, std::vector{&at_the_second});
  EXPECT_FALSE(at_the_second.is_member());
}

TEST_F(Members, OneThatTrailsOrSkipsASpineFrameIsDemotedInTime) {
  const Attendee& trailing = seat(ids(1, 9));
  const Attendee& skipping = seat(ids(1, 9, 25));
  seat(ids(1, 9, 17, 25));
  EXPECT_EQ(review().frames, ids(1, 9));
  now += capture_time(17) + 1500ms - capture_time(26);
  confirm(*seats[0], ids(1, 9));
  confirm(*seats[1], ids(1, 9, 25));
  EXPECT_EQ(review().frames, ids(1, 9, 17, 25));
  EXPECT_FALSE(trailing.is_member());
  EXPECT_FALSE(skipping.is_member());
}

TEST_F(Members, OneWhoseLeaseIsOutIsDemotedEvenIfThereIsNothingToTrail) {
  lease = 1s;
  const Attendee& viewer = seat(ids(1, 9, 17, 25));
  review();
  now += lease;
  review();
  ASSERT_TRUE(viewer.is_member());
  now += kReportInterval;
  review();
  EXPECT_FALSE(viewer.is_member());
}

TEST_F(Members, OneThatIsSilentIsDemotedHoweverLongALeaseItGave) {
  const Attendee& viewer = seat(ids(1, 9, 17, 25));
  review();
  now += wire::kLease;
  review();
  ASSERT_TRUE(viewer.is_member());
  now += kReportInterval;
  review();
  EXPECT_FALSE(viewer.is_member());
}

TEST_F(Members, OneThatTrailedIsReleasedOnlyOnceTheRootHasHeardAViewWithoutIt) {
  Attendee& trailing = seat(ids(1, 9));
  review();
  now += capture_time(17) + 1400ms - capture_time(26);
  review();
  stream.reached_root_at = now - kReportInterval;
  confirm(trailing, ids(1, 9, 17, 25));
  now += 1s;
  review();
  EXPECT_EQ(trailing.stage(), wire::Stage::kClosing);
  EXPECT_EQ(membership.state(now, trailing).credit.proof, 0U);
  stream.reached_root_at = now;
  review();
  EXPECT_EQ(trailing.stage(), wire::Stage::kReleased);
  EXPECT_TRUE(notary.honours(ViewerId{}, kEpoch, {.credit = membership.state(now, trailing).credit}));
}

TEST_F(Members, OneThatLosesItsDecoderIsCreditedForTheSameKeyAgain) {
  Attendee& viewer = seat(ids(1, 9, 17, 25));
  membership.on_key_sent(viewer, FrameId{1});
  review();
  wire::ViewerReport report = report_of(ids(1));
  report.keys_verified = report.confirmed.withdrawals = 1;
  membership.hear(now, viewer, report);
  membership.on_key_sent(viewer, FrameId{1});
  EXPECT_EQ(membership.state(now, viewer).credit.keys, 2U);
}

TEST_F(Members, OneOnProbationHoldsBackEveryFrameUntilItsOldRelayHasBeenWellSince) {
  Attendee& viewer = *seats.emplace_back(&owned.emplace_back(now, ViewerId{}, recorder));
  const auto show = [&](wire::Claim claim, SourceTime well_at) {
    wire::ViewerReport report = report_of(ids(1, 9, 17, 25));
    report.claim = claim;
    report.credit = notary.signed_for(ViewerId{}, kEpoch, {.serial = report.number, .well_at = well_at});
    membership.hear(now, viewer, report);
    return review();
  };
  const SourceTime promoted_at = stream.clock.at(now);
  show(wire::Claim::kOpen, promoted_at);
  EXPECT_TRUE(show(wire::Claim::kAccepted, promoted_at).frames.empty());
  ASSERT_EQ(viewer.stage(), wire::Stage::kOnProbation);
  now += 2s;
  EXPECT_TRUE(show(wire::Claim::kAccepted, promoted_at).frames.empty());
  EXPECT_EQ(show(wire::Claim::kAccepted, promoted_at + 200ms).frames, ids(1, 9, 17, 25));
}

class SilentMembers : public Members {
 protected:
  // Of three members, the first `silent` are last heard now. It returns when they seem to trail by 1.5 s.
  void fall_silent(std::size_t silent) {
    for (int count = 0; count < 3; ++count) seat(ids(1, 9));
    review();
    now += capture_time(17) + 1500ms - capture_time(26);
    for (Attendee* viewer : std::span(seats).subspan(silent)) speak(*viewer);
  }
  void speak(Attendee& viewer) { confirm(viewer, ids(1, 9, 17, 25)); }
};

TEST_F(SilentMembers, StayWhenTheyAreTheMostAndNoFrameIsReportedMeanwhile) {
  fall_silent(2);
  const wire::Holdings holdings = review();
  EXPECT_FALSE(holdings.abstains);
  EXPECT_TRUE(holdings.frames.empty());
  speak(*seats[0]);
  now += kReportInterval;
  EXPECT_TRUE(review().frames.empty());
  speak(*seats[1]);
  EXPECT_EQ(review().frames, ids(1, 9, 17, 25));
  EXPECT_TRUE(std::ranges::all_of(seats, &Attendee::is_member));
}

TEST_F(SilentMembers, GoAfterOneAndAHalfSeconds) {
  const Instant heard_at = now;
  fall_silent(2);
  now = heard_at + 1500ms;
  EXPECT_EQ(review().frames, ids(1, 9, 17, 25));
  EXPECT_FALSE(seats[0]->is_member());
}

TEST_F(SilentMembers, HoldNobodyBackWhenTheyAreFew) {
  fall_silent(1);
  EXPECT_EQ(review().frames, ids(1, 9, 17, 25));
  EXPECT_FALSE(seats[0]->is_member());
}

TEST_F(SilentMembers, ThatHadStalledBeforeStayNoLongerThanOthers) {
  for (int count = 0; count < 2; ++count) seat(ids(1, 9));
  review();
  const Instant stalled_at = now;
  now += 900ms;
  for (Attendee* viewer : seats) confirm(*viewer, ids(1, 9));
  now = stalled_at + 1500ms;
  review();
  EXPECT_TRUE(std::ranges::none_of(seats, &Attendee::is_member));
}

TEST_F(SilentMembers, ThatTrailedAtTheirLastProgressStayNoLongerForIt) {
  for (int count = 0; count < 2; ++count) seat(ids(1, 9));
  review();
  now += 700ms;
  for (Attendee* viewer : seats) {
    confirm(*viewer, ids(1));
    confirm(*viewer, ids(1, 9));
  }
  now += 800ms;
  review();
  EXPECT_TRUE(std::ranges::none_of(seats, &Attendee::is_member));
}

TEST_F(Members, OnlyThoseThatTheRootMayBeCountingLoseTheirKeysWithTheSession) {
  const Attendee& former = seat(ids(1, 9, 17, 25));
  const Attendee& let_go_unheard = seat(ids(1, 9, 17, 25));
  const Attendee& member = seat(ids(1, 9, 17, 25));
  review();
  confirm(*seats[0], ids(1));
  membership.let_go(now, *seats[0]);
  stream.reached_root_at = now += kReportInterval;
  review();
  membership.let_go(now, *seats[1]);
  const Attendee& joiner = seat(ids(1));
  membership.end_session(seats);
  EXPECT_TRUE(former.is_keyed());
  EXPECT_TRUE(joiner.is_keyed());
  EXPECT_FALSE(let_go_unheard.is_keyed());
  EXPECT_FALSE(member.is_keyed());
}

TEST_F(Members, FramesThatAnAnchorBypassedAreNoLongerReportedOrRequired) {
  seat(ids(1, 9, 17, 25));
  review();
  stream.cache.add(cut(predicted(26, FrameKind::kAnchor, key, 2)));
  const Attendee& newcomer = seat(ids(1, 26));
  EXPECT_EQ(review().frames, ids(1));
  EXPECT_TRUE(newcomer.is_member());
}

}  // namespace
}  // namespace holdfast
