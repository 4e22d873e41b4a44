#include <exception>
#include <iostream>
#include <map>

#include "commands.h"
#include "console/console.h"

int main(int argc, char** argv) try {
  CLI::App app("Holdfast streams one live desktop to thousands of browsers over lossy links.", "holdfast");
  app.set_version_flag("--version", "holdfast " HOLDFAST_VERSION);
  app.require_subcommand(0, 1);
  std::map<const CLI::App*, std::function<int()>> runners;
  for (const holdfast::Command& command : holdfast::commands()) {
    CLI::App* subcommand = app.add_subcommand(command.name, command.summary);
    runners[subcommand] = command.declare(*subcommand);
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  }
  if (app.get_subcommands().empty()) {
    std::cerr << app.help();
    return holdfast::kExitBadInput;
  }
  return runners.at(app.get_subcommands().front())();
} catch (const holdfast::ServerError& error) {
  std::cerr << "holdfast: " << error.what() << '\n';
  return holdfast::kExitFailed;
} catch (const std::exception& error) {
  std::cerr << "holdfast: " << error.what() << '\n';
  return holdfast::kExitBadInput;
}
