#include <gmock/gmock.h>

#include <fstream>

#include "media/input/ffmpeg.h"
#include "tools.h"
#include "transport/rtmp/rtmp_remuxer.h"
#include "transport/rtmp/rtmp_session.h"

namespace holdfast {
namespace {

using enum RtmpMessage::Type;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Instant kStart{1h};

// Debian's FFmpeg cannot send these by RTMP, so the test makes the tags of Enhanced RTMP from a file.
struct Enhanced {
  std::string name;
  std::string coding;
  RtmpMessage::Type type;
  std::string fourcc;
};

class EnhancedRtmp : public InputTest, public testing::WithParamInterface<Enhanced> {
 protected:
  void put(std::uint8_t flags, Bytes offset, ByteView coded, std::int64_t stamp_ms) {
    RtmpMessage message{GetParam().type, {flags}, static_cast<std::uint32_t>(stamp_ms + 1000)};
    message.body.insert(message.body.end(), GetParam().fourcc.begin(), GetParam().fourcc.end());
    if (message.type == kPicture) append_bytes(message.body, offset);
    append_bytes(message.body, coded);
    remuxer.put(kStart, message);
  }

  std::string remux(const std::string& file) {
    AVFormatContext* opened = nullptr;
    avformat_open_input(&opened, file.c_str(), nullptr, nullptr);
    const Owned<AVFormatContext> input(opened);
    const AVStream& stream = *input->streams[0];
    put(0x90, {}, ByteView(stream.codecpar->extradata, stream.codecpar->extradata_size), 0);
    for (const Owned<AVPacket> packet(av_packet_alloc()); av_read_frame(opened, packet.get()) == 0;
         av_packet_unref(packet.get())) {
      av_packet_rescale_ts(packet.get(), stream.time_base, {1, 1000});
      Bytes offset;
      append_big_endian(offset, packet->pts - packet->dts, 3);
      put((packet->flags & AV_PKT_FLAG_KEY) != 0 ? 0x91 : 0xa1, offset, ByteView(packet->data, packet->size),
          packet->dts);
    }
    std::ofstream out(path("remuxed.ts"));
    std::ranges::copy(remuxer.take(kStart + 1s), std::ostreambuf_iterator(out));
    return path("remuxed.ts");
  }

  std::string decoded(const std::string& file) {
    std::ifstream raw(
        make("raw",
             "-i " + file + (GetParam().type == kPicture ? " -fps_mode passthrough -f rawvideo" : " -f u8")));
    return {std::istreambuf_iterator<char>(raw), {}};
  }

  RtmpRemuxer remuxer;
};

TEST_P(EnhancedRtmp, DecodesAsItsFileDoes) {
  const std::string file = make("clip.mp4", "-f lavfi -i " + GetParam().coding + " -t 2");
  const std::string wanted = decoded(file);
  ASSERT_GT(wanted.size(), 80'000U);
  // Only a file tells the decoder to leave out its first samples.
  EXPECT_TRUE(decoded(remux(file)).ends_with(wanted));
}

INSTANTIATE_TEST_SUITE_P(
    , EnhancedRtmp,
    testing::Values(
        Enhanced{"H264", "testsrc2=s=1280x720 -c:v libx264 -crf 2 -preset veryfast", kPicture, "avc1"},
        Enhanced{"H265", "testsrc2=s=320x180 -c:v libx265 -x265-params log-level=none", kPicture, "hvc1"},
        Enhanced{"Aac", "sine -c:a aac", kSound, "mp4a"},
        Enhanced{"AacOfThreeChannels", "sine -ch_layout 2.1 -c:a aac", kSound, "mp4a"},
        Enhanced{"Mp3At22Khz", "sine -ar 22050 -ac 2 -c:a libmp3lame", kSound, ".mp3"},
        Enhanced{"Opus", "sine -c:a libopus", kSound, "Opus"},
        Enhanced{"Ac3", "sine -c:a ac3", kSound, "ac-3"}),
    [](const auto& each) { return each.param.name; });

TEST(AnRtmpCall, IsToldWhyItCannotBePlayed) {
  EXPECT_THAT([] { RtmpRemuxer().put(kStart, {kPicture, {0x12, 0}}); },
              ThrowsMessage<CallError>(HasSubstr("H.264")));
  EXPECT_THAT([] { RtmpRemuxer().put(kStart, {kSound, {0xb2, 0}}); },
              ThrowsMessage<CallError>(HasSubstr("AAC")));
}

TEST(AnRtmpCall, HasOnlyTheNewestOfEachParameterSetRepeated) {
  FlvPictures pictures;
  const auto send = [&](const std::vector<Bytes>& units) {
    Bytes tag{0x17, 1, 0, 0, 0};
    for (const Bytes& unit : units) {
      append_big_endian(tag, unit.size(), 4);
      append_bytes(tag, unit);
    }
    return pictures.unpack(kStart, tag);
  };
  send({{0x67, 1, 1, 1, 0x80}, {0x68, 0xaa}, {0x68, 0x55}});
  send({{0x68, 0xbb}});  // the first PPS anew
  const Bytes key = send({{0x65}}).value().bytes;
  EXPECT_THAT(key, testing::IsSupersetOf({0x67, 0xbb, 0x55}));
  EXPECT_THAT(key, testing::Not(testing::Contains(0xaa)));
}

TEST(AnRtmpCall, MayPartItsUnitsWithStartCodes) {
  const auto unpacked = [](const Bytes& tag) { return FlvPictures().unpack(kStart, tag).value().bytes; };
  EXPECT_EQ(unpacked({0x17, 1, 0, 0, 0, 0, 0, 0, 1, 0x68, 0xaa, 0, 0, 0, 1, 0x65, 7, 0, 0, 1, 0x65, 8}),
            unpacked({0x17, 1, 0, 0, 0, 0, 0, 0, 2, 0x68, 0xaa, 0, 0, 0, 2, 0x65, 7, 0, 0, 0, 2, 0x65, 8}));
}

TEST(AnRtmpCall, MayPartItsUrlAnywhere) {
  for (const auto& [application, stream] : std::vector<std::pair<std::string, std::string>>{
           {"id?key=k", ""}, {"", "id?key=k"}, {"id", "?key=k"}, {"id?key=k/", "id?key=k"}}) {
    Bytes sent(3073, 3);
    append_rtmp_message(sent, {kCommand, write_amf({"connect", 1.0, AmfObject{{"app", application}}})});
    append_rtmp_message(sent, {kCommand, write_amf({"publish", 2.0, {}, stream})});
    append_rtmp_message(sent, {kSound, {1}});
    RtmpSession session;
    for (const std::uint8_t& byte : sent) {
      session.put({&byte, 1});
      ASSERT_FALSE(session.take());
    }
    EXPECT_EQ(session.target().value().path, "id");
    EXPECT_THAT(session.target().value().query, HasSubstr("key=k&"));
    session.accept();
    EXPECT_TRUE(session.take());
  }
}

// After 4.7 hours a stamp outgrows its field.
TEST(AnRtmpCall, MayRepeatALongStampInEachChunkOrNot) {
  for (const bool repeats : {true, false}) {
    Bytes sent{4, 0xff, 0xff, 0xff, 0, 0, 200, 9, 1, 0, 0, 0, 1, 0, 0, 0};
    sent.insert(sent.end(), 128, 7);
    sent.push_back(0xc4);
    if (repeats) append_big_endian(sent, 1 << 24, 4);
    sent.insert(sent.end(), 72, 7);
    RtmpChunkReader chunks;
    chunks.put(sent);
    const RtmpMessage message = chunks.take().value();
    EXPECT_EQ(message.stamp_ms, 1U << 24);
    EXPECT_EQ(message.body, Bytes(200, 7));
  }
}

}  // namespace
}  // namespace holdfast
