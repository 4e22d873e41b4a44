#include <gtest/gtest.h>

#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/pictures.h"
#include "kits/av1_kit/planning.h"
#include "media/av1/fit_picture.h"
#include "media/av1/frame_coder.h"
#include "media/replay/transcoder.h"

namespace holdfast {
namespace {

TEST(HalvedFilm, IsCopiedAtTheStreamsSizeAndBeginsNoNewClip) {
  constexpr PictureSize kSize{640, 360};
  FrameCoder coder(3.2);
  Planning planning;
  int clips = 0;
  Transcoder transcoder({.clip_length = 60s, .threads = 1}, [&](const Clip& /*clip*/) { ++clips; });
  for (std::uint32_t number = 1; number <= 16; ++number) {
    const SharedPicture picture = drifting_film(kSize, static_cast<int>(number));
    EncodeRequest request = planning.next({.id = FrameId{number}, .needs_key = number == 1});
    if (number > 1) request.room = {.bytes = 5000, .window = 5000, .refill = 500};
    const Bytes payload = coder.encode({}, picture, request).value();
    planning.on_made(payload.size());
    const FrameHeader header{.epoch = Epoch{1},
                             .id = request.id,
                             .codec = CodecId::kAv1,
                             .kind = request.kind,
                             .reference = request.reference,
                             .read_slot = request.read_slot,
                             .refresh_slot = request.refresh_slot};
    transcoder.add(
        {.kind = EntryKind::kFrame, .at = kCapturePeriod * number, .frame = Frame::seal(header, payload)});
    ASSERT_EQ(transcoder.picture()->size(), kSize);
    if (request.kind == FrameKind::kInner) continue;
    EXPECT_GT(compare(*picture, *transcoder.picture()).whole, 33) << number;
  }
  ASSERT_EQ(coder.spine().decoded.picture->size(), half_of(kSize));
  transcoder.finish();
  EXPECT_EQ(clips, 1);
}

}  // namespace
}  // namespace holdfast
