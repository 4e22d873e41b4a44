#include "media/av1/fit_picture.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace holdfast::inline media {
namespace {

constexpr int kWhole = 256;
constexpr std::uint8_t kBlack = 16;
constexpr std::uint8_t kNoColour = 128;

// A place between two samples.
struct Tap {
  int first = 0;
  int second = 0;
  int weight = 0;  // of the second, out of kWhole

  [[nodiscard]] int blend(int one, int other) const { return (one * (kWhole - weight)) + (other * weight); }
};

std::vector<Tap> taps_of(int from, int to) {
  std::vector<Tap> taps;
  for (int index = 0; index < to; ++index) {
    const auto place = static_cast<int>(std::max(((index + 0.5) * from / to) - 0.5, 0.0) * kWhole);
    taps.push_back({place / kWhole, std::min((place / kWhole) + 1, from - 1), place % kWhole});
  }
  return taps;
}

// A recorder does this for each frame of a halved film, and the general way takes 10 ms.
void double_plane(const Picture& from, int plane, Picture& into) {
  const std::ptrdiff_t width = from.width(plane);
  std::vector<std::uint16_t> blended(width + 2);
  std::uint16_t* const mixed = blended.data() + 1;
  for (int y = 0; y < into.height(plane); ++y) {
    const std::uint8_t* const near = from.row(plane, y / 2);
    const std::uint8_t* const far =
        from.row(plane, std::clamp((y / 2) + (y % 2 == 0 ? -1 : 1), 0, from.height(plane) - 1));
    for (std::ptrdiff_t x = 0; x < width; ++x) mixed[x] = static_cast<std::uint16_t>((3 * near[x]) + far[x]);
    mixed[-1] = mixed[0];
    mixed[width] = mixed[width - 1];
    std::uint8_t* const row = into.row(plane, y);
    for (std::ptrdiff_t x = 0; x < into.width(plane) / 2; ++x) {
      row[2 * x] = static_cast<std::uint8_t>(((3 * mixed[x]) + mixed[x - 1] + 8) / 16);
      row[(2 * x) + 1] = static_cast<std::uint8_t>(((3 * mixed[x]) + mixed[x + 1] + 8) / 16);
    }
    if (into.width(plane) % 2 == 1)
      row[into.width(plane) - 1] = static_cast<std::uint8_t>(mixed[width - 1] / 4);
  }
}

}  // namespace

SharedPicture fit_picture(const Picture& from, PictureSize size) {
  const auto fitted = std::make_shared<Picture>(size);
  if (from.size() != size && (from.size() == half_of(size) || from.size() == half_of(half_of(size)))) {
    const SharedPicture half = from.size() == half_of(size) ? nullptr : fit_picture(from, half_of(size));
    for (int plane = 0; plane < Picture::kPlanes; ++plane) double_plane(half ? *half : from, plane, *fitted);
    return fitted;
  }
  const double scale = std::min(static_cast<double>(size.width) / from.size().width,
                                static_cast<double>(size.height) / from.size().height);
  // In samples of colour, so that all planes have the same edges.
  const int width = std::clamp(static_cast<int>(std::lround(from.width(1) * scale)), 1, fitted->width(1));
  const int height = std::clamp(static_cast<int>(std::lround(from.height(1) * scale)), 1, fitted->height(1));
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int step = plane == 0 ? 2 : 1;
    std::fill_n(fitted->row(plane, 0), fitted->width(plane) * fitted->height(plane),
                plane == 0 ? kBlack : kNoColour);
    const std::vector<Tap> columns = taps_of(from.width(plane), width * step);
    const int left = (fitted->width(1) - width) / 2 * step;
    int y = (fitted->height(1) - height) / 2 * step;
    for (const Tap& row : taps_of(from.height(plane), height * step)) {
      const std::uint8_t* upper = from.row(plane, row.first);
      const std::uint8_t* lower = from.row(plane, row.second);
      std::ranges::transform(columns, fitted->row(plane, y++) + left, [=](const Tap& column) {
        return static_cast<std::uint8_t>(row.blend(column.blend(upper[column.first], upper[column.second]),
                                                   column.blend(lower[column.first], lower[column.second])) /
                                         (kWhole * kWhole));
      });
    }
  }
  return fitted;
}

PictureSize half_of(PictureSize size) {
  return {(size.width + 2) / 4 * 2, (size.height + 2) / 4 * 2};
}

SharedPicture halve_picture(const Picture& from) {
  const auto half = std::make_shared<Picture>(half_of(from.size()), Picture::Unfilled{});
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int pairs = from.width(plane) / 2;
    for (int y = 0; y < half->height(plane); ++y) {
      const std::uint8_t* upper = from.row(plane, std::min(2 * y, from.height(plane) - 1));
      const std::uint8_t* lower = from.row(plane, std::min((2 * y) + 1, from.height(plane) - 1));
      std::uint8_t* row = half->row(plane, y);
      for (std::ptrdiff_t x = 0; x < pairs; ++x) {
        row[x] = static_cast<std::uint8_t>(
            (upper[2 * x] + upper[(2 * x) + 1] + lower[2 * x] + lower[(2 * x) + 1] + 2) / 4);
      }
      if (pairs < half->width(plane)) row[pairs] = upper[from.width(plane) - 1];
    }
  }
  return half;
}

}  // namespace holdfast::inline media
