#include "media/input/track.h"

#include <gtest/gtest.h>

#include <cstring>

#include "core/base/terms.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

// Sound that is already old when it is passed on is of no use to a viewer, and is not sent.
TEST(MicrophoneTrack, PlaysALongBunchFromWhenItIsRead) {
  const Owned<AVFormatContext> device(avformat_alloc_context());
  AVStream* stream = avformat_new_stream(device.get(), nullptr);
  stream->codecpar->codec_type = AVMEDIA_TYPE_AUDIO;
  stream->codecpar->codec_id = AV_CODEC_ID_PCM_S16LE;
  stream->codecpar->sample_rate = kSampleRate;
  av_channel_layout_default(&stream->codecpar->ch_layout, 1);
  Owned<AVPacket> half_second(av_packet_alloc());
  ASSERT_EQ(av_new_packet(half_second.get(), kSampleRate), 0);
  std::memset(half_second->data, 0, kSampleRate);
  half_second->pts = half_second->dts = 0;

  Av1Source source(kDefaultMaxMbps, [] {});
  Timeline timeline(InputKind::kDevice);
  Track track(AVMEDIA_TYPE_AUDIO, InputKind::kDevice, timeline, source);
  const Instant read = monotonic_now();
  timeline.on_read({}, {}, read, /*was_held=*/false);
  track.push({}, std::move(half_second), Track::open_decoder(*stream, /*may_be_live=*/true).value());
  track.finish({});
  EXPECT_EQ((read - source.take_audio(monotonic_now()).value().at) / 1ms, kAudioPacketTime / 1ms);
}

}  // namespace
}  // namespace holdfast
