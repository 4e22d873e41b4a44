#pragma once

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "transport/net/socket_address.h"

namespace holdfast::inline transport {

// What one message of sendmmsg() or recvmmsg() points to, beside its bytes.
struct Envelope {
  SocketAddress peer;
  iovec bytes;
  // For a size of segments, a count of drops, a time and an address.
  alignas(cmsghdr) std::array<std::uint8_t, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timeval)) +
                                                CMSG_SPACE(sizeof(in6_pktinfo))> control;

  msghdr header() {
    return {.msg_name = &peer,
            .msg_namelen = sizeof(peer),
            .msg_iov = &bytes,
            .msg_iovlen = 1,
            .msg_control = control.data(),
            .msg_controllen = control.size()};
  }
};

template <typename Value>
void add_control(msghdr& header, int level, int type, const Value& value) {
  auto* control =
      reinterpret_cast<cmsghdr*>(static_cast<std::uint8_t*>(header.msg_control) + header.msg_controllen);
  std::memset(control, 0, CMSG_SPACE(sizeof(value)));
  *control = {.cmsg_len = CMSG_LEN(sizeof(value)), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
  header.msg_controllen += CMSG_SPACE(sizeof(value));
}

template <typename Value>
Value control_value(const cmsghdr* control) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(control), sizeof(value));
  return value;
}

}  // namespace holdfast::inline transport
