#include "transport/whip/rtp_packet.h"

#include "transport/rtmp/big_endian.h"

namespace holdfast::inline transport {
namespace {

constexpr std::uint32_t kVersion = 0x80;
constexpr std::uint32_t kIsPadded = 0x20;
constexpr std::uint32_t kIsExtended = 0x10;
constexpr std::uint32_t kShortExtensions = 0xbede;
constexpr std::uint32_t kOwnSource = 1;

// By RFC 8285.
std::optional<std::uint16_t> find_count(BigEndianReader extensions, std::uint8_t id) {
  while (!extensions.rest().empty()) {
    const std::uint32_t head = extensions.number(1);
    if (head == 0) continue;
    const ByteView value = extensions.bytes((head & 0xf) + 1);
    if (head >> 4 == id) return BigEndianReader(value).number(2);
  }
  return std::nullopt;
}

}  // namespace

std::optional<RtpPacket> RtpPacket::read(ByteView bytes, std::uint8_t count_extension) try {
  BigEndianReader in(bytes);
  const std::uint32_t flags = in.number(1);
  const std::uint32_t type = in.number(1);
  RtpPacket packet{.type = static_cast<std::uint8_t>(type & 0x7f), .ends_picture = type > 0x7f};
  packet.number = in.number(2);
  packet.stamp = in.number(4);
  packet.source = in.number(4);
  in.bytes(std::size_t{4} * (flags & 0xf));
  if ((flags & kIsExtended) != 0) {
    const bool may_have_count = in.number(2) == kShortExtensions && count_extension != 0;
    const BigEndianReader extensions(in.bytes(std::size_t{4} * in.number(2)));
    if (may_have_count) packet.count = find_count(extensions, count_extension);
  }
  append_bytes(packet.payload, in.bytes(in.rest().size() - ((flags & kIsPadded) != 0 ? bytes.back() : 0)));
  return packet;
} catch (const CallError&) {
  return std::nullopt;
}

void append_report(Bytes& to, RtcpKind kind, std::uint32_t source, ByteView body) {
  const auto code = static_cast<std::uint16_t>(kind);
  const std::size_t padding = -body.size() % 4;
  to.push_back(kVersion | (code & 0xff));
  to.push_back(code >> 8);
  append_big_endian(to, 2 + ((body.size() + padding) / 4), 2);
  append_big_endian(to, kOwnSource, 4);
  append_big_endian(to, source, 4);
  append_bytes(to, body);
  to.resize(to.size() + padding);
}

}  // namespace holdfast::inline transport
