#include <iostream>

#include "apps/cli/commands.h"
#include "lab/demo/demo.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare(CLI::App& app) {
  const auto options = std::make_shared<DemoOptions>();
  app.add_option("--input", options->input, "A file, screen or URL to show in place of the built-in desktop");
  app.add_flag_callback(
         "--synthetic", [options] { options->input.clear(); },
         "Show the synthetic stream, which needs no AV1 encoding")
      ->excludes("--input");
  app.add_option("--relays", options->relays, "Relay processes")
      ->check(CLI::Range(1U, kMaxDemoRelays))
      ->capture_default_str();
  app.add_option("--viewers", options->viewers, "Simulated viewers")
      ->check(CLI::Range(0U, kMaxDemoViewers))
      ->capture_default_str();
  app.add_option("--port", options->port, "The page's port, on TCP and UDP; a free one by default")
      ->check(CLI::Range(0, 65535));
  return [options] {
    run_demo(*options, std::cout);
    return 0;
  };
}

const RegisterCommand kRegistered("demo", declare);

}  // namespace
}  // namespace holdfast::inline apps
