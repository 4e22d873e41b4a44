#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <initializer_list>

#include "core/base/bytes.h"

// AV1's arithmetic code, as in sections 8.2 and 8.3 of its specification.
namespace holdfast::inline media {

// For each symbol but the last, the chance of it or one before it.
struct Odds {
  static constexpr int kPrecision = 15;
  static constexpr unsigned kCertain = 1U << kPrecision;

  constexpr Odds(std::initializer_list<std::uint16_t> start) : last(static_cast<std::uint8_t>(start.size())) {
    std::ranges::copy(start, up_to.begin());
  }

  void learn(unsigned symbol) {
    const int rate = (last < 3 ? 4 : 5) + (uses / 16);
    if (uses < 32) ++uses;
    for (unsigned at = 0; at < last; ++at) {
      const unsigned each = up_to[at];
      up_to[at] = static_cast<std::uint16_t>(at < symbol ? each - (each >> rate)
                                                         : each + ((kCertain - each) >> rate));
    }
  }

  // Of a partition, the odds that a square at the picture's lower or right edge is only halved.
  [[nodiscard]] Odds of_halving(bool is_at_lower_edge) const {
    unsigned left = kCertain;
    for (const unsigned at :
         is_at_lower_edge ? std::array{2U, 3U, 4U, 6U, 7U, 9U} : std::array{1U, 3U, 4U, 5U, 6U, 8U})
      left -= (at < last ? up_to[at] : kCertain) - up_to[at - 1];
    return {static_cast<std::uint16_t>(left)};
  }

  std::array<std::uint16_t, 13> up_to{};
  std::uint8_t last;
  std::uint8_t uses = 0;
};

class SymbolWriter {
 public:
  void put(unsigned symbol, Odds& odds) {
    put_once(symbol, odds);
    odds.learn(symbol);
  }

  void put_once(unsigned symbol, const Odds& odds) {
    const unsigned from = symbol == 0 ? range_ : beyond(symbol - 1, odds);
    low_ += range_ - from;
    range_ = from - beyond(symbol, odds);
    const int bits = kPrecision + 1 - static_cast<int>(std::bit_width(range_));
    range_ <<= bits;
    shift(bits);
  }

  void put_bits(unsigned value, int bits) {
    static constexpr Odds kEven{Odds::kCertain / 2};
    while (bits-- > 0) put_once((value >> bits) & 1, kEven);
  }

  [[nodiscard]] std::size_t size() const { return bytes_.size(); }

  // The data must end in a one and then zeros.
  Bytes finish() {
    constexpr std::uint64_t kHalf = Odds::kCertain / 2;
    low_ = ((low_ + kHalf - 1) / Odds::kCertain * Odds::kCertain) + kHalf;
    shift(8 - waiting_);
    return std::move(bytes_);
  }

 private:
  static constexpr int kPrecision = Odds::kPrecision;

  // The part of the range that the later symbols take.
  [[nodiscard]] unsigned beyond(unsigned symbol, const Odds& odds) const {
    const unsigned later = odds.last - symbol;
    return later == 0 ? 0 : ((range_ >> 8) * ((Odds::kCertain - odds.up_to[symbol]) >> 6) >> 1) + (4 * later);
  }

  void shift(int bits) {
    low_ <<= bits;
    for (waiting_ += bits; waiting_ >= 8; waiting_ -= 8) {
      const int rest = kPrecision + waiting_ - 8;
      std::uint64_t sum = low_ >> rest;
      low_ -= sum << rest;
      bytes_.push_back(0);
      for (std::size_t at = bytes_.size(); sum != 0 && at-- > 0; sum >>= 8) {
        sum += bytes_[at];
        bytes_[at] = static_cast<std::uint8_t>(sum);
      }
    }
  }

  Bytes bytes_;
  std::uint64_t low_ = 0;  // what follows those bytes
  int waiting_ = 0;        // bits of it that make no byte yet
  unsigned range_ = Odds::kCertain;
};

// In the code that the specification calls ns(n). `put` takes a value and its bits.
void put_below(unsigned value, unsigned limit, const auto& put) {
  const auto bits = static_cast<int>(std::bit_width(limit));
  const unsigned shorter = (1U << bits) - limit;
  value < shorter ? put(value, bits - 1) : put(value + shorter, bits);
}

}  // namespace holdfast::inline media
