#include "media/replay/sparing_decoder.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "kits/av1_kit/pictures.h"
#include "kits/av1_kit/planning.h"
#include "media/av1/frame_coder.h"

namespace holdfast {
namespace {

TEST(SparingDecoder, ShowsWhatDav1dDoesAndPassesOverMostOfAStillScreen) {
  constexpr PictureSize kSize{320, 180};
  FrameCoder coder(3.2);
  Planning planning;
  Random dice(1);
  Dav1dDecoder plain;
  SparingDecoder sparing;
  std::optional<Picture> shown;
  SharedPicture picture = drifting_film(kSize, 0);
  int given = 0;
  for (std::uint32_t number = 1; number <= 300; ++number) {
    if (dice.below(25) == 0) picture = drifting_film(kSize, static_cast<int>(number));
    const EncodeRequest request = planning.next({.id = FrameId{number}, .needs_key = number == 1});
    const Bytes payload = coder.encode({}, picture, request).value();
    planning.on_made(payload.size());
    const Frame frame = Frame::seal({.epoch = Epoch{1},
                                     .id = request.id,
                                     .codec = CodecId::kAv1,
                                     .kind = request.kind,
                                     .reference = request.reference,
                                     .read_slot = request.read_slot,
                                     .refresh_slot = request.refresh_slot},
                                    payload);
    const PictureView right = plain.show(payload).value();
    if (number > 1 && dice.below(30) == 0) {
      sparing.pass(frame);
      continue;
    }
    if (const std::optional<PictureView> view = sparing.show(frame)) {
      shown.emplace(*view);
      ++given;
    }
    ASSERT_TRUE(shown.value().view() == right) << number;
  }
  EXPECT_LT(given, 200);
}

}  // namespace
}  // namespace holdfast
