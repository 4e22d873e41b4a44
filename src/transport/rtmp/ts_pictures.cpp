#include "transport/rtmp/ts_pictures.h"

#include <bit>

#include "transport/rtmp/big_endian.h"

namespace holdfast::inline transport {
namespace {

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

// The Exp-Golomb number at that byte, or 255 for any larger.
int id_at(ByteView unit, std::size_t place) {
  const auto byte = [&](std::size_t at) { return at < unit.size() ? unit[at] : 0; };
  const auto bits = static_cast<std::uint16_t>((byte(place) << 8) | byte(place + 1));
  const int zeros = std::countl_zero(bits);
  return zeros > 7 ? 255 : (bits >> (15 - (2 * zeros))) - 1;
}

}  // namespace

void TsPictures::forget_sets() {
  parameter_sets_.clear();
  sets_sent_at_ = kLongAgo;
}

int TsPictures::type_of(ByteView unit) const {
  return is_h265_ ? (unit[0] >> 1) & 0x3f : unit[0] & 0x1f;
}

// Of H.265's video and sequence sets only the newest is kept.
bool TsPictures::remember(ByteView unit) {
  if (unit.empty() || unit.size() > kLargestSet) return false;
  const int type = type_of(unit);
  if (type < (is_h265_ ? kHevcVps : kAvcSps) || type > (is_h265_ ? kHevcPps : kAvcPps)) return false;
  const int id = type == kHevcPps ? id_at(unit, 2) : is_h265_ ? 0 : id_at(unit, type == kAvcSps ? 4 : 1);
  parameter_sets_[{type, id}].assign(unit.begin(), unit.end());
  sets_sent_at_ = kLongAgo;
  return true;
}

std::optional<TsFrame> TsPictures::pack(Instant now, std::span<const ByteView> units, bool is_key) {
  Bytes coded;
  bool has_only_sets = true;
  for (const ByteView unit : units) {
    if (unit.empty() || type_of(unit) == (is_h265_ ? kHevcDelimiter : kAvcDelimiter)) continue;
    has_only_sets = remember(unit) && has_only_sets;
    append_unit(coded, unit);
  }
  if (has_only_sets) return std::nullopt;
  TsFrame frame{.codec = {static_cast<std::uint8_t>(is_h265_ ? 0x24 : 0x1b)}, .is_key = is_key};
  append_unit(frame.bytes, is_h265_ ? Bytes{0x46, 0x01, 0x50} : Bytes{0x09, 0xf0});
  if (is_key || now >= sets_sent_at_ + kParameterSetPeriod) {
    for (const auto& [name, set] : parameter_sets_) append_unit(frame.bytes, set);
    sets_sent_at_ = now;
  }
  append_bytes(frame.bytes, coded);
  return frame;
}

}  // namespace holdfast::inline transport
