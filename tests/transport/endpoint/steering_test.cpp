#include "transport/endpoint/steering.h"

#include <sys/socket.h>

#include "../net/old_kernel.h"
#include "transport/net/addresses.h"

namespace holdfast {
namespace {

TEST(Steering, FallsBackToOneSocketOnAKernelThatCannotSteer) {
  EXPECT_EQ(open_steered_sockets(loopback_address(0), 4).size(), 4U);
  on_a_kernel_without(SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
                      [] { EXPECT_EQ(open_steered_sockets(loopback_address(0), 4).size(), 1U); });
}

}  // namespace
}  // namespace holdfast
