#pragma once

#include <algorithm>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"

namespace holdfast::inline core {

// Chromium remembers each WebTransport handshake that did not finish for five minutes, and doubles the delay
// of every new one for each. This keeps that delay under a second.
class DialBudget {
 public:
  // A dial is blind if nothing shows that the viewer's own network works.
  [[nodiscard]] Instant next_dial_at(Instant now, bool is_blind) const {
    const auto count = std::ranges::count_if(unanswered_, [&](const Dial& dial) { return dial.counts(now); });
    is_blind = is_blind && !is_network_proven_;
    if (count < (is_blind ? kBlindDials : kFreeDials)) return kLongAgo;
    if (is_blind) return unanswered_[unanswered_.size() - kBlindDials].at + kMemory;
    return unanswered_.back().at + 2s * (1 << 2 * std::min<std::ptrdiff_t>(count - kFreeDials, 3));
  }

  // For a viewer with no other carrier, which can never stop. It keeps the delay to a few seconds.
  [[nodiscard]] Instant next_lone_dial_at(Instant now) const {
    const auto count = std::ranges::count_if(unanswered_, [&](const Dial& dial) { return dial.counts(now); });
    if (count == 0 || is_network_proven_) return kLongAgo;
    return unanswered_.back().at + kMemory / 8 / (1 << (8 - std::min<std::ptrdiff_t>(count, 8)));
  }

  void on_dialed(Instant now, ConnectionId id) {
    std::erase_if(unanswered_, [&](const Dial& dial) { return !dial.counts(now); });
    unanswered_.push_back({id, now});
    is_network_proven_ = false;
  }

  // The next dial is not blind.
  void on_network_proven() { is_network_proven_ = true; }

  void on_opened(ConnectionId id) {
    std::erase_if(unanswered_, [&](const Dial& dial) { return dial.id == id; });
  }

 private:
  static constexpr Duration kMemory = 300s;
  static constexpr std::ptrdiff_t kBlindDials = 3;
  static constexpr std::ptrdiff_t kFreeDials = 4;

  struct Dial {
    [[nodiscard]] bool counts(Instant now) const { return now - at < kMemory; }

    ConnectionId id;
    Instant at;
  };

  std::vector<Dial> unanswered_;
  bool is_network_proven_ = false;
};

}  // namespace holdfast::inline core
