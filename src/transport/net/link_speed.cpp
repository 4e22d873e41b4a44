#include "transport/net/link_speed.h"

#include <algorithm>
#include <fstream>
#include <sstream>

namespace holdfast::inline transport {

// The table lists the preferred route first.
std::string interface_of_default_route(const std::filesystem::path& routes) {
  std::ifstream table(routes);
  for (std::string line; std::getline(table, line);) {
    std::string interface;
    std::string destination;
    std::istringstream(line) >> interface >> destination;
    if (destination == "00000000") return interface;
  }
  return {};
}

double default_egress_mbps(const std::filesystem::path& interfaces, const std::filesystem::path& routes) {
  const std::string routed = interface_of_default_route(routes);
  double chosen = 0;
  std::error_code unreadable;
  for (const auto& interface : std::filesystem::directory_iterator(interfaces, unreadable)) {
    if (!exists(interface.path() / "device", unreadable)) continue;
    double mbps = 0;
    std::ifstream(interface.path() / "speed") >> mbps;
    if (interface.path().filename() == routed) {
      chosen = mbps;
      break;
    }
    chosen = std::max(chosen, mbps);
  }
  return chosen > 0 ? std::min(chosen, kDefaultEgressMbps) : kDefaultEgressMbps;
}

}  // namespace holdfast::inline transport
