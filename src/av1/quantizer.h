#pragma once

#include <cstddef>
#include <cstdint>

#include "av1/change_guess.h"
#include "base/time.h"
#include "codec/source.h"

namespace holdfast {

struct Quality {
  int quantizer = 0;
  bool is_sharper = false;  // it is to improve the parts that have not changed
  bool is_afresh = false;   // those are too coarse to build on
};

// Chooses each frame's quantizer: the usual one while the stream is well under its cap, a coarser one as it
// nears the cap or where few frames inherit it, and a finer one once a change has come to rest.
class Quantizer {
 public:
  static constexpr int kSharpest = 20;
  static constexpr int kUsual = 32;

  explicit Quantizer(double max_mbps) : bytes_per_second_(max_mbps * 1e6 / 8) {}

  Quality choose(Instant now, const EncodeRequest& request, const Change& change);
  void spend(std::size_t bytes);

 private:
  [[nodiscard]] int affordable(std::uint32_t guessed_bytes) const;
  Quality choose_for_spine(Instant now, std::uint32_t guessed_bytes, bool is_moving);

  double bytes_per_second_;
  double backlog_ = 0;  // in seconds at the cap
  Instant drained_ = kLongAgo;
  Instant moved_ = kLongAgo;
  int of_spine_ = kUsual;
  // Of the changes that are yet to be sharpened.
  std::uint32_t largest_bytes_ = 0;
  bool is_coarse_ = false;
};

}  // namespace holdfast
