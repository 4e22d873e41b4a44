#include "transport/rtmp/flv_sound.h"

#include "transport/srt/plain_sound.h"

namespace holdfast::inline transport {
namespace {

enum FlvSoundFormat : std::uint8_t {
  kNativePcm = 0,
  kMp3 = 2,
  kPcm = 3,
  kG711A = 7,
  kG711Mu = 8,
  kEnhanced = 9,
  kAac = 10,
  kMp3At8Khz = 14,
};
enum FlvSoundPacket : std::uint8_t { kSoundConfiguration = 0, kCodedSound = 1 };

// About 5 s.
constexpr int kMostUnconfiguredFrames = 250;
constexpr const char* kOtherSound = "its sound must be AAC-LC, HE-AAC, MP3, Opus, AC-3, G.711 or PCM";

TsFrame sound_frame(TsCodec codec, ByteView coded, Bytes header = {}) {
  append_bytes(header, coded);
  return {.codec = std::move(codec), .is_sound = true, .bytes = std::move(header)};
}

std::optional<PlainSound> plain_sound_of(std::uint32_t flags) {
  using enum PlainSound::Coding;
  const std::uint32_t format = flags >> 4;
  const bool is_stereo = (flags & 1) != 0;
  if (format == kG711A || format == kG711Mu)
    return PlainSound{format == kG711A ? kALaw : kMuLaw, PlainSound::kRates.size() - 1, is_stereo};
  if (format != kNativePcm && format != kPcm) return std::nullopt;
  return PlainSound{(flags & 2) != 0 ? kSigned16 : kUnsigned8, static_cast<std::uint8_t>((flags >> 2) & 3),
                    is_stereo};
}

// Channels of no standard set are told in a program_config_element, which ADTS has in its frames.
Bytes as_element_of_a_frame(ByteView element) {
  constexpr std::size_t kIdBits = 3;
  Bytes moved{0xa0};
  std::size_t place = 0;
  const auto move = [&](std::size_t bits) {
    std::size_t value = 0;
    for (; bits > 0; --bits, ++place) {
      const int bit = (BigEndianReader(element).bytes((place / 8) + 1).back() >> (7 - (place % 8))) & 1;
      moved.resize(((place + kIdBits) / 8) + 1);
      moved.back() |= bit << (7 - ((place + kIdBits) % 8));
      value = (value << 1) | bit;
    }
    return value;
  };
  move(10);
  // The bits of each list's length, and of each of its items.
  constexpr std::array<std::array<std::size_t, 2>, 6> kLists{
      {{4, 5}, {4, 5}, {4, 5}, {2, 4}, {3, 4}, {4, 5}}};
  std::size_t items = 0;
  for (const auto& [length, item] : kLists) items += move(length) * item;
  for (const std::size_t mixdown : {4, 4, 3}) move(move(1) * mixdown);
  move(items);
  moved.push_back(0);  // the length of its comment
  return moved;
}

}  // namespace

std::optional<TsFrame> FlvSound::unpack(ByteView tag) {
  if (tag.size() < 2) return std::nullopt;
  BigEndianReader in(tag);
  const std::uint32_t flags = in.number(1);
  if (const std::optional<PlainSound> plain = plain_sound_of(flags)) {
    const PlainSound::Tag mark = plain->tag();
    return sound_frame({PlainSound::kStreamType, {5, 4, mark[0], mark[1], mark[2], mark[3]}}, in.rest());
  }
  const std::uint32_t format = flags >> 4;
  if (format == kMp3 || format == kMp3At8Khz) return frame_of(".mp3", in.rest());
  if (format != kAac && format != kEnhanced) throw CallError(kOtherSound);
  const std::uint32_t packet = format == kAac ? in.number(1) : flags & 0xf;
  if (packet > kCodedSound) return std::nullopt;  // further tracks are among those
  const std::string codec = format == kAac ? "mp4a" : in.text(4);
  if (in.rest().empty()) return std::nullopt;
  if (packet == kCodedSound) return frame_of(codec, in.rest());
  if (codec == "mp4a") configure_aac(in.rest());
  if (codec == "Opus") opus_channels_ = in.bytes(10).back();
  return std::nullopt;
}

// An AudioSpecificConfig of ISO/IEC 14496-3. ADTS states only the core of HE-AAC, and a decoder finds the
// rest.
void FlvSound::configure_aac(ByteView configuration) {
  constexpr std::uint64_t kLowComplexity = 2;
  const std::uint64_t bits = BigEndianReader(configuration).number(2);
  const std::uint64_t stated = bits >> 11;
  const std::uint64_t object = stated == 5 || stated == 29 ? kLowComplexity : stated;
  const std::uint64_t rate = (bits >> 7) & 0xf;
  const std::uint64_t channels = (bits >> 3) & 0xf;
  if (object < 1 || object > 4) throw CallError(kOtherSound);
  if (rate > 12 || channels > 7 || (channels == 0 && object != stated))
    throw CallError("its AAC must have a standard rate and a standard set of channels");
  channel_layout_ = channels == 0 ? as_element_of_a_frame(configuration.subspan(2)) : Bytes();
  adts_header_ = 0xff'f100'0000'1ffc | ((object - 1) << 38) | (rate << 34) | (channels << 30);
}

std::optional<TsFrame> FlvSound::frame_of(const std::string& codec, ByteView coded) {
  if (codec == ".mp3") return sound_frame({0x03}, coded);
  if (codec == "ac-3") return sound_frame({0x81}, coded);
  Bytes header;
  if (codec == "Opus") return opus_frame(coded, opus_channels_);
  if (codec != "mp4a") throw CallError(kOtherSound);
  if (!adts_header_) {
    if (++unconfigured_frames_ > kMostUnconfiguredFrames)
      throw CallError("its AAC comes with no configuration");
    return std::nullopt;
  }
  constexpr std::size_t kAdtsBytes = 7;
  const std::uint64_t length = kAdtsBytes + channel_layout_.size() + coded.size();
  if (length >= 1 << 13) return std::nullopt;  // no frame of AAC is so long
  append_big_endian(header, *adts_header_ | (length << 13), kAdtsBytes);
  append_bytes(header, channel_layout_);
  return sound_frame({0x0f}, coded, header);
}

}  // namespace holdfast::inline transport
