#include "media/synthetic/synthetic_source.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace holdfast {
namespace {

constexpr Instant kStart{5s};

// Captures 1 to 3 change 1,000 bytes, capture 4 changes 50,000, and so on round.
ScreenModel plain_model() {
  return {.key_bytes = 80000, .floor_bytes = 100, .phases = {{3, 1000, 0.5}, {1, 50000, 1}}};
}

EncodeRequest key(std::uint64_t id) {
  return {.id = FrameId{id}, .kind = FrameKind::kSharedKey};
}

EncodeRequest spine(std::uint64_t id, std::uint64_t reference, std::uint8_t read, std::uint8_t refresh) {
  return {FrameId{id}, FrameKind::kSpine, FrameId{reference}, read, refresh};
}

class Synthetic : public testing::Test {
 protected:
  void start(const EncodeRequest& request) {
    while (taken < request.id) {
      now = std::max(now, source.deadline());
      taken = source.take_capture(now).value().id;
    }
    source.encode(now, request);
  }

  Bytes make(const EncodeRequest& request) {
    start(request);
    now = source.deadline();
    return source.take_encoded(now).value().payload;
  }

  SyntheticSource source{plain_model(), 1, kStart};
  Instant now = kStart;
  FrameId taken{};
};

TEST_F(Synthetic, FramesCostWhatTheFormulaSays) {
  EXPECT_EQ(make(key(1)).size(), 80000);
  EXPECT_EQ(make(spine(2, 1, 7, 0)).size(), 100 + 1000);
  EXPECT_EQ(make(spine(3, 1, 7, kNoSlot)).size(), 100 + 1000 + 500);
  EXPECT_EQ(make(spine(5, 2, 0, 0)).size(), 100 + 1000 + 500 + 50000);
  EXPECT_EQ(make(spine(9, 1, 3, 1)).size(), 80000) << "no frame costs more than a key";
}

TEST_F(Synthetic, AFrameShrinksToATenthOfItsPriceAtMostAndInTheSameTime) {
  ScreenModel model = plain_model();
  model.shrinks = true;
  // Capture 2 costs 1,100 bytes, and capture 4 costs 51,100.
  const auto encode = [&](std::uint64_t id, std::uint32_t room) {
    source = SyntheticSource(model, 1, now = kStart);
    taken = {};
    make(key(1));
    EncodeRequest request = spine(id, 1, 0, 1);
    request.room = {.bytes = room, .window = 60'000, .refill = 1};
    start(request);
    EXPECT_EQ(source.deadline() - now, modelled_encode_time(id == 2 ? 1100 : 51'100));
    return source.take_encoded(source.deadline()).value();
  };
  EXPECT_EQ(encode(4, 60'000).payload.size(), 51'100);
  EXPECT_NEAR(encode(4, 20'000).payload.size(), 20'000, 1);
  EXPECT_EQ(encode(4, 5110).payload.size(), 5110);
  EXPECT_TRUE(encode(4, 5109).is_put_off);
  model.floor_bytes = 600;
  model.phases[0].change_bytes = 500;
  EXPECT_EQ(encode(2, 700).payload.size(), 600) << "but not under floor_bytes";
}

TEST_F(Synthetic, PayloadsLookRandomAndDiffer) {
  const Bytes first = make(key(1));
  EXPECT_EQ(std::set(first.begin(), first.end()).size(), 256);
  EXPECT_NE(first, make(key(2)));
}

TEST_F(Synthetic, EncodingTakesTimeBySize) {
  start(key(1));
  EXPECT_FALSE(source.take_encoded(kStart + 299ms));
  now = kStart + 300ms;
  EXPECT_TRUE(source.take_encoded(now));
  EXPECT_FALSE(source.take_encoded(now));
  start(spine(4, 1, 0, 0));
  EXPECT_EQ(source.deadline(), now + 8ms + (51100 * 500us / 1000));
}

TEST_F(Synthetic, AJoinKeyIsLargeAndSlowButDelaysNoFrame) {
  make(key(1));
  const Instant asked = now;
  source.encode_join_key(asked, FrameId{1});
  EXPECT_EQ(make(spine(2, 1, 0, 0)).size(), 1100);
  EXPECT_FALSE(source.take_encoded(asked + 299ms));
  const Encoded join_key = source.take_encoded(asked + 300ms).value();
  EXPECT_TRUE(join_key.is_join_key);
  EXPECT_EQ(join_key.id, FrameId{1});
  EXPECT_EQ(join_key.payload.size(), 240000);
}

TEST_F(Synthetic, EveryCaptureOfAPauseIsOfferedWithItsOwnTime) {
  for (std::uint64_t id = 1; id <= 301; ++id) {
    const Capture capture = source.take_capture(kStart + 10s).value();
    EXPECT_EQ(capture.id, FrameId{id});
    EXPECT_NEAR(to_seconds(capture.at - kStart), static_cast<double>(id - 1) / 30, 2e-6);
  }
  EXPECT_FALSE(source.take_capture(kStart + 10s));
}

TEST_F(Synthetic, StopsOnARequestThatBreaksTheSlotRules) {
  EXPECT_DEATH(start(spine(1, 0, 0, 0)), "holds the reference");
  make(key(1));
  make(spine(2, 1, 0, 0));
  EXPECT_DEATH(start(spine(3, 1, 0, 1)), "holds the reference");
  EXPECT_DEATH(start(spine(3, 1, 8, 1)), "holds the reference");
  EXPECT_DEATH(start(spine(3, 2, 0, 8)), "slot refreshed exists");
  EXPECT_DEATH(source.encode_join_key(now, FrameId{1}), "newest finished spine");
}

TEST_F(Synthetic, FollowingTakesTimeAndNeedsAKey) {
  const Bytes payload(80000);
  source.follow(now, {FrameKind::kSpine, payload});
  EXPECT_EQ(source.following(now += 1s), Following::kFailed);
  EXPECT_FALSE(source.resume(now, FrameId{1}, 0));

  start(key(1));
  source.follow(now, {FrameKind::kJoinKey, payload});
  EXPECT_EQ(source.deadline(), now + modelled_decode_time(80000));
  EXPECT_EQ(source.following(source.deadline() - 1us), Following::kBusy);
  EXPECT_EQ(source.following(source.deadline()), Following::kIdle);
  EXPECT_EQ(source.deadline(), now + kModelledKeyTime);
}

TEST_F(Synthetic, ResumesFromAFrameOlderThanItsFirstCaptureAndPaysForTheDistance) {
  source.follow(now, {FrameKind::kSharedKey, Bytes(80000)});
  ASSERT_TRUE(source.take_capture(now));
  taken = frame_id(Term{2}, 405);
  source.renumber(taken);
  const FrameId reference = frame_id(Term{1}, 402);
  EXPECT_FALSE(source.resume(now, reference, 3)) << "it is still decoding";
  ASSERT_TRUE(source.resume(now += 30ms, reference, 3));

  EXPECT_DEATH(start({taken, FrameKind::kSpine, reference, 2, 0}), "holds the reference");
  EXPECT_EQ(make({taken, FrameKind::kSpine, reference, 3, 0}).size(), 100 + 1000 + 500 + 50000);
  source.encode_join_key(now, taken);
  const Capture next = source.take_capture(now).value();
  EXPECT_EQ(next.id, frame_id(Term{2}, 406));
  EXPECT_EQ(next.at, kStart + 33333us);
}

TEST(SyntheticScreen, ASourceThatStartsLaterSeesTheSameScreenUnderItsOwnIds) {
  SyntheticSource first(lecture_screen(), 1, kStart);
  SyntheticSource second(lecture_screen(), 1, kStart + 19950ms, 19950ms);
  for (int skipped = 0; skipped < 599; ++skipped) first.take_capture(kStart + 60s);
  for (std::uint64_t id = 1; id < 100; ++id) {
    const Capture one = first.take_capture(kStart + 60s).value();
    const Capture other = second.take_capture(kStart + 60s).value();
    EXPECT_EQ(other.id, FrameId{id});
    EXPECT_EQ(other.at, one.at);
    EXPECT_EQ(other.chain_bytes, one.chain_bytes);
  }
}

TEST(SyntheticGuess, IsWithinAQuarterOfTheChangeAndRarelyRight) {
  SyntheticSource source({.key_bytes = 80000, .floor_bytes = 100, .phases = {{1, 1000, 1}}}, 1, kStart);
  std::set<std::uint32_t> guesses;
  while (const auto capture = source.take_capture(kStart + 60s)) {
    EXPECT_EQ(capture->chain_bytes, 1100);
    guesses.insert(capture->change_bytes);
  }
  EXPECT_NEAR(*guesses.begin(), 755, 5);
  EXPECT_NEAR(*guesses.rbegin(), 1245, 5);
}

TEST(ScreenCosts, AChangeDependsOnTheSeedAndTheIdAlone) {
  const ScreenCosts costs(lecture_screen(), 7);
  const double alone = ScreenCosts(lecture_screen(), 7).change(FrameId{500});
  std::set<double> changes;
  for (std::uint64_t id = 1; id <= 600; ++id) changes.insert(costs.change(FrameId{id}));
  EXPECT_EQ(costs.change(FrameId{500}), alone);
  EXPECT_NE(ScreenCosts(lecture_screen(), 8).change(FrameId{500}), alone);
  EXPECT_NEAR(*changes.begin(), 5850 * 0.81, 5850 * 0.01);
  EXPECT_NEAR(*changes.rbegin(), 5850 * 1.19, 5850 * 0.01);
}

}  // namespace
}  // namespace holdfast
