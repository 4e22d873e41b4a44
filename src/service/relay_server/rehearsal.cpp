#include "service/relay_server/rehearsal.h"

#include <algorithm>
#include <array>
#include <ctime>
#include <system_error>

#include "core/base/terms.h"
#include "transport/net/addresses.h"
#include "transport/net/process_room.h"
#include "transport/net/udp_socket.h"
#include "transport/quic/packet_keys.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kTagBytes = 16;
constexpr int kPacketsInFrame = 8;
constexpr int kFramesInRound = 200;
// What a frame takes on a host whose relay CpuGauge finds neither slow nor fast (journal/measured-hosts.md).
constexpr double kUsualFrameSeconds = 6.5e-6;

double thread_seconds() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return static_cast<double>(used.tv_sec) + (static_cast<double>(used.tv_nsec) * 1e-9);
}

}  // namespace

// By CPU time, since what else runs while a server starts says little of the lecture.
double rehearse_slowness(std::uint32_t threads) try {
  const Address loopback = parse_address("127.0.0.1:0").value();
  UdpSocket relay(loopback);
  UdpSocket viewer(loopback);
  const Address to_relay = relay.local_address();
  const Address to_viewer = viewer.local_address();
  quic::PayloadKey key({});
  const std::array<std::uint8_t, kMaxMessageBytes> piece{};
  std::array<std::uint8_t, kMaxMessageBytes + kTagBytes> packet{};
  const auto ignore = [](const Address& /*from*/, ByteView /*packet*/) {};

  std::uint64_t number = 0;
  std::array<double, 7> rounds{};
  for (double& seconds : rounds) {
    const double began = thread_seconds();
    for (int frame = 0; frame < kFramesInRound; ++frame) {
      for (int count = 0; count < kPacketsInFrame; ++count) {
        key.seal(++number, {}, piece, packet.data());
        relay.send(to_viewer, packet);
      }
      relay.flush();
      viewer.receive(ignore);
      viewer.send(to_relay, ByteView(packet).first(64));
      viewer.flush();
      relay.receive(ignore);
    }
    seconds = (thread_seconds() - began) / kFramesInRound;
  }
  std::ranges::sort(rounds);
  const double threads_on_a_core = std::max(1.0, threads / measure_room().cores);
  return rounds[rounds.size() / 2] / kUsualFrameSeconds * threads_on_a_core;
} catch (const std::system_error&) {
  return 1;  // a network namespace need have no loopback
}

}  // namespace holdfast::inline service
