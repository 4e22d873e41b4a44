#include "kits/av1_kit/fidelity.h"

#include <aom/aom_codec.h>

#include <algorithm>
#include <cmath>

namespace holdfast {

bool is_old_libaom() {
  return aom_codec_version() < (3 << 16 | 14 << 8);
}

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

}  // namespace holdfast
