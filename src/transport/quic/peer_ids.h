#pragma once

#include <map>

#include "transport/quic/frames.h"

namespace holdfast::inline transport::quic {

// The connection ids that a peer has issued, and those that it wants retired (RFC 9000, section 5.1).
class PeerIds {
 public:
  explicit PeerIds(ByteView first) : active_{{0, Bytes(first.begin(), first.end())}} {}

  // Takes a NEW_CONNECTION_ID frame. False if it breaks the rules.
  [[nodiscard]] bool add(const Frame& frame);
  [[nodiscard]] ByteView current() const { return active_.begin()->second; }

  // Ids with lower numbers are retired.
  [[nodiscard]] std::uint64_t retired_below() const { return retired_below_; }
  // A RETIRE_CONNECTION_ID frame for each that the peer may not have heard of.
  void append_retirements(Bytes& frames) const;
  void on_retirements_acked() { acked_below_ = retired_below_; }

 private:
  std::map<std::uint64_t, Bytes> active_;
  std::uint64_t retired_below_ = 0;
  std::uint64_t acked_below_ = 0;
};

}  // namespace holdfast::inline transport::quic
