#include "server/open_source.h"

#include <stdexcept>

#include "codec/synthetic_source.h"
#include "input/open_input.h"
#include "net/clock.h"
#include "records/true_time.h"
#include "scenario/scenario.h"
#include "server/log.h"

namespace holdfast {

namespace {

// The screen counts its captures in 32 bits.
constexpr Duration kLongestShowing = std::chrono::years{1};

Duration shown_for(const EncoderSettings& settings) {
  if (!settings.screen_started_us) return {};
  return std::clamp<Duration>(WallClock().now() - TrueTime{*settings.screen_started_us}, 0s, kLongestShowing);
}

std::unique_ptr<Source> open_real_input(const EncoderSettings& settings, EventLoop& loop) {
  auto source = open_input(
      {.url = settings.input,
       .audio_url = settings.audio_input,
       .passphrase = settings.input_passphrase,
       .save_stream = settings.save_stream,
       .save_versions = settings.save_versions,
       .max_mbps = settings.max_mbps,
       .shown_for = shown_for(settings),
       .wake = [&loop] { loop.wake(); },
       .notice = [](const std::string& text) { log_event(LogLevel::kInfo, "input", {{"notice", text}}); }});
  if (!source) throw std::runtime_error(source.error());
  return *std::move(source);
}

void refuse_if(bool unfit, const char* cause) {
  if (unfit) throw std::runtime_error(cause);
}

}  // namespace

std::unique_ptr<Source> open_source(const EncoderSettings& settings, EventLoop& loop) {
  if (!settings.input.empty()) {
    refuse_if(!settings.scenario.empty() || settings.seed,
              "--scenario and --seed shape the synthetic stream, so they exclude an input");
    return open_real_input(settings, loop);
  }
  refuse_if(!settings.audio_input.empty(), "encoder.audio_input needs encoder.input too");
  refuse_if(!settings.save_stream.empty(), "--save-stream needs an input: the synthetic stream is not AV1");
  if (settings.scenario.empty()) {
    return std::make_unique<SyntheticSource>(lecture_screen(), settings.seed.value_or(1), monotonic_now(),
                                             shown_for(settings));
  }
  const Scenario scenario = load_scenario(settings.scenario);
  return std::make_unique<SyntheticSource>(scenario.stream, settings.seed.value_or(scenario.seeds.front()),
                                           monotonic_now(), shown_for(settings));
}

}  // namespace holdfast
