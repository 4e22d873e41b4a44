#include "apps/cli/commands.h"
#include "apps/encoder_command/encoder_command.h"
#include "lab/scenario/scenario.h"

namespace {

holdfast::SyntheticStream read_scenario(const std::string& file, const std::string& stream) {
  const holdfast::Scenario scenario = holdfast::load_scenario(file);
  const auto own = std::ranges::find(scenario.lectures, stream, &holdfast::LectureSpec::name);
  return {own == scenario.lectures.end() ? scenario.stream : own->stream, scenario.seeds.front()};
}

}  // namespace

int main(int argc, char** argv) {
  const holdfast::RegisterCommand encoder(
      "encoder", [](CLI::App& app) { return holdfast::declare_encoder(app, read_scenario); });
  return holdfast::run_program("holdfast-lab", {argv, argv + argc});
}
