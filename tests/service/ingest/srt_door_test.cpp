#include "transport/srt/srt_door.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "transport/net/addresses.h"
#include "transport/net/socket_buffers.h"

namespace holdfast {
namespace {

TEST(SrtDoor, HasAsLargeABufferTowardsLibsrtAsTowardsItsCallers) {
  const SrtDoor door(loopback_address(0), 1, {});
  int inner_sockets = 0;
  for (int socket = 0; socket < 1024; ++socket) {
    std::array<char, 16> device{};
    socklen_t size = device.size();
    if (getsockopt(socket, SOL_SOCKET, SO_BINDTODEVICE, device.data(), &size) != 0 || size == 0) continue;
    ++inner_sockets;
    int bytes = 0;
    size = sizeof bytes;
    ASSERT_EQ(getsockopt(socket, SOL_SOCKET, SO_RCVBUF, &bytes, &size), 0);
    EXPECT_GE(bytes, 2 * granted_udp_buffer_bytes());
  }
  EXPECT_EQ(inner_sockets, 1);
}

}  // namespace
}  // namespace holdfast
