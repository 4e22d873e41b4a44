#include "media/av1/obu.h"

#include <algorithm>

namespace holdfast::inline media {
namespace {

constexpr int kSequenceHeader = 1;
constexpr int kTemporalDelimiter = 2;
constexpr int kFrame = 6;
constexpr int kHasExtension = 4;
constexpr int kHasSize = 2;
constexpr int kMaxSizeBits = 56;

int type_of(ByteView obu) {
  return (obu[0] >> 3) & 15;
}

struct Obu {
  ByteView whole;
  ByteView body;
};

// Each of libaom's OBUs states its size. One that claims too much takes the rest.
Obu first_obu(ByteView bytes) {
  std::size_t at = (bytes[0] & kHasExtension) != 0 ? 2 : 1;
  std::size_t size = 0;
  for (int shift = 0; at < bytes.size() && shift < kMaxSizeBits; shift += 7) {
    const std::size_t byte = bytes[at++];
    size |= (byte & 127) << shift;
    if (byte < 128) break;
  }
  const ByteView whole = bytes.first(std::min(bytes.size(), at + size));
  return {whole, whole.subspan(std::min(whole.size(), at))};
}

Obu find_obu(ByteView bytes, int type) {
  for (; !bytes.empty(); bytes = bytes.subspan(first_obu(bytes).whole.size())) {
    if (type_of(bytes) == type) return first_obu(bytes);
  }
  return {};
}

}  // namespace

ByteView sequence_header(ByteView key) {
  return find_obu(key, kSequenceHeader).whole;
}

ByteView unwrap_frame(ByteView unit) {
  return find_obu(unit, kFrame).body;
}

Bytes wrap_frame(ByteView frame, int temporal_layer) {
  Bytes unit{kTemporalDelimiter << 3 | kHasSize, 0, kFrame << 3 | kHasExtension | kHasSize,
             static_cast<std::uint8_t>(temporal_layer << 5)};
  std::size_t size = frame.size();
  for (; size >= 128; size >>= 7) unit.push_back(static_cast<std::uint8_t>(size | 128));
  unit.push_back(static_cast<std::uint8_t>(size));
  unit.insert(unit.end(), frame.begin(), frame.end());
  return unit;
}

std::vector<ByteView> temporal_units(ByteView payload) {
  std::vector<ByteView> units;
  while (!payload.empty()) {
    std::size_t size = first_obu(payload).whole.size();
    while (size < payload.size() && type_of(payload.subspan(size)) != kTemporalDelimiter) {
      size += first_obu(payload.subspan(size)).whole.size();
    }
    units.push_back(payload.first(size));
    payload = payload.subspan(size);
  }
  return units;
}

}  // namespace holdfast::inline media
