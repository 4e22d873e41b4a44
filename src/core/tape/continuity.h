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

  // For a leader that seals nothing: whether it is public, and no change of a picture that may not be.
  bool admits(const FrameHeader& header, bool is_public);
  void forget_what_was_public() { first_public_ = kNoFrame; }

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

  static constexpr FrameId kNoFrame{UINT64_MAX};

  std::map<FrameId, Step> spine_;
  FrameId last_private_{};
  FrameId first_public_ = kNoFrame;  // since then
  FrameId newest_key_{};
  SourceTime key_captured_{};
  SourceTime newest_captured_{};
  Term term_{};
  SourceTime doubted_until_{};
  Instant broken_since_ = kNever;
};

}  // namespace holdfast::inline core
