#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

namespace holdfast {

inline constexpr int kExitFailed = 1;
inline constexpr int kExitBadInput = 2;

// Declares a subcommand's flags on `app`, and returns what runs it and gives the exit code.
// An exception ends the program with its message on one line, and kExitBadInput.
using DeclareCommand = std::function<int()> (*)(CLI::App& app);

struct Command {
  const char* name;
  const char* summary;
  DeclareCommand declare;
};

inline std::vector<Command>& commands() {
  static std::vector<Command> all;
  return all;
}

// Each *_command.cpp holds one of these at namespace scope.
struct RegisterCommand {
  explicit RegisterCommand(const Command& command) noexcept { commands().push_back(command); }
};

}  // namespace holdfast
