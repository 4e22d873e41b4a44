#include <gtest/gtest.h>

#include "core/base/random.h"
#include "kits/av1_kit/coded_stream.h"
#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/pictures.h"
#include "media/av1/join_key_coder.h"
#include "media/av1/splice.h"

namespace holdfast {
namespace {

TEST(RepeatFrame, ShowsAndKeepsItsSlotHoweverTheEdgesCutTheBlocks) {
  for (int width = 64; width < 144; width += 8) {
    for (int height = 58; height < 136; height += 8) {
      const SharedPicture picture = noise({width, height}, 1, 100);
      Dav1dDecoder viewer;
      viewer.show(AomEncoder(picture->size(), AomEncoder::kForPatches).warm_up());
      viewer.load(3, *picture);
      viewer.show(
          repeat_frame(picture->size(), {.kind = FrameKind::kSpine, .read_slot = 3, .refresh_slot = 7}));
      ASSERT_TRUE(viewer.decode(repeat_frame(picture->size(), {.kind = FrameKind::kInner, .read_slot = 7})) ==
                  *picture)
          << width << "x" << height;
    }
  }
}

TEST(Witness, GoesOnAfterAFrameThatItCannotRead) {
  const SharedPicture picture = noise({128, 96}, 1, 100);
  const EncodeRequest request{.kind = FrameKind::kInner, .read_slot = 2};
  const Bytes frame = repeat_frame(picture->size(), request);
  Witness witness(AomEncoder(picture->size()).warm_up());
  EXPECT_TRUE(witness.show(frame, request, picture) == picture->view());
  EXPECT_FALSE(witness.show(ByteView(frame).first(8), request, picture));
  EXPECT_TRUE(witness.show(frame, request, picture) == picture->view());
}

class Patches : public testing::TestWithParam<PictureSize> {
 protected:
  Patches() {
    for (int step = 0; step < 5; ++step) stream.add_to_spine(page);
    while (stream.add_to_spine(page).payload.size() > kRepeatBytes && stream.frames.size() < 150) continue;
  }

  [[nodiscard]] SharedPicture with_pointer(int left, int top) const {
    auto picture = std::make_shared<Picture>(*page);
    picture->paste(noise(kPointer, 1, 4)->view(), left, top);
    return picture;
  }

  static constexpr std::size_t kRepeatBytes = 45;
  static constexpr PictureSize kPointer{12, 18};
  SharedPicture page = small_text(GetParam());
  CodedStream stream;
};

INSTANTIATE_TEST_SUITE_P(Av1, Patches,
                         testing::Values(PictureSize{640, 352}, PictureSize{578, 390},
                                         PictureSize{790, 150}));

TEST_P(Patches, AStillPageIsRepeatedExactly) {
  const Picture before = stream.frames.back().shown;
  for (int step = 0; step < 14; ++step) {
    const auto& frame = stream.add(std::make_shared<Picture>(*page));
    EXPECT_LE(frame.payload.size(), kRepeatBytes);
    EXPECT_TRUE(frame.shown == before);
  }
}

TEST_P(Patches, AreMadeAnywhereInThePictureAndChangeNothingElse) {
  const auto [width, height] = GetParam();
  const SharedPicture reference = stream.coder.spine().decoded.picture;
  const EncodeRequest request{.kind = FrameKind::kInner, .read_slot = stream.coder.spine().decoded.slot};
  Witness witness(stream.frames[0].payload);
  PatchCoder coder;
  for (const int left : {0, 120, 380, width - kPointer.width}) {
    for (const int top : {0, 120, height - kPointer.height}) {
      const SharedPicture picture = with_pointer(left, top);
      const auto patch =
          coder.encode(*picture, *page, reference, request, {Quantizer::kSharpest, kUsualSpeed}, witness);
      ASSERT_TRUE(patch) << left << ", " << top;
      const Picture shown = stream.decoder.decode(patch->frame).value();
      EXPECT_NEAR(shown.row(0, top + 9)[left + 6], picture->row(0, top + 9)[left + 6], 8);
      const Area far_side{left > 200 ? 0 : 260, 0, {260, height}};
      EXPECT_TRUE(shown.part(far_side) == reference->part(far_side));
    }
  }
}

TEST_P(Patches, AJoinerAndAStandbyGoOnExactlyAmongPatchesRepeatsAndWholeFrames) {
  const auto [width, height] = GetParam();
  Random random(1);
  std::optional<Dav1dDecoder> joiner;
  SharedPicture picture = page;
  for (int step = 0; step < 120; ++step) {
    const auto anywhere = [&](int room) { return 2 * static_cast<int>(random.below(room / 2)); };
    if (step % 5 == 0)
      picture = with_pointer(anywhere(step % 4 == 0 ? width - kPointer.width : 60), anywhere(100));
    const auto& frame = stream.add(picture);
    ASSERT_GT(compare(*picture, frame.shown).worst_block, 28) << step;
    ASSERT_TRUE(!joiner || joiner->decode(frame.payload) == frame.shown) << step;
    if (frame.request.kind == FrameKind::kInner) continue;
    if (step % 36 < 12) joiner.emplace().show(JoinKeyCoder().encode(frame.spine).value());
    if (step % 48 < 12) stream.coder.resume(frame.spine.decoded.slot, frame.spine.decoded.picture);
  }
}

}  // namespace
}  // namespace holdfast
