#include "transport/quic/peer_ids.h"

#include <algorithm>

#include "transport/quic/varint.h"

namespace holdfast::inline transport::quic {
namespace {

// The default of active_connection_id_limit, which the handshake leaves as it is.
constexpr std::size_t kMaxActiveIds = 2;
constexpr std::uint64_t kMaxUnackedRetirements = 16;

}  // namespace

bool PeerIds::add(const Frame& frame) {
  if (current().empty() || frame.retire_below > acked_below_ + kMaxUnackedRetirements) return false;
  if (frame.id_number < retired_below_) return true;
  const auto issued = active_.try_emplace(frame.id_number, frame.bytes.begin(), frame.bytes.end()).first;
  retired_below_ = std::max(retired_below_, frame.retire_below);
  active_.erase(active_.begin(), active_.lower_bound(retired_below_));
  return std::ranges::equal(issued->second, frame.bytes) && active_.size() <= kMaxActiveIds;
}

void PeerIds::append_retirements(Bytes& frames) const {
  for (std::uint64_t number = acked_below_; number < retired_below_; ++number) {
    frames.push_back(kRetireConnectionIdFrame);
    append_varint(frames, number);
  }
}

}  // namespace holdfast::inline transport::quic
