#include "lab/swarm/warm_up.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>
#include <vector>

#include "core/base/bytes.h"

namespace holdfast {
namespace {

// The sanitizer has an allocator of its own, which is slow to use memory again.
#ifndef HOLDFAST_SANITIZED

std::int64_t resident_bytes() {
  std::int64_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * getpagesize();
}

// A viewer of the lecture has taken 0.8 MB by its second slide flip, in packets and in whole frames.
TEST(WarmUp, LeavesAThreadNothingToGrowByAtASlideFlip) {
  constexpr std::size_t kViewers = 125;
  keep_memory();
  std::thread([] {
    const std::vector<Bytes> reserve = reserve_memory(kViewers);
    const std::int64_t before = resident_bytes();
    const std::vector<Bytes> packets(kViewers * 250, Bytes(1280, 1));
    const std::vector<Bytes> frames(kViewers * 2, Bytes(240'000, 1));
    EXPECT_LT(resident_bytes() - before, 8 << 20);
  }).join();
}

#endif

}  // namespace
}  // namespace holdfast
