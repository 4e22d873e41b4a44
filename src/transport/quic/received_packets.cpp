#include "transport/quic/received_packets.h"

#include <algorithm>
#include <bit>

#include "transport/quic/frames.h"
#include "transport/quic/varint.h"

namespace holdfast::inline transport::quic {
namespace {

constexpr std::uint64_t kWindow = 64;
constexpr Duration kAckDelayUnit = 8us;
// Each packet is then named in several ACKs, even at 8% loss.
constexpr std::uint8_t kMaxOlderRuns = 2;

std::uint64_t without_lowest(std::uint64_t bits, int count) {
  return count < static_cast<int>(kWindow) ? bits >> count : 0;
}

}  // namespace

std::uint64_t ReceivedPackets::expand(std::uint64_t low_bits, std::size_t size) const {
  const std::uint64_t span = std::uint64_t{1} << (8 * size);
  const std::uint64_t guess = (next_ & ~(span - 1)) | low_bits;
  if (guess + span / 2 <= next_) return guess + span;
  if (guess > next_ + span / 2 && guess >= span) return guess - span;
  return guess;
}

bool ReceivedPackets::is_new(std::uint64_t number) const {
  if (number > kMaxVarint) return false;
  if (is_newest(number)) return true;
  const std::uint64_t age = next_ - 1 - number;
  return age < kWindow && ((seen_ >> age) & 1) == 0;
}

void ReceivedPackets::add(Instant now, std::uint64_t number) {
  if (is_newest(number)) {
    const std::uint64_t step = number + 1 - next_;
    seen_ = step < kWindow ? seen_ << step : 0;
    next_ = number + 1;
    newest_at_ = now;
  }
  seen_ |= std::uint64_t{1} << (next_ - 1 - number);
}

bool ReceivedPackets::append_ack(Instant now, std::size_t room, Bytes& frames) const {
  if (seen_ == 0) return false;
  const std::size_t start = frames.size();
  frames.push_back(kAckFrame);
  append_varint(frames, next_ - 1);
  append_varint(frames, std::max(now - newest_at_, Duration{}) / kAckDelayUnit);
  const std::size_t older_runs = frames.size();
  frames.push_back(0);
  int run = std::countr_one(seen_);
  append_varint(frames, run - 1);
  if (frames.size() - start > room) {
    frames.resize(start);
    return false;
  }
  // Each older run takes two bytes, since its numbers are below 64.
  for (std::uint64_t rest = without_lowest(seen_, run);
       rest != 0 && frames[older_runs] < kMaxOlderRuns && frames.size() - start + 2 <= room;
       ++frames[older_runs]) {
    const int gap = std::countr_zero(rest);
    run = std::countr_one(rest >> gap);
    append_varint(frames, gap - 1);
    append_varint(frames, run - 1);
    rest = without_lowest(rest, gap + run);
  }
  return true;
}

}  // namespace holdfast::inline transport::quic
