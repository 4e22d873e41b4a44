#include "transport/rtmp/flv_pictures.h"

namespace holdfast::inline transport {
namespace {

constexpr std::uint32_t kIsEnhanced = 0x80;
enum FlvFrameType : std::uint8_t { kKeyFrame = 1, kCommandFrame = 5 };
enum FlvPictureCodec : std::uint8_t { kAvc = 7, kHevc = 12 };
enum FlvPicturePacket : std::uint8_t { kConfiguration = 0, kPictureWithOffset = 1, kBarePicture = 3 };

// FLV sends them once, and an encoder may join at any time, even if the sender marks no more keys.
constexpr Duration kParameterSetPeriod = 1s;

void append_unit(Bytes& to, ByteView unit) {
  append_big_endian(to, 1, 4);
  append_bytes(to, unit);
}

}  // namespace

std::optional<TsFrame> FlvPictures::unpack(Instant now, ByteView tag) {
  if (tag.empty()) return std::nullopt;
  BigEndianReader in(tag);
  const std::uint32_t first = in.number(1);
  const bool is_enhanced = (first & kIsEnhanced) != 0;
  const std::uint32_t frame_type = (first >> 4) & 7;
  const std::uint32_t low = first & 0xf;
  // Further tracks are among those.
  if (frame_type == kCommandFrame || (is_enhanced && low > kBarePicture)) return std::nullopt;
  const std::string codec = is_enhanced ? in.text(4) : low == kAvc ? "avc1" : low == kHevc ? "hvc1" : "";
  if (codec != "avc1" && codec != "hvc1") throw RtmpError("its picture must be H.264 or H.265");
  is_h265_ = codec == "hvc1";
  const std::uint32_t packet = is_enhanced ? low : in.number(1);
  const bool has_offset = !is_enhanced || packet == kPictureWithOffset;
  const std::int32_t offset_ms = has_offset ? static_cast<std::int32_t>(in.number(3) << 8) >> 8 : 0;
  if (in.rest().empty()) return std::nullopt;
  if (packet == kConfiguration) read_configuration(in);
  if (packet != kPictureWithOffset && packet != kBarePicture) return std::nullopt;
  const bool is_key = frame_type == kKeyFrame;
  return TsFrame{.codec = {static_cast<std::uint8_t>(is_h265_ ? 0x24 : 0x1b)},
                 .is_key = is_key,
                 .shown_after = offset_ms * 1ms,
                 .bytes = with_start_codes(now, in, is_key)};
}

// A decoder configuration record of ISO/IEC 14496-15.
void FlvPictures::read_configuration(BigEndianReader in) {
  parameter_sets_.clear();
  sets_sent_at_ = kLongAgo;
  const auto read_sets = [&](std::uint32_t count) {
    while (count-- > 0) append_unit(parameter_sets_, in.bytes(in.number(2)));
  };
  in.bytes(is_h265_ ? 21 : 4);
  length_bytes_ = (in.number(1) & 3) + 1;
  if (!is_h265_) {
    read_sets(in.number(1) & 0x1f);
    return read_sets(in.number(1));
  }
  for (std::uint32_t lists = in.number(1); lists > 0; --lists) {
    in.bytes(1);
    read_sets(in.number(2));
  }
}

Bytes FlvPictures::with_start_codes(Instant now, BigEndianReader in, bool is_key) {
  // The types of the units. The parameter sets lie just below the delimiter.
  const int first_set = is_h265_ ? 32 : 7;
  const int delimiter = is_h265_ ? 35 : 9;
  Bytes units;
  Bytes own_sets;
  bool has_all_sets = false;
  while (in.rest().size() > length_bytes_) {
    // A damaged picture is the decoder's matter, as it is by SRT.
    const std::size_t length = in.number(length_bytes_);
    const ByteView unit = in.bytes(std::min(length, in.rest().size()));
    const int type = unit.empty() ? delimiter : is_h265_ ? (unit[0] >> 1) & 0x3f : unit[0] & 0x1f;
    if (type != delimiter) append_unit(units, unit);
    if (type == first_set || (!own_sets.empty() && type > first_set && type < delimiter)) {
      append_unit(own_sets, unit);
      has_all_sets = type == delimiter - 1;
    }
  }
  Bytes picture;
  append_unit(picture, is_h265_ ? Bytes{0x46, 0x01, 0x50} : Bytes{0x09, 0xf0});
  if (has_all_sets) {
    parameter_sets_ = own_sets;
  } else if (is_key || now >= sets_sent_at_ + kParameterSetPeriod) {
    append_bytes(picture, parameter_sets_);
    sets_sent_at_ = now;
  }
  append_bytes(picture, units);
  return picture;
}

}  // namespace holdfast::inline transport
