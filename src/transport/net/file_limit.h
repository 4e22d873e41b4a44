#pragma once

#include <sys/resource.h>

#include <cstddef>

namespace holdfast::inline transport {

// Lets this process open as many files as its hard limit allows, and gives that number.
inline std::size_t raise_file_limit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_max;
}

}  // namespace holdfast::inline transport
