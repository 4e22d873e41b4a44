#pragma once

#include <algorithm>
#include <cstddef>

#include "core/repair/galois.h"
#include "core/wire/link_messages.h"

namespace holdfast::inline core {

// How a frame of a given size is cut into equal pieces, in blocks that each have their own Reed-Solomon code.
// In a block of k pieces, indexes under k are the data and the rest are parity. Any k rebuild it.
class Layout {
 public:
  static constexpr std::size_t kMaxBlockPieces = 128;
  static constexpr std::size_t kMaxIndexes = 256;

  explicit Layout(std::size_t frame_bytes)
      : pieces_(divide_up(frame_bytes, wire::kMaxPieceBytes)),
        piece_bytes_(divide_up(frame_bytes, pieces_)),
        blocks_(divide_up(pieces_, kMaxBlockPieces)) {}

  [[nodiscard]] std::size_t pieces() const { return pieces_; }
  [[nodiscard]] std::size_t piece_bytes() const { return piece_bytes_; }
  [[nodiscard]] std::size_t blocks() const { return blocks_; }
  [[nodiscard]] std::size_t first_piece(std::size_t block) const { return pieces_ * block / blocks_; }
  [[nodiscard]] std::size_t data_pieces(std::size_t block) const {
    return first_piece(block + 1) - first_piece(block);
  }
  [[nodiscard]] std::size_t indexes(std::size_t block) const {
    return std::min(kMaxIndexes, 2 * data_pieces(block) + 8);
  }

  // An entry of a Cauchy matrix, of which every square part can be inverted.
  static std::uint8_t coefficient(std::size_t parity_index, std::size_t data_index) {
    return galois::inverse(static_cast<std::uint8_t>(parity_index ^ data_index));
  }

 private:
  static std::size_t divide_up(std::size_t total, std::size_t part) { return (total + part - 1) / part; }

  std::size_t pieces_;
  std::size_t piece_bytes_;
  std::size_t blocks_;
};

}  // namespace holdfast::inline core
