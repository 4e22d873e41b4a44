#include "transport/rtmp/flv_pictures.h"

#include <algorithm>
#include <bit>

namespace holdfast::inline transport {
namespace {

constexpr std::uint32_t kIsEnhanced = 0x80;
enum FlvFrameType : std::uint8_t { kKeyFrame = 1, kCommandFrame = 5 };
enum FlvPictureCodec : std::uint8_t { kAvc = 7, kHevc = 12 };
enum FlvPicturePacket : std::uint8_t { kConfiguration = 0, kPictureWithOffset = 1, kBarePicture = 3 };

enum UnitType : std::uint8_t {
  kAvcSps = 7,
  kAvcPps = 8,
  kAvcDelimiter = 9,
  kHevcVps = 32,
  kHevcPps = 34,
  kHevcDelimiter = 35,
};
constexpr std::size_t kLargestSet = 0xffff;

// FLV sends them once, and an encoder may join at any time, even if the sender marks no more keys.
constexpr Duration kParameterSetPeriod = 1s;

void append_unit(Bytes& to, ByteView unit) {
  append_big_endian(to, 1, 4);
  append_bytes(to, unit);
}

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

// The Exp-Golomb number at that byte, or 255 for any larger.
int id_at(ByteView unit, std::size_t place) {
  const auto byte = [&](std::size_t at) { return at < unit.size() ? unit[at] : 0; };
  const auto bits = static_cast<std::uint16_t>((byte(place) << 8) | byte(place + 1));
  const int zeros = std::countl_zero(bits);
  return zeros > 7 ? 255 : (bits >> (15 - (2 * zeros))) - 1;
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
  Bytes picture = with_start_codes(now, in, is_key);
  if (picture.empty()) return std::nullopt;
  return TsFrame{.codec = {static_cast<std::uint8_t>(is_h265_ ? 0x24 : 0x1b)},
                 .is_key = is_key,
                 .shown_after = offset_ms * 1ms,
                 .bytes = std::move(picture)};
}

// A decoder configuration record of ISO/IEC 14496-15.
void FlvPictures::read_configuration(BigEndianReader in) {
  parameter_sets_.clear();
  sets_sent_at_ = kLongAgo;
  const auto read_sets = [&](std::uint32_t count) {
    while (count-- > 0) remember(in.bytes(in.number(2)));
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

int FlvPictures::type_of(ByteView unit) const {
  return is_h265_ ? (unit[0] >> 1) & 0x3f : unit[0] & 0x1f;
}

// Of H.265's video and sequence sets only the newest is kept.
bool FlvPictures::remember(ByteView unit) {
  if (unit.empty() || unit.size() > kLargestSet) return false;
  const int type = type_of(unit);
  if (type < (is_h265_ ? kHevcVps : kAvcSps) || type > (is_h265_ ? kHevcPps : kAvcPps)) return false;
  const int id = type == kHevcPps ? id_at(unit, 2) : is_h265_ ? 0 : id_at(unit, type == kAvcSps ? 4 : 1);
  parameter_sets_[{type, id}].assign(unit.begin(), unit.end());
  sets_sent_at_ = kLongAgo;
  return true;
}

Bytes FlvPictures::with_start_codes(Instant now, BigEndianReader in, bool is_key) {
  Bytes units;
  bool has_only_sets = true;
  for (const ByteView unit : split_units(in.rest(), length_bytes_)) {
    if (unit.empty() || type_of(unit) == (is_h265_ ? kHevcDelimiter : kAvcDelimiter)) continue;
    has_only_sets = remember(unit) && has_only_sets;
    append_unit(units, unit);
  }
  if (has_only_sets) return {};
  Bytes picture;
  append_unit(picture, is_h265_ ? Bytes{0x46, 0x01, 0x50} : Bytes{0x09, 0xf0});
  if (is_key || now >= sets_sent_at_ + kParameterSetPeriod) {
    for (const auto& [name, set] : parameter_sets_) append_unit(picture, set);
    sets_sent_at_ = now;
  }
  append_bytes(picture, units);
  return picture;
}

}  // namespace holdfast::inline transport
