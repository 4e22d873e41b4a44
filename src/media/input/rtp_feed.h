#pragma once

#include <memory>

#include "core/base/bytes.h"
#include "media/input/byte_feed.h"

namespace holdfast::inline media {

// Whether a datagram is RTP that carries media, and not RTCP or anything else.
bool is_rtp_media(ByteView datagram);
bool is_rtp_transport_stream(ByteView datagram);

// The MPEG-TS that RTP carries, put in order. `datagrams` gives one at each read, and has given `first`.
std::unique_ptr<ByteFeed> unpack_rtp(std::unique_ptr<ByteFeed> datagrams, ByteView first);

}  // namespace holdfast::inline media
