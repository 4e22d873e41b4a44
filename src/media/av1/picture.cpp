#include "media/av1/picture.h"

#include <atomic>
#include <mutex>
#include <utility>

namespace holdfast::inline media {
namespace {

// The allocator gives a picture's memory back to the kernel, and to fault it in again takes several times as
// long as to fill it. So the last few that were freed are kept.
class Spares {
 public:
  Bytes take(std::size_t size) {
    std::unique_lock lock(mutex_);
    auto* const spare = std::ranges::find(spares_, size, &Bytes::size);
    if (spare != spares_.end()) return std::exchange(*spare, {});
    lock.unlock();
    return Bytes(size);
  }

  void give(Bytes bytes) {
    if (bytes.size() < kSmallest) return;
    const std::scoped_lock lock(mutex_);
    auto* const place =
        std::ranges::find_if(spares_, [&](const Bytes& spare) { return spare.size() != bytes.size(); });
    if (place != spares_.end()) place->swap(bytes);
  }

 private:
  static constexpr std::size_t kSmallest = 1 << 20;

  std::mutex mutex_;
  std::array<Bytes, 4> spares_;
};

// It outlives every picture, even one that is static.
Spares& spares() {
  static auto* const kept = new Spares;
  return *kept;
}

}  // namespace

PictureView PictureView::part(const Area& area) const {
  if (area.is_empty()) return {};
  return {area.size,
          {&row(0, area.top)[area.left], &row(1, area.top / 2)[area.left / 2],
           &row(2, area.top / 2)[area.left / 2]},
          strides};
}

bool PictureView::operator==(const PictureView& other) const {
  if (size != other.size) return false;
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    for (int y = 0; y < rows(plane); ++y) {
      const ByteView own = row(plane, y);
      if (!std::equal(own.data(), own.data() + own.size(), other.row(plane, y).data())) return false;
    }
  }
  return true;
}

Picture::Picture(PictureSize size, Unfilled /*tag*/) : size_(size), bytes_(spares().take(offset(kPlanes))) {}

Picture::Picture(PictureSize size) : Picture(size, Unfilled{}) {
  std::fill_n(bytes_.data(), bytes_.size(), std::uint8_t{0});
}

Picture::Picture(const PictureView& view) : Picture(view.size, Unfilled{}) {
  paste(view);
}

Picture::~Picture() {
  spares().give(std::move(bytes_));
}

void Picture::stamp(int y) {
  static std::atomic<std::uint64_t> issued;
  stamps_.resize((size_.height + kBandRows - 1) / kBandRows, ++issued);
  stamps_[y / kBandRows] = ++issued;
}

void Picture::catch_up_with(const Picture& other, std::span<const Area> holes) {
  for (int top = 0; top < size_.height; top += kBandRows) {
    const auto take = [&](int left, int right) {
      if (left < right && !shares_band(other, top))
        paste(other.part({left, top, {right - left, band(top).size.height}}), left, top);
    };
    int left = 0;
    for (; !holes.empty() && holes.front().top == top; holes = holes.subspan(1))
      take(std::exchange(left, holes.front().right()), holes.front().left);
    take(left, size_.width);
  }
  stamps_ = other.stamps_;
}

void Picture::paste(const PictureView& from, int left, int top) {
  for (int plane = 0; plane < kPlanes; ++plane) {
    const int halve = plane == 0 ? 0 : 1;
    for (int y = 0; y < from.rows(plane); ++y) {
      const ByteView pixels = from.row(plane, y);
      std::copy_n(pixels.data(), pixels.size(), row(plane, (top >> halve) + y) + (left >> halve));
    }
  }
}

}  // namespace holdfast::inline media
