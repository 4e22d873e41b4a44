#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "core/base/address.h"
#include "core/base/bytes.h"

namespace holdfast::inline transport {

struct UdpCounters {
  std::uint64_t sent_packets = 0;
  std::uint64_t sent_batches = 0;    // crossings of the kernel
  std::uint64_t sent_bytes = 0;      // UDP payload
  std::uint64_t unsent_packets = 0;  // that the kernel would not take
  std::uint64_t received_packets = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t unread_packets = 0;  // that the kernel dropped on arrival
};

// A non-blocking UDP socket that sends and receives in batches. It belongs to one thread. It is small enough
// to have thousands: receive buffers are shared within a thread, and the send queue grows only with use.
class UdpSocket {
 public:
  using Receiver = std::function<void(const Address& from, ByteView packet)>;
  using Preview = std::function<void(ByteView packet)>;

  // Port 0 picks a free one, and [::] serves IPv4 too. Throws std::system_error, naming the address.
  explicit UdpSocket(const Address& local);
  UdpSocket(UdpSocket&& other) noexcept;
  UdpSocket& operator=(UdpSocket&& other) noexcept;
  ~UdpSocket();

  // Another socket on the same port, with which this one shares what comes.
  [[nodiscard]] UdpSocket open_sibling();

  // Hands over what is waiting, up to about 2,000 packets, and returns how many. `receiver` may send, but
  // may not call receive() of any socket or destroy this one. `preview` sees most packets one turn sooner.
  std::size_t receive(const Receiver& receiver, const Preview& preview = {});

  // Queues a copy of one packet, `head` followed by `body`. A full queue is flushed.
  // Up to 48 packets in a row of one size to one peer cross the kernel as one; the last may be shorter.
  void send(const Address& to, ByteView head, ByteView body = {});
  // What the kernel will not take is dropped and counted.
  void flush();
  // A wildcard writes to each peer from the address that the peer last wrote to. This ends that for peers
  // that have been silent since the last call. It also happens once 65,536 peers have written since then.
  void forget_silent_peers();
  // That address, with no port, for a sibling that is to answer the peer.
  [[nodiscard]] std::optional<Address> reached_at(const Address& peer) const;
  void set_reached_at(const Address& peer, const Address& own);

  [[nodiscard]] int descriptor() const;
  [[nodiscard]] Address local_address() const;
  [[nodiscard]] const UdpCounters& counters() const;

 private:
  class State;
  explicit UdpSocket(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace holdfast::inline transport
