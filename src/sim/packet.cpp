#include "sim/packet.h"

#include <algorithm>
#include <bit>

#include "base/invariant.h"

namespace holdfast::sim {

Body::Body(ByteView first, ByteView second) : size(static_cast<std::uint32_t>(first.size() + second.size())) {
  std::ranges::copy(second, std::ranges::copy(first, bytes.begin()).out);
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
  const auto rest = std::ranges::copy(first, head.begin()).out;
  if (size <= head.size()) {
    std::ranges::copy(second, rest);
  } else {
    body = cache.share(second);
  }
  head_bytes = static_cast<std::uint8_t>(body ? first.size() : size);
}

ByteView Packet::payload(PayloadBuffer& buffer) const {
  if (!body) return {head.data(), head_bytes};
  if (head_bytes == 0) return body->view();
  std::ranges::copy(head, buffer.begin());
  std::ranges::copy(body->view(), buffer.begin() + head_bytes);
  return {buffer.data(), head_bytes + body->size};
}

void PacketQueue::push(Packet&& packet) {
  Entry entry{packet.at, packet.order, static_cast<std::uint32_t>(slots_.size())};
  if (free_slots_.empty()) {
    slots_.push_back(std::move(packet));
  } else {
    entry.slot = free_slots_.back();
    free_slots_.pop_back();
    slots_[entry.slot] = std::move(packet);
  }
  heap_.push_back(entry);
  std::push_heap(heap_.begin(), heap_.end());
}

Packet PacketQueue::pop() {
  const std::uint32_t slot = heap_.front().slot;
  std::pop_heap(heap_.begin(), heap_.end());
  heap_.pop_back();
  free_slots_.push_back(slot);
  return std::move(slots_[slot]);
}

}  // namespace holdfast::sim
