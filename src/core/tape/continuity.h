#pragma once

#include <map>

#include "core/wire/frame.h"

namespace holdfast::inline core {

// Whether the frames that have been recorded of one epoch can be decoded, and when they need a checkpoint.
class Continuity {
 public:
  void add(Instant now, const Frame& frame);
  // What has been recorded may not have reached the disk.
  void doubt() { doubted_until_ = std::max(doubted_until_, newest_captured_); }
  // That frame is not recorded, so it takes a checkpoint to go on. A key need not be sent again.
  void pass_over(const FrameHeader& header);

  [[nodiscard]] bool wants_checkpoint(Instant now) const;
  [[nodiscard]] FrameId newest_key() const { return newest_key_; }
  // A relay need send nothing up to this.
  [[nodiscard]] FrameId settled() const;

 private:
  struct Step {
    FrameHeader header;
    std::uint64_t picture = 0;
    bool is_decodable = false;
  };

  std::map<FrameId, Step> spine_;
  FrameId newest_key_{};
  SourceTime key_captured_{};
  SourceTime newest_captured_{};
  Term term_{};
  SourceTime doubted_until_{};
  Instant broken_since_ = kNever;
};

}  // namespace holdfast::inline core
