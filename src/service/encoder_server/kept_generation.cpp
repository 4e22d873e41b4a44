#include "service/encoder_server/kept_generation.h"

#include <fstream>

#include "control/plan/durable_file.h"
#include "service/server/log.h"

namespace holdfast::inline service {

void keep_generation(EncoderSettings& settings) try {
  if (settings.server.state_dir.empty()) return;
  const std::filesystem::path path =
      std::filesystem::path(settings.server.state_dir) /
      ("encoder-" + std::to_string(settings.index() + 1) + '.' + settings.server.stream + ".generation");
  std::uint32_t generation = 0;
  std::string replaces;
  if (std::ifstream(path) >> generation >> replaces && generation > settings.generation) {
    log_event(LogLevel::kInfo, "generation kept",
              {{"generation", generation}, {"in_file", settings.generation}});
    settings.generation = generation;
    settings.replaces = replaces;
  } else if (settings.generation > 0) {
    const std::string text = std::to_string(settings.generation) + ' ' + settings.replaces + '\n';
    replace_file(path, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
  }
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kError, "generation not stored", {{"cause", error.what()}});
}

}  // namespace holdfast::inline service
