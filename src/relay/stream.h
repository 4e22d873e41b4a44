#pragma once

#include "base/source_clock.h"
#include "fleet/frame_cache.h"
#include "wire/server_messages.h"

namespace holdfast {

// What a relay knows of the stream.
struct Stream {
  FrameCache cache;
  Epoch earlier_epoch{};  // the last before the cache's that had a picture
  SourceClock clock;
  wire::Bulletin bulletin;  // the newest
  SessionId session{};
  Instant heard_at = kLongAgo;
  Instant fresh_until = kLongAgo;
  std::uint64_t received_bytes = 0;
  std::uint8_t deepest_level = kDeepestLevel;  // an overloaded relay sends viewers no deeper frame

  [[nodiscard]] bool is_cut_off(Instant now) const { return now >= fresh_until || bulletin.cut_off; }
};

}  // namespace holdfast
