#include "core/repair/transfer.h"

namespace holdfast::inline core {

Transfer::Transfer(std::uint32_t number, SharedFrame frame, const Path& path)
    : number_(number),
      frame_(std::move(frame)),
      blocks_(frame_->layout().blocks() > 1 ? frame_->layout().blocks() : 0),
      missing_(frame_->layout().pieces()) {
  const double failure = tolerable_failure(frame_->header(), path);
  for (std::size_t at = 0; at < blocks().size(); ++at) {
    blocks()[at].missing = frame_->layout().data_pieces(at);
    owe(blocks()[at], pieces_to_send(blocks()[at].missing, path.loss(), failure));
  }
}

void Transfer::go_on_from(const Transfer& earlier, const Path& path) {
  only_block_ = earlier.only_block_;
  blocks_ = earlier.blocks_;
  missing_ = earlier.missing_;
  sent_ = earlier.sent_;
  owed_ = 0;
  for (Block& block : blocks()) block.in_flight = block.owed = 0;
  top_up(path);
}

PiecePlace Transfer::take_piece() {
  std::size_t at = 0;
  while ((owed_ > 0 ? blocks()[at].owed : blocks()[at].missing) == 0) ++at;
  Block& block = blocks()[at];
  if (block.owed > 0) owe(block, block.owed - 1);
  const std::size_t indexes = frame_->layout().indexes(at);
  std::size_t index = block.next_index;
  while (block.arrived[index]) index = (index + 1) % indexes;
  block.next_index = (index + 1) % indexes;
  ++block.in_flight;
  ++sent_;
  return {static_cast<std::uint8_t>(at), static_cast<std::uint8_t>(index)};
}

void Transfer::on_arrived(PiecePlace place, bool was_in_flight) {
  Block& block = blocks()[place.block];
  if (was_in_flight) --block.in_flight;
  if (block.missing == 0 || block.arrived[place.index]) return;
  block.arrived[place.index] = true;
  --missing_;
  if (--block.missing == 0) owe(block, 0);
}

void Transfer::on_lost(PiecePlace place) {
  --blocks()[place.block].in_flight;
}

void Transfer::top_up(const Path& path) {
  for (Block& block : blocks()) {
    if (block.in_flight + block.owed >= block.missing) continue;
    // One round trip is spent already.
    const double failure = std::min(tolerable_failure(frame_->header(), path) / 4, 0.05);
    owe(block, pieces_to_send(block.missing, path.loss(), failure) - block.in_flight);
  }
}

void Transfer::owe(Block& block, std::size_t pieces) {
  owed_ = owed_ - block.owed + pieces;
  block.owed = pieces;
}

}  // namespace holdfast::inline core
