#pragma once

#include <span>

#include "media/av1/dense/cell.h"
#include "media/av1/picture.h"

namespace holdfast::inline media {

inline constexpr int kCellPixels = kCellSide * kCellSide;

// A picture's cells, which are numbered in the order of reading.
class Grid {
 public:
  explicit Grid(PictureSize size) : size_(size) {}

  [[nodiscard]] int columns() const { return (size_.width + kCellSide - 1) / kCellSide; }
  [[nodiscard]] int rows() const { return (size_.height + kCellSide - 1) / kCellSide; }
  [[nodiscard]] int count() const { return columns() * rows(); }
  [[nodiscard]] int number_at(int left, int top) const {
    return (top / kCellSide * columns()) + (left / kCellSide);
  }
  [[nodiscard]] Area area(int number) const {
    const int left = number % columns() * kCellSide;
    const int top = number / columns() * kCellSide;
    return {left, top, {std::min(kCellSide, size_.width - left), std::min(kCellSide, size_.height - top)}};
  }
  // That cell too.
  void for_each_near(int number, int reach, const auto& visit) const {
    const int row = number / columns();
    const int column = number % columns();
    for (int y = std::max(row - reach, 0); y <= std::min(row + reach, rows() - 1); ++y) {
      for (int x = std::max(column - reach, 0); x <= std::min(column + reach, columns() - 1); ++x)
        visit((y * columns()) + x);
    }
  }

 private:
  PictureSize size_;
};

// A cell's worth of pixels, in rows of cell_side().
class Square {
 public:
  Square() = default;
  // An area that is smaller than a cell has its last pixels repeated. It may begin at an odd place.
  Square(const PictureView& picture, const Area& area);

  [[nodiscard]] ByteView plane(int plane) const {
    return ByteView(pixels_).subspan(start(plane), count(plane));
  }
  [[nodiscard]] std::span<std::uint8_t> plane(int plane) {
    return std::span(pixels_).subspan(start(plane), count(plane));
  }

 private:
  static std::size_t start(int plane) { return plane == 0 ? 0 : (3 + plane) * kCellPixels / 4; }
  static std::size_t count(int plane) { return plane == 0 ? kCellPixels : kCellPixels / 4; }

  std::array<std::uint8_t, kCellPixels * 3 / 2> pixels_{};
};

struct Difference {
  Difference(ByteView one, ByteView other);

  int squares = 0;
  int sizes = 0;
  int sum = 0;
  int most = 0;
};

// Of one plane of a square.
struct Shades {
  enum class Look : std::uint8_t { kPlain, kDrawn, kPhoto };

  explicit Shades(ByteView pixels);

  [[nodiscard]] int contrast() const { return lightest - darkest; }
  // Text and drawings have a plain ground, and strokes far from its shade.
  [[nodiscard]] Look look() const;
  [[nodiscard]] int near(int shade, int reach) const;

  std::array<std::uint16_t, 256> counts{};
  int darkest = 0;
  int lightest = 0;
  int ground = 0;  // the commonest
};

int contrast_of(ByteView pixels);

}  // namespace holdfast::inline media
