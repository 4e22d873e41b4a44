#include "media/input/opus_packer.h"

#include <gmock/gmock.h>

#include <cmath>

#include "tools.h"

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

class Channels : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Of, Channels, testing::Values("3C", "6C", "7C", "8C", "2.1", "5.1", "7.1", "22.2"));

TEST_P(Channels, EachIsHeard) {
  const Owned<AVFrame> frame(av_frame_alloc());
  frame->format = AV_SAMPLE_FMT_FLT;
  frame->sample_rate = kSampleRate;
  frame->nb_samples = 5 * kPacketSamples;
  ASSERT_EQ(av_channel_layout_from_string(&frame->ch_layout, GetParam()), 0);
  ASSERT_EQ(av_frame_get_buffer(frame.get(), 0), 0);
  const int channels = frame->ch_layout.nb_channels;
  auto* samples = reinterpret_cast<float*>(frame->data[0]);
  for (int loud = 0; loud < channels; ++loud) {
    for (int index = 0; index < channels * frame->nb_samples; ++index) {
      samples[index] = index % channels == loud ? static_cast<float>(std::sin(0.05 * index / channels)) : 0;
    }
    EXPECT_THAT(peaks_of(OpusPacker().pack(*frame, Instant{1s})), testing::Contains(testing::Gt(0.03)))
        << loud;
  }
}

}  // namespace
}  // namespace holdfast
