#include "media/input/growing_file.h"

#include <algorithm>
#include <utility>

namespace holdfast::inline media {
namespace {

// Further from the end, reading far ahead rides out a slow disk.
constexpr std::int64_t kNearBytes = 16 << 20;
// More than FFmpeg and the gate read ahead of a packet.
constexpr std::int64_t kMarginBytes = 256 << 10;
constexpr Duration kLongestPauseInGrowth = 3s;

}  // namespace

void GrowingFile::on_packet(const AVPacket& packet) {
  largest_packet_ = std::max<std::int64_t>(largest_packet_, packet.size);
}

bool GrowingFile::should_wait(Instant now, bool is_supplied) {
  const std::int64_t size = avio_size(&file_);
  if (std::exchange(size_, size) < size) grew_at_ = now;
  const std::int64_t left = size - avio_tell(&file_) - (2 * largest_packet_);
  return (is_supplied && left < kNearBytes) ||
         (now < grew_at_ + kLongestPauseInGrowth && left < kMarginBytes);
}

}  // namespace holdfast::inline media
