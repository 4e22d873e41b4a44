#include <gtest/gtest.h>

#include <deque>
#include <ranges>
#include <thread>

#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/pictures.h"
#include "kits/av1_kit/planning.h"
#include "kits/av1_kit/station.h"
#include "media/av1/av1_source.h"
#include "media/av1/obu.h"

namespace holdfast {
namespace {

// One stream, made by whichever station leads, and watched by viewers who each began at some key.
class Takeover : public testing::TestWithParam<PictureSize> {
 protected:
  struct Spine {
    EncodeRequest request;
    Picture shown{PictureSize{}};
  };

  Capture capture(Station& station) {
    Capture taken = station.capture(pictures.at(captures));
    taken.id = frame_id(Term{term}, ++captures);
    station.renumber(taken.id);
    return taken;
  }

  std::size_t send(const EncodeRequest& request) {
    leader->encode(monotonic_now(), request);
    const Bytes payload = leader->result().payload;
    planning.on_made(payload.size());
    const Picture shown = viewers[0].decode(payload).value();
    for (Dav1dDecoder& viewer : viewers | std::views::drop(1)) {
      EXPECT_TRUE(viewer.decode(payload) == shown) << "capture " << captures;
    }
    EXPECT_GT(compare(*pictures[captures - 1], shown).worst_block, 26) << "capture " << captures;
    if (request.kind != FrameKind::kInner) {
      spine = {request, shown};
      for (Station* follower : followers) EXPECT_EQ(follower->see(request.kind, payload), Following::kIdle);
    }
    return payload.size();
  }

  void lead(int frames) {
    for (int frame = 0; frame < frames; ++frame) send(planning.next(capture(*leader)));
  }

  // It is made from the encoder's own picture, so it shows whether that has drifted from the viewers'.
  Bytes join() {
    leader->encode_join_key(monotonic_now(), spine.request.id);
    Bytes key = leader->result().payload;
    EXPECT_TRUE(viewers.emplace_back().decode(key) == spine.shown) << "capture " << captures;
    return key;
  }

  std::size_t take_over(Station& station) {
    ++term;
    leader = &station;
    const FrameId id = capture(station).id;
    const std::uint8_t slot = is_key(spine.request.kind) ? 0 : spine.request.refresh_slot;
    EXPECT_TRUE(station.resume(monotonic_now(), spine.request.id, slot));
    planning.planner.resume(spine.request.id, slot);
    return send(planning.next({.id = id}));
  }

  std::vector<SharedPicture> pictures = varied_pictures(GetParam());
  Station first;
  Station second;
  Station* leader = &first;
  std::vector<Station*> followers{&first};
  std::deque<Dav1dDecoder> viewers{1};
  Planning planning;
  Spine spine;
  std::uint32_t term = 0;
  std::uint32_t captures = 0;
};

INSTANTIATE_TEST_SUITE_P(Av1, Takeover, testing::Values(PictureSize{640, 360}, PictureSize{1030, 194}),
                         [](const auto& each) { return std::to_string(each.param.width); });

TEST_P(Takeover, BackAndForthInMidScrollAndOnAStillPageEveryPictureIsExact) {
  followers.push_back(&second);
  lead(3);
  for (Station* next : {&second, &first, &second}) {
    take_over(*next);
    join();
    lead(7);
  }
  lead(30);
  EXPECT_LT(take_over(first), 500) << "the page is still";
  lead(8);
  join();
}

TEST_P(Takeover, AKeyMadeBesideTheStreamCarriesItOnForOldViewersAndNewAlike) {
  lead(9);
  const std::uint32_t keyed = captures;
  first.encode_merge_key(monotonic_now(), frame_id(Term{term}, keyed));
  const Encoded key = first.result();
  ASSERT_TRUE(key.is_join_key && !key.is_wrong);
  lead(8);

  const Picture shown = viewers.emplace_back().decode(key.payload).value();
  EXPECT_GT(compare(*pictures[keyed - 1], shown).worst_block, 26);
  EXPECT_TRUE(viewers[0].decode(key.payload) == shown);
  ASSERT_EQ(first.see(FrameKind::kSharedKey, key.payload), Following::kIdle);
  spine = {{.id = frame_id(Term{term + 1}, keyed), .kind = FrameKind::kSharedKey}, shown};
  take_over(first);
  lead(12);
  join();
}

TEST_P(Takeover, AStandbyThatBeganAtAJoinKeyBeforeItHadAnInputContinuesExactly) {
  lead(9);
  ASSERT_EQ(second.see(FrameKind::kJoinKey, join()), Following::kIdle);
  followers.push_back(&second);
  lead(11);
  take_over(second);
  lead(8);
  ASSERT_EQ(first.see(FrameKind::kJoinKey, join()), Following::kIdle);
  take_over(first);
  lead(8);
  join();
}

class Resuming : public testing::Test {
 protected:
  static Bytes key_of(const SharedPicture& picture) {
    return FrameCoder(8).encode({}, picture, {.kind = FrameKind::kSharedKey}).value();
  }
  bool resume() { return station.resume(monotonic_now(), FrameId{1}, 0); }

  SharedPicture picture = noise({64, 64}, 1, 50);
  Station station;
};

TEST_F(Resuming, NeedsAFollowedPicture) {
  EXPECT_TRUE(station.capture(picture).needs_key);
  EXPECT_FALSE(resume());
  station.see(FrameKind::kSharedKey, key_of(picture));
  EXPECT_TRUE(resume());
  EXPECT_FALSE(station.capture(picture).needs_key);
}

TEST_F(Resuming, GoesOnAtTheFollowedSizeUntilTheKeyOfAnother) {
  const Bytes key = key_of(noise({64, 32}, 1, 50));
  Dav1dDecoder viewer;
  ASSERT_TRUE(viewer.decode(key));
  station.see(FrameKind::kSharedKey, key);
  station.capture(picture);
  station.renumber(FrameId{2});
  ASSERT_TRUE(resume());
  station.encode(monotonic_now(), {.id = FrameId{2},
                                   .kind = FrameKind::kSpine,
                                   .reference = FrameId{1},
                                   .read_slot = 0,
                                   .refresh_slot = 1});
  EXPECT_EQ(viewer.decode(station.result().payload).value().size(), (PictureSize{64, 32}));

  const Capture next = station.capture(picture);
  EXPECT_TRUE(next.needs_key && next.can_wait);
  station.encode(monotonic_now(), {.id = next.id, .kind = FrameKind::kSharedKey});
  EXPECT_EQ(viewer.decode(station.result().payload).value().size(), picture->size());
}

TEST(NewSize, IsCodedAtTheOldOneUntilItsKey) {
  Station station;
  Dav1dDecoder viewer;
  const auto send = [&](const EncodeRequest& request) {
    station.encode(monotonic_now(), request);
    return viewer.decode(station.result().payload).value();
  };
  Picture white(PictureSize{64, 128});
  std::fill_n(white.row(0, 0), white.bytes().size(), 235);
  const SharedPicture upright = std::make_shared<Picture>(white);
  const FrameId key = station.capture(noise({128, 64}, 1, 50)).id;
  send({.id = key, .kind = FrameKind::kSharedKey});

  const Capture capture = station.capture(upright);
  EXPECT_TRUE(capture.needs_key && capture.can_wait);
  const Picture fitted = send(
      {.id = capture.id, .kind = FrameKind::kSpine, .reference = key, .read_slot = 0, .refresh_slot = 1});
  ASSERT_EQ(fitted.size(), (PictureSize{128, 64}));
  for (const int x : {4, 44, 52, 76, 84, 124})
    EXPECT_NEAR(fitted.row(0, 32)[x], x > 48 && x < 80 ? 235 : 16, 12) << x;

  EXPECT_EQ(send({.id = station.capture(upright).id, .kind = FrameKind::kSharedKey}).size(), upright->size());
  EXPECT_FALSE(station.capture(upright).needs_key);
}

TEST_F(Resuming, IsRefusedAfterADamagedFrameUntilTheNextKey) {
  station.capture(picture);
  const Bytes key = key_of(picture);
  for (const ByteView damaged : {ByteView(key).first(key.size() / 2), ByteView{}}) {
    EXPECT_EQ(station.see(FrameKind::kSharedKey, damaged), Following::kFailed);
    EXPECT_FALSE(resume());
    EXPECT_EQ(station.see(FrameKind::kSharedKey, key), Following::kIdle);
    EXPECT_TRUE(resume());
  }
}

TEST_F(Resuming, IsRefusedUnderAnotherSequenceHeader) {
  station.capture(picture);
  Bytes key = key_of(picture);
  key[sequence_header(key).size()] ^= 0x10;  // near its end: the colours, which no decoder minds
  ASSERT_EQ(station.see(FrameKind::kSharedKey, key), Following::kIdle);
  EXPECT_FALSE(resume());
}

TEST(Backlog, AStandbyCodesHalfASecondOfOldCapturesEachWithItsOwnPicture) {
  Station station;
  std::vector<Instant> times;
  for (int shade = 0; shade < 12; ++shade, std::this_thread::sleep_for(kCapturePeriod)) {
    auto picture = std::make_shared<Picture>(PictureSize{64, 64});
    std::fill_n(picture->row(0, 0), picture->bytes().size(), 20 + (shade * 16));
    station.show(picture, times.emplace_back(monotonic_now()));
  }
  EXPECT_FALSE(station.take_capture(times[0] - 1s));
  int own = 0;
  while (const std::optional<Capture> capture = station.take_capture(times[9])) {
    EXPECT_LE(capture->at, times[9]);
    const auto shade = std::ranges::find(times, capture->at);
    if (shade == times.end()) continue;  // a repeat
    station.encode(monotonic_now(), {.id = capture->id, .kind = FrameKind::kSharedKey});
    const int luma = Dav1dDecoder().decode(station.result().payload).value().row(0, 0)[0];
    own += std::abs(luma - (20 + ((shade - times.begin()) * 16))) < 8 ? 1 : 0;
  }
  EXPECT_GE(own, 5);
}

TEST(HungEncode, IsNotLiveUntilItEnds) {
  std::atomic<bool> is_held = false;
  Av1Source source(8, [&] { is_held.wait(true); });
  source.show(noise({64, 64}, 1, 50), monotonic_now());
  const auto next = [&] { return wait_for([&] { return source.take_capture(monotonic_now()); }).value(); };
  Planning planning;
  source.encode(monotonic_now(), planning.next(next()));
  wait_for([&] { return source.take_encoded(monotonic_now()); });

  const EncodeRequest request = planning.next(next());
  is_held = true;  // stops the encoding thread as it hands the frame over
  const Instant asked = monotonic_now();
  source.encode(asked, request);
  EXPECT_EQ(source.deadline(), asked + 1s);
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(source.state(), SourceState::kDisconnected);
  EXPECT_EQ(source.deadline(), kNever);
  is_held = false;
  is_held.notify_all();
  wait_for([&] { return source.state() == SourceState::kLive; });
}

}  // namespace
}  // namespace holdfast
