#include "media/input/jpeg_feed.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <string_view>
#include <utility>

#include "transport/ts/ts_packet.h"

namespace holdfast::inline media {
namespace {

// The markers are those of ITU-T T.81, annex B.
constexpr std::uint8_t kMarker = 0xff;
constexpr std::uint8_t kFirstRestart = 0xd0;
constexpr std::uint8_t kStart = 0xd8;
constexpr std::uint8_t kEnd = 0xd9;
constexpr std::array<std::uint8_t, 2> kBeginning{kMarker, kStart};
constexpr std::size_t kMaxJpegBytes = std::size_t{64} << 20;

class JpegFeed final : public ByteFeed {
 public:
  explicit JpegFeed(std::unique_ptr<ByteFeed> parts) : parts_(std::move(parts)) {}

  int read(std::span<std::uint8_t> into) override {
    if (ready_.empty()) {
      const int bytes = parts_->read(into);
      if (bytes < 0) return bytes;
      bytes_.insert(bytes_.end(), into.begin(), into.begin() + bytes);
      if (bytes_.size() > kMaxJpegBytes) return AVERROR_INVALIDDATA;
      scan();
    }
    return move_bytes(ready_, into);
  }

 private:
  // A segment is passed over by its length, since it may hold a thumbnail.
  void scan() {
    while (scanned_ + 2 <= bytes_.size()) {
      const std::uint8_t kind = bytes_[scanned_ + 1];
      if (bytes_[scanned_] != kMarker || kind == kMarker) {
        ++scanned_;
      } else if (kind == kStart || (kind == kEnd && is_in_picture_)) {
        cut(kind == kEnd ? scanned_ + 2 : scanned_);
        is_in_picture_ = kind == kStart;
        scanned_ = is_in_picture_ ? 2 : 0;
      } else if (!is_in_picture_ || kind == 0 || (kind >= kFirstRestart && kind < kStart)) {
        scanned_ += 2;
      } else if (scanned_ + 4 <= bytes_.size()) {
        scanned_ += 2 + static_cast<std::size_t>(number_at(bytes_, scanned_ + 2));
      } else {
        return;
      }
    }
  }

  void cut(std::size_t size) {
    const auto end = bytes_.begin() + static_cast<std::ptrdiff_t>(size);
    if (is_in_picture_) {
      const std::string header =
          fmt::format("\r\n--part\r\nContent-Type: image/jpeg\r\nContent-Length: {}\r\n\r\n", size);
      ready_.insert(ready_.end(), header.begin(), header.end());
      ready_.insert(ready_.end(), bytes_.begin(), end);
    }
    bytes_.erase(bytes_.begin(), end);
  }

  std::unique_ptr<ByteFeed> parts_;
  Bytes bytes_;
  std::size_t scanned_ = 0;
  bool is_in_picture_ = false;
  Bytes ready_;
};

}  // namespace

bool parts_state_no_length(ByteView start) {
  const auto picture = std::ranges::search(start, kBeginning);
  const ByteView header(start.begin(), picture.begin());
  const auto lower = [](std::uint8_t letter) { return std::tolower(letter); };
  return !picture.empty() &&
         std::ranges::search(header, std::string_view("content-length"), {}, lower).empty();
}

std::unique_ptr<ByteFeed> measure_jpegs(std::unique_ptr<ByteFeed> parts) {
  return std::make_unique<JpegFeed>(std::move(parts));
}

}  // namespace holdfast::inline media
