#pragma once

#include "core/base/bytes.h"
#include "media/replay/packet_coder.h"

struct OpusDecoder;

namespace holdfast::inline media {

// Turns a lecture's packets of Opus into unbroken AAC, which is silent wherever there are none.
class AacTrack {
 public:
  explicit AacTrack(ReplayTime from);

  void add(ByteView opus, ReplayTime at);
  // All since the last cut. The encoder keeps up to 64 ms back, until the last cut.
  Packets cut(ReplayTime at, bool is_last);

  [[nodiscard]] const AVCodecContext& context() const { return coder_.context(); }

 private:
  // Gives how many samples the sound then reaches beyond that time.
  std::int64_t fill_with_silence(ReplayTime until);

  std::unique_ptr<OpusDecoder, void (*)(OpusDecoder*)> decoder_;
  PacketCoder coder_;
  std::vector<float> samples_;
  std::int64_t first_sample_;
};

}  // namespace holdfast::inline media
