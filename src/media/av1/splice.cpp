// The headers are those of the AV1 specification, in section 5.9.
#include "media/av1/splice.h"

#include <bit>

#include "media/av1/bits.h"
#include "media/av1/obu.h"
#include "media/av1/still_tile.h"
#include "media/av1/symbol_writer.h"

namespace holdfast::inline media {
namespace {

// An inter frame that is shown, inherits no probabilities, and adapts its own.
constexpr std::uint32_t kOpening = 0b0'01'1'1'0;
constexpr int kOpeningBits = 6;
constexpr int kReferences = 7;
constexpr int kSlotBits = 3;

constexpr unsigned kNeverDeblocked = 0b1'1000001;  // an offset of -63 to the filter's level

// Reads up to the tile's data. Gives nothing if another tile would be misread or changed in that frame.
std::optional<FrameTools> read_tools(BitReader& reader, PictureSize size) {
  bool fits = reader.take(kOpeningBits) == kOpening;
  const auto expect_zeros = [&](int bits) { fits = reader.take(bits) == 0 && fits; };
  const auto flag = [&] { return reader.take(1) != 0; };
  FrameTools tools;
  tools.has_palettes = flag();
  tools.has_whole_vectors = tools.has_palettes && flag();
  expect_zeros(1);  // another size
  reader.take(kSlotCount + (kReferences * kSlotBits));
  expect_zeros(1);  // another size to show it at
  tools.has_fine_vectors = !tools.has_whole_vectors && flag();
  tools.filter = flag() ? std::nullopt : std::optional(reader.take(2));
  expect_zeros(1);  // a choice of motion mode
  tools.forgets_odds = flag();
  fits = flag() && fits;  // even tiles, and then no more than one
  expect_zeros((size.width > kSuperblock ? 1 : 0) + (size.height > kSuperblock ? 1 : 0));
  tools.quantizer_index = reader.take(8);
  expect_zeros(6 + 12);  // its offsets, matrices and segments, and the loop filter's levels
  tools.sharpness = reader.take(3);
  tools.has_level_offsets = flag();
  if (tools.has_level_offsets) expect_zeros(1);
  tools.damping = reader.take(2);
  expect_zeros(2 + 12);  // CDEF's strengths
  tools.chooses_transform_size = flag();
  expect_zeros(1);  // a second reference
  tools.has_fewer_transforms = flag();
  expect_zeros(kReferences);  // global motion
  return fits && tools.quantizer_index != 0 ? std::optional(tools) : std::nullopt;
}

void put_filters(BitWriter& writer, const FrameTools& tools) {
  for (int level = 0; level < (tools.deblocking == 0 ? 2 : 4); ++level) writer.put(tools.deblocking, 6);
  writer.put(tools.sharpness, 3);
  if (tools.deblocks_only_first_reference) {
    writer.put(0b11, 2);
    writer.put(kNeverDeblocked, 8);  // blocks with no reference
    writer.put(0, 1);
    writer.put(kNeverDeblocked, 8);
    writer.put(kNeverDeblocked, 8);
    writer.put(0, 4 + 2);  // the other references, and the modes
  } else {
    tools.has_level_offsets ? writer.put(0b10, 2) : writer.put(0, 1);
  }
  writer.put(tools.damping, 2);
  writer.put(0, 2);  // one choice of strengths
  for (int planes = 0; planes < 2; ++planes) writer.put(tools.deringing, 6);
}

void put_tile_info(BitWriter& writer, PictureSize size, const std::vector<Area>& tiles, int size_bytes) {
  const auto superblocks = [](int pixels) { return (pixels + kSuperblock - 1) / kSuperblock; };
  const auto put = [&](unsigned value, int bits) { writer.put(value, bits); };
  writer.put(0, 1);  // they are uneven
  std::size_t columns = 0;
  for (; columns < tiles.size() && tiles[columns].top == 0; ++columns) {
    put_below(superblocks(tiles[columns].size.width) - 1, superblocks(size.width - tiles[columns].left), put);
  }
  for (std::size_t at = 0; at < tiles.size(); at += columns)
    put_below(superblocks(tiles[at].size.height) - 1, superblocks(size.height - tiles[at].top), put);
  if (tiles.size() == 1) return;
  const auto rows = static_cast<std::size_t>(std::ranges::count(tiles, 0, &Area::left));
  writer.put(0, static_cast<int>(std::bit_width(columns - 1) + std::bit_width(rows - 1)));
  writer.put(size_bytes - 1, 2);
}

std::vector<Bytes> still_round(const Area& window, PictureSize size, ByteView window_data) {
  std::vector<Bytes> data;
  for (const Area& tile : tiles_round(window, size))
    data.push_back(tile == window ? Bytes(window_data.begin(), window_data.end()) : still_tile(tile.size));
  return data;
}

}  // namespace

Bytes write_frame(FrameSize size, const EncodeRequest& request, const FrameTools& tools, const Area& window,
                  const std::vector<Bytes>& data) {
  const std::vector<Area> tiles = tiles_round(window, size.own);
  int size_bytes = 1;
  for (const Bytes& tile : data) {
    while ((tile.size() - 1) >> (8 * size_bytes) != 0) ++size_bytes;
  }

  BitWriter header;
  const auto flag = [&](bool is_set) { header.put(is_set ? 1 : 0, 1); };
  const auto side = [&](unsigned own, unsigned most) {
    header.put(own - 1, static_cast<int>(std::bit_width(most - 1)));
  };
  header.put(kOpening, kOpeningBits);
  flag(tools.has_palettes);
  if (tools.has_palettes) flag(tools.has_whole_vectors);
  flag(size.own != size.stream);
  const unsigned refreshed = request.refresh_slot == kNoSlot ? 0 : 1U << request.refresh_slot;
  header.put(is_key(request.kind) ? (1U << kSlotCount) - 1 : refreshed, kSlotCount);
  for (int reference = 0; reference < kReferences; ++reference) {
    header.put(reference == 2 ? tools.slot_of_moves.value_or(request.read_slot) : request.read_slot,
               kSlotBits);
  }
  if (size.own != size.stream) {
    side(size.own.width, size.stream.width);
    side(size.own.height, size.stream.height);
  }
  flag(false);  // another size to show it at
  if (!tools.has_whole_vectors) flag(tools.has_fine_vectors);
  flag(!tools.filter);
  if (tools.filter) header.put(*tools.filter, 2);
  flag(false);  // a choice of motion mode
  flag(tools.forgets_odds);
  put_tile_info(header, size.own, tiles, size_bytes);
  header.put(tools.quantizer_index, 8);
  header.put(0, 6);  // its offsets, matrices and segments
  put_filters(header, tools);
  flag(tools.chooses_transform_size);
  flag(false);  // a second reference
  flag(tools.has_fewer_transforms);
  header.put(0, kReferences);  // global motion

  Bytes frame = header.bytes();
  if (tiles.size() > 1) frame.push_back(0);  // they are all in one group
  for (const Bytes& tile : data) {
    for (int byte = 0; byte < size_bytes && &tile != &data.back(); ++byte)
      frame.push_back(static_cast<std::uint8_t>((tile.size() - 1) >> (8 * byte)));
    frame.insert(frame.end(), tile.begin(), tile.end());
  }
  return wrap_frame(frame, request.kind == FrameKind::kInner ? 1 : 0);
}

Bytes repeat_frame(FrameSize size, const EncodeRequest& request) {
  return write_frame(size, request, {}, {}, {still_tile(size.own)});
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

std::optional<LoneTile> read_lone_tile(ByteView frame, PictureSize size) {
  BitReader reader(unwrap_frame(frame));
  const std::optional<FrameTools> tools = read_tools(reader, size);
  if (!tools || reader.rest().empty()) return std::nullopt;
  return LoneTile{*tools, {reader.rest().begin(), reader.rest().end()}};
}

std::optional<Bytes> splice_frame(PictureSize size, const EncodeRequest& request, const Area& window,
                                  ByteView patch) {
  const std::optional<LoneTile> tile = read_lone_tile(patch, window.size);
  if (!tile) return std::nullopt;
  return splice_tile(size, request, window, *tile);
}

Bytes splice_tile(PictureSize size, const EncodeRequest& request, const Area& window, const LoneTile& tile) {
  return write_frame(size, request, tile.tools, window, still_round(window, size, tile.data));
}

}  // namespace holdfast::inline media
