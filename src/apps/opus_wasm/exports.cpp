// libopus as a WebAssembly module. web/src/worker/opus_decoder.ts is its other side.
#include <opus.h>

#include <array>
#include <cstdint>

#include "core/base/terms.h"

namespace {

constexpr int kSampleRate = 48000;
constexpr int kMostSamples = kSampleRate * 120 / 1000;

struct Decoder {
  OpusDecoder* state = opus_decoder_create(kSampleRate, 1, nullptr);
  std::array<std::uint8_t, holdfast::kMaxMessageBytes> packet{};
  std::array<float, kMostSamples> samples{};
};

Decoder& decoder() {
  static Decoder only;
  return only;
}

}  // namespace

#define EXPORT(name) extern "C" __attribute__((export_name(#name)))

// Where the next packet is to be written. It came in one message, so it fits.
EXPORT(input) std::uint8_t* input() {
  return decoder().packet.data();
}

EXPORT(output) float* output() {
  return decoder().samples.data();
}

// Returns the number of samples, or a negative error. A packet of no bytes was lost, and is concealed.
EXPORT(decode) int decode(int size) {
  auto& [state, packet, samples] = decoder();
  int count = kMostSamples;
  if (size == 0) opus_decoder_ctl(state, OPUS_GET_LAST_PACKET_DURATION(&count));
  return opus_decode_float(state, size == 0 ? nullptr : packet.data(), size, samples.data(), count, 0);
}
