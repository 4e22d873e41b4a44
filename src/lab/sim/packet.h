#pragma once

#include <array>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <queue>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/prefetch.h"
#include "lab/world/viewer_link.h"

namespace holdfast::inline lab::sim {

inline constexpr std::size_t kMaxPayloadBytes = 1280;
using PayloadBuffer = std::array<std::uint8_t, kMaxPayloadBytes>;

// Bytes that many packets share, and that never change.
struct Body : boost::intrusive_ref_counter<Body> {
  Body(ByteView first, ByteView second);
  [[nodiscard]] ByteView view() const { return {bytes.data(), size}; }

  std::uint32_t size;
  PayloadBuffer bytes;
};
using SharedBody = boost::intrusive_ptr<const Body>;

// A relay sends the same piece to all its viewers. One copy of it keeps a big run within the CPU's caches.
class BodyCache {
 public:
  const SharedBody& share(ByteView bytes);

 private:
  static constexpr unsigned kIndexBits = 9;
  std::array<SharedBody, std::size_t{1} << kIndexBits> recent_;
};

enum class PacketKind : std::uint8_t {
  kBetweenServers,
  kTcp,
  kTcpReset,
  kRealQuic,
  // The model of QUIC.
  kHello,
  kRetry,
  kServerHello,
  kConnect,
  kAccept,
  kDatagram,
  kPing,
  kAck,
  kPathChallenge,
  kPathResponse,
  kClose,
};

struct alignas(64) Packet {
  void set_payload(ByteView first, ByteView second, BodyCache& cache);
  // Valid while the packet and `buffer` are.
  ByteView payload(PayloadBuffer& buffer) const;
  [[nodiscard]] bool is_tcp() const { return kind == PacketKind::kTcp || kind == PacketKind::kTcpReset; }
  [[nodiscard]] PacketShape shape() const { return {wire_bytes, is_tcp()}; }

  TrueTime at{};
  std::uint64_t order = 0;  // breaks ties, in a way that does not depend on threads
  Party from;
  Party to;
  std::uint32_t connection = 0;  // counts the viewer's connections
  std::uint32_t keys = 0;        // names the relay's end, once it has answered, as a handshake's secrets do
  std::uint32_t number = 0;
  std::uint32_t acknowledged = 0;  // the highest number received
  std::uint16_t received = 0;      // how many were received, wrapping
  std::uint16_t address = 0;       // counts the viewer's changes of address
  std::uint16_t wire_bytes = 0;
  PacketKind kind{};
  bool past_link = false;  // it has met the receiver's link
  SharedBody body;
  std::uint8_t head_bytes = 0;
  std::array<std::uint8_t, 63> head{};
};

// Packets by time of arrival. Most come in order and wait in a line; the others wait in a heap.
class PacketQueue {
 public:
  PacketQueue() = default;
  PacketQueue(const PacketQueue&) = delete;
  PacketQueue& operator=(const PacketQueue&) = delete;
  ~PacketQueue();

  [[nodiscard]] TrueTime next() const { return next_; }
  void push(Packet&& packet);
  Packet pop();
  // Starts to load the first few from memory, which is what a big run waits for most.
  void prefetch() const;

 private:
  struct Entry {
    TrueTime at;
    std::uint64_t order;
    Packet* packet;

    bool operator>(const Entry& other) const { return at != other.at ? at > other.at : order > other.order; }
  };

  void prefetch(std::size_t position) const;

  TrueTime next_ = kForever;
  std::size_t first_ = 0;
  std::vector<Entry> line_;
  Entry last_{};
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> out_of_order_;
};

// The input of a node that runs no code. What does not fit is lost.
class Backlog {
 public:
  void add(Packet&& packet) {
    if (bytes_ + packet.wire_bytes > kStalledInputBytes) return;
    bytes_ += packet.wire_bytes;
    packets_.push_back(std::move(packet));
  }

  std::vector<Packet> take() {
    bytes_ = 0;
    return std::move(packets_);
  }

 private:
  std::vector<Packet> packets_;
  std::size_t bytes_ = 0;
};

// Hands `take` a copy of `packet` for each of its arrivals.
template <typename Take>
void for_each_arrival(Packet&& packet, const Arrivals& arrivals, Take take) {
  if (arrivals.empty()) return;
  for (const TrueTime* at = arrivals.begin(); at + 1 != arrivals.end(); ++at) {
    packet.at = *at;
    take(Packet(packet));
  }
  packet.at = *(arrivals.end() - 1);
  take(std::move(packet));
}

}  // namespace holdfast::inline lab::sim
