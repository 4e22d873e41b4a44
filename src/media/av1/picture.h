#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "core/base/bytes.h"

namespace holdfast::inline media {

struct PictureSize {
  int width = 0;
  int height = 0;

  friend bool operator==(const PictureSize&, const PictureSize&) = default;
};

// A picture in a codec's own buffers. Two are equal if their pixels are.
struct PictureView {
  PictureSize size;
  std::array<const std::uint8_t*, 3> planes{};
  std::array<std::ptrdiff_t, 3> strides{};

  friend bool operator==(const PictureView& one, const PictureView& other) {
    if (one.size != other.size) return false;
    for (std::size_t plane = 0; plane < one.planes.size(); ++plane) {
      const int halve = plane == 0 ? 0 : 1;
      for (int y = 0; y < one.size.height >> halve; ++y) {
        const std::uint8_t* row = one.planes[plane] + (y * one.strides[plane]);
        if (!std::equal(row, row + (one.size.width >> halve),
                        other.planes[plane] + (y * other.strides[plane])))
          return false;
      }
    }
    return true;
  }
};

// Tightly packed 8-bit I420 in BT.709's limited range. Both sides are even.
class Picture {
 public:
  static constexpr int kPlanes = 3;

  explicit Picture(PictureSize size) : size_(size), bytes_(offset(kPlanes)) {}
  explicit Picture(const PictureView& view) : Picture(view.size) {
    for (int plane = 0; plane < kPlanes; ++plane) fill_plane(plane, view.planes[plane], view.strides[plane]);
  }

  [[nodiscard]] PictureSize size() const { return size_; }
  [[nodiscard]] int width(int plane) const { return plane == 0 ? size_.width : size_.width / 2; }
  [[nodiscard]] int height(int plane) const { return plane == 0 ? size_.height : size_.height / 2; }
  [[nodiscard]] ByteView bytes() const { return bytes_; }

  [[nodiscard]] std::uint8_t* row(int plane, int y) { return &bytes_[offset(plane, y)]; }
  [[nodiscard]] const std::uint8_t* row(int plane, int y) const { return &bytes_[offset(plane, y)]; }

  void fill_plane(int plane, const std::uint8_t* from, std::ptrdiff_t stride) {
    for (int y = 0; y < height(plane); ++y) std::copy_n(from + (y * stride), width(plane), row(plane, y));
  }

  friend bool operator==(const Picture&, const Picture&) = default;

 private:
  [[nodiscard]] std::size_t offset(int plane, int y = 0) const {
    const int luma = size_.width * size_.height;
    const int start = plane == 0 ? 0 : luma + ((plane - 1) * luma / 4);
    return static_cast<std::size_t>(start) + static_cast<std::size_t>(y * width(plane));
  }

  PictureSize size_;
  Bytes bytes_;
};

using SharedPicture = std::shared_ptr<const Picture>;

}  // namespace holdfast::inline media
