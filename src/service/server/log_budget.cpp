#include "service/server/log_budget.h"

#include <utility>

namespace holdfast::inline service {
namespace {

struct Allowance {
  double each_second;
  double at_once;
};

// One caller who keeps calling causes the same few lines again and again.
constexpr Allowance kOfOneLine{2, 20};
// Strangers can vary these.
constexpr Allowance kOfARefusal{5, 60};
// The end of a large lecture gives a line for each viewer.
constexpr Allowance kOfAnEvent{100, 5000};
constexpr std::size_t kMostRememberedLines = 4096;

TokenBucket bucket_for(const Allowance& allowance) {
  return {allowance.each_second, allowance.at_once};
}

}  // namespace

std::optional<std::uint64_t> LogBudget::admit(Instant now, std::string_view event, std::string_view line) {
  const Event fresh{bucket_for(event.ends_with(" refused") ? kOfARefusal : kOfAnEvent)};
  Event& all = events_.try_emplace(std::string(event), fresh).first->second;
  if (repeats_.size() == kMostRememberedLines) repeats_.clear();
  TokenBucket& same =
      repeats_.try_emplace(std::hash<std::string_view>()(line), bucket_for(kOfOneLine)).first->second;
  if (same.try_spend(now, 1) && all.budget.try_spend(now, 1)) return std::exchange(all.left_out, 0);
  ++all.left_out;
  return std::nullopt;
}

}  // namespace holdfast::inline service
