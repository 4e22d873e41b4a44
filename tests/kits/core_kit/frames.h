#pragma once

#include "core/repair/cut_frame.h"

// Hand-made frames of one epoch, captured 33 ms apart.
namespace holdfast {

inline constexpr Epoch kEpoch{7};

constexpr SourceTime capture_time(std::uint64_t id) {
  return static_cast<std::int64_t>(capture_of(FrameId{id})) * 33ms;
}

inline FrameHeader header_of(std::uint64_t id, FrameKind kind) {
  return {.epoch = kEpoch, .id = FrameId{id}, .serial = id, .captured = capture_time(id), .kind = kind};
}

inline Frame shared_key(std::uint64_t id, Epoch epoch = kEpoch, ByteView payload = {}) {
  FrameHeader header = header_of(id, FrameKind::kSharedKey);
  header.epoch = epoch;
  return Frame::seal(header, payload);
}

inline Frame join_key(const Frame& spine) {
  FrameHeader header = header_of(raw(spine.header().id), FrameKind::kJoinKey);
  header.reference_checksum = spine.picture_checksum();
  return Frame::seal(header, {});
}

inline Frame predicted(std::uint64_t id, FrameKind kind, const Frame& reference,
                       std::uint8_t slot = kNoSlot) {
  FrameHeader header = header_of(id, kind);
  header.reference = reference.header().id;
  header.read_slot = is_key(reference.header().kind) ? 0 : reference.header().refresh_slot;
  header.refresh_slot = slot;
  header.reference_checksum = reference.picture_checksum();
  return Frame::seal(header, {});
}

inline SharedFrame cut(const Frame& frame) {
  return std::make_shared<CutFrame>(frame);
}

template <typename... Numbers>
std::vector<FrameId> ids(Numbers... numbers) {
  return {FrameId{static_cast<std::uint64_t>(numbers)}...};
}

}  // namespace holdfast
