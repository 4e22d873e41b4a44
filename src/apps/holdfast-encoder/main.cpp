#include "apps/cli/commands.h"
#include "apps/encoder_command/encoder_command.h"

int main(int argc, char** argv) {
  const holdfast::RegisterCommand encoder(
      "encoder", [](CLI::App& app) { return holdfast::declare_encoder(app, nullptr); });
  return holdfast::run_program("holdfast-encoder", {argv, argv + argc});
}
