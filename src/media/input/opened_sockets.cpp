#include "media/input/opened_sockets.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <filesystem>

#include "transport/net/keep_alive.h"
#include "transport/net/socket_address.h"

namespace holdfast::inline media {
namespace {

// Their descriptors, by names that are not used twice.
std::map<std::string, int> open_sockets() {
  std::map<std::string, int> sockets;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
    const std::string name = std::filesystem::read_symlink(entry, ignored);
    if (name.starts_with("socket:")) sockets[name] = std::stoi(entry.path().filename());
  }
  return sockets;
}

}  // namespace

OpenedSockets::OpenedSockets() : older_(open_sockets()) {}

std::vector<int> OpenedSockets::with_protocol(int protocol) const {
  std::vector<int> found;
  for (const auto& [name, socket] : open_sockets()) {
    int own = 0;
    socklen_t size = sizeof own;
    if (!older_.contains(name) && (!listed_ || listed_->contains(name)) &&
        getsockopt(socket, SOL_SOCKET, SO_PROTOCOL, &own, &size) == 0 && own == protocol) {
      found.push_back(socket);
    }
  }
  return found;
}

void OpenedSockets::close_list() {
  if (listed_) return;
  listed_ = open_sockets();
  listed_udp_ = with_protocol(IPPROTO_UDP);
}

std::int64_t OpenedSockets::last_datagram() const {
  std::int64_t latest = 0;
  for (const int socket : listed_udp_) {
    timeval read_at{};
    if (ioctl(socket, SIOCGSTAMP, &read_at) == 0)
      latest = std::max<std::int64_t>(latest, (std::chrono::seconds(read_at.tv_sec) / 1us) + read_at.tv_usec);
  }
  return latest;
}

bool OpenedSockets::keep_alive(Duration limit) const {
  bool is_set = false;
  for (const int socket : with_protocol(IPPROTO_TCP)) is_set |= keep_tcp_alive(socket, limit);
  return is_set;
}

// Linux filters by host alone for a socket that is connected to port 0.
void OpenedSockets::hear_rtcp_from_any_port() const {
  for (const int socket : with_protocol(IPPROTO_UDP)) {
    SocketAddress peer{};
    socklen_t size = sizeof peer;
    if (getpeername(socket, &peer.any, &size) != 0) continue;
    in_port_t& port = peer.any.sa_family == AF_INET ? peer.v4.sin_port : peer.v6.sin6_port;
    if (ntohs(port) != 1) continue;
    port = 0;
    std::ignore = connect(socket, &peer.any, size);
  }
}

}  // namespace holdfast::inline media
