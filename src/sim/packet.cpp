#include "sim/packet.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>

#include "base/invariant.h"

namespace holdfast::sim {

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

struct alignas(64) PacketQueue::Cell {
  [[nodiscard]] Key key() const { return {packet.at, packet.order}; }

  Cell* next = nullptr;
  Packet packet;
};

// The cell that a thread freed last is still in its cache, whichever queue it came from.
class PacketQueue::SpareCells {
 public:
  Cell* take() {
    if (cells_.empty()) return new Cell;
    Cell* cell = cells_.back().release();
    cells_.pop_back();
    return cell;
  }

  void give(Cell* cell) {
    cells_.emplace_back(cell);
    if (cells_.size() > kMaxCells) cells_.pop_back();
  }

 private:
  static constexpr std::size_t kMaxCells = 1 << 18;
  std::vector<std::unique_ptr<Cell>> cells_;
};

PacketQueue::SpareCells& PacketQueue::spare_cells() {
  thread_local SpareCells spare;
  return spare;
}

PacketQueue::~PacketQueue() {
  while (next_ != kForever) pop();
}

void PacketQueue::push(Packet&& packet) {
  const Key key{packet.at, packet.order};
  Cell* cell = spare_cells().take();
  cell->next = nullptr;
  cell->packet = std::move(packet);
  next_ = std::min(next_, key.first);
  if (first_ != nullptr && key < last_key_) {
    out_of_order_.emplace(key, cell);
    return;
  }
  (first_ == nullptr ? first_ : last_->next) = cell;
  last_ = cell;
  last_key_ = key;
}

Packet PacketQueue::pop() {
  Cell* cell = first_;
  if (!out_of_order_.empty() && out_of_order_.top().first < first_->key()) {
    cell = out_of_order_.top().second;
    out_of_order_.pop();
  } else {
    first_ = first_->next;
  }
  // The list's last packet is the latest of all, so the heap empties first.
  next_ = first_ == nullptr ? kForever : first_->packet.at;
  if (!out_of_order_.empty()) next_ = std::min(next_, out_of_order_.top().first.first);
  Packet packet = std::move(cell->packet);
  spare_cells().give(cell);
  return packet;
}

}  // namespace holdfast::sim
