#include <aom/aomcx.h>
#include <gtest/gtest.h>

#include <atomic>

#include "kits/av1_kit/pictures.h"
#include "kits/av1_kit/station.h"

namespace {

enum class Fault : std::uint8_t { kNone, kStaleReference, kOtherInput };
std::atomic<Fault> fault = Fault::kNone;

// One pixel in each row, so that the least of differences must be found.
void spoil(const aom_image_t& image, int plane) {
  for (unsigned y = 0; y < image.d_h / 2; ++y) ++image.planes[plane][(y * image.stride[plane]) + 9];
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names
extern "C" decltype(aom_codec_encode) __real_aom_codec_encode;

extern "C" aom_codec_err_t __wrap_aom_codec_encode(aom_codec_ctx_t* codec, const aom_image_t* image,
                                                   aom_codec_pts_t time, unsigned long duration,
                                                   aom_enc_frame_flags_t flags) {
  av1_ref_frame_t reference{.idx = 0};
  if (fault == Fault::kStaleReference &&
      aom_codec_control(codec, AV1_GET_REFERENCE, &reference) == AOM_CODEC_OK) {
    spoil(reference.img, AOM_PLANE_V);
  }
  aom_image_t other = *image;
  if (fault == Fault::kOtherInput) std::swap(other.planes[AOM_PLANE_U], other.planes[AOM_PLANE_V]);
  return __real_aom_codec_encode(codec, &other, time, duration, flags);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace holdfast {
namespace {

class WrongPicture : public testing::Test {
 protected:
  ~WrongPicture() override { fault = Fault::kNone; }

  Encoded encode(FrameKind kind, std::uint8_t refresh_slot = kNoSlot) {
    // libaom is not asked for a picture that has not changed.
    const auto marked = std::make_shared<Picture>(*picture);
    marked->paste(noise({16, 16}, ++marks, 50)->view(), 96, 64);
    const FrameId id = station.capture(marked).id;
    station.encode(monotonic_now(), {id, kind, in_first_slot, 0, refresh_slot});
    if (is_key(kind)) in_first_slot = id;
    return station.result();
  }

  void expect_refusal_until_a_key(FrameKind kind, std::uint8_t refresh_slot) {
    fault = Fault::kStaleReference;
    const Encoded wrong = encode(kind, refresh_slot);
    fault = Fault::kNone;
    EXPECT_TRUE(wrong.is_wrong);
    EXPECT_TRUE(wrong.payload.empty());
    EXPECT_TRUE(encode(FrameKind::kInner).is_wrong);
    EXPECT_TRUE(viewer.decode(encode(FrameKind::kSharedKey).payload));
    EXPECT_TRUE(viewer.decode(encode(kind, refresh_slot).payload));
  }

  SharedPicture picture = noise({128, 96}, 1, 50);
  std::uint64_t marks = 0;
  Station station;
  Dav1dDecoder viewer;
  FrameId in_first_slot{};
};

TEST_F(WrongPicture, NoKindOfFrameFromAStaleReferenceIsGivenOut) {
  ASSERT_FALSE(encode(FrameKind::kSharedKey).is_wrong);
  expect_refusal_until_a_key(FrameKind::kSpine, 1);
  expect_refusal_until_a_key(FrameKind::kInner, 5);
  expect_refusal_until_a_key(FrameKind::kInner, kNoSlot);
}

TEST_F(WrongPicture, TheFirstFrameAfterATakeoverIsCheckedAgainstTheFollowedPicture) {
  station.capture(picture);
  station.see(FrameKind::kSharedKey,
              FrameCoder(8).encode({}, picture, {.kind = FrameKind::kSharedKey}).value());
  in_first_slot = FrameId{1};
  ASSERT_TRUE(station.resume(monotonic_now(), in_first_slot, 0));
  expect_refusal_until_a_key(FrameKind::kSpine, 1);
}

TEST_F(WrongPicture, AJoinKeyOfAnotherPictureIsRefusedAndTheNextIsExact) {
  const Bytes key = FrameCoder(8).encode({}, picture, {.kind = FrameKind::kSharedKey}).value();
  station.capture(picture);
  station.see(FrameKind::kSharedKey, key);
  ASSERT_TRUE(station.resume(monotonic_now(), FrameId{1}, 0));
  fault = Fault::kOtherInput;
  station.encode_join_key(monotonic_now(), FrameId{1});
  const Encoded wrong = station.result();
  EXPECT_TRUE(wrong.is_wrong && wrong.is_join_key);
  fault = Fault::kNone;
  station.encode_join_key(monotonic_now(), FrameId{1});
  EXPECT_TRUE(Dav1dDecoder().decode(station.result().payload).value() == viewer.decode(key));
}

}  // namespace
}  // namespace holdfast
