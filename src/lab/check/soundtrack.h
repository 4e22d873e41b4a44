#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "core/base/event.h"
#include "lab/check/running_cost.h"

namespace holdfast::inline lab::check {

// The packets of sound in the encoders' logs.
class Soundtrack {
 public:
  using Index = std::uint32_t;

  void add(TrueTime at, const Event& sounded);
  // Once all are in.
  void sum_up() { cost_.sum_up(); }

  [[nodiscard]] bool is_empty() const { return captured_.empty(); }
  [[nodiscard]] std::optional<Index> find(const Event& played) const;
  [[nodiscard]] TrueTime captured(Index packet) const { return captured_[packet]; }
  // What one copy of the packets that were captured in `span` costs.
  [[nodiscard]] std::uint64_t bytes(TimeSpan span) const { return cost_.bytes(span); }

 private:
  // Two leaders may give one number to different packets.
  using Name = std::tuple<Epoch, std::uint32_t, std::uint64_t>;

  std::map<Name, Index> indexes_;
  std::vector<TrueTime> captured_;
  RunningCost cost_;
};

}  // namespace holdfast::inline lab::check
