#pragma once

#include <cstdint>
#include <optional>

#include "transport/net/addresses.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline lab {

// A loopback port number, free on UDP and TCP, that stays free while its server is down: it lies below the
// range that the kernel hands out, and other trials on the machine see the lock.
class PortLock {
 public:
  // Throws std::runtime_error if none is free.
  PortLock();

  [[nodiscard]] std::uint16_t port() const { return port_; }

 private:
  std::uint16_t port_ = 0;
  std::optional<Descriptor> token_;
};

// 127.0.0.1:PORT.
inline std::string loopback(const PortLock& lock) {
  return format_address(loopback_address(lock.port()));
}

}  // namespace holdfast::inline lab
