#pragma once

#include <cstdint>

#include "core/base/time.h"
#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// Keeps a reader from the end of a file for as long as it can. To FFmpeg the end is final, but the file may
// still be being copied or recorded.
class GrowingFile {
 public:
  explicit GrowingFile(AVIOContext& file) : file_(file), size_(avio_size(&file)) {}

  void on_packet(const AVPacket& packet);
  // `is_supplied` says that the tracks have enough for now.
  bool should_wait(Instant now, bool is_supplied);

 private:
  AVIOContext& file_;
  std::int64_t size_;
  std::int64_t largest_packet_ = 0;
  Instant grew_at_ = kLongAgo;
};

}  // namespace holdfast::inline media
