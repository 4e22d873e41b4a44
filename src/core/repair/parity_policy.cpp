#include "core/repair/parity_policy.h"

#include <cmath>

namespace holdfast::inline core {

double tolerable_failure(const FrameHeader& frame, const Path& path) {
  // A resend costs one round trip, and a short one hides in the playout delay.
  const double shortness = 120e-3 / std::clamp(to_seconds(path.round_trip()), 1e-3, 250e-3);
  // Leaves cost only themselves when lost, and a key's delay is a wait, not a freeze.
  const double on_far_link = frame.is_leaf() ? 0.05 : frame.on_spine() && !is_key(frame.kind) ? 0.002 : 0.01;
  // Under 60 ms a second resend hides there too.
  return on_far_link * shortness * shortness * shortness * std::max(1.0, shortness / 2);
}

std::size_t pieces_to_send(std::size_t needed, double loss, double failure) {
  if (failure >= 1 || static_cast<double>(needed) * loss <= failure) return needed;
  // Sums the negative binomial: the chance that exactly `extra` are lost before `needed` have arrived.
  double exactly = std::pow(1 - loss, static_cast<double>(needed));
  double enough = exactly;
  std::size_t extra = 0;
  while (enough < 1 - failure && extra < needed + 4) {
    exactly *= loss * static_cast<double>(needed + extra) / static_cast<double>(extra + 1);
    enough += exactly;
    ++extra;
  }
  return needed + extra;
}

}  // namespace holdfast::inline core
