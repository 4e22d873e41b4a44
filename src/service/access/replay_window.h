#pragma once

#include <bitset>
#include <cstdint>

namespace holdfast::inline service {

// Which of a sender's rising numbers have come.
class ReplayWindow {
 public:
  // False if `number` has come before, or is too far behind to tell.
  bool take(std::uint32_t number) {
    if (number <= newest_ && (newest_ - number >= kSize || seen_[number % kSize])) return false;
    if (number > newest_ && number - newest_ >= kSize) {
      seen_.reset();
      newest_ = number;
    }
    while (newest_ < number) seen_.reset(++newest_ % kSize);
    seen_.set(number % kSize);
    return true;
  }

 private:
  // Seconds of a stream at its cap.
  static constexpr std::uint32_t kSize = 4096;

  std::uint32_t newest_ = 0;
  std::bitset<kSize> seen_;
};

}  // namespace holdfast::inline service
