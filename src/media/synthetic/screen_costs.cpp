#include "media/synthetic/screen_costs.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/invariant.h"

namespace holdfast::inline media {

ScreenCosts::ScreenCosts(ScreenModel model, std::uint64_t seed) : model_(std::move(model)), changes_(seed) {
  std::uint64_t frames = 0;
  for (const ScreenPhase& phase : model_.phases) {
    frames += phase.frames;
    phase_ends_.push_back(frames);
  }
  invariant(frames > 0, "a screen model has at least one frame");
}

const ScreenPhase& ScreenCosts::phase_of(FrameId id) const {
  const std::uint64_t place = (capture_of(id) - 1) % phase_ends_.back();
  const auto index = std::ranges::upper_bound(phase_ends_, place) - phase_ends_.begin();
  return model_.phases[static_cast<std::size_t>(index)];
}

double ScreenCosts::change(FrameId id) const {
  const double draw = (2 * changes_.fork(capture_of(id)).unit()) - 1;
  return phase_of(id).change_bytes * (1 + (model_.spread * draw));
}

std::uint32_t ScreenCosts::predicted_bytes(FrameId id, FrameId reference) const {
  const auto cap = static_cast<double>(model_.key_bytes);
  double bytes = model_.floor_bytes + change(id);
  // The numbers wrap, since a reference may be older than this screen's first capture.
  for (std::uint32_t between = capture_of(reference) + 1; between != capture_of(id) && bytes < cap;
       ++between) {
    bytes += phase_of(FrameId{between}).carry * change(FrameId{between});
  }
  return static_cast<std::uint32_t>(std::lround(std::min(bytes, cap)));
}

std::uint32_t ScreenCosts::chain_bytes(FrameId id) const {
  return predicted_bytes(id, FrameId{raw(id) - 1});
}

std::uint32_t ScreenCosts::least_bytes(std::uint32_t price) const {
  if (!model_.shrinks) return price;
  return std::min(price, std::max((price + kMostShrinking - 1) / kMostShrinking, model_.floor_bytes));
}

}  // namespace holdfast::inline media
