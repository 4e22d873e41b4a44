#pragma once

#include <vector>

#include "core/repair/late_packets.h"
#include "core/wire/link_messages.h"

namespace holdfast::inline core {

// The receiving end of a link: which sequence numbers came, and when the newest did.
class ArrivalLog {
 public:
  explicit ArrivalLog(Instant origin) : origin_(origin), answered_at_(origin) {}

  void add(Instant now, std::uint64_t sequence);
  void on_echo(Instant now, wire::Echo echo);
  [[nodiscard]] wire::Arrivals describe(Instant now) const;

  [[nodiscard]] std::uint64_t newest() const { return spans_.empty() ? 0 : spans_.back().last; }
  // When the newest feedback that the sender is known to have heard was sent.
  [[nodiscard]] Instant answered_at() const { return answered_at_; }
  [[nodiscard]] double loss() const { return loss_; }

 private:
  struct Span {
    std::uint64_t first;
    std::uint64_t last;
    Instant at;  // when `last` came
  };

  [[nodiscard]] bool is_missing(std::uint64_t sequence) const;

  Instant origin_;
  Instant answered_at_;
  wire::Echo echo_{};
  std::vector<Span> spans_;  // rising, with a gap between each two; only the newest are kept
  LatePackets late_;
  double loss_ = 0;
};

}  // namespace holdfast::inline core
