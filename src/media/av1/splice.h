#pragma once

#include <optional>
#include <vector>

#include "core/source/source.h"
#include "media/av1/picture.h"

// AV1 frames that are written here and not by libaom, under AomEncoder's sequence header.
namespace holdfast::inline media {

// A frame may be smaller than its stream's sequence header says. A reference of another size is scaled.
struct FrameSize {
  FrameSize(PictureSize size) : own(size), stream(size) {}  // NOLINT(google-explicit-constructor)
  FrameSize(PictureSize own_size, PictureSize stream_size) : own(own_size), stream(stream_size) {}

  PictureSize own;
  PictureSize stream;
};

// A frame's header, but for its size, its slots and its tiles. By default it says the least that it can.
struct FrameTools {
  bool has_palettes = false;
  bool has_whole_vectors = false;
  bool has_fine_vectors = false;
  std::optional<unsigned> filter = 0;  // that interpolates; with none, each block names its own
  bool forgets_odds = false;
  unsigned quantizer_index = 128;
  unsigned deblocking = 0;
  unsigned sharpness = 0;
  bool has_level_offsets = false;
  bool deblocks_only_first_reference = false;  // by its name, since all seven name one slot
  unsigned damping = 0;
  unsigned deringing = 0;  // CDEF's two strengths, which change no block that lacks a residue
  bool chooses_transform_size = false;
  bool has_fewer_transforms = false;
  std::optional<std::uint8_t> slot_of_moves;  // that the third reference names, if not the one that is read
};

struct LoneTile {
  FrameTools tools;
  Bytes data;
};

// Takes apart a frame of libaom's that is in one tile and unfiltered. Gives nothing if it has used other
// tools.
std::optional<LoneTile> read_lone_tile(ByteView frame, PictureSize size);

// `data` is that of each of tiles_round(window). The last frame of a key fills every slot.
Bytes write_frame(FrameSize size, const EncodeRequest& request, const FrameTools& tools, const Area& window,
                  const std::vector<Bytes>& data);

// Shows the slot that it reads, whatever that holds.
Bytes repeat_frame(FrameSize size, const EncodeRequest& request);

// The window and up to eight tiles round it, in the order of reading.
std::vector<Area> tiles_round(const Area& window, PictureSize size);

// Repeats all but the window, whose sides lie between superblocks or at the picture's edge. `patch` is
// libaom's frame of the window alone, as for read_lone_tile().
std::optional<Bytes> splice_frame(PictureSize size, const EncodeRequest& request, const Area& window,
                                  ByteView patch);

Bytes splice_tile(PictureSize size, const EncodeRequest& request, const Area& window, const LoneTile& tile);

}  // namespace holdfast::inline media
