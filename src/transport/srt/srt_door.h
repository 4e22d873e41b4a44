#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <thread>

#include "core/base/time.h"
#include "transport/net/descriptor.h"
#include "transport/net/udp_socket.h"
#include "transport/srt/srt_echo.h"

namespace holdfast::inline transport {

// The callers that are being served, each with the id that its own socket has.
using ServedCalls = std::map<Address, std::uint32_t>;

// Holds a listener's port, and passes its packets to and from libsrt on loopback. On a port of its own,
// libsrt would answer from the host's first address whichever was called, and would not tell how far a caller
// is. It knows each caller by an alias: an address in 127.0.0.0/8.
class SrtDoor {
 public:
  struct Caller {
    Address address;
    // Since its first request. In a listener's callback that is one round trip, or more if a packet was lost.
    Duration handshake{};
  };

  // It hangs up on the `former` calls, of this port's last process, which would take 5 s to give up. Throws
  // std::system_error.
  SrtDoor(const Address& place, std::uint16_t libsrts_port, ServedCalls former = {});

  // Any thread may call.
  [[nodiscard]] Caller caller(std::uint32_t alias);
  // As SrtEcho::watch(). Nothing if it knows no such caller.
  SrtEcho::HeardAt watch(std::uint32_t alias);
  // With the former ones that may still be waiting.
  [[nodiscard]] ServedCalls served();

 private:
  struct Visit {
    Caller caller;
    Instant began;
    Instant asked_at = kLongAgo;
    Instant served_at = kLongAgo;  // when libsrt last sent it more than a handshake
    std::uint32_t socket_id = 0;
    SrtEcho echo;
  };

  void pass_in(Instant now, const Address& from, ByteView packet);
  void hang_up_if_former(const Address& caller);
  void pass_out(Instant now);
  void forget_visits(Instant now, Instant asked_before);
  void run(const std::stop_token& stop);

  UdpSocket outer_;
  Descriptor inner_;
  std::uint16_t libsrts_port_;
  std::mutex mutex_;
  std::map<Address, std::uint32_t> aliases_;
  std::map<std::uint32_t, Visit> visits_;  // by alias
  ServedCalls former_;
  std::uint32_t aliases_made_ = 0;
  std::jthread thread_;
};

}  // namespace holdfast::inline transport
