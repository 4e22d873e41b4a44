#include "server/open_source.h"

#include <stdexcept>

#include "codec/synthetic_source.h"
#include "net/clock.h"
#include "scenario/scenario.h"
#include "server/log.h"

namespace holdfast {

std::unique_ptr<Source> open_source(const EncoderSettings& settings, EventLoop& /*loop*/) {
  if (!settings.input.empty()) {
    throw std::runtime_error("input: this build has only the synthetic screen");
  }
  if (settings.scenario.empty()) {
    return std::make_unique<SyntheticSource>(lecture_screen(), settings.seed.value_or(1), monotonic_now());
  }
  const Scenario scenario = load_scenario(settings.scenario);
  return std::make_unique<SyntheticSource>(scenario.stream, settings.seed.value_or(scenario.seeds.front()),
                                           monotonic_now());
}

}  // namespace holdfast
