#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/bytes.h"

// The layouts are those of ISO/IEC 13818-1, sections 2.4.3 and 2.4.4.
namespace holdfast::inline transport {

inline constexpr std::size_t kTsPacketBytes = 188;
inline constexpr std::uint8_t kTsSync = 0x47;

inline int number_at(ByteView bytes, std::size_t place) {
  return (bytes[place] << 8) | bytes[place + 1];
}

struct TsPacket {
  explicit TsPacket(ByteView packet);

  [[nodiscard]] bool starts_pes() const;
  [[nodiscard]] bool starts_picture() const { return starts_pes() && (payload[3] & 0xf0) == 0xe0; }
  [[nodiscard]] bool starts_key() const;
  [[nodiscard]] bool is_stuffed() const;

  int pid;
  bool starts;
  int counter;
  ByteView adaptation;  // with its length, if there is one
  ByteView payload;
};

// A list of programs, or the map of one.
struct TsTable {
  // None unless such a table, which is in force, starts in this packet.
  static std::optional<TsTable> of(const TsPacket& packet);

  struct Stream {
    int pid;
    int type;
  };
  // Those of a map.
  [[nodiscard]] std::vector<Stream> streams() const;

  int program;    // 0 for the list
  ByteView body;  // as much of it as the packet holds
};

}  // namespace holdfast::inline transport
