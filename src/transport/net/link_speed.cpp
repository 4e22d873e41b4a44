#include "transport/net/link_speed.h"

#include <algorithm>
#include <fstream>

namespace holdfast::inline transport {

double default_egress_mbps(const std::filesystem::path& interfaces) {
  double slowest = kDefaultEgressMbps;
  std::error_code unreadable;
  for (const auto& interface : std::filesystem::directory_iterator(interfaces, unreadable)) {
    double mbps = 0;
    std::ifstream(interface.path() / "speed") >> mbps;
    if (mbps > 0 && exists(interface.path() / "device", unreadable)) slowest = std::min(slowest, mbps);
  }
  return slowest;
}

}  // namespace holdfast::inline transport
