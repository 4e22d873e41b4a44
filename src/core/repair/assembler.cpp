#include "core/repair/assembler.h"

namespace holdfast::inline core {

std::optional<Frame> Assembler::add(const wire::Piece& piece) {
  if (piece.frame_bytes == 0) return std::nullopt;
  const Layout layout(piece.frame_bytes);
  if (piece.block >= layout.blocks() || piece.index >= layout.indexes(piece.block) ||
      piece.data.size() < layout.piece_bytes()) {
    return std::nullopt;
  }
  Partial& partial = partial_for(piece, layout);
  Block& block = partial.blocks[piece.block];
  const std::size_t needed = layout.data_pieces(piece.block);
  if (block.count == needed || block.present[piece.index]) return std::nullopt;

  const ByteView data = piece.data.last(layout.piece_bytes());  // after any padding
  block.present[piece.index] = true;
  if (piece.index < needed) {
    const std::size_t offset = (layout.first_piece(piece.block) + piece.index) * layout.piece_bytes();
    std::copy(data.begin(), data.end(), partial.data.data() + offset);
  } else {
    block.parity.push_back({piece.index, Bytes(data.begin(), data.end())});
  }
  if (++block.count < needed) return std::nullopt;
  recover(partial, piece.block);
  if (--partial.blocks_left > 0) return std::nullopt;

  Bytes sealed = std::move(partial.data);
  sealed.resize(partial.frame_bytes);
  partials_.pop_back();
  std::optional<Frame> frame = Frame::verify(std::move(sealed));
  if (frame && piece.frame == wire::FrameTag{wire::epoch_tag(frame->header().epoch), frame->header().id,
                                             frame->header().kind}) {
    return frame;
  }
  ++checksum_failures_;
  return std::nullopt;
}

double Assembler::still_to_come(const wire::FrameTag& tag) const {
  if (partials_.empty() || partials_.back().tag != tag) return 0;
  double present = 0;
  for (const Block& block : partials_.back().blocks) present += static_cast<double>(block.count);
  return static_cast<double>(partials_.back().layout.pieces()) / present - 1;
}

Assembler::BegunKey Assembler::begun_key() const {
  const auto key = std::find_if(partials_.rbegin(), partials_.rend(),
                                [](const Partial& each) { return is_key(each.tag.kind); });
  if (key == partials_.rend()) return {};
  std::uint32_t whole = 0;
  while (key->blocks[whole].count == key->layout.data_pieces(whole)) ++whole;
  return {key->tag, whole};
}

Assembler::Partial& Assembler::partial_for(const wire::Piece& piece, const Layout& layout) {
  const auto found = std::find_if(partials_.rbegin(), partials_.rend(), [&](const Partial& each) {
    return each.tag == piece.frame && each.frame_bytes == piece.frame_bytes;
  });
  if (found != partials_.rend()) {
    std::rotate(found.base() - 1, found.base(), partials_.end());
    return partials_.back();
  }
  std::size_t held = piece.frame_bytes;
  for (const Partial& each : partials_) held += each.frame_bytes;
  while (partials_.size() >= kMaxPartials || held > kMaxPartialBytes) {
    held -= partials_.front().frame_bytes;
    partials_.erase(partials_.begin());
  }
  partials_.push_back({piece.frame, piece.frame_bytes, layout, Bytes(layout.pieces() * layout.piece_bytes()),
                       std::vector<Block>(layout.blocks()), layout.blocks()});
  return partials_.back();
}

// Each parity piece is one equation in the missing pieces. Its coefficients are appended to its bytes, so
// that one row operation handles both. A Cauchy matrix never gives a zero pivot.
void Assembler::recover(Partial& partial, std::size_t block) {
  std::vector<Parity> rows = std::move(partial.blocks[block].parity);
  if (rows.empty()) return;
  const std::size_t size = partial.layout.piece_bytes();
  std::uint8_t* data = partial.data.data() + partial.layout.first_piece(block) * size;

  std::vector<std::size_t> missing;
  for (std::size_t column = 0; column < partial.layout.data_pieces(block); ++column) {
    const bool present = partial.blocks[block].present[column];
    if (!present) missing.push_back(column);
    for (Parity& row : rows) {
      const std::uint8_t coefficient = Layout::coefficient(row.index, column);
      if (present) {
        galois::add_scaled(std::span(row.data).first(size), coefficient, data + column * size);
      } else {
        row.data.push_back(coefficient);
      }
    }
  }
  for (std::size_t pivot = 0; pivot < rows.size(); ++pivot) {
    Bytes unit(rows[pivot].data.size());
    galois::add_scaled(unit, galois::inverse(rows[pivot].data[size + pivot]), rows[pivot].data.data());
    for (Parity& row : rows) galois::add_scaled(row.data, row.data[size + pivot], unit.data());
    rows[pivot].data = std::move(unit);
  }
  for (std::size_t row = 0; row < rows.size(); ++row) {
    std::copy_n(rows[row].data.begin(), size, data + missing[row] * size);
  }
}

}  // namespace holdfast::inline core
