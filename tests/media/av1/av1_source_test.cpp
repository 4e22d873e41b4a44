#include <gtest/gtest.h>

#include <filesystem>

#include "kits/av1_kit/pictures.h"
#include "kits/av1_kit/planning.h"
#include "kits/av1_kit/station.h"
#include "kits/known_kit/known_issue.h"
#include "media/av1/obu.h"

namespace holdfast {
namespace {

TEST(Av1Source, IsLiveOnlySinceTheFirstPictureOfItsNewestSender) {
  Station station;
  EXPECT_EQ(station.live_since(), kNever);
  const SharedPicture picture = std::make_shared<Picture>(PictureSize{64, 64});
  const Capture first = station.capture(picture);
  EXPECT_LE(station.live_since(), first.at);
  station.disconnect();
  const Instant lost_at = monotonic_now();
  Capture left_over;
  while (left_over.at < lost_at) left_over = *wait_for([&] { return station.take_capture(monotonic_now()); });
  EXPECT_EQ(station.live_since(), kNever);
  const Capture fresh = station.capture(picture);
  EXPECT_GT(station.live_since(), left_over.at);
  EXPECT_LE(station.live_since(), fresh.at);
}

// Two lectures may begin on much the same slide.
TEST(Av1Source, ReplaysNoFrameOfTheSenderBeforeInAJoinKey) {
  Station station;
  const SharedPicture picture = varied_pictures({640, 360}).front();
  const FrameId key = station.capture(picture).id;
  station.encode(monotonic_now(), {.id = key, .kind = FrameKind::kSharedKey});
  const Bytes old_frame = station.result().payload;
  const auto join_key_replays_it = [&](FrameId spine) {
    station.encode_join_key(monotonic_now(), spine);
    const Bytes join_key = station.result().payload;
    return !std::ranges::search(join_key, old_frame).empty();
  };
  ASSERT_TRUE(join_key_replays_it(key));

  station.disconnect();
  const FrameId spine = station.capture(picture).id;
  station.encode(
      monotonic_now(),
      {.id = spine, .kind = FrameKind::kSpine, .reference = key, .read_slot = 0, .refresh_slot = 1});
  station.result();
  EXPECT_FALSE(join_key_replays_it(spine));
}

TEST(Av1Source, PutsNothingThatHasLeftTheScreenInACheckpoint) {
  Station station;
  station.keep_the_past_out_of_keys();
  const SharedPicture picture = varied_pictures({640, 360}).front();
  const FrameId key = station.capture(picture).id;
  station.encode(monotonic_now(), {.id = key, .kind = FrameKind::kSharedKey});
  const Bytes first = station.result().payload;
  const auto covered = std::make_shared<Picture>(*picture);
  for (int y = 96; y < 128; ++y) std::fill_n(covered->row(0, y) + 96, 64, 16);
  const FrameId spine = station.capture(covered).id;
  station.encode(
      monotonic_now(),
      {.id = spine, .kind = FrameKind::kSpine, .reference = key, .read_slot = 0, .refresh_slot = 1});
  station.result();
  station.encode_join_key(monotonic_now(), spine);
  const Bytes checkpoint = station.result().payload;
  EXPECT_TRUE(std::ranges::search(checkpoint, first).empty()) << "it has what was taken off the screen";
  EXPECT_EQ(temporal_units(checkpoint).size(), 1U);
}

TEST(Av1Source, DatesASilentSendersStillSlideAsOfNow) {
  Station station;
  const Instant now = monotonic_now();
  const Instant shown = now - 8s;
  station.show(std::make_shared<Picture>(PictureSize{64, 64}), shown, Made{shown, shown});
  Capture repeat;
  while (repeat.at < now) repeat = *wait_for([&] { return station.take_capture(monotonic_now()); });
  station.encode(monotonic_now(), {.id = repeat.id, .kind = FrameKind::kSharedKey});
  const Age age = age_of_picture(station.result().payload);
  ASSERT_EQ(age.least, 0s);
  ASSERT_LE(age.most, 2 * (repeat.at - shown));
  const KnownIssue issue("still-slide-after-a-pause", "would touch the pause");
  EXPECT_EQ(age.most, 0s) << "its span would touch the pause";
}

TEST(Av1Source, MarksALatePictureItsKeysAndItsRepeatsUntilItIsConfirmed) {
  Station station;
  const SharedPicture picture = varied_pictures({640, 360}).front();
  const Instant shown = monotonic_now();
  station.show(picture, shown, Made{shown - 8s, shown - 6s});
  const auto next = [&] {
    Capture capture;
    for (const Instant since = monotonic_now(); capture.at < since;)
      capture = *wait_for([&] { return station.take_capture(monotonic_now()); });
    return capture.id;
  };
  Dav1dDecoder decoder;
  const auto age = [&] {
    const Bytes payload = station.result().payload;
    EXPECT_TRUE(decoder.decode(payload));
    return age_of_picture(payload);
  };
  const FrameId key = next();
  station.encode(monotonic_now(), {.id = key, .kind = FrameKind::kSharedKey});
  const Age first = age();
  EXPECT_EQ(first.least, 6s);
  EXPECT_GT(first.most, 8s);
  station.encode_join_key(monotonic_now(), key);
  EXPECT_EQ(age().most, first.most);
  station.confirm_picture(shown + 1h);
  station.encode(monotonic_now(),
                 {.id = next(), .kind = FrameKind::kInner, .reference = key, .read_slot = 0});
  EXPECT_EQ(age().most, 6s);
}

// Else two encoders that are both that slow take each other for hung, in turn and for ever.
TEST(Av1Source, AllowsAFrameTwiceTheTimeThatTheLastOneTook) {
  std::atomic<Av1Source*> watched = nullptr;
  std::atomic<Instant> hung_at = kLongAgo;
  // It is woken for a finished frame while that frame's limit still stands.
  Av1Source source(8, [&] {
    if (const Instant limit = watched ? watched.load()->deadline() : kNever; limit != kNever) hung_at = limit;
  });
  watched = &source;
  source.show(std::make_shared<Picture>(PictureSize{64, 64}), monotonic_now());
  const auto next = [&] { return wait_for([&] { return source.take_capture(monotonic_now()); })->id; };
  const FrameId key = next();
  source.encode(monotonic_now() - 60s, {.id = key, .kind = FrameKind::kSharedKey});
  wait_for([&] { return source.take_encoded(monotonic_now()); });

  const Instant begun = monotonic_now();
  source.encode(begun, {.id = next(), .kind = FrameKind::kInner, .reference = key, .read_slot = 0});
  wait_for([&] { return hung_at.load() != kLongAgo; });
  EXPECT_GE(hung_at.load() - begun, 120s);
  watched = nullptr;
}

// dav1d's workers can wait for each other for ever, and the encoder would stop with them.
TEST(Av1Source, ChecksPixelsWithADecoderThatHasNoThreadOfItsOwn) {
  const auto threads = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  };
  const auto before = threads();
  const Dav1dDecoder decoder;
  EXPECT_LE(threads(), before);
}

}  // namespace
}  // namespace holdfast
