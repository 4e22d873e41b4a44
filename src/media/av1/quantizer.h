#pragma once

#include <cstddef>
#include <cstdint>

#include "core/base/time.h"
#include "core/source/source.h"
#include "media/av1/change_guess.h"

namespace holdfast::inline media {

struct Quality {
  int quantizer = 0;
  bool is_sharper = false;  // it is to improve the parts that have not changed
  bool is_afresh = false;   // those are too coarse to build on
  bool will_stay = false;   // the movement has stopped, so viewers will have time to look at it
};

// Chooses each frame's quantizer: the usual one while the stream is well under its cap, a coarser one as it
// nears the cap or where few frames inherit it, and a finer one once a change has come to rest.
class Quantizer {
 public:
  static constexpr int kSharpest = 20;
  static constexpr int kUsual = 32;

  // `burst_bytes` is the most that one frame may take.
  Quantizer(double max_mbps, double burst_bytes);

  // `change` is from the frame's reference, and `step_bytes` from the capture before it.
  Quality choose(Instant now, const EncodeRequest& request, const Change& change, std::uint32_t step_bytes);
  // Each spine frame is coded with that one in the end, whichever was chosen.
  void settle_for(int quantizer);
  void spend(std::size_t bytes);
  [[nodiscard]] int of_spine() const { return of_spine_; }

 private:
  [[nodiscard]] int affordable(std::uint32_t guessed_bytes) const;
  Quality choose_for_spine(Instant now, std::uint32_t guessed_bytes, bool is_moving, bool will_stay);

  double bytes_per_second_;
  // The rest of the cap is room for bursts, so that the core seldom has to skip a capture.
  double sustained_per_second_;
  // Backlogs in bytes: up to the first the quantizer is the usual one, and at the second it is the coarsest.
  double easy_backlog_;
  double full_backlog_;
  double backlog_ = 0;
  Instant drained_ = kLongAgo;
  Instant moved_ = kLongAgo;
  int of_spine_ = kUsual;
  // Of the changes that are yet to be sharpened.
  std::uint32_t largest_bytes_ = 0;
  bool is_coarse_ = false;
  bool is_moving_ = false;  // in the newest spine frame
};

}  // namespace holdfast::inline media
