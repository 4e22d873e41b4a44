#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "av1/picture.h"
#include "av1/quantizer.h"
#include "av1/spine.h"
#include "av1/version_coder.h"
#include "codec/source.h"

namespace holdfast {

// Encodes the stream's frames as the core asks, under the bit rate cap. It blocks, and has no clock. The
// caller sees to it that each slot read holds the reference.
class FrameCoder {
 public:
  using Deliver = std::function<void(const EncodeRequest&, CodedFrame)>;

  explicit FrameCoder(double max_mbps, int max_versions = 1);

  // Gets ready for pictures of that size. If it is a new one, the slots are lost.
  void prepare(PictureSize size);
  // Puts another encoder's frame in a slot.
  void resume(std::uint8_t slot, const SharedPicture& decoded);

  // Codes the versions side by side, and delivers each from its own thread as soon as it is done.
  void encode(Instant now, const SharedPicture& picture, std::span<const EncodeRequest> requests,
              const Deliver& deliver);
  CodedFrame encode(Instant now, const SharedPicture& picture, const EncodeRequest& request);

  // The newest spine frame. It is new before that frame is delivered.
  [[nodiscard]] const Spine& spine() const { return spine_; }

 private:
  struct Job {
    EncodeRequest request;
    VersionCoder* coder = nullptr;
    Reference reference;
    std::uint32_t guessed_bytes = 0;
    Quality quality;
    std::size_t bytes = 0;
  };

  std::vector<Job> plan(Instant now, const Picture& picture, std::span<const EncodeRequest> requests);
  void run(Job& job, const SharedPicture& picture, const Deliver& deliver);
  void extend_spine(const Job& job, const CodedFrame& frame);

  std::vector<std::optional<VersionCoder>> coders_;
  std::optional<VersionCoder> flip_coder_;  // the picture stands still while it works
  Quantizer quantizer_;
  std::array<Reference, kSlotCount> slots_;
  Spine spine_;
};

}  // namespace holdfast
