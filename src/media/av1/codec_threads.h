#pragma once

#include <algorithm>
#include <atomic>

#include "transport/net/process_room.h"

namespace holdfast::inline media {

// How many threads a codec of this process takes for one picture. Each reads it as it is opened.
inline std::atomic<unsigned>& codec_threads() {
  static std::atomic<unsigned> threads = std::clamp(measure_room().busy_threads(), 4U, 8U);
  return threads;
}

}  // namespace holdfast::inline media
