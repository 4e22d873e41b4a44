#include "apps/cli/settings_flags.h"

#include <memory>

#include "control/timetable/booking.h"
#include "service/config/fitness.h"

namespace holdfast::inline apps {
namespace {

std::function<Sources()> add_flags(CLI::App& app, const std::string& default_file,
                                   const std::function<bool(const Key&)>& is_wanted) {
  const auto file = std::make_shared<std::string>(default_file);
  const auto flags = std::make_shared<std::map<std::string, std::string>>();
  const CLI::Option* config = app.add_option("--config", *file, "The fleet's TOML file")
                                  ->envname("HOLDFAST_CONFIG")
                                  ->capture_default_str();
  Settings unused;
  for (const Key& key : bind_keys(unused)) {
    if (key.help.empty() || !is_wanted(key)) continue;
    app.add_option_function<std::string>(
           key.flag(), [flags, name = key.dotted()](const std::string& text) { (*flags)[name] = text; },
           std::string(key.help))
        ->type_name(key.is_number() ? "NUMBER" : "TEXT");
  }
  return [file, flags, config] {
    const bool has_file = config->count() > 0 || std::filesystem::exists(*file);
    return Sources{has_file ? *file : "", read_environment(), *flags};
  };
}

}  // namespace

std::function<EncoderSettings()> add_encoder_settings(CLI::App& app) {
  const auto sources = add_flags(app, "", [](const Key& key) {
    return key.section == "encoder" || key.name == "encoder" || key.name == "stream" ||
           key.name == "log_level" || key.name == "state_dir";
  });
  return [sources] {
    EncoderSettings settings = load_settings(sources()).encoder;
    require_fit(settings);
    return settings;
  };
}

std::function<RelaySettings()> add_relay_settings(CLI::App& app) {
  const auto sources = add_flags(app, "", [](const Key& key) {
    return (key.section == "relay" || key.section == "fleet") && key.name != "url";
  });
  return [sources] {
    RelaySettings settings = load_settings(sources()).relay;
    require_fit(settings);
    return settings;
  };
}

std::function<Sources()> add_operator_settings(CLI::App& app, std::initializer_list<std::string_view> keys) {
  const auto is_wanted = [&](const Key& key) { return std::ranges::count(keys, key.dotted()) > 0; };
  return [given = add_flags(app, kInstalledConfig, is_wanted)] {
    Sources sources = given();
    if (const auto stream = sources.flags.find("fleet.stream"); stream != sources.flags.end())
      stream->second = stream_named(stream->second);
    return sources;
  };
}

}  // namespace holdfast::inline apps
