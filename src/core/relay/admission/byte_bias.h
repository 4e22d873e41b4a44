#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

namespace holdfast::inline core {

// How a host's seeming slowness depends on the share of its work that is bytes, since hosts differ in what a
// byte costs beside a viewer. It learns from changes of the screen, which are sudden where a host's speed
// mostly drifts.
class ByteBias {
 public:
  void add(double byte_share, double slowness) {
    const Point point{byte_share, std::log(slowness)};
    const Point mean = recent_.value_or(point);
    const double run = point.byte_share - mean.byte_share;
    const double rise = point.log_slowness - mean.log_slowness;
    recent_ = {mean.byte_share + kNewsWeight * run, mean.log_slowness + kNewsWeight * rise};
    if (std::abs(run) < kLeastChange || std::abs(rise) > kMostOfAScreen) return;
    evidence_ = std::min(evidence_ + run * run, kMostEvidence);
    slope_ = std::clamp(slope_ + run * (rise - slope_ * run) / evidence_, -kSteepest, kSteepest);
  }

  // More than the screen has changed, so what follows cannot be compared with what went before.
  void interrupt() { recent_.reset(); }

  // How many times as slow the host seems with a share of bytes that is larger by so much.
  [[nodiscard]] double over(double share) const { return std::exp(slope_ * share); }

 private:
  struct Point {
    double byte_share;
    double log_slowness;
  };

  static constexpr double kNewsWeight = 0.1;
  static constexpr double kLeastChange = 0.15;
  // A larger step is another program's doing.
  static constexpr double kMostOfAScreen = 0.6;
  static constexpr double kSteepest = 1;
  // About five changes between a still screen and a film.
  static constexpr double kMostEvidence = 5;

  std::optional<Point> recent_;
  double evidence_ = 0.2;
  double slope_ = 0;
};

}  // namespace holdfast::inline core
