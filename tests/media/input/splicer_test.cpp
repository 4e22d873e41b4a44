#include "media/input/splicer.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

class LiveSplicer : public testing::Test {
 protected:
  ~LiveSplicer() override { input_->iformat = nullptr; }  // it was never opened, so it must not be closed

  void open(const char* format) {
    input_->iformat = av_find_input_format(format);
    for (const AVMediaType type : {AVMEDIA_TYPE_VIDEO, AVMEDIA_TYPE_AUDIO}) {
      AVStream* stream = avformat_new_stream(input_.get(), nullptr);
      stream->codecpar->codec_type = type;
      stream->time_base = {1, 1000};
    }
  }

  std::int64_t restamped_ms(int stream, std::int64_t stamp_ms, Duration passed = 20ms) {
    const Owned<AVPacket> packet(av_packet_alloc());
    packet->stream_index = stream;
    packet->pts = packet->dts = stamp_ms;
    packet->duration = 20;
    splicer_.restamp(*packet, *input_, passed);
    return packet->pts / 1000;
  }

 private:
  Owned<AVFormatContext> input_{avformat_alloc_context()};
  Splicer splicer_;
};

TEST_F(LiveSplicer, LetsRtcpMoveALateTrackToItsTrueTime) {
  open("rtsp");
  restamped_ms(0, 4000);
  restamped_ms(1, 4000);
  EXPECT_EQ(restamped_ms(0, 2520), 2520);
  EXPECT_EQ(restamped_ms(1, 4020), 4020);
}

TEST_F(LiveSplicer, ClosesALeapButNotAHoleThatTookItsTime) {
  open("mpegts");
  restamped_ms(0, 1000);
  restamped_ms(1, 1000);
  EXPECT_EQ(restamped_ms(0, 6000, 5s), 6000);
  EXPECT_EQ(restamped_ms(1, 6000), 6000);
  EXPECT_EQ(restamped_ms(0, 14'000), 6020);
  EXPECT_EQ(restamped_ms(1, 14'000), 6020);
}

}  // namespace
}  // namespace holdfast
