#pragma once

#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "core/source/source.h"
#include "media/input/ffmpeg.h"
#include "media/input/mono_mixer.h"

struct OpusEncoder;

namespace holdfast::inline media {

inline constexpr int kSampleRate = 48000;
inline constexpr int kPacketSamples = kSampleRate * kAudioPacketTime / 1s;

// Cuts sound into mono Opus packets whose times rise by exactly kAudioPacketTime. It follows a slow drift of
// the input's own times by resampling, and a leap by a step.
class OpusPacker {
 public:
  OpusPacker();

  // For sound that will hardly be heard. It then takes under half the time.
  void spare_effort(bool is_spared);
  // `at` is the time of the first sample. The frame may have any rate, format and channels.
  std::vector<AudioPacket> pack(const AVFrame& frame, Instant at);
  std::vector<AudioPacket> pack(std::span<const float> samples, Instant at);

 private:
  // How much later `at` is than the next sample would be.
  [[nodiscard]] Duration drift(Instant at) const;
  void follow_drift(Duration drift);

  std::unique_ptr<OpusEncoder, void (*)(OpusEncoder*)> encoder_;
  std::tuple<int, int, int> layout_{};
  Owned<SwrContext> resampler_;  // to stereo
  int usual_effort_ = 0;
  MonoMixer mixer_;
  std::vector<float> waiting_;  // less than a packet
  Instant waiting_at_ = kLongAgo;
  Instant packed_until_ = kLongAgo;
};

}  // namespace holdfast::inline media
