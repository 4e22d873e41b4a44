#pragma once

#include <cstdint>

namespace holdfast::inline core {

// SplitMix64. Eight bytes of state and the same draws on every platform, which <random> does not offer.
// Not for secrets.
class Random {
 public:
  explicit constexpr Random(std::uint64_t seed) : state_(seed) {}

  constexpr std::uint64_t next() {
    std::uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }

  constexpr std::uint64_t below(std::uint64_t bound) { return next() % bound; }

  // Uniform in [0, 1).
  constexpr double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }

  // An independent stream that depends only on this one's state and on `label`.
  [[nodiscard]] constexpr Random fork(std::uint64_t label) const {
    return Random(Random(state_ ^ Random(label).next()).next());
  }

 private:
  std::uint64_t state_;
};

}  // namespace holdfast::inline core
