#pragma once

#include <algorithm>
#include <tuple>
#include <utility>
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
      if (in_order_.size() - taken_ + early_.size() >= capacity_ || *arrival >= kForever) continue;
      const TrueTime at = *arrival + extra;
      const bool is_early = !in_order_.empty() && at < in_order_.back().at;
      Packet& packet = (is_early ? early_ : in_order_).emplace_back(Packet{at, next_order_++, label});
      if (arrival + 1 == arrivals.end()) {
        packet.bytes.swap(bytes);
      } else {
        packet.bytes = pool_.copy(bytes);
      }
      if (is_early) std::ranges::push_heap(early_, Later());
      next_due_ = std::min(next_due_, at);
    }
    pool_.give_back(std::move(bytes));
  }

  [[nodiscard]] TrueTime next_due() const { return next_due_; }

  [[nodiscard]] TrueTime last_due() const { return in_order_.empty() ? kForever : in_order_.back().at; }

  void prefetch() const {
    prefetch_bytes(in_order_.data() + taken_,
                   std::min<std::size_t>(in_order_.capacity() - taken_, 6) * sizeof(Packet));
  }

  // The earliest packet. There must be one.
  Packet take() {
    Packet packet = is_early_next() ? take_early() : take_in_order();
    next_due_ = in_order_.empty() ? kForever : is_early_next() ? early_.front().at : in_order_[taken_].at;
    return packet;
  }

 private:
  struct Later {
    bool operator()(const Packet& left, const Packet& right) const {
      return std::tie(left.at, left.order) > std::tie(right.at, right.order);
    }
  };

  [[nodiscard]] bool is_early_next() const {
    return !early_.empty() && Later()(in_order_[taken_], early_.front());
  }

  Packet take_early() {
    std::ranges::pop_heap(early_, Later());
    Packet packet = std::move(early_.back());
    early_.pop_back();
    return packet;
  }

  Packet take_in_order() {
    Packet packet = std::move(in_order_[taken_++]);
    if (taken_ == in_order_.size() || (taken_ > kLongRun && 2 * taken_ > in_order_.size()))
      in_order_.erase(in_order_.begin(), in_order_.begin() + std::exchange(taken_, 0));
    return packet;
  }

  static constexpr std::size_t kLongRun = 32;

  TrueTime next_due_ = kForever;
  PacketPool& pool_;
  std::size_t capacity_;
  std::uint32_t next_order_ = 0;
  // Most packets leave in the order in which they came. The others go before the last of those, by a heap.
  std::vector<Packet> in_order_;
  std::size_t taken_ = 0;
  std::vector<Packet> early_;
};

}  // namespace holdfast::inline lab
