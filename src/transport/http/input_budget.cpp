#include "transport/http/input_budget.h"

namespace holdfast::inline transport {
namespace {

// Thousands of usual requests. Parsed, the shortest headers take some twenty times their size.
constexpr std::size_t kMaxBytes = 4 << 20;

}  // namespace

void InputBudget::Claim::add(std::size_t bytes) {
  if (bytes == 0) return;
  if (!place_) place_ = budget_.claims_.insert(budget_.claims_.end(), this);
  bytes_ += bytes;
  budget_.bytes_ += bytes;
  while (budget_.bytes_ > kMaxBytes) {
    Claim& oldest = *budget_.claims_.front();
    oldest.release();
    oldest.give_up_();
  }
}

void InputBudget::Claim::release() {
  if (place_) budget_.claims_.erase(*place_);
  place_.reset();
  budget_.bytes_ -= std::exchange(bytes_, 0);
}

}  // namespace holdfast::inline transport
