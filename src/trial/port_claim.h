#pragma once

#include <cstdint>
#include <optional>

#include "net/addresses.h"
#include "net/descriptor.h"

namespace holdfast {

// A loopback port number, free on UDP and TCP, that stays free while its server is down: it lies below the
// range that the kernel hands out, and other trials on the machine see the claim.
class PortClaim {
 public:
  // Throws std::runtime_error if none is free.
  PortClaim();

  [[nodiscard]] std::uint16_t port() const { return port_; }

 private:
  std::uint16_t port_ = 0;
  std::optional<Descriptor> token_;
};

// 127.0.0.1:PORT.
inline std::string loopback(const PortClaim& claim) {
  return format_address(loopback_address(claim.port()));
}

}  // namespace holdfast
