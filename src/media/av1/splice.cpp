// The headers are those of the AV1 specification, in section 5.9.
#include "media/av1/splice.h"

#include <bit>

#include "media/av1/bits.h"
#include "media/av1/obu.h"
#include "media/av1/still_tile.h"

namespace holdfast::inline media {
namespace {

// An inter frame that is shown, inherits no probabilities, and adapts its own.
constexpr std::uint32_t kOpening = 0b0'01'1'1'0;
constexpr int kOpeningBits = 6;
constexpr int kReferences = 7;
constexpr int kSlotBits = 3;

struct BitRun {
  void copy_to(BitWriter& writer) const {
    for (BitReader reader = from; reader.count() < to;) writer.put(reader.take(1), 1);
  }

  BitReader from;
  std::size_t to = 0;
};

// A frame's header, but for its slots and its tiles.
struct Tools {
  BitRun before_slots;
  BitRun before_tiles;
  BitRun after_tiles;
};

// The least that a header can say: quantizer 128, and no filter or other tool.
constexpr std::array<std::uint8_t, 8> kPlainBits{128};
const BitReader kZeros{{}};
const Tools kPlainTools{{kZeros, 2}, {kZeros, 7}, {BitReader(kPlainBits), 56}};

// Reads up to the tile's data. Gives nothing if a still tile would be misread or changed in that frame.
std::optional<Tools> read_tools(BitReader& reader, PictureSize size) {
  bool fits = reader.take(kOpeningBits) == kOpening;
  const auto expect_zeros = [&](int bits) { fits = reader.take(bits) == 0 && fits; };
  BitRun before_slots{reader};
  const bool has_screen_tools = reader.take(1) != 0;
  const bool has_whole_vectors = has_screen_tools && reader.take(1) != 0;
  expect_zeros(1);  // another size
  before_slots.to = reader.count();
  reader.take(kSlotCount + (kReferences * kSlotBits));

  BitRun before_tiles{reader};
  expect_zeros(1);                          // another size to show it at
  if (!has_whole_vectors) reader.take(1);   // their precision
  if (reader.take(1) == 0) reader.take(2);  // the filter that interpolates
  expect_zeros(1);                          // a choice of motion mode
  reader.take(1);                           // whether its probabilities are saved
  before_tiles.to = reader.count();
  fits = reader.take(1) == 1 && fits;  // even tiles, and then no more than one
  expect_zeros((size.width > kSuperblock ? 1 : 0) + (size.height > kSuperblock ? 1 : 0));

  BitRun after_tiles{reader};
  fits = reader.take(8) != 0 && fits;  // the quantizer
  expect_zeros(6 + 12);                // its offsets, matrices and segments, and the loop filter's levels
  reader.take(3);                      // that filter's sharpness
  if (reader.take(1) != 0) expect_zeros(1);  // and its offsets
  reader.take(2);                            // CDEF's damping
  expect_zeros(2 + 12);                      // and its strengths
  reader.take(1);                            // a choice of transform sizes
  expect_zeros(1);                           // a second reference
  reader.take(1);                            // fewer transforms
  expect_zeros(kReferences);                 // global motion
  after_tiles.to = reader.count();
  return fits ? std::optional(Tools{before_slots, before_tiles, after_tiles}) : std::nullopt;
}

// In the code that the specification calls ns(n).
void put_below(BitWriter& writer, unsigned value, unsigned limit) {
  const auto bits = static_cast<int>(std::bit_width(limit));
  const unsigned shorter = (1U << bits) - limit;
  value < shorter ? writer.put(value, bits - 1) : writer.put(value + shorter, bits);
}

void put_tile_info(BitWriter& writer, PictureSize size, const std::vector<Area>& tiles, int size_bytes) {
  const auto superblocks = [](int pixels) { return (pixels + kSuperblock - 1) / kSuperblock; };
  writer.put(0, 1);  // they are uneven
  std::size_t columns = 0;
  for (; columns < tiles.size() && tiles[columns].top == 0; ++columns) {
    put_below(writer, superblocks(tiles[columns].size.width) - 1,
              superblocks(size.width - tiles[columns].left));
  }
  for (std::size_t at = 0; at < tiles.size(); at += columns)
    put_below(writer, superblocks(tiles[at].size.height) - 1, superblocks(size.height - tiles[at].top));
  if (tiles.size() == 1) return;
  const auto rows = static_cast<std::size_t>(std::ranges::count(tiles, 0, &Area::left));
  writer.put(0, static_cast<int>(std::bit_width(columns - 1) + std::bit_width(rows - 1)));
  writer.put(size_bytes - 1, 2);
}

Bytes write_frame(PictureSize size, const EncodeRequest& request, const Tools& tools, const Area& window,
                  ByteView window_data) {
  const std::vector<Area> tiles = tiles_round(window, size);
  std::vector<Bytes> data;
  int size_bytes = 1;
  for (const Area& tile : tiles) {
    data.push_back(tile == window ? Bytes(window_data.begin(), window_data.end()) : still_tile(tile.size));
    while ((data.back().size() - 1) >> (8 * size_bytes) != 0) ++size_bytes;
  }

  BitWriter header;
  header.put(kOpening, kOpeningBits);
  tools.before_slots.copy_to(header);
  header.put(request.refresh_slot == kNoSlot ? 0 : 1U << request.refresh_slot, kSlotCount);
  for (int reference = 0; reference < kReferences; ++reference) header.put(request.read_slot, kSlotBits);
  tools.before_tiles.copy_to(header);
  put_tile_info(header, size, tiles, size_bytes);
  tools.after_tiles.copy_to(header);

  Bytes frame = header.bytes();
  if (tiles.size() > 1) frame.push_back(0);  // they are all in one group
  for (const Bytes& tile : data) {
    for (int byte = 0; byte < size_bytes && &tile != &data.back(); ++byte)
      frame.push_back(static_cast<std::uint8_t>((tile.size() - 1) >> (8 * byte)));
    frame.insert(frame.end(), tile.begin(), tile.end());
  }
  return wrap_frame(frame, request.kind == FrameKind::kInner ? 1 : 0);
}

}  // namespace

Bytes repeat_frame(PictureSize size, const EncodeRequest& request) {
  return write_frame(size, request, kPlainTools, {}, {});
}

std::vector<Area> tiles_round(const Area& window, PictureSize size) {
  const std::array lefts{0, window.left, window.right(), size.width};
  const std::array tops{0, window.top, window.bottom(), size.height};
  std::vector<Area> tiles;
  for (std::size_t y = 0; y + 1 < tops.size(); ++y) {
    for (std::size_t x = 0; x + 1 < lefts.size(); ++x)
      tiles.push_back({lefts[x], tops[y], {lefts[x + 1] - lefts[x], tops[y + 1] - tops[y]}});
  }
  std::erase_if(tiles, [](const Area& tile) { return tile.is_empty(); });
  return tiles;
}

std::optional<Bytes> splice_frame(PictureSize size, const EncodeRequest& request, const Area& window,
                                  ByteView patch) {
  BitReader reader(unwrap_frame(patch));
  const std::optional<Tools> tools = read_tools(reader, window.size);
  if (!tools || reader.rest().empty()) return std::nullopt;
  return write_frame(size, request, *tools, window, reader.rest());
}

}  // namespace holdfast::inline media
