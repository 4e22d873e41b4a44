#include "lab/trial/port_lock.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <random>
#include <stdexcept>

namespace holdfast::inline lab {
namespace {

// Above every port that browsers refuse, and below those that hosts give out unasked, which a lock cannot
// keep for a server that has yet to start.
constexpr std::uint16_t kFirstPort = 10100;
constexpr std::uint16_t kLastPort = 16383;
constexpr int kTries = 1000;

int open_socket(int family, int type) {
  return check_system(socket(family, type | SOCK_CLOEXEC, 0), "cannot open a socket");
}

bool is_free(std::uint16_t port, int type) {
  const Descriptor probe(open_socket(AF_INET, type));
  const sockaddr_in name{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return bind(probe.get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) == 0;
}

}  // namespace

PortLock::PortLock() {
  std::random_device entropy;
  for (int attempt = 0; attempt < kTries; ++attempt) {
    port_ = std::uniform_int_distribution(kFirstPort, kLastPort)(entropy);
    // An abstract socket's name goes with its process, however that ends.
    sockaddr_un name{.sun_family = AF_UNIX};
    fmt::format_to(&name.sun_path[1], "holdfast-port-{}", port_);
    token_.emplace(open_socket(AF_UNIX, SOCK_DGRAM));
    if (bind(token_->get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) == 0 &&
        is_free(port_, SOCK_DGRAM) && is_free(port_, SOCK_STREAM)) {
      return;
    }
  }
  throw std::runtime_error(fmt::format("no free port from {} to {}", kFirstPort, kLastPort));
}

}  // namespace holdfast::inline lab
