#include "door/steering.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <array>

#include "net/descriptor.h"
#include "quic/terms.h"

namespace holdfast {
namespace {

constexpr std::uint32_t kIdInShortHeader = 1;
constexpr std::uint32_t kIdInLongHeader = 6;

void steer(const UdpSocket& socket, std::uint32_t count) {
  std::array<sock_filter, 7> code = {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, quic::kLongHeaderBit, 0, 2),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIdInLongHeader),
      BPF_STMT(BPF_JMP | BPF_JA, 1),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIdInShortHeader),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, count),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  const sock_fprog program{.len = code.size(), .filter = code.data()};
  check_system(
      setsockopt(socket.descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)),
      "cannot share a port between threads");
}

}  // namespace

std::vector<UdpSocket> open_steered_sockets(const Address& local, std::uint32_t count) {
  std::vector<UdpSocket> sockets;
  sockets.emplace_back(local);
  while (sockets.size() < count) sockets.push_back(sockets.front().open_sibling());
  if (count > 1) steer(sockets.front(), count);
  return sockets;
}

}  // namespace holdfast
