#pragma once

#include <optional>

#include "core/base/slots.h"
#include "core/fleet/frame_cache.h"
#include "core/source/source.h"

namespace holdfast::inline core {

// Decodes the cache's spine as a viewer would, whichever encoder made it, so that this one can go on from it.
class Replica {
 public:
  Replica(Source& source, const FrameCache& cache, Recorder& recorder)
      : source_(source), cache_(cache), recorder_(recorder) {}

  // Call it after the cache has changed, and by the source's deadline.
  void poll(Instant now);
  // The cache has been emptied.
  void forget() { position_ = undecodable_ = {}; }

  // The newest frame that is decoded or being decoded; zero without a picture.
  [[nodiscard]] FrameId position() const { return epoch_ == cache_.epoch() ? position_ : FrameId{}; }
  [[nodiscard]] std::uint64_t checksum() const { return checksum_; }
  [[nodiscard]] bool is_busy() const { return decoding_.has_value(); }
  // That frame, once it is decoded.
  [[nodiscard]] std::optional<FrameHeader> picture() const;

 private:
  [[nodiscard]] SharedFrame next_frame();
  void decode(Instant now, const CutFrame& cut);

  Source& source_;
  const FrameCache& cache_;
  Recorder& recorder_;
  Epoch epoch_{};
  FrameId position_{};
  std::uint64_t checksum_ = 0;
  Slots<HeldPicture> slots_;
  std::optional<Event> decoding_;
  FrameId undecodable_{};  // keys up to this frame lead to one that the decoder refused
};

}  // namespace holdfast::inline core
