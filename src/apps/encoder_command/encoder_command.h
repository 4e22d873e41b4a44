#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <string>

#include "media/synthetic/screen_model.h"

namespace holdfast::inline apps {

// What an encoder sends when it has no input.
struct SyntheticStream {
  ScreenModel screen = lecture_screen();
  std::uint64_t seed = 1;
};

using ReadScenario = SyntheticStream (*)(const std::string& file, const std::string& stream);

// `holdfast encoder`. Only the lab has a `read_scenario`, so run_program() sends --scenario there.
std::function<int()> declare_encoder(CLI::App& app, ReadScenario read_scenario);

}  // namespace holdfast::inline apps
