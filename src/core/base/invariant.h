#pragma once

#include <cstdio>
#include <cstdlib>

namespace holdfast::inline core {

// Stays on in release builds: a node that stops costs time, and one that goes on may give a wrong answer.
inline void invariant(bool holds, const char* what) {
  if (!holds) [[unlikely]] {
    std::fputs(what, stderr);
    std::fputs(": invariant broken\n", stderr);
    std::abort();
  }
}

}  // namespace holdfast::inline core
