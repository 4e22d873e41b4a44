#pragma once

#include <deque>
#include <memory>

#include "core/base/bytes.h"
#include "core/base/sound_state.h"
#include "core/base/time.h"

struct OpusDecoder;

namespace holdfast::inline media {

// Listens to the stream's sound as a viewer would, by decoding its packets.
class SoundMeter {
 public:
  SoundMeter();

  void add(Instant now, ByteView opus);
  // Call it a few times a second: silence counts only while the source is live.
  SoundReading read(Instant now, bool is_live);

 private:
  std::unique_ptr<OpusDecoder, void (*)(OpusDecoder*)> decoder_;
  std::deque<double> powers_;  // of the last second's packets
  std::uint64_t packets_ = 0;
  Instant live_since_ = kNever;
  Instant packet_at_ = kLongAgo;
  Instant audible_at_ = kLongAgo;
};

}  // namespace holdfast::inline media
