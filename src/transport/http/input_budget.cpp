#include "transport/http/input_budget.h"

namespace holdfast::inline transport {

void InputBudget::Claim::add(std::size_t bytes) {
  if (bytes == 0) return;
  if (!place_) place_ = budget_->claims_.insert(budget_->claims_.end(), this);
  bytes_ += bytes;
  budget_->bytes_ += bytes;
  while (budget_->bytes_ > budget_->max_bytes_) {
    Claim& oldest = *budget_->claims_.front();
    oldest.release();
    oldest.give_up_();
  }
}

void InputBudget::Claim::set(std::size_t bytes) {
  if (bytes == 0) return release();
  budget_->bytes_ -= std::exchange(bytes_, 0);
  add(bytes);
}

void InputBudget::Claim::release() {
  if (place_) budget_->claims_.erase(*place_);
  place_.reset();
  budget_->bytes_ -= std::exchange(bytes_, 0);
}

void InputBudget::Claim::move_to(InputBudget& budget) {
  release();
  budget_ = &budget;
}

}  // namespace holdfast::inline transport
