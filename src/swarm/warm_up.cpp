#include "swarm/warm_up.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <cstdlib>
#include <memory>
#include <vector>

#include "net/descriptor.h"

namespace holdfast {
namespace {

// Each connection has a socket, as in a browser, and a viewer that fails over holds a few.
constexpr std::size_t kDescriptorsPerViewer = 3;
constexpr std::size_t kOtherDescriptors = 256;
constexpr std::size_t kBytesPerViewer = 480 << 10;
constexpr std::size_t kHugePageBytes = 2 << 20;
constexpr int kChunkBytes = 16 << 20;

}  // namespace

void reserve_descriptors(std::size_t viewers) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const std::size_t needed = viewers * kDescriptorsPerViewer + kOtherDescriptors;
  if (limit.rlim_max < needed) {
    throw std::runtime_error(
        fmt::format("{} viewers need {} open files, and the limit is {}: raise `ulimit -Hn`, or divide them "
                    "among several swarms with --share",
                    viewers, needed, limit.rlim_max));
  }
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const Descriptor highest(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(needed - 1)));
}

void reserve_memory(std::size_t viewers) {
  mallopt(M_MMAP_THRESHOLD, 2 * kChunkBytes);
  mallopt(M_TRIM_THRESHOLD, -1);
  // Huge pages, since the swarm's cost is mostly that of reaching each viewer's memory.
  std::vector<std::unique_ptr<void, decltype(&std::free)>> chunks;
  for (std::size_t left = viewers * kBytesPerViewer; left >= kHugePageBytes;) {
    const std::size_t bytes = std::min<std::size_t>(left / kHugePageBytes * kHugePageBytes, kChunkBytes);
    void* chunk = chunks.emplace_back(std::aligned_alloc(kHugePageBytes, bytes), &std::free).get();
    madvise(chunk, bytes, MADV_HUGEPAGE);
    madvise(chunk, bytes, MADV_POPULATE_WRITE);
    left -= bytes;
  }
}

}  // namespace holdfast
