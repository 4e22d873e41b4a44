#pragma once

#include <optional>

#include "core/base/bytes.h"

namespace holdfast::inline transport {

// By RFC 3550.
struct RtpPacket {
  // `count_extension` is as in OfferedTrack.
  static std::optional<RtpPacket> read(ByteView bytes, std::uint8_t count_extension);

  std::uint8_t type = 0;
  bool ends_picture = false;
  std::uint16_t number = 0;
  std::uint32_t stamp = 0;
  std::uint32_t source = 0;
  std::optional<std::uint16_t> count;  // among the packets of all tracks
  Bytes payload;
  bool follows_loss = false;
};

// The number nearest to `known` that ends in those 16 bits.
inline std::int64_t widen_number(std::uint16_t number, std::int64_t known) {
  return known + static_cast<std::int16_t>(number - known);
}

// Each is a packet type of RTCP, and then its subtype.
enum class RtcpKind : std::uint16_t {
  kReception = 0xc901,
  kMissing = 0xcd01,
  kArrivals = 0xcd0f,
  kKeyWanted = 0xce01,
};

// Adds what this end has to say about `source`.
void append_report(Bytes& to, RtcpKind kind, std::uint32_t source, ByteView body = {});

}  // namespace holdfast::inline transport
