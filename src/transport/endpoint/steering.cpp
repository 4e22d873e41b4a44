#include "transport/endpoint/steering.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <array>

#include "transport/quic/terms.h"

namespace holdfast::inline transport {
namespace {

constexpr std::uint32_t kIdInShortHeader = 1;
constexpr std::uint32_t kIdInLongHeader = 6;

}  // namespace

// An id that a client chose is random, and one that an open socket's server chose is its own remainder.
bool steer(const UdpSocket& socket, std::uint32_t open, std::uint32_t count) {
  std::array<sock_filter, 8> code = {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, quic::kLongHeaderBit, 0, 3),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIdInLongHeader),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, open),
      BPF_STMT(BPF_RET | BPF_A, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIdInShortHeader),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, count),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  const sock_fprog program{.len = code.size(), .filter = code.data()};
  return setsockopt(socket.descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) ==
         0;
}

std::vector<UdpSocket> open_steered_sockets(const Address& local, std::uint32_t count) {
  std::vector<UdpSocket> sockets;
  sockets.emplace_back(local);
  while (sockets.size() < count) sockets.push_back(sockets.front().open_sibling());
  // Unsteered, a viewer whose address changes would reach a thread that does not know it.
  if (count > 1 && !steer(sockets.front(), 1, count)) sockets.erase(sockets.begin() + 1, sockets.end());
  return sockets;
}

}  // namespace holdfast::inline transport
