#pragma once

#include <cstdint>
#include <vector>

#include "core/base/ids.h"
#include "core/base/random.h"
#include "media/synthetic/screen_model.h"

namespace holdfast::inline media {

// The size of any frame of a synthetic screen. It depends on the model, the seed and the capture numbers
// alone.
class ScreenCosts {
 public:
  ScreenCosts(ScreenModel model, std::uint64_t seed);

  [[nodiscard]] const ScreenModel& model() const { return model_; }

  // What capture `id` changes.
  [[nodiscard]] double change(FrameId id) const;
  [[nodiscard]] std::uint32_t predicted_bytes(FrameId id, FrameId reference) const;
  // The cost of `id` in a plain chain of deltas.
  [[nodiscard]] std::uint32_t chain_bytes(FrameId id) const;
  // The fewest bytes that a predicted frame of that price can be coded in.
  [[nodiscard]] std::uint32_t least_bytes(std::uint32_t price) const;

 private:
  [[nodiscard]] const ScreenPhase& phase_of(FrameId id) const;

  ScreenModel model_;
  Random changes_;
  std::vector<std::uint64_t> phase_ends_;  // in frames from the start of the loop
};

}  // namespace holdfast::inline media
