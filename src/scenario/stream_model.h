#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace holdfast {

struct ContentKind {
  std::string name;
  double change_bytes = 0;
  double carry = 0;
};

struct ContentPhase {
  std::uint32_t kind = 0;    // index into StreamModel::kinds
  std::uint32_t frames = 0;  // at least 1
};

// A scenario's `stream` section: what the screen shows, as the sizes of its frames.
struct StreamModel {
  std::uint32_t width = 2560;
  std::uint32_t height = 1440;
  int fps = 30;
  std::uint32_t key_bytes = 0;
  std::uint32_t floor_bytes = 0;
  double spread = 0;
  std::vector<ContentKind> kinds;
  std::vector<ContentPhase> phases;  // never empty
};

}  // namespace holdfast
