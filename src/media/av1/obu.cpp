#include "media/av1/obu.h"

#include <algorithm>

namespace holdfast::inline media {
namespace {

constexpr int kSequenceHeader = 1;
constexpr int kTemporalDelimiter = 2;
constexpr int kMaxSizeBits = 56;

int type_of(ByteView obu) {
  return (obu[0] >> 3) & 15;
}

// Each of libaom's OBUs states its size. One that claims too much takes the rest.
ByteView first_obu(ByteView bytes) {
  const bool has_extension = (bytes[0] & 4) != 0;
  std::size_t at = has_extension ? 2 : 1;
  std::size_t size = 0;
  for (int shift = 0; at < bytes.size() && shift < kMaxSizeBits; shift += 7) {
    const std::size_t byte = bytes[at++];
    size |= (byte & 127) << shift;
    if (byte < 128) break;
  }
  return bytes.first(std::min(bytes.size(), at + size));
}

}  // namespace

ByteView sequence_header(ByteView key) {
  for (; !key.empty(); key = key.subspan(first_obu(key).size())) {
    if (type_of(key) == kSequenceHeader) return first_obu(key);
  }
  return {};
}

std::vector<ByteView> temporal_units(ByteView payload) {
  std::vector<ByteView> units;
  while (!payload.empty()) {
    std::size_t size = first_obu(payload).size();
    while (size < payload.size() && type_of(payload.subspan(size)) != kTemporalDelimiter) {
      size += first_obu(payload.subspan(size)).size();
    }
    units.push_back(payload.first(size));
    payload = payload.subspan(size);
  }
  return units;
}

}  // namespace holdfast::inline media
