#pragma once

#include <bitset>
#include <optional>
#include <vector>

#include "core/repair/layout.h"
#include "core/wire/frame.h"

namespace holdfast::inline core {

// Rebuilds frames from their pieces, in any order and from any number of senders.
class Assembler {
 public:
  // Past either cap, the partial frame that has waited longest for a piece is dropped.
  static constexpr std::size_t kMaxPartials = 256;
  static constexpr std::size_t kMaxPartialBytes = 3 * kMaxFrameBytes;

  // Gives the frame if this piece completes it and it verifies.
  std::optional<Frame> add(const wire::Piece& piece);

  // Of the frame that the last piece was for: how many pieces it lacks for each that it has.
  [[nodiscard]] double still_to_come(const wire::FrameTag& tag) const;
  struct BegunKey {
    wire::FrameTag tag;
    std::uint32_t whole_blocks = 0;  // from the first on
  };
  // The key that got a piece last.
  [[nodiscard]] BegunKey begun_key() const;
  [[nodiscard]] bool empty() const { return partials_.empty(); }
  [[nodiscard]] std::uint64_t checksum_failures() const { return checksum_failures_; }

  template <typename Predicate>
  void drop_if(Predicate is_useless) {
    std::erase_if(partials_, [&](const Partial& partial) { return is_useless(partial.tag); });
  }

 private:
  struct Parity {
    std::size_t index;
    Bytes data;
  };
  struct Block {
    std::bitset<Layout::kMaxIndexes> present;
    std::size_t count = 0;
    std::vector<Parity> parity;
  };
  struct Partial {
    wire::FrameTag tag;
    std::uint32_t frame_bytes;
    Layout layout;
    Bytes data;
    std::vector<Block> blocks;
    std::size_t blocks_left;
  };

  Partial& partial_for(const wire::Piece& piece, const Layout& layout);
  static void recover(Partial& partial, std::size_t block);

  std::vector<Partial> partials_;  // the one that got a piece last is at the back
  std::uint64_t checksum_failures_ = 0;
};

}  // namespace holdfast::inline core
