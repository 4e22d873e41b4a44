#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/prefetch.h"
#include "lab/world/channel.h"

namespace holdfast::inline lab {

// Buffers for packets, used again while they are still in the processor's cache. It belongs to one thread.
class PacketPool {
 public:
  Bytes copy(ByteView packet) {
    Bytes buffer;
    if (spare_.empty()) {
      buffer.reserve(kUsualBytes);
    } else {
      buffer = std::move(spare_.back());
      spare_.pop_back();
    }
    buffer.assign(packet.begin(), packet.end());
    return buffer;
  }

  void give_back(Bytes buffer) {
    if (buffer.capacity() >= kUsualBytes && spare_.size() < kMaxSpare) spare_.push_back(std::move(buffer));
  }

 private:
  static constexpr std::size_t kUsualBytes = 1280;
  static constexpr std::size_t kMaxSpare = 65536;

  std::vector<Bytes> spare_;
};

// Holds packets until the times that a link model gave them. Those of one time keep their order.
template <typename Label>
class DelayLine {
 public:
  struct Packet {
    TrueTime at{};
    std::uint32_t order = 0;
    Label label{};
    Bytes bytes;
  };

  // Past `capacity`, packets are lost.
  DelayLine(PacketPool& pool, std::size_t capacity) : pool_(pool), capacity_(capacity) {}

  // One copy for each arrival, `extra` later.
  void add(const Arrivals& arrivals, Duration extra, Label label, Bytes bytes) {
    for (const TrueTime* arrival = arrivals.begin(); arrival != arrivals.end(); ++arrival) {
      if (heap_.size() >= capacity_ || *arrival >= kForever) continue;
      heap_.push_back({*arrival + extra, next_order_++, label, {}});
      if (arrival + 1 == arrivals.end()) {
        heap_.back().bytes.swap(bytes);
      } else {
        heap_.back().bytes = pool_.copy(bytes);
      }
      std::ranges::push_heap(heap_, Later());
    }
    pool_.give_back(std::move(bytes));
  }

  [[nodiscard]] TrueTime next_due() const { return heap_.empty() ? kForever : heap_.front().at; }

  void prefetch() const {
    prefetch_bytes(heap_.data(), std::min<std::size_t>(heap_.size(), 8) * sizeof(Packet));
  }

  // The earliest packet. There must be one.
  Packet take() {
    std::ranges::pop_heap(heap_, Later());
    Packet packet = std::move(heap_.back());
    heap_.pop_back();
    return packet;
  }

 private:
  struct Later {
    bool operator()(const Packet& left, const Packet& right) const {
      return std::tie(left.at, left.order) > std::tie(right.at, right.order);
    }
  };

  PacketPool& pool_;
  std::size_t capacity_;
  std::uint32_t next_order_ = 0;
  std::vector<Packet> heap_;
};

}  // namespace holdfast::inline lab
