#pragma once

#include <optional>

#include "core/base/bytes.h"
#include "core/base/event.h"
#include "core/base/source_clock.h"
#include "core/base/terms.h"
#include "core/wire/frame_marks.h"

namespace holdfast::inline core {

inline constexpr std::uint8_t kDeepestLevel = 4;

struct FrameHeader {
  Epoch epoch{};
  FrameId id{};
  std::uint64_t serial = 0;  // counts the frames made, so a hole is a loss and not a skipped capture
  SourceTime captured{};
  CodecId codec{};
  FrameKind kind{};
  std::uint8_t level = 0;  // 0 on the spine; the higher, the fewer frames depend on it
  FrameId reference{};
  std::uint8_t read_slot = kNoSlot;
  std::uint8_t refresh_slot = kNoSlot;
  std::uint64_t reference_checksum = 0;  // for a join key, that of the frame whose picture it holds
  FrameMarks marks;

  [[nodiscard]] bool on_spine() const { return kind != FrameKind::kInner; }
  [[nodiscard]] bool is_leaf() const { return kind == FrameKind::kInner && refresh_slot == kNoSlot; }
};

// A whole frame whose checksum has been verified against its own header and payload.
class Frame {
 public:
  static Frame seal(const FrameHeader& header, ByteView payload);
  static std::optional<Frame> verify(Bytes sealed);

  [[nodiscard]] const FrameHeader& header() const { return header_; }
  [[nodiscard]] ByteView sealed() const { return sealed_; }
  // With the padding that holds the marks.
  [[nodiscard]] ByteView payload() const { return sealed().subspan(payload_offset_); }

  // What names its picture: frames that predict from it chain to this.
  [[nodiscard]] std::uint64_t picture_checksum() const { return decoded_over(header_.reference_checksum); }
  // The picture that it gives when the slot that it reads holds `reference`, rightly or wrongly.
  [[nodiscard]] std::uint64_t decoded_over(std::uint64_t reference) const;

 private:
  Frame() = default;

  FrameHeader header_;
  Bytes sealed_;
  std::size_t payload_offset_ = 0;
  std::uint64_t content_hash_ = 0;
};

}  // namespace holdfast::inline core
