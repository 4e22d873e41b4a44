#include "media/input/track.h"

#include <gtest/gtest.h>

#include <cstring>

#include "core/base/terms.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

struct HalfSecond {
  HalfSecond() {
    stream->codecpar->codec_type = AVMEDIA_TYPE_AUDIO;
    stream->codecpar->codec_id = AV_CODEC_ID_PCM_S16LE;
    stream->codecpar->sample_rate = kSampleRate;
    av_channel_layout_default(&stream->codecpar->ch_layout, 1);
    EXPECT_EQ(av_new_packet(packet.get(), kSampleRate), 0);
    std::memset(packet->data, 0, kSampleRate);
    packet->pts = packet->dts = 0;
  }

  void push_to(Track& track) {
    track.push({}, std::move(packet), Track::open_decoder(*stream, /*may_be_live=*/true).value());
  }

  Owned<AVFormatContext> input{avformat_alloc_context()};
  AVStream* stream = avformat_new_stream(input.get(), nullptr);
  Owned<AVPacket> packet{av_packet_alloc()};
};

// Sound that is already old when it is passed on is of no use to a viewer, and is not sent.
TEST(MicrophoneTrack, PlaysALongBunchFromWhenItIsRead) {
  HalfSecond sound;
  Av1Source source(kDefaultMaxMbps, [] {});
  Timeline timeline(InputKind::kDevice);
  Outlet outlet(source);
  Track track(AVMEDIA_TYPE_AUDIO, InputKind::kDevice, timeline, outlet);
  const Instant read = monotonic_now();
  timeline.on_read({}, {}, read, /*was_held=*/false);
  sound.push_to(track);
  track.finish({});
  EXPECT_EQ((read - source.take_audio(monotonic_now()).value().at) / 1ms, kAudioPacketTime / 1ms);
}

TEST(SoundOfABroadcast, DoesNotSleepOutAPauseThatIsTakenBack) {
  HalfSecond sound;
  Av1Source source(kDefaultMaxMbps, [] {});
  Timeline timeline(InputKind::kRecording, Timeline::Recording::kBroadcast);
  Outlet outlet(source);
  Track track(AVMEDIA_TYPE_AUDIO, InputKind::kRecording, timeline, outlet);
  const Instant end_of_pause = monotonic_now() + 20s;
  timeline.on_read({}, {}, monotonic_now(), /*was_held=*/false);
  timeline.start(end_of_pause);
  sound.push_to(track);
  std::this_thread::sleep_for(300ms);
  timeline.keep_step(monotonic_now());
  track.finish({});
  EXPECT_LT(source.take_audio(monotonic_now()).value().at, end_of_pause - 1s);
}

}  // namespace
}  // namespace holdfast
