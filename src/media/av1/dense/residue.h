#pragma once

#include <optional>

#include "media/av1/dense/square.h"

namespace holdfast::inline media {

// libaom's scale of quantizers, from this up to 63, and what it means in a frame.
inline constexpr int kFinestQuantizer = 16;
unsigned index_of_quantizer(int quantizer);
// In shades of one pixel.
double step_of_quantizer(int quantizer);
// The coarsest with no more than that step.
int quantizer_of_step(double step);

// How finely a residue is coded.
struct Grain {
  // No detail is kept that the coarser of these would drop, though the frame has the first.
  Grain(int frames_quantizer, double wanted_step);

  // The squared error that one bit is worth.
  [[nodiscard]] double price() const;

  double first_step;  // of the mean shade
  double step;
  double coarseness;
};

// The means of a plane's last row and column, from which a decoder guesses the cells after it.
struct Rim {
  double bottom = 0;
  double right = 0;
};
Rim rim_of(ByteView pixels, int side);

struct Residue {
  std::vector<std::int16_t> levels;  // none if all are zero
  double gain = 0;                   // in squared error
  double bits = 0;                   // a guess
  Rim rim;                           // that it adds
};

// What takes a plane of a square from `has` towards `wants`. Each gives nothing if it is not worth its bits.
Residue residue_by_pixels(ByteView wants, ByteView has, int plane, const Grain& grain);
Residue residue_by_waves(ByteView wants, ByteView has, int plane, const Grain& grain);

}  // namespace holdfast::inline media
