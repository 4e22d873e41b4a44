#include "server/cpu_gauge.h"

#include <algorithm>

namespace holdfast {
namespace {

constexpr double kSecondsPerViewerSecond = 100e-6;
constexpr double kSecondsPerByte = 1.2e-9;
constexpr double kPlannedBytesPerSecond = 500e3;
constexpr double kTargetBusy = 0.8;
constexpr double kLeastTellingBusy = 0.3;

}  // namespace

void CpuGauge::add(const CpuSample& sample) {
  const double seconds = to_seconds(sample.at - last_.at);
  if (seconds <= 0) {
    return;
  }
  const double busy = std::clamp(1 - to_seconds(sample.idle - last_.idle) / seconds, 0.0, 1.0);
  const double modelled =
      kSecondsPerViewerSecond * sample.viewers +
      kSecondsPerByte * static_cast<double>(sample.sent_bytes - last_.sent_bytes) / seconds;
  last_ = sample;
  busy_ += (busy - busy_) / 4;
  if (busy_ > kLeastTellingBusy && sample.viewers > 0) {
    slowness_ += (busy / modelled - slowness_) / 8;
  }
}

std::uint32_t CpuGauge::seats() const {
  const double viewer_cost = slowness_ * (kSecondsPerViewerSecond + kSecondsPerByte * kPlannedBytesPerSecond);
  return static_cast<std::uint32_t>(kTargetBusy / viewer_cost);
}

}  // namespace holdfast
