#pragma once

#include <cstdint>

namespace holdfast::inline transport {

inline constexpr int kWantedUdpBufferBytes = 4 << 20;
inline constexpr const char* kCureForSmallBuffers =
    "set net.core.rmem_max and net.core.wmem_max to 4194304, on the host if this is a container";

// Asks for that much each way.
void enlarge_buffers(int socket);
// The smaller of the two that a UDP socket of this process is granted.
int granted_udp_buffer_bytes();

// Counts what the kernel has dropped on its way to one socket: packets, or a listener's connections.
class ArrivalDrops {
 public:
  // Those since the last call.
  std::uint32_t take(int socket);

 private:
  std::uint32_t counted_ = 0;
};

// The UDP sends that this network namespace has dropped for want of room. Linux calls a send that the card's
// queue drops a success, unless IP_RECVERR is set, with which any peer's ICMP fails the next send to another.
std::uint64_t dropped_udp_sends();

}  // namespace holdfast::inline transport
