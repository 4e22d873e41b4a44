// The syntax, its contexts and the default probabilities are those of the AV1 specification, in
// sections 5.11, 8.2, 8.3 and 9.4.
#include "media/av1/still_tile.h"

#include <bit>
#include <vector>

#include "media/av1/bits.h"

namespace holdfast::inline media {
namespace {

constexpr int kPrecision = 15;
constexpr unsigned kCertain = 1U << kPrecision;

// For each symbol but the last, the chance of it or one before it.
struct Odds {
  Odds(std::initializer_list<unsigned> start) : up_to(start) {}

  void learn(std::size_t symbol) {
    const int rate = (up_to.size() < 3 ? 4 : 5) + std::min(uses++ / 16, 2);
    for (std::size_t at = 0; unsigned& each : up_to)
      each = at++ < symbol ? each - (each >> rate) : each + ((kCertain - each) >> rate);
  }

  [[nodiscard]] unsigned of_none_of(std::initializer_list<std::size_t> symbols) const {
    unsigned left = kCertain;
    for (const std::size_t at : symbols) left -= (at < up_to.size() ? up_to[at] : kCertain) - up_to[at - 1];
    return left;
  }

  std::vector<unsigned> up_to;
  int uses = 0;
};

class SymbolWriter {
 public:
  void put(std::size_t symbol, Odds& odds) {
    const unsigned from = symbol == 0 ? range_ : beyond(symbol - 1, odds);
    low_ += range_ - from;
    range_ = from - beyond(symbol, odds);
    const int bits = kPrecision + 1 - static_cast<int>(std::bit_width(range_));
    shift(bits);
    range_ <<= bits;
    odds.learn(symbol);
  }

  // The data must end in a one and then zeros.
  Bytes finish() {
    low_ = (low_ > kCertain / 2 ? kCertain : 0) + (kCertain / 2);
    shift(1);
    return bits_.bytes();
  }

 private:
  // The part of the range that the later symbols take.
  [[nodiscard]] unsigned beyond(std::size_t symbol, const Odds& odds) const {
    const auto later = static_cast<unsigned>(odds.up_to.size() - symbol);
    return later == 0 ? 0 : ((range_ >> 8) * ((kCertain - odds.up_to[symbol]) >> 6) >> 1) + (4 * later);
  }

  void shift(int bits) {
    for (; low_ >= kCertain; low_ -= kCertain) bits_.carry();
    bits_.put(low_ >> (kPrecision - bits), bits);
    low_ = (low_ << bits) % kCertain;
  }

  BitWriter bits_;
  unsigned low_ = 0;  // what follows those bits
  unsigned range_ = kCertain;
};

// Each block is as large as the tile's edges allow. All are alike otherwise, so a block's contexts depend
// only on which neighbours it has.
class TileWriter {
 public:
  explicit TileWriter(PictureSize size)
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
    if (columns > half && rows > half) return symbols_.put(0, partition_[depth]);
    Odds odds = partition_[depth];
    // Its neighbour along the edge was halved too.
    if (depth == 0 && rows > half && top > 0)
      odds = {6732, 7490, 9497, 27944, 28250, 28515, 28969, 29630, 30104};
    if (depth == 0 && columns > half && left > 0)
      odds = {5945, 7663, 8348, 28683, 29117, 29749, 30064, 30298, 32238};
    Odds halved{columns > half ? odds.of_none_of({2, 3, 4, 6, 7, 9}) : odds.of_none_of({1, 3, 4, 5, 6, 8})};
    symbols_.put(0, halved);
  }

  void put_block(int neighbours) {
    symbols_.put(1, skip_[neighbours]);
    symbols_.put(1, is_inter_);
    for (Odds& odds : single_ref_[std::min(neighbours, 1)]) symbols_.put(0, odds);
    symbols_.put(1, new_mv_[neighbours]);
    symbols_.put(0, zero_mv_);
  }

  int width_;
  int height_;
  SymbolWriter symbols_;
  std::array<Odds, 4> partition_{Odds{20137, 21547, 23078, 29566, 29837, 30261, 30524, 30892, 31724},
                                 Odds{18462, 20920, 23124, 27647, 28227, 29049, 29519, 30178, 31544},
                                 Odds{15597, 20929, 24571, 26706, 27664, 28821, 29601, 30571, 31902},
                                 Odds{19132, 25510, 30392}};
  std::array<Odds, 3> skip_{Odds{31671}, Odds{16515}, Odds{4576}};
  Odds is_inter_{806};
  std::array<std::array<Odds, 3>, 2> single_ref_{
      {{Odds{16973}, Odds{19647}, Odds{24773}}, {Odds{29744}, Odds{31194}, Odds{31895}}}};
  std::array<Odds, 3> new_mv_{Odds{24035}, Odds{8386}, Odds{4676}};
  Odds zero_mv_{2175};
};

}  // namespace

Bytes still_tile(PictureSize size) {
  return TileWriter(size).write();
}

}  // namespace holdfast::inline media
