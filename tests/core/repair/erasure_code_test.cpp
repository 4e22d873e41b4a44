#include <numeric>

#include "core/base/random.h"
#include "core/repair/assembler.h"
#include "kits/core_kit/frames.h"
#include "kits/core_kit/property.h"

namespace holdfast {
namespace {

template <typename Item>
void shuffle(std::vector<Item>& items, Random& random) {
  for (std::size_t left = items.size(); left > 1; --left)
    std::swap(items[left - 1], items[random.below(left)]);
}

Frame frame_of(std::size_t payload_bytes, Random& random) {
  Bytes payload(payload_bytes);
  for (std::uint8_t& byte : payload) byte = static_cast<std::uint8_t>(random.next());
  return shared_key(1, kEpoch, payload);
}

// Just enough pieces of each block, drawn from data and parity alike, in any order.
std::vector<wire::Piece> enough_pieces(const CutFrame& frame, Random& random) {
  std::vector<wire::Piece> pieces;
  for (std::size_t block = 0; block < frame.layout().blocks(); ++block) {
    std::vector<std::uint8_t> indexes(frame.layout().indexes(block));
    std::iota(indexes.begin(), indexes.end(), 0);
    shuffle(indexes, random);
    indexes.resize(frame.layout().data_pieces(block));
    for (const std::uint8_t index : indexes) {
      pieces.push_back({.frame = frame.tag(),
                        .frame_bytes = frame.bytes(),
                        .block = static_cast<std::uint8_t>(block),
                        .index = index,
                        .data = frame.piece(block, index)});
    }
  }
  shuffle(pieces, random);
  return pieces;
}

bool is_rebuilt_by_the_last_piece(std::size_t payload_bytes, Random random) {
  const Frame frame = frame_of(payload_bytes, random);
  const CutFrame sent(frame);
  const std::vector<wire::Piece> pieces = enough_pieces(sent, random);
  Assembler assembler;
  for (std::size_t at = 0; at + 1 < pieces.size(); ++at) {
    if (assembler.add(pieces[at]) || assembler.add(pieces[random.below(at + 1)])) return false;
  }
  const std::optional<Frame> rebuilt = assembler.add(pieces.back());
  return rebuilt && std::ranges::equal(rebuilt->sealed(), frame.sealed());
}

TEST(ErasureCode, AnyKPiecesOfEachBlockRebuildAFrameInAnyOrderAndWithRepeats) {
  expect_always([](std::uint64_t seed) {
    RC_ASSERT(
        is_rebuilt_by_the_last_piece(any_between(0, std::size_t{1} << any_between(0, 19)), Random(seed)));
  });
}

TEST(ErasureCode, RebuildsEverySmallSizeTheEdgeOfABlockAndTheLargestFrame) {
  const std::size_t header = shared_key(1).sealed().size();
  const std::size_t block = Layout::kMaxBlockPieces * wire::kMaxPieceBytes;
  std::vector<std::size_t> sizes(3 * wire::kMaxPieceBytes);
  std::iota(sizes.begin(), sizes.end(), header);
  sizes.insert(sizes.end(), {block - 1, block, block + 1, kMaxFrameBytes});
  for (const std::size_t size : sizes) {
    ASSERT_TRUE(is_rebuilt_by_the_last_piece(size - header, Random(size))) << size;
  }
}

TEST(ErasureCode, ADamagedPieceGivesNoFrameAndAFreshSetStillDoes) {
  Random random(1);
  const CutFrame sent(frame_of(20'000, random));
  std::vector<wire::Piece> pieces = enough_pieces(sent, random);
  Bytes damaged(pieces[3].data.begin(), pieces[3].data.end());
  damaged[100] ^= 1U;
  pieces[3].data = damaged;
  Assembler assembler;
  for (const wire::Piece& piece : pieces) EXPECT_FALSE(assembler.add(piece));
  EXPECT_EQ(assembler.checksum_failures(), 1U);

  std::optional<Frame> rebuilt;
  for (const wire::Piece& piece : enough_pieces(sent, random)) rebuilt = assembler.add(piece);
  EXPECT_TRUE(rebuilt);
}

TEST(ErasureCode, PastTheCapTheLongestIdleFrameIsDropped) {
  Random random(1);
  const CutFrame sent(frame_of(2000, random));
  const std::vector<wire::Piece> pieces = enough_pieces(sent, random);
  for (const std::size_t others : {Assembler::kMaxPartials - 1, Assembler::kMaxPartials}) {
    Assembler assembler;
    wire::Piece piece = pieces[0];
    for (std::size_t count = 0; count <= others; ++count, ++piece.frame.epoch) assembler.add(piece);
    EXPECT_EQ(assembler.add(pieces[1]).has_value(), others < Assembler::kMaxPartials);
  }
}

}  // namespace
}  // namespace holdfast
