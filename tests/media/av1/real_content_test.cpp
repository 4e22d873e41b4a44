#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/base/random.h"
#include "kits/av1_kit/coded_stream.h"
#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/pictures.h"
#include "media/av1/join_key_coder.h"
#include "media/av1/obu.h"
#include "media/input/picture_converter.h"

namespace holdfast {
namespace {

constexpr PictureSize kSize{1280, 720};
constexpr double kCap = 0.8;  // as 3.2 Mbit/s is to 2560x1440

struct Mark {
  int x = 0;
  int y = 0;
  int width = 0;
  int height = 0;

  void draw(Picture& picture) const {
    for (int row = y; row < y + height; ++row) std::fill_n(picture.row(0, row) + x, width, 220);
  }

  // The mean difference in luma under the mark.
  [[nodiscard]] int error(const Picture& one, const Picture& other) const {
    int sum = 0;
    for (int row = y; row < y + height; ++row) {
      for (int at = x; at < x + width; ++at) sum += std::abs(one.row(0, row)[at] - other.row(0, row)[at]);
    }
    return sum / (width * height);
  }
};

// Smooth shades with a fine grain.
SharedPicture photograph(PictureSize size, int phase) {
  auto picture = std::make_shared<Picture>(*noise(size, 1, 6));
  for (int y = 0; y < size.height; ++y) {
    for (int x = 0; x < size.width; ++x) {
      const double shade =
          40 * (std::sin((x + phase) / 23.0 + std::sin(y / 31.0)) + std::cos(x * y / 9000.0));
      picture->row(0, y)[x] += static_cast<std::uint8_t>(static_cast<int>(shade));
    }
  }
  return picture;
}

enum class Activity : std::uint8_t { kRest, kScroll, kSidewaysScroll, kFilm };
constexpr std::array kActivityNames{"Rest", "Scroll", "Sideways", "Film"};

// Small text, with a margin on the left where a pointer moves and letters are typed. The input is noisy while
// it scrolls, as H.264 is, so the stream is at its cap.
class Edits : public testing::TestWithParam<Activity> {
 protected:
  std::shared_ptr<Picture> background(int step) {
    const int moved = std::min(step, 40) * 14;
    auto picture =
        std::make_shared<Picture>(*part_of(*page_, GetParam() == Activity::kSidewaysScroll ? moved : 0,
                                           GetParam() == Activity::kScroll ? moved : 0, kSize));
    const bool is_noisy = step < 40 && GetParam() != Activity::kRest && GetParam() != Activity::kFilm;
    const SharedPicture film = GetParam() == Activity::kFilm ? photograph({640, 720}, step * 9) : nullptr;
    for (int y = 0; y < kSize.height; ++y) {
      for (std::uint8_t& luma : std::span(picture->row(0, y), is_noisy ? kSize.width : 0))
        luma += luma > 60 ? static_cast<std::uint8_t>(random_.below(41) - 20) : 0;
      std::fill_n(picture->row(0, y), 192, 40);
      if (film) std::copy_n(film->row(0, y), 640, picture->row(0, y) + 640);
    }
    return picture;
  }

 private:
  SharedPicture page_ = small_text({1920, 1300});
  Random random_{1};
};

INSTANTIATE_TEST_SUITE_P(Av1, Edits,
                         testing::Values(Activity::kRest, Activity::kScroll, Activity::kSidewaysScroll,
                                         Activity::kFilm),
                         [](const auto& each) { return kActivityNames[each.index]; });

TEST_P(Edits, AreNotHiddenAndAPointerLeavesNoTrail) {
  if (is_old_libaom()) GTEST_SKIP() << "it may drop a full stop until the next spine frame";
  constexpr int kFaint = 45;  // a quarter of a mark's contrast
  CodedStream stream(kCap);
  std::vector<Mark> typed;
  std::vector<Mark> pointed;
  for (int step = 0; step < 80; ++step) {
    // A stroke of a letter, or a full stop.
    if (step % 3 == 0) typed.push_back({20 + (step * 2), 31, 2, step % 2 == 0 ? 9 : 2});
    if (step % 8 < 5) pointed.push_back({10 + (step * 37 % 150), 100 + (step * 7), 12, 18});
    const std::shared_ptr<Picture> picture = background(step);
    for (const Mark& mark : typed) mark.draw(*picture);
    pointed.back().draw(*picture);
    const auto& frame = stream.add(picture);
    // While much else moves, the very newest mark may be a capture late.
    const bool may_be_late = step % 3 == 0 && GetParam() != Activity::kRest;
    for (const Mark& mark : std::span(typed).first(typed.size() - (may_be_late ? 1 : 0)))
      EXPECT_LT(mark.error(*picture, frame.shown), kFaint) << "capture " << step << ", mark at " << mark.x;
    for (const Mark& mark : pointed) {
      EXPECT_LT(mark.error(*picture, frame.shown), kFaint / 4)
          << "capture " << step << ", pointer at " << mark.y;
    }
  }
}

TEST(Av1, RingingBeyondBlackAndWhiteIsCutOffAndEveryOtherShadeIsKept) {
  for (const AVPixelFormat format : {AV_PIX_FMT_YUV420P, AV_PIX_FMT_NV12}) {
    const Owned<AVFrame> frame = allocate_frame(format, 256, 16);
    frame->colorspace = AVCOL_SPC_BT709;
    std::fill_n(frame->buf[0]->data, frame->buf[0]->size, 128);
    std::iota(frame->data[0], frame->data[0] + 256, 0);
    const SharedPicture picture = PictureConverter().convert(*frame);
    for (int x = 0; x < 256; ++x) EXPECT_EQ(picture->row(0, 0)[x], std::clamp(x, 16, 235)) << format;
  }
}

TEST(Av1, WhereALongScrollEndsIsCodedMoreSharplyThanWhereItOnlyPasses) {
  if (is_old_libaom()) GTEST_SKIP() << "the margin is that of the pinned version";
  constexpr int kScrolled = 700;
  const SharedPicture page = small_text({1280, 720 + kScrolled});
  const SharedPicture end = part_of(*page, 0, kScrolled, kSize);
  const auto fidelity_after = [&](int last_step) {
    const Step step = take_step(part_of(*page, 0, kScrolled - last_step, kSize), end);
    FrameCoder coder(kCap);
    coder.encode(Instant{0s}, part_of(*page, 0, 0, kSize), {.kind = FrameKind::kSharedKey});
    coder.encode(Instant{4s}, step.picture, {.kind = FrameKind::kSpine, .read_slot = 0, .refresh_slot = 1},
                 step.change_bytes);
    return compare(*end, *coder.spine().decoded.picture).whole;
  };
  EXPECT_GT(fidelity_after(0), fidelity_after(60) + 0.25);
}

TEST(Av1, AFlipToAPhotographCostsUnderHalfOfAFlipToText) {
  const SharedPicture text = small_text(kSize);
  const SharedPicture photo = photograph(kSize, 0);
  CodedStream stream;
  stream.add(noise(kSize, 1, 1));
  for (const SharedPicture& page : {text, photo}) {
    for (int step = 0; step < 24; ++step) stream.add(page);
  }
  EXPECT_LT(stream.bytes(25, 24), stream.bytes(1, 24) / 2);
  EXPECT_GT(compare(*photo, stream.frames.back().shown).whole, 39);
  EXPECT_GT(compare(*text, stream.frames[24].shown).whole, is_old_libaom() ? 43 : 44);
}

// So a restarted standby is ready as soon after two hours as after two seconds.
TEST(Av1, AJoinKeyDoesNotGrowWithTheLecture) {
  constexpr PictureSize kSmall{320, 180};
  const SharedPicture page = small_text(kSmall);
  FrameCoder coder(8);
  JoinKeyCoder join_keys;
  Dav1dDecoder viewer;
  // Every frame is on the spine, so these are 20 minutes of it, with a clock, and a flash that is sharpened.
  for (int step = 0; step < 3000; ++step) {
    auto picture = std::make_shared<Picture>(*page);
    Mark{step * 7 % 300, 4, 6, 10}.draw(*picture);
    if (step % 50 == 49) Mark{0, 40, 100, 60}.draw(*picture);
    const EncodeRequest request{.kind = step == 0 ? FrameKind::kSharedKey : FrameKind::kSpine,
                                .read_slot = static_cast<std::uint8_t>((step + 4) % 5),
                                .refresh_slot = static_cast<std::uint8_t>(step % 5)};
    const Picture shown =
        viewer.decode(coder.encode(Instant{400ms * step}, picture, request).value()).value();
    if (step % 250 != 10) continue;
    const Bytes key = join_keys.encode(coder.spine()).value();
    EXPECT_TRUE(Dav1dDecoder().decode(key) == shown);
    EXPECT_LE(temporal_units(key).size(), 9);
    EXPECT_LE(key.size(), JoinKeyCoder().encode({coder.spine().decoded}).value().size() * 3 / 2) << step;
  }
}

}  // namespace
}  // namespace holdfast
