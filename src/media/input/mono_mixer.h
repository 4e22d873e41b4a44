#pragma once

#include <span>
#include <vector>

namespace holdfast::inline media {

// Mixes two channels into one. If they mostly oppose each other, as when a balanced microphone is plugged
// into a stereo socket, their sum is silence, so one is inverted first.
class MonoMixer {
 public:
  // The samples are at 48 kHz, left and right in turn.
  std::vector<float> mix(std::span<const float> stereo);

 private:
  double sum_power_ = 0;
  double difference_power_ = 0;
  bool inverts_ = false;
  float right_gain_ = 1;
};

}  // namespace holdfast::inline media
