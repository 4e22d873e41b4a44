#pragma once

#include <cstddef>

namespace holdfast::inline core {

// Starts to load memory, which is what a run of thousands of viewers waits for most.
inline void prefetch_bytes(const void* start, std::size_t size) {
  constexpr std::size_t kLineBytes = 64;
  for (std::size_t offset = 0; offset < size; offset += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset);
  }
}

}  // namespace holdfast::inline core
