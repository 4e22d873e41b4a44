#include "core/relay/delivery/recovery.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

// The lecture's content on a link of 20 Mbit/s, with a key in the cache that is one second old.
RecoveryCase viewer_at(Duration round_trip, std::optional<Duration> behind) {
  return {.round_trip = round_trip,
          .bytes_per_second = 20e6 / 8,
          .spine_period = 400ms,
          .spine_bytes = 22'000,
          .cached_key = {.age = 1s, .bytes = 720'000},
          .behind = behind,
          .may_use_anchor = false};
}

TEST(Recovery, ReplaysALongAbsenceOnAShortLinkAndNotOnALongOne) {
  EXPECT_EQ(choose_remedy(viewer_at(10ms, 10s)), Remedy::kReplay);
  EXPECT_EQ(choose_remedy(viewer_at(140ms, 10s)), Remedy::kCachedKey);
  EXPECT_EQ(choose_remedy(viewer_at(140ms, 3s)), Remedy::kReplay);
}

TEST(Recovery, GivesAJoinerTheCachedKeyUnlessReplayFromItIsTooSlow) {
  RecoveryCase known = viewer_at(140ms, std::nullopt);
  known.cached_key.age = 3s;
  EXPECT_EQ(choose_remedy(known), Remedy::kCachedKey);
  known.spine_bytes = 250'000;
  EXPECT_EQ(choose_remedy(known), Remedy::kNextKey);
  known.cached_key.age = 600ms;
  EXPECT_EQ(choose_remedy(known), Remedy::kCachedKey);
}

TEST(Recovery, SendsNoKeyDownALinkThatIsTooThinForIt) {
  RecoveryCase known = viewer_at(10ms, 6s);
  known.bytes_per_second = 0.4e6 / 8;
  EXPECT_GE(replay_load(known), 1);
  EXPECT_EQ(choose_remedy(known), Remedy::kReplay);
}

TEST(Recovery, SendsKeysWhereRoundTripsAloneOutrunTheReplay) {
  EXPECT_EQ(choose_remedy(viewer_at(1500ms, 6s)), Remedy::kCachedKey);
}

TEST(Recovery, AsksForAnAnchorToSaveRoundTripsAndNotBytes) {
  RecoveryCase far = viewer_at(320ms, 1200ms);
  RecoveryCase thin = viewer_at(10ms, 1200ms);
  thin.bytes_per_second = 0.5e6 / 8;
  RecoveryCase near = viewer_at(40ms, 1200ms);
  far.may_use_anchor = thin.may_use_anchor = near.may_use_anchor = true;
  EXPECT_EQ(choose_remedy(far), Remedy::kAnchor);
  EXPECT_EQ(choose_remedy(thin), Remedy::kReplay);
  EXPECT_EQ(choose_remedy(near), Remedy::kReplay);
}

}  // namespace
}  // namespace holdfast
