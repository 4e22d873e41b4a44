#include <gtest/gtest.h>

#include <deque>

#include "core/base/random.h"
#include "core/encoder/production/window.h"
#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/pictures.h"
#include "kits/av1_kit/planning.h"
#include "kits/av1_kit/station.h"
#include "media/av1/aom_decoder.h"
#include "media/av1/fit_picture.h"
#include "media/av1/merge_key.h"
#include "media/av1/obu.h"
#include "media/av1/scroll_denoiser.h"

namespace holdfast {
namespace {

// An eighth of a real screen at a quarter of the least rate, since each frame has its upkeep. Its sides leave
// part of a cell, at both sizes.
constexpr PictureSize kSize{842, 554};
constexpr Rate kRate{3.2, 0.22};

SharedPicture page(int top) {
  static const SharedPicture text = small_text({1400, 2400});
  return part_of(*text, 0, top, kSize);
}

constexpr Area kCamera{640, 0, {202, 128}};

SharedPicture with(const SharedPicture& ground, const Area& area, const SharedPicture& part) {
  auto picture = std::make_shared<Picture>(*ground);
  picture->paste(part->view(), area.left, area.top);
  return picture;
}

SharedPicture with_camera(const SharedPicture& ground, int capture) {
  return with(ground, kCamera, drifting_film(kCamera.size, capture));
}

// A lecture that is lent nothing, under the core's own planner and window. Each frame must fit its room, and
// give one picture in dav1d, in libaom's decoder and for everyone who has joined.
class DenseLecture : public testing::Test {
 protected:
  void show(const SharedPicture& input, bool anchor_wanted = false) {
    const Step step = take_step(before, input);
    const Instant now{kCapturePeriod * ++captures};
    SCOPED_TRACE("capture " + std::to_string(captures));
    EncodeRequest request = planning.next({.id = FrameId{captures},
                                           .change_bytes = step.change_bytes,
                                           .needs_key = !before || before->size() != input->size(),
                                           .wants_spine = now >= coder->next_part_at()},
                                          anchor_wanted);
    before = step.picture;
    request.room = window.room(now);
    const std::optional<Bytes> payload = coder->encode(now, step.picture, request);
    ASSERT_TRUE(payload && !payload->empty()) << "the capture is lost";
    bytes = payload->size();
    EXPECT_LE(bytes, request.room->bytes);
    planning.on_made(bytes);
    window.on_made({.id = request.id, .kind = request.kind}, now, bytes);
    anchors += request.kind == FrameKind::kAnchor ? 1 : 0;

    shown = std::make_shared<Picture>(viewers[0].decode(*payload).value());
    EXPECT_TRUE(reference_decoder.decode(*payload) == *shown);
    for (std::size_t joiner = 1; joiner < viewers.size(); ++joiner)
      EXPECT_TRUE(viewers[joiner].decode(*payload) == *shown);
    fidelity = compare(*input, shown->size() == input->size() ? *shown : *fit_picture(*shown, input->size()));
    if (is_key(request.kind)) first_key = *payload;
    if (request.kind == FrameKind::kInner) return;
    spine_id = request.id;
    spine = {is_key(request.kind) ? std::uint8_t{0} : request.refresh_slot, shown};
  }

  void rest(const SharedPicture& picture, int count) {
    while (count-- > 0) show(picture);
  }

  Bytes join() {
    planning.planner.on_join_key(spine_id);
    Bytes key = JoinKeyCoder().encode(coder->spine()).value();
    EXPECT_TRUE(viewers.emplace_back().decode(key) == *spine.picture);
    AomDecoder other;
    std::optional<Picture> others;
    for (const ByteView unit : temporal_units(key)) others = other.decode(unit);
    EXPECT_TRUE(others == *spine.picture);
    EXPECT_TRUE(std::ranges::equal(sequence_header(key), sequence_header(first_key)));
    return key;
  }

  // Against a plain lossless key.
  double share_of_join_key() {
    const auto lossless = static_cast<double>(JoinKeyCoder().encode({.decoded = spine}).value().size());
    return static_cast<double>(join().size()) / lossless;
  }

  void take_over() {
    coder.emplace(kRate.max_mbps);
    coder->resume(spine.slot, spine.picture, kSize);
    planning.planner.resume(spine_id, spine.slot);
    window = Window(kRate, 500ms, kCapturesPerSecond, Instant{kCapturePeriod * captures});
  }

  [[nodiscard]] double decibels_in(const Area& area, const SharedPicture& input) const {
    return compare(Picture(input->part(area)), Picture(shown->part(area))).whole;
  }

  std::optional<FrameCoder> coder{kRate.max_mbps};
  Window window{kRate, 500ms, kCapturesPerSecond, kLongAgo};
  Planning planning;
  std::deque<Dav1dDecoder> viewers{1};
  AomDecoder reference_decoder;
  SharedPicture before;
  std::uint64_t captures = 0;
  int anchors = 0;
  Bytes first_key;
  FrameId spine_id{};
  SlotPicture spine;
  // Of the last frame.
  std::size_t bytes = 0;
  SharedPicture shown;
  Fidelity fidelity;
};

// The share of the bold pixels of ink that are shown as ink.
double ink_shown(const Picture& wanted, const Picture& shown) {
  double ink = 0;
  double seen = 0;
  for (int y = 0; y < wanted.height(0); ++y) {
    for (int x = 0; x < wanted.width(0); ++x) {
      ink += wanted.row(0, y)[x] > 160 ? 1 : 0;
      seen += wanted.row(0, y)[x] > 160 && shown.row(0, y)[x] > 120 ? 1 : 0;
    }
  }
  return seen / ink;
}

TEST_F(DenseLecture, APageIsReadableInAThirdOfASecondAndThenSharpensAndRests) {
  rest(page(0), 36);
  const SharedPicture next = page(1800);
  rest(next, 10);
  EXPECT_GT(ink_shown(*next, *shown), 0.98);
  EXPECT_LT(fidelity.whole, 40) << "the page must be too dense for one frame";
  rest(next, 130);
  EXPECT_GT(fidelity.whole, 45);
  for (int capture = 0; capture < 12; ++capture) {
    show(next);
    EXPECT_LT(bytes, 100);
  }
}

TEST_F(DenseLecture, NothingOfTheLastPageStaysEvenWithNoRoomToDrawTheNext) {
  rest(page(0), 2);
  const SharedPicture next = page(1800);
  show(next);
  EXPECT_LT(ink_shown(*next, *shown), 0.9) << "the room must be short";
  int stale = 0;
  for (int y = 0; y < kSize.height; ++y) {
    for (int x = 0; x < kSize.width; ++x)
      stale += shown->row(0, y)[x] > 120 && next->row(0, y)[x] < 50 ? 1 : 0;
  }
  EXPECT_EQ(stale, 0);
}

TEST_F(DenseLecture, AFullStopComesAndGoesAtOnceInEveryKindOfFrame) {
  const SharedPicture ground = page(0);
  rest(ground, 14);
  for (int capture = 0; capture < 14; ++capture) {
    auto typed = std::make_shared<Picture>(*ground);
    const int x = 4 + (2 * (capture % 4));
    for (int y = 300; y < 302; ++y) std::fill_n(typed->row(0, y) + x, 2, 200);
    show(typed);
    for (int each = 4; each < 12; each += 2) EXPECT_EQ(shown->row(0, 300)[each] > 120, each == x) << capture;
  }
}

TEST_F(DenseLecture, AScrollKeepsItsTextAndTheCameraBesideItMoves) {
  for (int capture = 0; capture < 50; ++capture) {
    const SharedPicture input = with_camera(page(14 * std::max(capture - 24, 0)), capture);
    show(input);
    if (capture < 24) continue;
    EXPECT_GT(ink_shown(Picture(input->part({0, 0, {640, 554}})), Picture(shown->part({0, 0, {640, 554}}))),
              0.8)
        << capture;
    EXPECT_GT(decibels_in(kCamera, input), 28) << capture;
  }
}

TEST_F(DenseLecture, AFilmThatFillsTheScreenIsHalvedUntilAPageComesOrItStops) {
  rest(page(0), 14);
  for (int capture = 0; capture < 30; ++capture) show(drifting_film(kSize, capture));
  EXPECT_EQ(shown->size(), half_of(kSize));
  EXPECT_GT(fidelity.whole, 33);
  show(page(0));
  EXPECT_EQ(shown->size(), kSize);
  for (int capture = 0; capture < 6; ++capture) show(drifting_film(kSize, capture));
  EXPECT_EQ(shown->size(), half_of(kSize));
  rest(drifting_film(kSize, 6), 60);
  EXPECT_EQ(shown->size(), kSize);
  EXPECT_GT(fidelity.whole, 38);
}

TEST_F(DenseLecture, NoiseKeepsEveryCaptureAndThePageAfterItSharpens) {
  show(page(0));
  for (int capture = 0; capture < 16; ++capture) show(noise(kSize, capture, 220));
  rest(page(0), 120);
  EXPECT_GT(fidelity.whole, 45);
}

TEST_F(DenseLecture, TheKeyOfANewSizeFitsTheWindowTooAndItsPageFollows) {
  rest(page(0), 36);
  const SharedPicture resized = part_of(*page(1800), 0, 0, {800, 500});
  rest(resized, 10);
  EXPECT_GT(ink_shown(*resized, *shown), 0.98);
}

TEST_F(DenseLecture, PicturesOfEveryShapeAreExact) {
  for (const PictureSize size :
       {PictureSize{16, 16}, {18, 330}, {66, 70}, {130, 34}, {4096, 100}, {98, 2304}}) {
    SCOPED_TRACE(testing::PrintToString(size));
    for (int capture = 0; capture < 14; ++capture)
      show(capture < 10 ? drifting_film(size, capture) : noise(size, capture, 200));
    join();
  }
}

TEST_F(DenseLecture, WithNoRoomACaptureIsPutOffAndNothingIsLost) {
  rest(page(0), 72);
  for (const std::uint32_t room : {0, 10, 60, 300, 450, 700}) {
    const EncodeRequest request{
        .kind = FrameKind::kSpine, .read_slot = 0, .refresh_slot = 4, .room = FrameRoom{room, 9000, 700}};
    EXPECT_LE(coder->encode({}, noise(kSize, room, 220), request).value().size(), room);
  }
  show(page(0));
  EXPECT_GT(fidelity.whole, 35);
}

TEST_F(DenseLecture, AStandbyThatJoinsInAHalvedFilmGoesOnAtTheStreamsSizeWithNoKey) {
  show(page(0));
  for (int capture = 0; spine.picture->size() == kSize; ++capture) {
    ASSERT_LT(capture, 30);
    show(drifting_film(kSize, capture));
  }
  Station standby;
  ASSERT_EQ(standby.see(FrameKind::kJoinKey, join()), Following::kIdle);
  standby.capture(page(0));
  standby.renumber(FrameId{captures + 1});
  ASSERT_TRUE(standby.resume(monotonic_now(), spine_id, spine.slot));
  const Capture capture = standby.capture(page(0));
  EXPECT_FALSE(capture.needs_key);
  const auto slot = static_cast<std::uint8_t>(spine.slot == 0 ? 1 : 0);
  standby.encode(monotonic_now(),
                 {capture.id, FrameKind::kSpine, spine_id, spine.slot, slot, FrameRoom{40000, 40000, 3500}});
  const Picture picture = viewers[0].decode(standby.result().payload).value();
  ASSERT_EQ(picture.size(), kSize);
  EXPECT_GT(ink_shown(*page(0), picture), 0.98);
}

TEST_F(DenseLecture, TheJoinKeyOfAPageIsAboutHalfOfALosslessOneBesideACameraToo) {
  rest(page(0), 120);
  EXPECT_LT(share_of_join_key(), 0.6);
  for (int capture = 0; capture < 120; ++capture) show(with_camera(page(1800), capture));
  EXPECT_LT(share_of_join_key(), 0.65);
}

TEST_F(DenseLecture, SoIsThatOfAPageThatWasScrolledToByEvenAndOddSteps) {
  rest(page(0), 120);
  for (const int top : {14, 28, 42, 56, 70, 84}) show(page(top));
  rest(page(84), 60);
  EXPECT_LT(share_of_join_key(), 0.75);
  auto odd = std::make_shared<Picture>(*page(100));
  for (int y = 0; y + 1 < kSize.height; ++y) std::copy_n(odd->row(0, y + 1), kSize.width, odd->row(0, y));
  rest(odd, 60);
  EXPECT_LT(share_of_join_key(), 0.85);
}

TEST_F(DenseLecture, AJoinKeyHasFewPicturesHoweverLongThePageHasScrolled) {
  for (int capture = 0; capture < 300; ++capture) show(page(2 * capture));
  EXPECT_LE(temporal_units(join()).size(), 18);
}

// A page under a black band, in which the tops of some letters have that percentage of its brightness.
SharedPicture with_secret(int percent, int scrolled = 0) {
  auto picture = std::make_shared<Picture>(*page(scrolled));
  std::fill_n(picture->row(0, 0), (96 - scrolled) * kSize.width, 0);
  std::fill_n(picture->row(0, 26 - scrolled), 2 * kSize.width, 230);
  for (int y = 0; y < 8 - scrolled; ++y) {
    for (int x = 0; x < kSize.width; ++x)
      picture->row(0, y)[x] = static_cast<std::uint8_t>(page(10)->row(0, y + scrolled)[x] * percent / 100);
  }
  return picture;
}

// In any of its pictures.
int contrast_of_secret(ByteView key) {
  EXPECT_GT(temporal_units(key).size(), 2);
  Dav1dDecoder decoder;
  int contrast = 0;
  for (const ByteView unit : temporal_units(key)) {
    const Picture step = decoder.decode(unit).value();
    for (int left = 0; left + kCellSide <= kSize.width; left += kCellSide)
      contrast = std::max(contrast, contrast_of(Square(step.view(), {left, 0, {kCellSide, 8}}).plane(0)));
  }
  return contrast;
}

// The painter only touches such a cell up, so its first coat still has the secret.
TEST_F(DenseLecture, AJoinKeyHoldsNoGreyTextThatWasRubbedOutBesideABoldLine) {
  rest(with_secret(45), 72);
  ASSERT_GT(contrast_of_secret(join()), 50);
  rest(with_secret(0), 36);
  EXPECT_LE(contrast_of_secret(join()), 24);
}

TEST_F(DenseLecture, NorWhatHasScrolledOutOfACellThatStays) {
  rest(with_secret(100), 72);
  rest(with_secret(100, 16), 24);
  EXPECT_LE(contrast_of_secret(join()), 24);
}

TEST_F(DenseLecture, AMergeKeyFitsItsPartOfTheWindowAndShowsThePage) {
  const FrameRoom room = window.room({});
  const Bytes key = merge_key(page(0), room).value();
  EXPECT_LE(key.size(), room.for_merge_key());
  spine = {0, std::make_shared<Picture>(viewers[0].decode(key).value())};
  EXPECT_GT(ink_shown(*page(0), *spine.picture), 0.2);
  EXPECT_GT(merge_key(page(0), std::nullopt).value().size(), room.window);
}

class RandomDenseLecture : public DenseLecture, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Av1, RandomDenseLecture, testing::Range(1, 9));

TEST_P(RandomDenseLecture, EveryCaptureFitsAndIsExactThroughJoinsAnchorsAndTakeovers) {
  Random random(GetParam());
  const std::uint64_t lag = 4 + random.below(20);  // captures until a spine frame is common
  while (captures < (anchors > 0 ? 130 : 600) && !HasFailure()) {
    const std::uint64_t scene = random.below(6);
    const auto top = static_cast<int>(2 * random.below(600));
    const auto speed = static_cast<int>(2 * random.below(12));
    const Area inset{
        static_cast<int>(2 * random.below(200)), static_cast<int>(2 * random.below(100)), {400, 300}};
    const auto length = static_cast<int>(1 + random.below(24));
    for (int capture = 0; capture < length; ++capture) {
      SharedPicture picture = page(top + (scene == 0 ? 0 : speed * capture));
      if (scene == 2) picture = with_camera(picture, capture);
      if (scene == 3)
        picture = with_camera(with(picture, inset, drifting_film(inset.size, capture)), capture);
      if (scene == 4) picture = drifting_film(kSize, capture);
      if (scene == 5) picture = noise(kSize, captures, 40);
      if (captures > 0 && random.below(50) == 0) take_over();
      show(picture, random.below(4) > 0);
      if (spine_id == FrameId{captures} && random.below(6) == 0) join();
      if (captures > lag) planning.confirm(FrameId{captures - lag});
    }
  }
  EXPECT_GT(anchors, 0);
}

}  // namespace
}  // namespace holdfast
