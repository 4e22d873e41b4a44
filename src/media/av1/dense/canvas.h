#pragma once

#include <memory>
#include <vector>

#include "media/av1/change_guess.h"
#include "media/av1/dense/square.h"
#include "media/av1/splice.h"

namespace holdfast::inline media {

// What one spine frame did to one cell. It keeps the coats that it lies on, and so one that is painted over
// is freed.
struct Coat {
  // All that is more than a move.
  struct Paint {
    Cell cell;
    unsigned quantizer_index = 0;
    std::array<std::uint8_t, 3> guesses{};  // of a fresh cell: what its neighbours made of each plane
    Square pixels;                          // that it left
    std::unique_ptr<Square> found;          // those that its residue was added to, unless it is fresh
  };
  struct Move {
    Shift scroll;
    unsigned filter = 0;

    friend bool operator==(const Move&, const Move&) = default;
  };

  [[nodiscard]] bool is_moved() const { return move.scroll != Shift{}; }

  int number = 0;
  std::uint64_t step = 0;  // of the spine
  Move move;
  std::unique_ptr<Paint> paint;
  std::vector<std::shared_ptr<const Coat>> under;
  int depth = 1;
};

// A frame's cells that are more than still, with their numbers.
using PaintedCells = std::vector<std::pair<int, Cell>>;

// How the painter arrived at each cell of a spine frame's picture, as far as that is known.
class Canvas {
 public:
  // No cell remembers more coats than this, one above the other.
  static constexpr int kDeepest = 14;

  struct Frame {
    const FrameTools& tools;
    Shift scroll;
    Area window;
    const Picture& held;
    const Picture& decoded;
  };

  // Only its plain cells are known.
  explicit Canvas(const Picture& picture);
  Canvas(const Canvas& before, const Frame& frame, PaintedCells cells);

  // For each cell, or null.
  [[nodiscard]] const std::vector<std::shared_ptr<const Coat>>& top() const { return top_; }

 private:
  void add_plain_cells(const Picture& picture, const Area& window);

  std::vector<std::shared_ptr<const Coat>> top_;
  std::uint64_t step_ = 0;
};

// The shade that a decoder gives a plane of a whole fresh cell, from those above it and to its left, if any.
std::uint8_t guess_between(const Square* above, const Square* left, int plane);

// The cells whose pixels a move brings to that one.
std::vector<int> sources_of(const Grid& grid, int number, Shift scroll);

}  // namespace holdfast::inline media
