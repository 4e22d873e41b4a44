#include "core/base/rate.h"
#include "service/config/keys.h"

namespace holdfast::inline service {

std::vector<Key> bind_encoder_keys(EncoderSettings& encoder) {
  using enum Form;
  return {
      {"encoder", "id", &encoder.id, kAny, "Which of two encoders this is, which selects [encoders.ID]", 1,
       2},
      {"encoder", "generation", &encoder.generation, kAny,
       "One more than that of the host that this one replaces", 0, 1'000'000},
      {"encoder", "replaces", &encoder.replaces, kPeer,
       "HOST:PORT of that host, whether or not it still runs"},
      {"encoder", "site", &encoder.site, kLabel},
      {"encoder", "listen", &encoder.listen, kListen, "HOST:PORT for relays, on UDP"},
      {"encoder", "admin_listen", &encoder.server.admin_listen, kListen,
       "HOST:PORT for the fleet page and metrics"},
      {"encoder", "input", &encoder.input, kInput, "What FFmpeg opens; without it the stream is synthetic"},
      {"encoder", "audio_input", &encoder.audio_input, kInput,
       "Where sound comes from, if not from the input"},
      {"encoder", "input_passphrase", &encoder.input_passphrase},
      {"encoder", "max_mbps", &encoder.max_mbps, kAny, "The stream's highest rate", 0.1, 1000},
      {"encoder", "least_mbps", &encoder.least_mbps, kAny, "", kLowestAllowedMbps, 1000},
      {"encoder", "playout_ms", &encoder.playout_ms, kAny,
       "The delay from capture to display that viewers aim for", 0, kMaxPlayoutMs},
      {"encoder", "ends_after_s", &encoder.ends_after_s, kAny,
       "How long with no source ends the lecture; 0 for never", 0, 604'800},
  };
}

}  // namespace holdfast::inline service
