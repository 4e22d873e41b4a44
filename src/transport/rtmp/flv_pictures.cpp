#include "transport/rtmp/flv_pictures.h"

#include <algorithm>

namespace holdfast::inline transport {
namespace {

constexpr std::uint32_t kIsEnhanced = 0x80;
enum FlvFrameType : std::uint8_t { kKeyFrame = 1, kCommandFrame = 5 };
enum FlvPictureCodec : std::uint8_t { kAvc = 7, kHevc = 12 };
enum FlvPicturePacket : std::uint8_t { kConfiguration = 0, kPictureWithOffset = 1, kBarePicture = 3 };

std::vector<ByteView> split_at_start_codes(ByteView coded) {
  constexpr std::array<std::uint8_t, 3> kStartCode{0, 0, 1};
  std::vector<ByteView> units;
  while (!coded.empty()) {
    const auto code = std::ranges::search(coded, kStartCode);
    ByteView& unit = units.emplace_back(coded.begin(), code.begin());
    while (!unit.empty() && unit.back() == 0) unit = unit.first(unit.size() - 1);
    coded = {code.end(), coded.end()};
  }
  return units;
}

// Against FLV's rules, some encoders send start codes in place of lengths. A picture that has neither is
// damaged, which is the decoder's matter, as it is by SRT.
std::vector<ByteView> split_units(ByteView coded, std::size_t length_bytes) {
  std::vector<ByteView> units;
  for (BigEndianReader in(coded); in.rest().size() > length_bytes;) {
    const std::size_t length = in.number(length_bytes);
    if (length > in.rest().size()) {
      if (std::vector<ByteView> parted = split_at_start_codes(coded); parted.front().empty()) return parted;
    }
    units.push_back(in.bytes(std::min(length, in.rest().size())));
  }
  return units;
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
  if (codec != "avc1" && codec != "hvc1") throw CallError("its picture must be H.264 or H.265");
  pictures_.set_h265(codec == "hvc1");
  const std::uint32_t packet = is_enhanced ? low : in.number(1);
  const bool has_offset = !is_enhanced || packet == kPictureWithOffset;
  const std::int32_t offset_ms = has_offset ? static_cast<std::int32_t>(in.number(3) << 8) >> 8 : 0;
  if (in.rest().empty()) return std::nullopt;
  if (packet == kConfiguration) read_configuration(in);
  if (packet != kPictureWithOffset && packet != kBarePicture) return std::nullopt;
  std::optional<TsFrame> frame =
      pictures_.pack(now, split_units(in.rest(), length_bytes_), frame_type == kKeyFrame);
  if (frame) frame->shown_after = offset_ms * 1ms;
  return frame;
}

// A decoder configuration record of ISO/IEC 14496-15.
void FlvPictures::read_configuration(BigEndianReader in) {
  pictures_.forget_sets();
  const auto read_sets = [&](std::uint32_t count) {
    while (count-- > 0) pictures_.remember(in.bytes(in.number(2)));
  };
  in.bytes(pictures_.is_h265() ? 21 : 4);
  length_bytes_ = (in.number(1) & 3) + 1;
  if (!pictures_.is_h265()) {
    read_sets(in.number(1) & 0x1f);
    return read_sets(in.number(1));
  }
  for (std::uint32_t lists = in.number(1); lists > 0; --lists) {
    in.bytes(1);
    read_sets(in.number(2));
  }
}

}  // namespace holdfast::inline transport
