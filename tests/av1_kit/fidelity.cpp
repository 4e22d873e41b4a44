#include "av1_kit/fidelity.h"

#include <algorithm>
#include <cmath>

namespace holdfast {

Fidelity compare(const Picture& original, const Picture& decoded) {
  constexpr int kSide = 32;
  double total = 0;
  double pixels = 0;
  int worst = 0;
  for (int top = 0; top + kSide <= original.height(0); top += kSide) {
    for (int left = 0; left + kSide <= original.width(0); left += kSide) {
      int squares = 0;
      for (int y = top; y < top + kSide; ++y) {
        const std::uint8_t* one = original.row(0, y) + left;
        const std::uint8_t* other = decoded.row(0, y) + left;
        for (int x = 0; x < kSide; ++x) squares += (one[x] - other[x]) * (one[x] - other[x]);
      }
      total += squares;
      pixels += kSide * kSide;
      worst = std::max(worst, squares);
    }
  }
  const auto decibels = [](double mean) { return 10 * std::log10(255.0 * 255.0 / std::max(mean, 1e-3)); };
  return {decibels(total / pixels), decibels(static_cast<double>(worst) / (kSide * kSide))};
}

double similarity(const Picture& original, const Picture& decoded) {
  constexpr int kSide = 8;
  constexpr int kStride = 12;
  constexpr double kCount = kSide * kSide;
  constexpr double kMeanFloor = 0.01 * 255 * 0.01 * 255;
  constexpr double kVarianceFloor = 0.03 * 255 * 0.03 * 255;
  double total = 0;
  double windows = 0;
  for (int top = 0; top + kSide <= original.height(0); top += kStride) {
    for (int left = 0; left + kSide <= original.width(0); left += kStride) {
      int sum = 0;
      int other_sum = 0;
      int squares = 0;
      int products = 0;
      for (int y = top; y < top + kSide; ++y) {
        const std::uint8_t* one = original.row(0, y) + left;
        const std::uint8_t* other = decoded.row(0, y) + left;
        for (int x = 0; x < kSide; ++x) {
          sum += one[x];
          other_sum += other[x];
          squares += (one[x] * one[x]) + (other[x] * other[x]);
          products += one[x] * other[x];
        }
      }
      const double mean_product = sum / kCount * other_sum / kCount;
      const double mean_squares = std::pow(sum / kCount, 2) + std::pow(other_sum / kCount, 2);
      const double covariance = (products - (kCount * mean_product)) / (kCount - 1);
      const double variances = (squares - (kCount * mean_squares)) / (kCount - 1);
      total += ((2 * mean_product) + kMeanFloor) / (mean_squares + kMeanFloor) *
               ((2 * covariance) + kVarianceFloor) / (variances + kVarianceFloor);
      ++windows;
    }
  }
  return total / windows;
}

}  // namespace holdfast
