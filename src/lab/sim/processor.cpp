#include "lab/sim/processor.h"

#include <utility>

#include "transport/quic/handshake_share.h"

namespace holdfast::inline lab::sim {
namespace {

constexpr std::size_t kPacketsOfABatch = 8;
// Small ones, as the kernel counts them.
constexpr double kPacketsOfASocket = 8000;

}  // namespace

void Processor::queue(TrueTime now, Packet&& packet) {
  std::size_t& queued = queued_.at(packet.from.is_server() ? 1 : 0);
  if (static_cast<double>(queued) >= kPacketsOfASocket * (packet.from.is_server() ? 1 : cores())) return;
  ++queued;
  packet.at = now;
  if (!packet.from.is_server() && packet.keys == 0) {
    hellos_.push_back(std::move(packet));
  } else {
    messages_.push_back(std::move(packet));
  }
}

TrueTime Processor::ready_at(TrueTime now) const {
  TrueTime at = std::max(now, free_at_);
  while (at < kForever && !slices_.at(at).runs) at = slices_.at(at).until;
  return at;
}

void Processor::wake(TrueTime now) {
  free_at_ = std::max(free_at_, now);
  occupy_until(ready_at(now));
}

void Processor::take_input(TrueTime now, const std::function<void(const Packet&)>& handle) {
  in_batch_ = 0;
  work(kReceivedMessage * (static_cast<double>(queued_[0]) + scale() * static_cast<double>(queued_[1])));
  queued_ = {};
  for (const Packet& packet : messages_) handle(packet);
  messages_.clear();
  const Duration turn = quic::turn_of_handshakes(Duration{std::llround(worked_us_ / scale())});
  const double turn_us = static_cast<double>(turn.count()) * scale();
  for (; !hellos_.empty() && owed_us_ < turn_us; hellos_.pop_front()) {
    if (now - hellos_.front().at <= quic::kLongestWaitOfAHello) handle(hellos_.front());
  }
  const double paid_us = std::min(owed_us_, std::max(turn_us, kHandshake * scale()));
  work(paid_us);
  owed_us_ -= paid_us;
  worked_us_ = 0;
}

void Processor::work(double microseconds) {
  worked_us_ += microseconds;
  unspent_us_ += microseconds / cores();
  Duration left{static_cast<std::int64_t>(unspent_us_)};
  unspent_us_ -= static_cast<double>(left.count());
  while (left > Duration{} && free_at_ < kForever) {
    const TimeSlices::Spell spell = slices_.at(free_at_);
    const Duration done = spell.runs ? std::min(left, spell.until - free_at_) : Duration{};
    left -= done;
    occupy_until(spell.runs ? free_at_ + done : spell.until);
  }
}

TrueTime Processor::send(const Packet& packet) {
  if (std::exchange(batch_to_, packet.to) != packet.to) in_batch_ = 0;
  const double cost =
      (in_batch_++ % kPacketsOfABatch == 0 ? kSentBatch : 0) + kSentMessage + kSentByte * packet.wire_bytes;
  work(packet.to.is_server() ? cost * scale() : cost);
  return free_at_;
}

void Processor::kill(TrueTime now) {
  messages_.clear();
  hellos_.clear();
  queued_ = {};
  occupy_until(std::min(free_at_, now));
}

void Processor::occupy_until(TrueTime until) {
  busy_ += until - std::exchange(free_at_, until);
}

}  // namespace holdfast::inline lab::sim
