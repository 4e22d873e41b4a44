#include "lab_hooks.h"

#include <stdexcept>

#include "codec/synthetic_source.h"
#include "scenario/scenario.h"
#include "server/open_source.h"
#include "trial/drifting_clock.h"

namespace holdfast {

std::unique_ptr<ServerClock> make_server_clock(const ServerSettings& settings) {
  if (settings.records.empty()) return std::make_unique<ServerClock>();
  return std::make_unique<DriftingClock>();
}

std::unique_ptr<Source> open_synthetic_source(const SyntheticStream& stream,
                                              const EncoderSettings& settings) {
  if (!settings.audio_input.empty()) throw std::runtime_error("encoder.audio_input needs encoder.input too");
  if (!settings.save_stream.empty())
    throw std::runtime_error("--save-stream needs an input: the synthetic stream is not AV1");
  if (stream.scenario.empty()) {
    return std::make_unique<SyntheticSource>(lecture_screen(), stream.seed.value_or(1), monotonic_now(),
                                             shown_for(settings));
  }
  const Scenario scenario = load_scenario(stream.scenario);
  return std::make_unique<SyntheticSource>(scenario.stream, stream.seed.value_or(scenario.seeds.front()),
                                           monotonic_now(), shown_for(settings));
}

}  // namespace holdfast
