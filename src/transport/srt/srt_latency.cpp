#include "transport/srt/srt_latency.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <vector>

#include "transport/net/clock.h"
#include "transport/net/descriptor.h"
#include "transport/net/socket_address.h"

namespace holdfast::inline transport {
namespace {

// Enough to send a lost packet again three or four times.
constexpr int kRoundTripsOfLatency = 5;
constexpr std::chrono::milliseconds kLatencyStep = 20ms;
constexpr std::chrono::milliseconds kDefaultLatency = 120ms;
constexpr std::chrono::milliseconds kMaxLatency = 2s;

constexpr std::size_t kRequests = 4;
constexpr int kRequestPeriodMs = 250;

// A handshake's packet, as draft-sharabayko-srt lays it out in section 3.2.1.
using Handshake = std::array<std::uint32_t, 16>;
constexpr std::size_t kDestinationWord = 3;

Handshake induction(std::uint32_t caller) {
  constexpr std::uint32_t kControl = 0x8000'0000;
  constexpr std::uint32_t kVersion = 4;
  constexpr std::uint32_t kDatagrams = 2;
  constexpr std::uint32_t kMtu = 1500;
  constexpr std::uint32_t kWindow = 8192;
  constexpr std::uint32_t kInduction = 1;
  Handshake words{kControl, 0, 0, 0, kVersion, kDatagrams, 0, kMtu, kWindow, kInduction, caller};
  for (std::uint32_t& word : words) word = htonl(word);
  return words;
}

}  // namespace

std::chrono::milliseconds fitting_latency(Duration round_trip) {
  const auto steps = (kRoundTripsOfLatency * round_trip + kLatencyStep / 2) / kLatencyStep;
  return std::clamp(steps * kLatencyStep, kDefaultLatency, kMaxLatency);
}

bool sets_latency(const SrtUrl& url) {
  return url.option("latency") || url.option("rcvlatency") || url.option("tsbpddelay");
}

std::optional<Duration> measure_round_trip(const SrtUrl& listener) {
  const auto address = resolve_address(listener.place);
  if (!address) return std::nullopt;
  const int family = is_ipv4(*address) ? AF_INET : AF_INET6;
  const SocketAddress peer = to_socket_address(*address, family);
  const Descriptor link(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (connect(link.get(), &peer.any, socket_address_size(family)) != 0) return std::nullopt;
  std::vector<Instant> sent_at;
  while (sent_at.size() < kRequests) {
    sent_at.push_back(monotonic_now());
    Handshake packet = induction(static_cast<std::uint32_t>(sent_at.size()));
    send(link.get(), packet.data(), sizeof packet, 0);
    pollfd readable{.fd = link.get(), .events = POLLIN};
    poll(&readable, 1, kRequestPeriodMs);
    if (recv(link.get(), packet.data(), sizeof packet, 0) != sizeof packet) continue;
    const std::size_t answered = ntohl(packet[kDestinationWord]) - std::size_t{1};
    if (answered < sent_at.size()) return monotonic_now() - sent_at[answered];
  }
  return std::nullopt;
}

}  // namespace holdfast::inline transport
