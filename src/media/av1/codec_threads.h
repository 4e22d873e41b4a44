#pragma once

#include <algorithm>
#include <atomic>

#include "core/base/usable_cores.h"

namespace holdfast::inline media {

// How many threads a codec of this process takes for one picture. Each reads it as it is opened.
inline std::atomic<unsigned>& codec_threads() {
  static std::atomic<unsigned> threads = std::clamp(usable_cores(), 4U, 8U);
  return threads;
}

}  // namespace holdfast::inline media
