#pragma once

#include <vector>

#include "core/base/bytes.h"

namespace holdfast::inline media {

// The OBU of a key by which every later frame is parsed. Empty if there is none.
ByteView sequence_header(ByteView key);
// One for each picture. Only a join key has more than one.
std::vector<ByteView> temporal_units(ByteView payload);
// The header and the tiles of a temporal unit's frame, and the reverse.
ByteView unwrap_frame(ByteView unit);
Bytes wrap_frame(ByteView frame, int temporal_layer);

}  // namespace holdfast::inline media
