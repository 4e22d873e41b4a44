#include "repair/parity_policy.h"

#include <cmath>

#include "base/knob.h"

namespace holdfast {

double tolerable_failure(const FrameHeader& frame, const Path& path, Stakes stakes) {
  // A resend costs one round trip, and a short one hides in the playout delay.
  const double shortness = 120e-3 / std::clamp(to_seconds(path.round_trip()), 1e-3, 250e-3);
  double failure = KNOB(FAIL, 0.002) * std::pow(shortness, KNOB(FAILPOW, 3));
  if (is_key(frame.kind)) {
    failure *= KNOB(FAILKEY, 5);
  } else if (frame.is_leaf()) {
    failure *= KNOB(FAILLEAF, 25);
  } else if (!frame.on_spine()) {
    failure *= KNOB(FAILINNER, 5);
  }
  if (stakes == Stakes::kReplay) return failure * KNOB(FAILREPLAY, 0.05);
  return stakes == Stakes::kTopUp ? std::min(failure * KNOB(FAILTOPK, 0.25), KNOB(FAILTOP, 0.05)) : failure;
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

}  // namespace holdfast
