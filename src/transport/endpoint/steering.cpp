#include "transport/endpoint/steering.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "transport/quic/terms.h"

namespace holdfast::inline transport {
namespace {

constexpr std::uint32_t kByteValues = 256;
// The relay's own work at a slide flip, where that of all the shards together is kByteValues.
constexpr std::uint32_t kRelayWork = 72;
constexpr std::uint32_t kIdInShortHeader = 1;
constexpr std::uint32_t kIdInLongHeader = 6;

constexpr std::uint32_t divide_up(std::uint32_t amount, std::uint32_t parts) {
  return (amount + parts - 1) / parts;
}

// Lays the relay's work and then the byte's values in a row, and cuts that into equal shares.
bool steer(const UdpSocket& socket, std::uint32_t count) {
  const std::uint32_t share = divide_up(kByteValues + kRelayWork, count);
  // With enough threads, the relay has the first to itself.
  const std::uint32_t width = share > kRelayWork ? share : divide_up(kByteValues, count - 1);
  std::array<sock_filter, 8> code = {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, quic::kLongHeaderBit, 0, 2),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIdInLongHeader),
      BPF_STMT(BPF_JMP | BPF_JA, 1),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIdInShortHeader),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, std::min(kRelayWork, width)),
      BPF_STMT(BPF_ALU | BPF_DIV | BPF_K, width),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  const sock_fprog program{.len = code.size(), .filter = code.data()};
  return setsockopt(socket.descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) ==
         0;
}

}  // namespace

std::vector<UdpSocket> open_steered_sockets(const Address& local, std::uint32_t count) {
  std::vector<UdpSocket> sockets;
  sockets.emplace_back(local);
  while (sockets.size() < count) sockets.push_back(sockets.front().open_sibling());
  // Unsteered, a viewer whose address changes would reach a thread that does not know it.
  if (count > 1 && !steer(sockets.front(), count)) sockets.erase(sockets.begin() + 1, sockets.end());
  return sockets;
}

}  // namespace holdfast::inline transport
