#pragma once

#include "media/av1/dense/square.h"

namespace holdfast::inline media {

// Gives cells their palettes. It keeps to the shades that it used last where it can, since those cost a bit
// each.
class Pen {
 public:
  // Ink and ground, which take a third of the bytes of smooth letters and read as well.
  void sketch(Cell& cell, ByteView luma, const Shades& shades);
  // In as many shades as a palette holds.
  void draw(Cell& cell, ByteView luma, const Shades& shades);
  void fill(Cell& cell, int ground);
  // With one pair of chromas, or two.
  void tint(Cell& cell, int blue, int red);
  static void tint_twice(Cell& cell, const Square& square);

 private:
  [[nodiscard]] std::uint8_t like_last(int shade, int reach) const;

  Bytes last_;
};

// Sets the planes that the cell has palettes for.
void apply_palettes(const Cell& cell, Square& square);

// A guess for sketch(), from the length of the strokes.
double bits_to_sketch(ByteView luma, int contrast);

}  // namespace holdfast::inline media
