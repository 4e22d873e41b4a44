#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "core/repair/cut_frame.h"
#include "core/repair/parity_policy.h"

namespace holdfast::inline core {

struct PiecePlace {
  std::uint8_t block = 0;
  std::uint8_t index = 0;
};

// One frame on its way over one link. It counts pieces, since any will do in place of a lost one.
class Transfer {
 public:
  Transfer(std::uint32_t number, SharedFrame frame, const Path& path);

  // Takes over from `earlier`, of the same frame, whose pieces in flight will not be heard of.
  void go_on_from(const Transfer& earlier, const Path& path);

  // The next piece that is owed. If none is, it is one more, for a link that has gone quiet.
  PiecePlace take_piece();

  void on_arrived(PiecePlace place, bool was_in_flight);
  void on_lost(PiecePlace place);
  // Owes more pieces for each block that those in flight can no longer complete.
  void top_up(const Path& path);

  [[nodiscard]] std::uint32_t number() const { return number_; }
  [[nodiscard]] const CutFrame& frame() const { return *frame_; }
  [[nodiscard]] std::size_t owed() const { return owed_; }
  [[nodiscard]] bool is_delivered() const { return missing_ == 0; }
  [[nodiscard]] double part_missing() const {
    return static_cast<double>(missing_) / static_cast<double>(frame_->layout().pieces());
  }
  [[nodiscard]] bool is_repairing() const { return sent_ > frame_->layout().pieces(); }

 private:
  struct Block {
    std::bitset<Layout::kMaxIndexes> arrived;
    std::size_t missing = 0;
    std::size_t in_flight = 0;
    std::size_t owed = 0;
    std::size_t next_index = 0;
  };

  std::span<Block> blocks() { return blocks_.empty() ? std::span(&only_block_, 1) : blocks_; }
  void owe(Block& block, std::size_t pieces);

  std::uint32_t number_;
  SharedFrame frame_;
  Block only_block_;           // nearly every frame has just one, which then needs no allocation
  std::vector<Block> blocks_;  // of any other
  std::size_t missing_;
  std::size_t owed_ = 0;
  std::size_t sent_ = 0;
};

}  // namespace holdfast::inline core
