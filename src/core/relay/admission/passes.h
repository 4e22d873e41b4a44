#pragma once

#include "core/relay/relay.h"

namespace holdfast::inline core {

// Signs and checks seat passes, by which a viewer shows any relay that it has had a seat at this lecture.
class Passes {
 public:
  explicit Passes(const RelayConfig& config) : config_(config) {}

  // When this changes, the seated need new passes.
  [[nodiscard]] std::int64_t period() const;
  [[nodiscard]] SeatPass issue(ViewerId holder) const { return issue(holder, period()); }
  [[nodiscard]] bool is_valid(SeatPass pass) const;

 private:
  [[nodiscard]] SeatPass issue(ViewerId holder, std::int64_t period) const;

  const RelayConfig& config_;
};

}  // namespace holdfast::inline core
