#pragma once

#include <fstream>
#include <string>

namespace holdfast::inline service {

// What a host tells with each call, since clones and containers may have the name of control's machine.
struct Whereabouts {
  std::string boot;
  std::string address;  // HOST:PORT of its own end of the connection, before any proxy or NAT
};

inline const std::string& own_boot() {
  static const std::string boot = [] {
    std::string id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
    return id;
  }();
  return boot;
}

}  // namespace holdfast::inline service
