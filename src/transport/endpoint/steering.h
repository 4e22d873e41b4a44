#pragma once

#include <vector>

#include "transport/net/udp_socket.h"

namespace holdfast::inline transport {

// Sockets that share one port. The kernel hands all the packets of a QUIC connection to one of them, by the
// first byte of its id, whatever address they come from. The first socket gets fewer connections than the
// others, since its thread also runs the relay. If the kernel cannot steer, there is only one socket.
std::vector<UdpSocket> open_steered_sockets(const Address& local, std::uint32_t count);

}  // namespace holdfast::inline transport
