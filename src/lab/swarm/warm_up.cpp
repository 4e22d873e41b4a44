#include "lab/swarm/warm_up.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>

#include "transport/net/descriptor.h"

#ifdef HOLDFAST_MIMALLOC
#include <mimalloc.h>
#endif

namespace holdfast::inline lab {
namespace {

constexpr std::size_t kOtherDescriptors = 256;
constexpr std::size_t kChunkBytes = 8 << 10;
constexpr std::size_t kChunksPerViewer = 128;
// The allocator unmaps a block of 32 MB as soon as it is empty, so a few chunks are left in each.
constexpr std::size_t kChunksPerPin = 1024;

}  // namespace

void reserve_descriptors(std::size_t count, std::string_view advice) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const std::size_t needed = count + kOtherDescriptors;
  if (limit.rlim_max < needed) {
    throw std::runtime_error(
        fmt::format("the run needs {} open files, and the limit is {}: raise `ulimit -Hn`, or {}", needed,
                    limit.rlim_max, advice));
  }
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const Descriptor highest(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(needed - 1)));
}

void keep_memory() {
#ifdef HOLDFAST_MIMALLOC
  mi_option_disable(mi_option_allow_decommit);
  mi_option_enable(mi_option_large_os_pages);
#endif
}

std::vector<Bytes> reserve_memory(std::size_t viewers) {
  std::vector<Bytes> touched(viewers * kChunksPerViewer, Bytes(kChunkBytes, 1));
  std::vector<Bytes> pins;
  for (std::size_t left = touched.size(); left > 0; left -= std::min(left, kChunksPerPin)) {
    pins.push_back(std::move(touched[left - 1]));
  }
  return pins;
}

}  // namespace holdfast::inline lab
