#include "lab/sim/packet.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <utility>

#include "core/base/invariant.h"

namespace holdfast::inline lab::sim {
namespace {

constexpr std::size_t kPrefetched = 6;

// The packet that a thread freed last is still in its cache, whichever queue it came from.
class SparePackets {
 public:
  Packet* take() {
    if (packets_.empty()) return new Packet;
    Packet* packet = packets_.back().release();
    packets_.pop_back();
    return packet;
  }

  void give(Packet* packet) {
    packets_.emplace_back(packet);
    if (packets_.size() > kMaxPackets) packets_.pop_back();
  }

 private:
  static constexpr std::size_t kMaxPackets = 1 << 18;
  std::vector<std::unique_ptr<Packet>> packets_;
};

thread_local SparePackets spare_packets;

}  // namespace

Body::Body(ByteView first, ByteView second) : size(static_cast<std::uint32_t>(first.size() + second.size())) {
  std::copy(second.begin(), second.end(), std::copy(first.begin(), first.end(), bytes.begin()));
}

const SharedBody& BodyCache::share(ByteView bytes) {
  SharedBody& entry =
      recent_[(std::bit_cast<std::uintptr_t>(bytes.data()) * 0x9e3779b97f4a7c15) >> (64 - kIndexBits)];
  if (!entry || entry->size != bytes.size() ||
      !std::equal(bytes.begin(), bytes.end(), entry->bytes.begin())) {
    entry.reset(new Body(bytes, {}));
  }
  return entry;
}

void Packet::set_payload(ByteView first, ByteView second, BodyCache& cache) {
  const std::size_t size = first.size() + second.size();
  invariant(size <= kMaxPayloadBytes, "a payload fits a packet");
  if (first.size() > head.size()) {
    body.reset(new Body(first, second));
    return;
  }
  const auto rest = std::copy(first.begin(), first.end(), head.begin());
  if (size <= head.size()) {
    std::copy(second.begin(), second.end(), rest);
  } else {
    body = cache.share(second);
  }
  head_bytes = static_cast<std::uint8_t>(body ? first.size() : size);
}

ByteView Packet::payload(PayloadBuffer& buffer) const {
  if (!body) return {head.data(), head_bytes};
  if (head_bytes == 0) return body->view();
  std::memcpy(buffer.data(), head.data(), head.size());
  std::memcpy(&buffer[head_bytes], body->bytes.data(), body->size);
  return {buffer.data(), head_bytes + body->size};
}

PacketQueue::~PacketQueue() {
  while (next_ != kForever) pop();
}

void PacketQueue::push(Packet&& packet) {
  const Entry entry{packet.at, packet.order, spare_packets.take()};
  *entry.packet = std::move(packet);
  next_ = std::min(next_, entry.at);
  if (!line_.empty() && last_ > entry) {
    out_of_order_.push(entry);
  } else {
    line_.push_back(last_ = entry);
  }
}

// The line's last packet is the latest of all, so the heap empties first.
Packet PacketQueue::pop() {
  Packet* stored = line_[first_].packet;
  if (!out_of_order_.empty() && line_[first_] > out_of_order_.top()) {
    stored = out_of_order_.top().packet;
    out_of_order_.pop();
  } else if (2 * ++first_ >= line_.size()) {
    line_.erase(line_.begin(), line_.begin() + static_cast<std::ptrdiff_t>(std::exchange(first_, 0)));
  }
  next_ = line_.empty() ? kForever : line_[first_].at;
  if (!out_of_order_.empty()) {
    next_ = std::min(next_, out_of_order_.top().at);
    prefetch_bytes(out_of_order_.top().packet, sizeof(Packet));
  }
  prefetch(first_ + kPrefetched - 1);
  Packet packet = std::move(*stored);
  spare_packets.give(stored);
  return packet;
}

void PacketQueue::prefetch() const {
  for (std::size_t ahead = 0; ahead < kPrefetched; ++ahead) prefetch(first_ + ahead);
}

void PacketQueue::prefetch(std::size_t position) const {
  if (position < line_.size()) prefetch_bytes(line_[position].packet, sizeof(Packet));
}

}  // namespace holdfast::inline lab::sim
