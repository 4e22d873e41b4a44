#include "media/av1/gearbox.h"

#include <gtest/gtest.h>

#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/pictures.h"
#include "kits/av1_kit/planning.h"
#include "media/av1/aom_decoder.h"
#include "media/av1/fit_picture.h"
#include "media/av1/frame_coder.h"
#include "media/av1/join_key_coder.h"

namespace holdfast {
namespace {

// A host on which a frame takes a given time in each gear.
struct Host {
  // Gives the captures that were lost.
  double run(Duration span, std::array<Duration, 3> takes) {
    double lost = 0;
    for (const Instant end = now + span; now < end;) {
      const Duration took = takes[static_cast<std::size_t>(gearbox.gear())];
      gearbox.on_frame(now, took);
      now += std::max(took, kCapturePeriod);
      lost += std::max(to_seconds(took - kCapturePeriod) * kCapturesPerSecond, 0.0);
    }
    return lost;
  }

  Gearbox gearbox{kCapturePeriod};
  Instant now;
};

TEST(Gearbox, KeepsItsGearThroughSlowPagesAndAPause) {
  Host host;
  for (const Duration slow : {150ms, 300ms, 5000ms}) {
    host.run(1s, {10ms});
    host.gearbox.on_frame(host.now, slow);
    host.gearbox.on_frame(host.now, 100ms);
    EXPECT_EQ(host.gearbox.gear(), Gear::kFull);
  }
}

TEST(Gearbox, ShiftsOnlyAsFarAsItMustAndLosesFewCapturesByTrying) {
  Host host;
  EXPECT_LT(host.run(3s, {55ms, 14ms, 10ms}), 7);
  EXPECT_EQ(host.gearbox.gear(), Gear::kLight);
  EXPECT_LT(host.run(600s, {55ms, 14ms, 10ms}), 80);
  host.run(90s, {200ms, 60ms, 25ms});
  EXPECT_EQ(host.gearbox.gear(), Gear::kSmall);
  host.run(170s, {10ms, 10ms, 10ms});
  EXPECT_EQ(host.gearbox.gear(), Gear::kFull);
}

TEST(Gearbox, BeginsAFilmInTheGearThatTheHostHasCoresFor) {
  for (const auto& [spare, gear] : {std::pair{0.6, Gear::kFull}, {0.4, Gear::kLight}, {0.1, Gear::kSmall}}) {
    Host host;
    host.gearbox.on_picture(host.now, /*is_film=*/false, spare);
    EXPECT_EQ(host.gearbox.gear(), Gear::kFull);
    host.gearbox.on_picture(host.now, /*is_film=*/true, spare);
    host.gearbox.on_picture(host.now, /*is_film=*/true, 0);
    EXPECT_EQ(host.gearbox.gear(), gear) << "what it takes itself is no reason to shift";
    host.run(11s, {10ms, 10ms, 10ms});
    EXPECT_EQ(host.gearbox.gear(), gear);
    host.gearbox.on_picture(host.now, /*is_film=*/true, 0.2);
    host.run(11s, {10ms, 10ms, 10ms});
    EXPECT_EQ(host.gearbox.gear(), Gear::kFull);
  }
}

TEST(Gearbox, AFilmKeepsTwentyFramesInEachSecondIfTheLowestGearCan) {
  for (Duration full = 30ms; full <= 260ms; full += 5ms) {
    Host host;
    host.gearbox.on_picture(host.now, /*is_film=*/true, 1);
    double lost = 0;
    for (int second = 0; second < 120; ++second) {
      const double in_this = host.run(1s, {full, full * 3 / 10, full / 8});
      ASSERT_LE(in_this, 10) << full / 1ms << " ms for a frame, in second " << second;
      lost += in_this;
    }
    EXPECT_LE(lost, 120) << full / 1ms << " ms for a frame";
  }
}

// A lecture that is not dense, whose frames are said to take a given time.
class ShortOfCores : public testing::Test {
 protected:
  static constexpr PictureSize kSize{1600, 900};

  Picture show(const SharedPicture& picture, Duration took) {
    now += kCapturePeriod;
    ++captures;
    EncodeRequest request = planning.next(
        {.id = FrameId{captures}, .needs_key = captures == 1, .wants_spine = now >= coder.next_part_at()},
        true);
    request.may_be_smaller = may_be_smaller;
    const Bytes frame = coder.encode(now, picture, request).value();
    EXPECT_LE(frame.size(), captures == 1 ? SIZE_MAX : 96000);
    coder.on_time_taken(now, took);
    planning.on_made(frame.size());
    if (captures > 14) planning.confirm(FrameId{captures - 14});
    Picture shown = viewer.decode(frame).value();
    EXPECT_TRUE(reference_decoder.decode(frame) == shown);
    const double decibels =
        compare(*picture, shown.size() == kSize ? shown : *fit_picture(shown, kSize)).whole;
    EXPECT_GT(decibels, 30) << "capture " << captures;
    return shown;
  }

  PictureSize play_film(int count, Duration took) {
    PictureSize size;
    while (count-- > 0) size = show(drifting_film(kSize, static_cast<int>(captures)), took).size();
    return size;
  }

  FrameCoder coder{3.2};
  Planning planning;
  Dav1dDecoder viewer;
  AomDecoder reference_decoder;
  Instant now;
  std::uint64_t captures = 0;
  bool may_be_smaller = true;
};

TEST_F(ShortOfCores, AFilmIsHalvedUntilTheCoresAreBack) {
  EXPECT_EQ(play_film(3, 10ms), kSize);
  EXPECT_EQ(play_film(8, 80ms), half_of(kSize));
  EXPECT_TRUE(coder.was_hurried());
  EXPECT_EQ(play_film(6, 5ms), half_of(kSize));
  EXPECT_EQ(play_film(24, 80ms), half_of(half_of(kSize)));
  EXPECT_TRUE(Dav1dDecoder().decode(JoinKeyCoder().encode(coder.spine()).value()) ==
              *coder.spine().decoded.picture);
  now += 100s;
  play_film(30, 5ms);
  now += 100s;
  EXPECT_EQ(play_film(28, 5ms), kSize);
  EXPECT_FALSE(coder.was_hurried());
  EXPECT_TRUE(Dav1dDecoder().decode(JoinKeyCoder().encode(coder.spine()).value()) ==
              *coder.spine().decoded.picture);
}

TEST_F(ShortOfCores, AStandbyGoesOnFromTheSmallestFilm) {
  ASSERT_EQ(play_film(27, 80ms), half_of(half_of(kSize)));
  const SlotPicture spine = coder.spine().decoded;
  FrameCoder standby(3.2);
  standby.resume(spine.slot, spine.picture, kSize);
  const SharedPicture next = drifting_film(kSize, 30);
  const Bytes frame =
      standby.encode(now, next, {.kind = FrameKind::kSpine, .read_slot = spine.slot, .refresh_slot = 7})
          .value();
  const Picture shown = viewer.decode(frame).value();
  EXPECT_TRUE(shown == *standby.spine().decoded.picture);
  EXPECT_GT(compare(*next, shown).whole, 30);
}

TEST_F(ShortOfCores, AFilmKeepsItsSizeBesideAStandbyThatCouldNotFollow) {
  may_be_smaller = false;
  EXPECT_EQ(play_film(10, 80ms), kSize);
}

}  // namespace
}  // namespace holdfast
