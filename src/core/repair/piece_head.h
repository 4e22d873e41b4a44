#pragma once

#include "core/repair/transfer.h"

namespace holdfast::inline core {

// What goes before the data in each Piece of a burst. It is written once, and then only patched.
class PieceHead {
 public:
  explicit PieceHead(const CutFrame& frame, wire::Echo echo = {}, std::size_t padding = 0) {
    const wire::Writer first =
        wire::write(wire::Piece{.echo = echo, .frame = frame.tag(), .frame_bytes = frame.bytes()});
    const ByteView after_sequence = first.view().subspan(2);
    place_end_ = kSequenceEnd + after_sequence.size();
    end_ = place_end_ + padding;
    invariant(end_ <= bytes_.size(), "padding fits a message");
    std::fill_n(std::ranges::copy(after_sequence, &bytes_[kSequenceEnd]).out, padding, 0);
  }

  // Valid until the next call.
  ByteView of(std::uint64_t sequence, PiecePlace place) {
    wire::Writer start;
    start.fixed(wire::Piece::kType);
    start.number(sequence);
    const std::size_t begin = kSequenceEnd - start.view().size();
    for (std::size_t at = begin; at < kSequenceEnd; ++at) bytes_[at] = start.view()[at - begin];
    bytes_[place_end_ - 2] = place.block;
    bytes_[place_end_ - 1] = place.index;
    return ByteView(bytes_).subspan(begin, end_ - begin);
  }

  // Without the type and the sequence number.
  [[nodiscard]] std::size_t size() const { return end_ - kSequenceEnd; }

 private:
  static constexpr std::size_t kSequenceEnd = 11;  // the type, and the longest number

  std::array<std::uint8_t, kMaxMessageBytes> bytes_;  // NOLINT(*-member-init): written before it is read
  std::size_t place_end_;
  std::size_t end_;
};

}  // namespace holdfast::inline core
