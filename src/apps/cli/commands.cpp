#include "apps/cli/commands.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <iostream>
#include <map>
#include <optional>
#include <span>
#include <system_error>

#include "transport/net/server_error.h"

namespace holdfast::inline apps {
namespace {

struct Command {
  const char* name;
  std::string_view program;
  const char* summary;
};

constexpr auto kCommands = std::to_array<Command>({
    {"admin-certificate", "holdfast", "Print the certificate of the admin ports, for Prometheus to trust"},
    {"agent", "holdfast-encoder", "Run the encoders that a campus gives this host of its pool"},
    {"attendance", "holdfast", "Print each student's minutes as CSV"},
    {"caption", "holdfast", "Show each line of standard input to the students as a caption"},
    {"check", "holdfast-lab", "Judge the records of a run by the twelve checks"},
    {"control", "holdfast", "Keep the timetable, and give each lecture its relays and encoders"},
    {"course", "holdfast", "Link a learning platform's courses to their streams"},
    {"declare-dead", "holdfast", "Tell an encoder that the other is dead, so that students can join again"},
    {"demo", "holdfast-lab", "Run a small fleet on this machine, and say where to watch"},
    {"doctor", "holdfast", "Check a fleet's DNS, UDP, certificates, tickets and versions"},
    {"drain", "holdfast", "Hand a relay's viewers over to the others, and stop it"},
    {"dump", "holdfast-lab", "Print the records of a run as JSON Lines"},
    {"encoder", "holdfast-encoder", "Encode the stream and lead the fleet"},
    {"excerpt", "holdfast-lab", "Copy the small part of a large run's records that traces its troubles"},
    {"export", "holdfast-encoder", "Write a recorded lecture as one MP4 file"},
    {"host", "holdfast", "List a campus's hosts, or retire one"},
    {"ingest", "holdfast", "Take the calls of a campus's presenters, and pass each to its encoders"},
    {"init", "holdfast", "Write a fleet's config file, with new credentials"},
    {"lecture", "holdfast", "Book, list, start, end or remove lectures"},
    {"lossy-link", "holdfast-lab", "Put a real browser behind a lossy link"},
    {"recorder", "holdfast-encoder", "Record lectures, and serve them for rewinding and replay"},
    {"recording", "holdfast", "List the recordings, or delete one"},
    {"relay", "holdfast-relay", "Serve the stream and the page to viewers"},
    {"replay", "holdfast-encoder", "Make the copy of a recorded lecture in which players seek, as HLS"},
    {"revoke", "holdfast", "Shut a student or a link out, or let them in again"},
    {"room", "holdfast", "List a campus's rooms, or show or change a room's lasting address"},
    {"search", "holdfast-lab", "Simulate small random fleets under random faults, and judge each"},
    {"secret", "holdfast", "Print a new random key, to rotate one"},
    {"sim", "holdfast-lab", "Run a scenario in seeded simulated time, and judge it"},
    {"status", "holdfast", "Show the fleet's state and where any trouble lies"},
    {"student", "holdfast", "Find the id of a student who has signed in"},
    {"swarm", "holdfast-lab", "Load a running fleet with a scenario's viewers"},
    {"ticket", "holdfast", "Make a signed link for a course or a student"},
    {"trial", "holdfast-lab", "Run a scenario on real processes and sockets, and judge it"},
});

std::map<std::string_view, DeclareCommand>& registered() {
  static std::map<std::string_view, DeclareCommand> commands;
  return commands;
}

// Nothing if the words name no command.
std::optional<std::string_view> program_for(std::span<char* const> words) {
  const auto name = std::ranges::find_if(words, [](std::string_view word) { return !word.starts_with('-'); });
  if (name == words.end()) return std::nullopt;
  const auto* command = std::ranges::find(kCommands, std::string_view(*name), &Command::name);
  if (command == kCommands.end()) return std::nullopt;
  // Only the lab can read a scenario.
  const bool has_scenario =
      std::ranges::any_of(words, [](std::string_view word) { return word.starts_with("--scenario"); });
  return command->program == "holdfast-encoder" && has_scenario ? "holdfast-lab" : command->program;
}

// The process keeps its id and its arguments, so systemd and signals still find it.
[[noreturn]] void become(std::string_view program, std::vector<char*> arguments) {
  const auto file = std::filesystem::read_symlink("/proc/self/exe").replace_filename(program);
  // Huge pages save a relay CPU, and its allocator reads this before main() begins.
  if (program == "holdfast-relay")
    setenv("MIMALLOC_LARGE_OS_PAGES", "1", 0);  // NOLINT(concurrency-mt-unsafe)
  arguments.push_back(nullptr);
  execv(file.c_str(), arguments.data());
  if (errno != ENOENT) throw std::system_error(errno, std::generic_category(), file);
  throw std::runtime_error("this command needs " + file.string() +
                           ", which is missing; it is in the package holdfast");
}

// Gives `code`, unless some of the output was lost.
int deliver_output(int code) {
  if (!std::cout) throw std::runtime_error("cannot write the output");
  if (!std::cout.flush()) throw std::system_error(errno, std::generic_category(), "cannot write the output");
  return code;
}

}  // namespace

RegisterCommand::RegisterCommand(std::string_view name, DeclareCommand declare) noexcept {
  registered()[name] = declare;
}

int run_program(std::string_view program, std::vector<char*> arguments) try {
  const std::string_view owner = program_for(std::span(arguments).subspan(1)).value_or(program);
  if (owner != program) become(owner, arguments);

  CLI::App app("Holdfast streams one live desktop to thousands of browsers over lossy links.", "holdfast");
  app.set_version_flag("--version", "holdfast " HOLDFAST_VERSION);
  app.require_subcommand(0, 1);
  std::map<const CLI::App*, std::function<int()>> runners;
  for (const Command& command : kCommands) {
    CLI::App* subcommand = app.add_subcommand(command.name, command.summary);
    if (registered().contains(command.name)) runners[subcommand] = registered()[command.name](*subcommand);
  }
  try {
    app.parse(static_cast<int>(arguments.size()), arguments.data());
  } catch (const CLI::Success& request) {
    return deliver_output(app.exit(request));
  }
  if (app.get_subcommands().empty()) {
    std::cerr << app.help();
    return kExitBadInput;
  }
  return deliver_output(runners.at(app.get_subcommands().front())());
} catch (const ServerError& error) {
  std::cerr << "holdfast: " << error.what() << '\n';
  return kExitFailed;
} catch (const std::exception& error) {
  std::cerr << "holdfast: " << error.what() << '\n';
  return kExitBadInput;
}

}  // namespace holdfast::inline apps
