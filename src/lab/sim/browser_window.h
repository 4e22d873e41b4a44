#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "service/records/true_time.h"

namespace holdfast::inline lab::sim {

// A browser's congestion window. Under steady loss it sits at its floor of two packets, so feedback that an
// outage leaves unanswered shuts it, and only a probe, whose timer backs off, can open it again.
class BrowserWindow {
 public:
  [[nodiscard]] bool shut() const { return flight_bytes_ >= window_; }

  // Of a packet that asks for an acknowledgement.
  void on_sent(TrueTime now, std::uint32_t number, std::size_t bytes) {
    flight_.push_back({number, static_cast<std::uint32_t>(bytes)});
    flight_bytes_ += static_cast<double>(bytes);
    newest_ = number;
    sent_at_ = now;
  }

  void on_probe() { probes_ = std::min(probes_ + 1, kMostBackOffs); }

  // `received` counts all such packets that the relay has had.
  void on_acknowledged(std::uint32_t highest, std::uint16_t received) {
    if (highest <= highest_) return;
    highest_ = highest;
    probes_ = 0;
    const bool is_in_use = 2 * flight_bytes_ >= window_;
    int lost = -static_cast<std::uint16_t>(received - std::exchange(received_, received));
    for (; !flight_.empty() && flight_.front().number <= highest; flight_.pop_front(), ++lost) {
      flight_bytes_ -= flight_.front().bytes;
      if (is_in_use) window_ += kPacketBytes * flight_.front().bytes / window_;
    }
    if (lost > 0 && highest > recovers_after_) {
      window_ = std::max(kBackOff * window_, 2 * kPacketBytes);
      recovers_after_ = newest_;
    }
  }

  [[nodiscard]] TrueTime probe_at(Duration timeout) const {
    return shut() ? sent_at_ + timeout * (1 << probes_) : kForever;
  }

 private:
  static constexpr double kPacketBytes = 1231;
  static constexpr double kBackOff = 0.7;
  static constexpr int kMostBackOffs = 10;

  struct Sent {
    std::uint32_t number;
    std::uint32_t bytes;
  };

  double window_ = 10 * kPacketBytes;
  double flight_bytes_ = 0;
  std::uint32_t highest_ = 0;
  std::uint32_t newest_ = 0;
  std::uint32_t recovers_after_ = 0;
  std::uint16_t received_ = 0;
  int probes_ = 0;
  TrueTime sent_at_{};
  std::deque<Sent> flight_;
};

}  // namespace holdfast::inline lab::sim
