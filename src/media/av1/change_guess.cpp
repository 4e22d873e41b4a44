#include "media/av1/change_guess.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <vector>

namespace holdfast::inline media {
namespace {

constexpr int kSide = 2 * Picture::kBandRows;
constexpr int kPixels = kSide * kSide / 2;  // every other row is read
constexpr int kMostDifference = kPixels * 255;
constexpr std::size_t kPricedBlocks = 96;
constexpr std::size_t kVotingBlocks = 16;
constexpr std::size_t kFirstVoters = 2;
// About as far as libaom's real-time search follows a scroll.
constexpr int kScrollReach = 512;
constexpr int kDriftReach = 4;
// A mean difference this small is quantized away.
constexpr int kNoise = 2 * kPixels;
// Fitted to browser recordings at the usual quantizer.
constexpr double kBytesPerMovedBlock = 1;
constexpr double kBytesPerDifference = 5.0 / kPixels;
// Text loses more without a palette than a photograph of the same size does with one.
constexpr int kPhotoRatio = 3;
// In blocks: a few words.
constexpr std::size_t kSmallChange = 40;
constexpr int kStrokeContrast = 96;
// Of the picture.
constexpr double kLargeShare = 0.08;
constexpr double kFilmShare = 0.3;

struct Block {
  int x = 0;
  int y = 0;
};

// Of a block of `after`, and the one at that shift in `from`. It is the most possible if that is outside.
// Counting stops once it has passed `enough`.
int difference(const Picture& after, Block block, const Picture& from, Shift shift = {},
               int enough = kMostDifference) {
  const Block there{block.x + shift.right, block.y + shift.down};
  if (there.x < 0 || there.y < 0 || there.x + kSide > from.width(0) || there.y + kSide > from.height(0))
    return kMostDifference;
  const std::uint8_t* first = after.row(0, block.y) + block.x;
  const std::uint8_t* second = from.row(0, there.y) + there.x;
  const std::ptrdiff_t step = std::ptrdiff_t{2} * after.width(0);
  int sum = 0;
  for (int row = 0; row < kSide && sum <= enough; row += 2, first += step, second += step) {
    for (int x = 0; x < kSide; ++x) sum += std::abs(first[x] - second[x]);
  }
  return sum;
}

// What is left of a block when it is predicted from its own neighbours.
int detail(const Picture& picture, Block block) {
  return difference(picture, block, picture, {block.x == 0 ? 2 : -2, block.y == 0 ? 2 : -2});
}

// Spread over the list, and out of step with the picture's rows.
std::vector<Block> sample(const std::vector<Block>& blocks, std::size_t most) {
  const std::size_t count = std::min(blocks.size(), most);
  std::vector<Block> chosen;
  for (std::size_t at = 0; at < count; ++at)
    chosen.push_back(blocks[(at * blocks.size() / count) + (at * 37 % (blocks.size() / count))]);
  return chosen;
}

Shift best_scroll(const Picture& before, const Picture& after, Block block) {
  Shift best;
  int least = difference(after, block, before);
  for (int distance = 1; distance <= kScrollReach && least > 0; ++distance) {
    for (const Shift shift : {Shift{0, distance}, {0, -distance}, {distance, 0}, {-distance, 0}}) {
      const int left = difference(after, block, before, shift, least);
      if (left < least) best = shift;
      least = std::min(least, left);
    }
  }
  return best;
}

// Blocks with detail vote, and a quarter of them must agree. In a film each takes long to, so a few go first.
Shift find_scroll(const Picture& before, const Picture& after, std::vector<Block> blocks, bool is_film) {
  std::erase_if(blocks, [&](Block block) { return detail(after, block) <= kNoise; });
  std::vector<Shift> votes;
  const auto support = [&](Shift shift) {
    return static_cast<std::size_t>(std::ranges::count(votes, shift));
  };
  const auto vote = [&](std::size_t voters) {
    votes.clear();
    for (const Block block : sample(blocks, voters)) votes.push_back(best_scroll(before, after, block));
  };
  if (is_film) {
    vote(kFirstVoters);
    if (votes.empty() || support(votes[0]) < votes.size()) return {};
  }
  vote(kVotingBlocks);
  const auto winner = std::ranges::max_element(votes, {}, support);
  return winner != votes.end() && support(*winner) >= kVotingBlocks / 4 ? *winner : Shift{};
}

// What is left of a block after the best prediction: by the scroll, a slight drift, or its own neighbours.
int residue(const Picture& before, const Picture& after, Block block, Shift scroll) {
  int least = std::min(detail(after, block), difference(after, block, before, scroll));
  for (int down = -kDriftReach; down <= kDriftReach && least > kNoise; ++down) {
    for (int right = -kDriftReach; right <= kDriftReach; ++right)
      least = std::min(least, difference(after, block, before, {right, down}, least));
  }
  return least;
}

enum class Look : std::uint8_t { kPlain, kDrawn, kPhoto };

// Text and drawings have a plain ground, and strokes far from its shade.
Look look_of(const Picture& picture, Block block) {
  constexpr int kShadesInBin = 8;
  constexpr int kPlainContrast = 3;
  std::array<int, 256 / kShadesInBin> counts{};
  std::uint8_t darkest = 255;
  std::uint8_t lightest = 0;
  for (int y = block.y; y < block.y + kSide; y += 2) {
    for (const std::uint8_t luma : ByteView(picture.row(0, y) + block.x, kSide)) {
      ++counts[luma / kShadesInBin];
      darkest = std::min(darkest, luma);
      lightest = std::max(lightest, luma);
    }
  }
  if (lightest - darkest <= kPlainContrast) return Look::kPlain;
  const bool has_ground = std::ranges::max(counts) * 3 >= kPixels;
  return has_ground && lightest - darkest >= kStrokeContrast ? Look::kDrawn : Look::kPhoto;
}

bool has_stroke(const Picture& before, const Picture& after) {
  std::uint8_t most = 0;
  for (int y = 0; y < after.height(0); ++y) {
    if (before.shares_band(after, y)) continue;
    const std::uint8_t* other = after.row(0, y);
    for (const std::uint8_t first : ByteView(before.row(0, y), before.width(0))) {
      const std::uint8_t second = *other++;
      const std::uint8_t lighter = first > second ? first : second;
      const std::uint8_t darker = first > second ? second : first;
      most = std::max(most, static_cast<std::uint8_t>(lighter - darker));
    }
  }
  return most >= kStrokeContrast;
}

}  // namespace

Change guess_change(const Picture& before, const Picture& after) {
  if (&before == &after) return {};
  std::vector<Block> changed;
  for (int y = 0; y + kSide <= after.height(0); y += kSide) {
    if (before.shares_band(after, y) && before.shares_band(after, y + kSide - 1)) continue;
    for (int x = 0; x + kSide <= after.width(0); x += kSide) {
      if (difference(after, {x, y}, before, {}, kNoise) > kNoise) changed.push_back({x, y});
    }
  }
  const bool is_small = changed.size() < kSmallChange;
  Change change{.is_edit = is_small && has_stroke(before, after)};
  if (changed.empty()) return change;

  const std::vector<Block> priced = sample(changed, kPricedBlocks);
  std::vector<Look> looks;
  for (const Block block : priced) looks.push_back(look_of(after, block));
  const auto drawn = std::ranges::count(looks, Look::kDrawn);
  const bool has_little_text = std::ranges::count(looks, Look::kPhoto) > kPhotoRatio * drawn;
  const double share = static_cast<double>(changed.size()) * kSide * kSide / after.width(0) / after.height(0);
  if (share > kLargeShare)
    change.motion = has_little_text && share > kFilmShare ? Motion::kFilm : Motion::kMuch;
  const Shift scroll = find_scroll(before, after, priced, change.motion == Motion::kFilm);
  change.scroll = scroll;
  double bytes = 0;
  for (const Block block : priced) {
    const int left = std::max(0, residue(before, after, block, scroll) - kNoise);
    bytes += kBytesPerMovedBlock + (kBytesPerDifference * left);
  }
  const double scale = static_cast<double>(changed.size()) / static_cast<double>(priced.size());
  change.bytes = static_cast<std::uint32_t>(bytes * scale);
  // Text that scrolls in is not sharpened until the scroll stops, so it needs the palette at once.
  change.is_photo = !is_small && has_little_text && (drawn == 0 || scroll == Shift{});
  return change;
}

}  // namespace holdfast::inline media
