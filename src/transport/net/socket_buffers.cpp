#include "transport/net/socket_buffers.h"

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

#include "transport/net/descriptor.h"

namespace holdfast::inline transport {

void enlarge_buffers(int socket) {
  for (const int buffer : {SO_RCVBUF, SO_SNDBUF})
    check_system(setsockopt(socket, SOL_SOCKET, buffer, &kWantedUdpBufferBytes, sizeof(int)), "setsockopt");
}

int granted_udp_buffer_bytes() {
  const Descriptor probe(check_system(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  enlarge_buffers(probe.get());
  int least = kWantedUdpBufferBytes;
  for (const int buffer : {SO_RCVBUF, SO_SNDBUF}) {
    int doubled = 0;  // for the kernel's own bookkeeping
    socklen_t size = sizeof doubled;
    getsockopt(probe.get(), SOL_SOCKET, buffer, &doubled, &size);
    least = std::min(least, doubled / 2);
  }
  return least;
}

std::uint32_t ArrivalDrops::take(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> figures{};
  socklen_t size = sizeof figures;
  if (getsockopt(socket, SOL_SOCKET, SO_MEMINFO, figures.data(), &size) != 0) return 0;
  const std::uint32_t before = std::exchange(counted_, figures[SK_MEMINFO_DROPS]);
  return counted_ - before;
}

std::uint64_t dropped_udp_sends() {
  std::uint64_t dropped = 0;
  // A line of names, and then one of figures.
  std::ifstream ipv4("/proc/thread-self/net/snmp");
  for (std::string head, row; std::getline(ipv4, head) && std::getline(ipv4, row);) {
    if (!head.starts_with("Udp:")) continue;
    std::istringstream names(head);
    std::istringstream figures(row);
    for (std::string name, figure; names >> name && figures >> figure;)
      dropped += name == "SndbufErrors" ? std::stoull(figure) : 0;
  }
  std::ifstream ipv6("/proc/thread-self/net/snmp6");
  for (std::string name, figure; ipv6 >> name >> figure;)
    dropped += name == "Udp6SndbufErrors" ? std::stoull(figure) : 0;
  return dropped;
}

}  // namespace holdfast::inline transport
