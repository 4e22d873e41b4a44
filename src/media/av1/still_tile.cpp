// The syntax and its contexts are those of the AV1 specification, in sections 5.11 and 8.3.
#include "media/av1/still_tile.h"

#include "media/av1/default_odds.h"

namespace holdfast::inline media {
namespace {

// Each block is as large as the tile's edges allow. All are alike otherwise, so a block's contexts depend
// only on which neighbours it has.
class StillWriter {
 public:
  explicit StillWriter(PictureSize size)
      : width_((size.width + 7) / 8 * 8), height_((size.height + 7) / 8 * 8) {}

  Bytes write() {
    for (int top = 0; top < height_; top += kSuperblock) {
      for (int left = 0; left < width_; left += kSuperblock) {
        put_partition(left, top);
        put_block((left > 0 ? 1 : 0) + (top > 0 ? 1 : 0));
      }
    }
    return symbols_.finish();
  }

 private:
  // With no more than a quarter of it inside, a square is split unasked.
  void put_partition(int left, int top) {
    const int columns = width_ - left;
    const int rows = height_ - top;
    int depth = 0;
    while (std::max(columns, rows) <= kSuperblock / 2 >> depth) ++depth;
    const int half = kSuperblock / 2 >> depth;
    // Its neighbour along the edge was halved too.
    const int context = (columns <= half && top > 0 ? 1 : 0) + (rows <= half && left > 0 ? 2 : 0);
    Odds& odds =
        depth < 2 ? odds_.partition[depth][depth == 0 ? context : 0] : odds_.small_partition[depth - 2];
    columns > half&& rows > half ? symbols_.put(0, odds)
                                 : symbols_.put_once(0, odds.of_halving(columns > half));
  }

  void put_block(int neighbours) {
    symbols_.put(1, odds_.skip[neighbours]);
    symbols_.put(1, odds_.is_inter[0]);
    for (int choice = 0; choice < 3; ++choice)
      symbols_.put(0, odds_.single_ref[choice][neighbours > 0 ? 2 : 1]);
    symbols_.put(1, odds_.new_mv[neighbours == 0 ? 0 : (2 * neighbours) + 1]);
    symbols_.put(0, odds_.zero_mv);
  }

  int width_;
  int height_;
  SymbolWriter symbols_;
  BlockOdds odds_;
};

}  // namespace

Bytes still_tile(PictureSize size) {
  return StillWriter(size).write();
}

}  // namespace holdfast::inline media
