#include "core/repair/cut_frame.h"

namespace holdfast::inline core {

CutFrame::CutFrame(const FrameHeader& header, ByteView sealed)
    : header_(header),
      bytes_(static_cast<std::uint32_t>(sealed.size())),
      layout_(bytes_),
      padded_(layout_.pieces() * layout_.piece_bytes()),
      parity_(layout_.blocks()) {
  std::copy(sealed.begin(), sealed.end(), padded_.begin());
}

ByteView CutFrame::piece(std::size_t block, std::size_t index) const {
  const std::size_t size = layout_.piece_bytes();
  const std::size_t data_pieces = layout_.data_pieces(block);
  const std::uint8_t* data = padded_.data() + layout_.first_piece(block) * size;
  if (index < data_pieces) return {data + index * size, size};

  parity_[block].resize(layout_.indexes(block) - data_pieces);
  Bytes& parity = parity_[block][index - data_pieces];
  if (parity.empty()) {
    parity.resize(size);
    for (std::size_t column = 0; column < data_pieces; ++column) {
      galois::add_scaled(parity, Layout::coefficient(index, column), data + column * size);
    }
  }
  return parity;
}

}  // namespace holdfast::inline core
