#pragma once

#include <memory>
#include <vector>

#include "core/repair/layout.h"
#include "core/wire/frame.h"

namespace holdfast::inline core {

// A frame ready to send. Each parity piece is made when first needed, once for all who share the frame.
// So another thread may read only its header and its sealed bytes.
class CutFrame {
 public:
  explicit CutFrame(const Frame& frame) : CutFrame(frame.header(), frame.sealed()) {}
  CutFrame(const FrameHeader& header, ByteView sealed);

  [[nodiscard]] const FrameHeader& header() const { return header_; }
  [[nodiscard]] wire::FrameTag tag() const {
    return {wire::epoch_tag(header_.epoch), header_.id, header_.kind};
  }
  [[nodiscard]] std::uint32_t bytes() const { return bytes_; }
  [[nodiscard]] ByteView sealed() const { return ByteView(padded_).first(bytes_); }
  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] ByteView piece(std::size_t block, std::size_t index) const;

 private:
  FrameHeader header_;
  std::uint32_t bytes_;
  Layout layout_;
  Bytes padded_;
  mutable std::vector<std::vector<Bytes>> parity_;  // by block, then by index
};

using SharedFrame = std::shared_ptr<const CutFrame>;

}  // namespace holdfast::inline core
