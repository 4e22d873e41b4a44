#include "media/input/trial_picture.h"

#include <algorithm>
#include <array>
#include <utility>

extern "C" {
#include <libavutil/adler32.h>
}

#include "media/input/ffmpeg.h"

namespace holdfast::inline media {
namespace {

constexpr std::size_t kMaxPictureBytes = std::size_t{16} << 20;

AVCodecID codec_of(int stream_type) {
  switch (stream_type) {
    case 0x01:
    case 0x02:
      return AV_CODEC_ID_MPEG2VIDEO;
    case 0x10:
      return AV_CODEC_ID_MPEG4;
    case 0x1b:
      return AV_CODEC_ID_H264;
    case 0x24:
      return AV_CODEC_ID_HEVC;
    default:
      return AV_CODEC_ID_NONE;
  }
}

bool send_pes(AVCodecContext& decoder, ByteView pes, std::int64_t stamp) {
  constexpr std::size_t kFixedHeaderBytes = 9;
  if (pes.size() < kFixedHeaderBytes || pes.size() <= kFixedHeaderBytes + pes[8]) return false;
  const ByteView picture = pes.subspan(kFixedHeaderBytes + pes[8]);
  const Owned<AVPacket> packet(av_packet_alloc());
  if (av_new_packet(packet.get(), static_cast<int>(picture.size())) < 0) return false;
  std::ranges::copy(picture, packet->data);
  packet->pts = stamp;
  return avcodec_send_packet(&decoder, packet.get()) == 0;
}

// A checksum of its luma, unless the decoder finds it damaged.
std::optional<AVAdler> decode(AVCodecID codec_id, ByteView key, ByteView picture) {
  const AVCodec* codec = avcodec_find_decoder(codec_id);
  const Owned<AVCodecContext> decoder(avcodec_alloc_context3(codec));
  decoder->max_pixels = kMaxDecodedPixels;
  decoder->flags2 |= AV_CODEC_FLAG2_SHOW_ALL;
  decoder->skip_loop_filter = AVDISCARD_ALL;
  if (codec == nullptr || avcodec_open2(decoder.get(), codec, nullptr) < 0) return std::nullopt;
  const Owned<AVFrame> frame(av_frame_alloc());
  std::optional<AVAdler> checksum;
  const auto receive = [&] {
    while (avcodec_receive_frame(decoder.get(), frame.get()) == 0) {
      if (frame->pts == 1 && frame->decode_error_flags == 0) {
        checksum = av_adler32_update(1, frame->data[0], std::size_t{1} * frame->linesize[0] * frame->height);
      }
    }
  };
  send_pes(*decoder, key, 0);
  receive();
  if (!send_pes(*decoder, picture, 1)) return std::nullopt;
  receive();
  avcodec_send_packet(decoder.get(), nullptr);
  receive();
  return checksum;
}

// HEVC's decoder reads on past the end with no complaint. But only a picture that is cut short changes with
// what it finds there.
bool decodes_whole(AVCodecID codec_id, ByteView key, ByteView picture) {
  const std::optional<AVAdler> checksum = decode(codec_id, key, picture);
  if (!checksum || codec_id != AV_CODEC_ID_HEVC) return checksum.has_value();
  constexpr std::size_t kFillerBytes = 1024;
  constexpr std::array<std::uint8_t, 2> kFillers{0xa7, 0x5c};
  return std::ranges::all_of(kFillers, [&](std::uint8_t filler) {
    Bytes longer(picture.begin(), picture.end());
    longer.resize(longer.size() + kFillerBytes, filler);
    return decode(codec_id, key, longer) == checksum;
  });
}

}  // namespace

void TrialPicture::put(const TsPacket& packet) {
  if (packet.starts) {
    // The first picture stands in for the key of a sender that marks none.
    if (std::exchange(is_key_, packet.starts_key()) || key_.empty()) key_.swap(latest_);
    latest_.clear();
  }
  if (latest_.size() < kMaxPictureBytes)
    latest_.insert(latest_.end(), packet.payload.begin(), packet.payload.end());
  is_whole_.reset();
}

bool TrialPicture::is_whole(int stream_type) {
  if (!is_whole_) is_whole_ = decodes_whole(codec_of(stream_type), is_key_ ? ByteView() : key_, latest_);
  return *is_whole_;
}

}  // namespace holdfast::inline media
