#pragma once

#include "core/wire/link_messages.h"

namespace holdfast::inline core::wire {

// Messages of one kin make up for each other's loss, so they must not share a packet: the pieces of one
// frame, or two of any other type. `head` need not hold a piece's data.
inline std::uint64_t kin_of(ByteView head) {
  std::uint64_t kin = head.empty() ? 0 : head[0];
  dispatch<Piece>(head, [&](const Piece& piece) { kin |= raw(piece.frame.id) << 8; });
  return kin;
}

}  // namespace holdfast::inline core::wire
