#pragma once

#include "core/viewer/failover/link_set.h"

namespace holdfast::inline core {

// Finds out whether a network throttles UDP alone. When WebTransport keeps losing packets and frames with no
// queue to explain it, WebSocket becomes the best carrier, for as long as it does better.
class CarrierChoice {
 public:
  explicit CarrierChoice(LinkSet& set) : set_(set) {}

  // For each notice from the feeder. `verified` counts all the frames so far.
  void on_notice(Instant now, const Link& feeder, std::uint64_t verified);
  // On a link that is simply full, TCP would break the sound. So a WebSocket must first carry a run of large
  // pings with no resend.
  [[nodiscard]] bool is_sounding(const Link& link) const;

 private:
  struct Reading {
    Instant at = kLongAgo;
    std::uint64_t verified = 0;
    std::uint64_t packets = 0;
    std::uint64_t lost = 0;
  };

  void change(Instant now);

  LinkSet& set_;
  Reading last_;
  ConnectionId read_{};
  int poor_spells_ = 0;  // in a row
  double poor_fps_ = 0;  // their sum
  double udp_fps_ = 0;   // when it was last given up
  Instant next_trial_at_ = kLongAgo;
  int failed_trials_ = 0;
};

}  // namespace holdfast::inline core
