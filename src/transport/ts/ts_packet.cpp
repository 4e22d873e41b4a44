#include "transport/ts/ts_packet.h"

#include <algorithm>
#include <array>

namespace holdfast::inline transport {
namespace {

constexpr std::size_t kHeaderBytes = 4;
constexpr std::array<std::uint8_t, 3> kPesStart{0, 0, 1};
constexpr std::size_t kLeastPesBytes = 6;
constexpr std::size_t kTableHeaderBytes = 8;
constexpr std::size_t kTableCrcBytes = 4;
constexpr std::uint8_t kProgramList = 0;
constexpr std::uint8_t kProgramMap = 2;

}  // namespace

TsPacket::TsPacket(ByteView packet)
    : pid(number_at(packet, 1) & 0x1fff), starts((packet[1] & 0x40) != 0), counter(packet[3] & 0x0f) {
  const ByteView rest = packet.subspan(kHeaderBytes);
  if ((packet[3] & 0x20) != 0) adaptation = rest.first(std::min(rest.size(), std::size_t{1} + rest[0]));
  if ((packet[3] & 0x10) != 0) payload = rest.subspan(adaptation.size());
}

bool TsPacket::starts_pes() const {
  return starts && payload.size() >= kLeastPesBytes && std::ranges::equal(payload.first(3), kPesStart);
}

bool TsPacket::starts_key() const {
  return starts && adaptation.size() > 1 && (adaptation[1] & 0x40) != 0;
}

// Stuffing fills up the last packet of a PES. An adaptation field with no flags has no other use.
bool TsPacket::is_stuffed() const {
  constexpr std::size_t kLengthFlagsAndClockBytes = 8;
  return adaptation.size() == 1 || (adaptation.size() > 1 && adaptation[1] == 0) ||
         (adaptation.size() > kLengthFlagsAndClockBytes && adaptation.back() == 0xff);
}

std::optional<TsTable> TsTable::of(const TsPacket& packet) {
  const ByteView payload = packet.payload;
  if (!packet.starts || payload.empty() || packet.starts_pes()) return std::nullopt;
  const ByteView table = payload.subspan(std::min(std::size_t{1} + payload[0], payload.size()));
  if (table.size() < kTableHeaderBytes || table[0] != (packet.pid == 0 ? kProgramList : kProgramMap)) {
    return std::nullopt;
  }
  const std::size_t length = 3 + (number_at(table, 1) & 0xfff);
  const bool is_in_force_and_first = (table[5] & 1) != 0 && table[6] == 0;
  if (length < kTableHeaderBytes + kTableCrcBytes || !is_in_force_and_first) return std::nullopt;
  return TsTable{
      .program = packet.pid == 0 ? 0 : number_at(table, 3),
      .body = table.first(std::min(table.size(), length - kTableCrcBytes)).subspan(kTableHeaderBytes)};
}

std::vector<TsTable::Stream> TsTable::streams() const {
  constexpr std::size_t kFixedBytes = 4;
  constexpr std::size_t kEntryBytes = 5;
  std::vector<Stream> streams;
  if (program == 0 || body.size() < kFixedBytes) return streams;
  for (std::size_t place = kFixedBytes + (number_at(body, 2) & 0xfff); place + kEntryBytes <= body.size();
       place += kEntryBytes + (number_at(body, place + 3) & 0xfff)) {
    streams.push_back({.pid = number_at(body, place + 1) & 0x1fff, .type = body[place]});
  }
  return streams;
}

}  // namespace holdfast::inline transport
