#pragma once

#include <cstdint>
#include <iosfwd>
#include <string>

#include "media/input/open_input.h"

namespace holdfast::inline lab {

inline constexpr std::uint32_t kMaxDemoRelays = 16;
inline constexpr std::uint32_t kMaxDemoViewers = 100;

struct DemoOptions {
  std::string input{kDemoInput};  // empty for the synthetic stream
  std::uint32_t relays = 3;
  std::uint32_t viewers = 24;
  std::uint16_t port = 0;  // of the page; zero picks a free one
};

// Runs a campus and simulated viewers on loopback, and says on `out` where to watch. It returns
// after SIGINT, SIGTERM or SIGHUP, and leaves no process behind however it ends.
void run_demo(const DemoOptions& options, std::ostream& out);

}  // namespace holdfast::inline lab
