#pragma once

#include <vector>

#include "transport/net/udp_socket.h"

namespace holdfast::inline transport {

// Sockets that share one port, one for each thread. The kernel hands a QUIC packet to the socket whose number
// is the first byte of its connection id, whatever address it comes from. New connections go to the first.
// If the kernel cannot steer, there is only one socket.
std::vector<UdpSocket> open_steered_sockets(const Address& local, std::uint32_t count);

// From now on, new connections are dealt among the first `open` of those `count`. `socket` is any of them.
bool steer(const UdpSocket& socket, std::uint32_t open, std::uint32_t count);

}  // namespace holdfast::inline transport
