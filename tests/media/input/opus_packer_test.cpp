#include "media/input/opus_packer.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

class SoundCardDrift : public testing::TestWithParam<int> {};

TEST_P(SoundCardDrift, LeavesNoHoleAndStaysInStep) {
  const Owned<AVFrame> frame(av_frame_alloc());
  frame->format = AV_SAMPLE_FMT_S16;
  frame->sample_rate = kSampleRate;
  frame->nb_samples = kPacketSamples;
  av_channel_layout_default(&frame->ch_layout, 1);
  ASSERT_EQ(av_frame_get_buffer(frame.get(), 0), 0);
  av_samples_set_silence(frame->data, 0, kPacketSamples, 1, AV_SAMPLE_FMT_S16);

  OpusPacker packer;
  const Duration period = kAudioPacketTime + (kAudioPacketTime * GetParam() / 1'000'000);
  Instant at{1s};
  Instant next = at;
  for (; at < Instant{100s}; at += period) {
    for (const AudioPacket& packet : packer.pack(*frame, at)) {
      ASSERT_EQ(packet.at, next);
      next += kAudioPacketTime;
    }
  }
  EXPECT_LT(std::chrono::abs(at - next), 2 * kAudioPacketTime);
}

INSTANTIATE_TEST_SUITE_P(PartsPerMillion, SoundCardDrift, testing::Values(-1000, 0, 1000));

}  // namespace
}  // namespace holdfast
