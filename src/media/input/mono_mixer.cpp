#include "media/input/mono_mixer.h"

#include <algorithm>
#include <cmath>

namespace holdfast::inline media {
namespace {

// Power is averaged over about half a second, and the gain turns over in 10 ms, so that it does not click.
constexpr double kNewShare = 1.0 / 24'000;
constexpr float kGainStep = 2.0F / 480;
// 6 dB. Wide stereo music stays well short of it.
constexpr double kInvertingRatio = 4;

}  // namespace

std::vector<float> MonoMixer::mix(std::span<const float> stereo) {
  std::vector<float> mono(stereo.size() / 2);
  for (std::size_t index = 0; index < mono.size(); ++index) {
    const float left = stereo[2 * index];
    const float right = stereo[(2 * index) + 1];
    if (!std::isfinite(left + right)) continue;
    sum_power_ += kNewShare * (std::pow(double{left} + right, 2) - sum_power_);
    difference_power_ += kNewShare * (std::pow(double{left} - right, 2) - difference_power_);
    inverts_ = difference_power_ > (inverts_ ? 1 : kInvertingRatio) * sum_power_;
    right_gain_ = std::clamp(right_gain_ + (inverts_ ? -kGainStep : kGainStep), -1.0F, 1.0F);
    mono[index] = (left + (right_gain_ * right)) / 2;
  }
  return mono;
}

}  // namespace holdfast::inline media
