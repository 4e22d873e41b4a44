#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <initializer_list>
#include <string_view>

#include "service/config/load.h"

namespace holdfast::inline apps {

// Each declares --config and a server's flags. The result loads the settings, and refuses those that the
// server must not start with. Calling it again rereads the file.
std::function<EncoderSettings()> add_encoder_settings(CLI::App& app);
std::function<RelaySettings()> add_relay_settings(CLI::App& app);

// For an operator's command: --config, which defaults to the installed file if there is one, and the flags of
// `keys`.
std::function<Sources()> add_operator_settings(CLI::App& app, std::initializer_list<std::string_view> keys);

}  // namespace holdfast::inline apps
