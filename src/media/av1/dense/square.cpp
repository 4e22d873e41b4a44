#include "media/av1/dense/square.h"

#include <cstdlib>
#include <cstring>
#include <numeric>

namespace holdfast::inline media {
namespace {

constexpr int kPlainContrast = 4;
constexpr int kStrokeContrast = 64;
// The presenter's codec stirs a plain ground by about a shade for so much contrast.
constexpr int kContrastPerStir = 36;

template <int kSide>
void gather(const PictureView& picture, int plane, const Area& area, std::uint8_t* into) {
  constexpr int kScale = kCellSide / kSide;
  const int width = area.size.width / kScale;
  for (int y = 0; y < kSide; ++y, into += kSide) {
    const std::uint8_t* const row = &picture.row(
        plane, (area.top / kScale) + std::min(y, (area.size.height / kScale) - 1))[area.left / kScale];
    if (width == kSide) {
      std::memcpy(into, row, kSide);
    } else {
      for (int x = 0; x < kSide; ++x) into[x] = row[std::min(x, width - 1)];
    }
  }
}

std::pair<int, int> range_of(ByteView pixels) {
  std::uint8_t darkest = 255;
  std::uint8_t lightest = 0;
  for (const std::uint8_t shade : pixels) {
    darkest = shade < darkest ? shade : darkest;
    lightest = shade > lightest ? shade : lightest;
  }
  return {darkest, lightest};
}

}  // namespace

Square::Square(const PictureView& picture, const Area& area) {
  gather<cell_side(0)>(picture, 0, area, plane(0).data());
  for (const int chroma : {1, 2}) gather<cell_side(1)>(picture, chroma, area, plane(chroma).data());
}

// Each loop is one that a compiler turns into vectors.
Difference::Difference(ByteView one, ByteView other) {
  const std::uint8_t* const first = one.data();
  const std::uint8_t* const second = other.data();
  const auto count = static_cast<int>(one.size());
  std::uint8_t largest = 0;
  for (int at = 0; at < count; ++at) {
    const std::uint8_t lighter = first[at] > second[at] ? first[at] : second[at];
    const std::uint8_t darker = first[at] > second[at] ? second[at] : first[at];
    largest = std::max(largest, static_cast<std::uint8_t>(lighter - darker));
  }
  if (largest == 0) return;
  int all_sizes = 0;
  for (int at = 0; at < count; ++at) all_sizes += std::abs(first[at] - second[at]);
  int all_squares = 0;
  int all = 0;
  for (int at = 0; at < count; ++at) {
    const auto step = static_cast<std::int16_t>(first[at] - second[at]);
    all_squares += step * step;
    all += step;
  }
  squares = all_squares;
  sizes = all_sizes;
  sum = all;
  most = largest;
}

Shades::Shades(ByteView pixels) {
  std::tie(darkest, lightest) = range_of(pixels);
  ground = darkest;
  if (darkest == lightest) {
    counts[ground] = static_cast<std::uint16_t>(pixels.size());
    return;
  }
  // Most pixels have one shade, and each count of it would wait for the last.
  std::array<std::array<std::uint16_t, 256>, 4> parts{};
  for (std::size_t at = 0; at < pixels.size(); at += parts.size()) {
    for (std::size_t part = 0; part < parts.size(); ++part) ++parts[part][pixels[at + part]];
  }
  for (std::size_t shade = 0; shade < counts.size(); ++shade)
    counts[shade] = parts[0][shade] + parts[1][shade] + parts[2][shade] + parts[3][shade];
  ground = static_cast<int>(std::max_element(counts.begin() + darkest, counts.begin() + lightest + 1) -
                            counts.begin());
}

int Shades::near(int shade, int reach) const {
  return std::reduce(counts.begin() + std::max(shade - reach, 0),
                     counts.begin() + std::min(shade + reach + 1, 256), 0);
}

Shades::Look Shades::look() const {
  if (contrast() <= kPlainContrast) return Look::kPlain;
  const bool has_ground = near(ground, contrast() / kContrastPerStir) * 4 >= kCellPixels;
  return has_ground && contrast() >= kStrokeContrast ? Look::kDrawn : Look::kPhoto;
}

int contrast_of(ByteView pixels) {
  const auto [darkest, lightest] = range_of(pixels);
  return lightest - darkest;
}

}  // namespace holdfast::inline media
