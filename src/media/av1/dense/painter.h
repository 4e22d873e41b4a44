#pragma once

#include <optional>

#include "media/av1/dense/canvas.h"
#include "media/av1/dense/pen.h"
#include "media/av1/dense/residue.h"
#include "media/av1/dense/survey.h"
#include "media/av1/splice.h"

namespace holdfast::inline media {

// One quantizer takes a page to about 46 dB, and the other to 48.
inline constexpr int kSharpQuantizer = 26;
inline constexpr int kPolishQuantizer = 18;

// Small letters can take this many times what is guessed for their sketch.
inline constexpr double kSketchDoubt = 1.8;

// For each cell, the error at which each of those two last found nothing worth its bits.
using Settled = std::vector<std::array<int, 2>>;

// Codes all of a frame that is not film, cell by cell, and so can stop at any byte. Nothing that is gone
// stays on the screen: a cell that cannot be paid for gets its plain ground. Then text is sketched, in the
// order of reading, and what is left of the bytes sharpens it.
class Painter {
 public:
  struct Allowance {
    double bytes = 0;
    double for_photos = 0;      // of those
    double for_sharpening = 0;  // it stops once the frame has so many
    double for_clearing = 0;    // and this too, which may be more than `bytes`
  };

  struct Painting {
    std::vector<Bytes> tiles;  // of tiles_round(), with none for the window
    PaintedCells cells;        // of a spine frame
    bool is_repeat = true;
    // Guesses at what it had to leave.
    double undrawn_bytes = 0;
    double unsharpened_bytes = 0;
  };

  Painter(const Scene& scene, Settled& settled);

  // Guesses, before any is painted.
  [[nodiscard]] double bytes_to_clear() const { return 3 * clearing_bytes_; }
  [[nodiscard]] double bytes_to_sketch() const { return sketch_bytes_; }
  [[nodiscard]] double bytes_to_sharpen(int quantizer) const;
  // The finest step at which its new photographs take no more than that.
  [[nodiscard]] double step_for_photos(double bytes) const;

  // It sharpens as the first quantizer would, if the frame's own is no coarser.
  Painting paint(const FrameTools& tools, int frames_quantizer, int sharp_quantizer, double photo_step,
                 const Allowance& allowance);
  // Whether a decoder made of the last painting what was meant, in the cells whose pixels are known exactly.
  [[nodiscard]] bool is_shown_in(const PictureView& shown) const;

 private:
  struct Stroke;
  struct Pass;

  [[nodiscard]] bool is_leaving(const Area& area) const;
  Cell paint_cell(Pass& pass, const Area& tile, int number, double spent);
  Stroke draw(Pass& pass, int number, const Square& wants, const Stroke& kept, const Square& guess,
              double spent);
  [[nodiscard]] Square guess_from_neighbours(const Area& tile, int number) const;
  [[nodiscard]] Rim rim_at(int number, int plane) const;
  [[nodiscard]] Square held_at(int number) const;
  [[nodiscard]] double sharpening_bytes(int number, int quantizer) const;

  Scene scene_;
  Settled& settled_;
  Grid grid_;
  std::vector<Need> needs_;
  std::vector<int> photos_;  // the cells to be drawn that look like one
  double sketch_bytes_ = 0;
  double clearing_bytes_ = 0;
  // Of the last painting: each cell that is more than a copy.
  struct Painted {
    std::array<Rim, 3> rims;
    std::optional<std::uint64_t> luma_print;
  };
  std::vector<std::optional<Painted>> painted_;
};

}  // namespace holdfast::inline media
