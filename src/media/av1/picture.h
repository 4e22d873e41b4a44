#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "core/base/bytes.h"

namespace holdfast::inline media {

struct PictureSize {
  int width = 0;
  int height = 0;

  friend auto operator<=>(const PictureSize&, const PictureSize&) = default;
};

// A part of a picture. All four numbers are even.
struct Area {
  int left = 0;
  int top = 0;
  PictureSize size;

  [[nodiscard]] int right() const { return left + size.width; }
  [[nodiscard]] int bottom() const { return top + size.height; }
  [[nodiscard]] bool is_empty() const { return size.width == 0 || size.height == 0; }
  [[nodiscard]] bool holds(const Area& part) const {
    return part.left >= left && part.top >= top && part.right() <= right() && part.bottom() <= bottom();
  }
  friend bool operator==(const Area&, const Area&) = default;
};

// A picture in a codec's own buffers. Two are equal if their pixels are.
struct PictureView {
  PictureSize size;
  std::array<const std::uint8_t*, 3> planes{};
  std::array<std::ptrdiff_t, 3> strides{};

  [[nodiscard]] int rows(int plane) const { return plane == 0 ? size.height : size.height / 2; }
  [[nodiscard]] ByteView row(int plane, int y) const {
    return {planes[plane] + (y * strides[plane]),
            static_cast<std::size_t>(plane == 0 ? size.width : size.width / 2)};
  }
  [[nodiscard]] PictureView part(const Area& area) const;
  bool operator==(const PictureView& other) const;
};

// Tightly packed 8-bit I420 in BT.709's limited range. Both sides are even.
class Picture {
 public:
  static constexpr int kPlanes = 3;
  static constexpr int kBandRows = 16;

  struct Unfilled {};

  Picture(PictureSize size, Unfilled /*tag*/);
  // All zero.
  explicit Picture(PictureSize size);
  explicit Picture(const PictureView& view);
  Picture(const Picture& other) : Picture(other.view()) {}
  Picture(Picture&&) = default;
  Picture& operator=(const Picture& other) { return *this = Picture(other); }
  Picture& operator=(Picture&&) = default;
  ~Picture();

  [[nodiscard]] PictureSize size() const { return size_; }
  [[nodiscard]] int width(int plane) const { return plane == 0 ? size_.width : size_.width / 2; }
  [[nodiscard]] int height(int plane) const { return plane == 0 ? size_.height : size_.height / 2; }
  [[nodiscard]] ByteView bytes() const { return bytes_; }
  [[nodiscard]] PictureView view() const {
    return {size_, {row(0, 0), row(1, 0), row(2, 0)}, {width(0), width(1), width(2)}};
  }
  [[nodiscard]] PictureView part(const Area& area) const { return view().part(area); }

  [[nodiscard]] std::uint8_t* row(int plane, int y) { return &bytes_[offset(plane, y)]; }
  [[nodiscard]] const std::uint8_t* row(int plane, int y) const { return &bytes_[offset(plane, y)]; }

  void fill_plane(int plane, const std::uint8_t* from, std::ptrdiff_t stride) {
    for (int y = 0; y < height(plane); ++y) std::copy_n(from + (y * stride), width(plane), row(plane, y));
  }
  void paste(const PictureView& from, int left = 0, int top = 0);

  // The band of rows that has that one.
  [[nodiscard]] Area band(int y) const {
    const int top = y / kBandRows * kBandRows;
    return {0, top, {size_.width, std::min(kBandRows, size_.height - top)}};
  }

  // To read a picture takes a millisecond. So whoever makes one from another may stamp each band after
  // writing to it, and bands with one stamp need not be compared or copied. A plain copy has no stamps.
  void stamp(int y);
  [[nodiscard]] bool shares_band(const Picture& other, int y) const {
    return this == &other || (!stamps_.empty() && !other.stamps_.empty() &&
                              stamps_[y / kBandRows] == other.stamps_[y / kBandRows]);
  }
  // Takes the pixels and the stamps of a picture of its size, but leaves the pixels of `holes`. Each of those
  // is as high as its band, and they are in reading order.
  void catch_up_with(const Picture& other, std::span<const Area> holes = {});

  bool operator==(const Picture& other) const { return size_ == other.size_ && bytes_ == other.bytes_; }

 private:
  [[nodiscard]] std::size_t offset(int plane, int y = 0) const {
    const int luma = size_.width * size_.height;
    const int start = plane == 0 ? 0 : luma + ((plane - 1) * luma / 4);
    return static_cast<std::size_t>(start) + static_cast<std::size_t>(y * width(plane));
  }

  PictureSize size_;
  Bytes bytes_;
  std::vector<std::uint64_t> stamps_;
};

using SharedPicture = std::shared_ptr<const Picture>;

}  // namespace holdfast::inline media
