#include "transport/quic/packer.h"

#include <algorithm>

#include "transport/quic/frames.h"

namespace holdfast::inline transport::quic {
namespace {

// The type, a length and the session's prefix.
constexpr std::size_t kFrameOverhead = 4;
constexpr std::uint8_t kTwoByteVarint = 0x40;

}  // namespace

void Packer::add(ByteView head, ByteView body, std::uint64_t kin) {
  kins_.at(messages_.size()) = kin;
  messages_.add(head, body);
}

// With no room, each message has a packet.
Packer::Plan Packer::plan(std::size_t room) const {
  Plan plan;
  std::size_t batch_takes = 0;  // the size of a packet that could still join it
  for (std::size_t first = 0, end = 1; first < messages_.size(); first = end++) {
    std::size_t bytes = messages_[first].size();
    for (; end < messages_.size() && bytes + kFrameOverhead + messages_[end].size() <= room; ++end) {
      if (std::find(&kins_[first], &kins_[end], kins_[end]) != &kins_[end]) break;
      bytes += kFrameOverhead + messages_[end].size();
    }
    plan.ends[plan.packets++] = end;
    plan.batches += bytes > batch_takes ? 1 : 0;
    batch_takes = bytes < batch_takes ? 0 : bytes;
  }
  return plan;
}

void Packer::empty_into(const Send& send, std::size_t room) {
  const Plan packed = plan(room);
  const Plan apart = plan(0);
  const Plan& chosen = packed.batches <= apart.batches ? packed : apart;
  for (std::size_t packet = 0, next = 0; packet < chosen.packets; ++packet) {
    frames_.clear();
    for (; next + 1 < chosen.ends[packet]; ++next) {
      const std::size_t length = 1 + messages_[next].size();
      frames_.insert(frames_.end(),
                     {kDatagramFrame + 1, static_cast<std::uint8_t>(kTwoByteVarint | (length >> 8)),
                      static_cast<std::uint8_t>(length), kSessionPrefix});
      append(frames_, messages_[next]);
    }
    send(frames_, messages_[next++]);
  }
  messages_.clear();
}

}  // namespace holdfast::inline transport::quic
