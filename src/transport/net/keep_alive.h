#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "core/base/time.h"

namespace holdfast::inline transport {

// The TCP connection breaks once its peer's host has answered nothing for `limit`. False if that is refused.
inline bool keep_tcp_alive(int socket, Duration limit) {
  constexpr int kProbeSeconds = 1;
  const auto set = [socket](int level, int option, int value) {
    return setsockopt(socket, level, option, &value, sizeof value) == 0;
  };
  return set(IPPROTO_TCP, TCP_KEEPIDLE, kProbeSeconds) && set(IPPROTO_TCP, TCP_KEEPINTVL, kProbeSeconds) &&
         set(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(limit / 1ms)) &&
         set(SOL_SOCKET, SO_KEEPALIVE, 1);
}

}  // namespace holdfast::inline transport
