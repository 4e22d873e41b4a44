#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string_view>
#include <vector>

namespace holdfast::inline apps {

inline constexpr int kExitFailed = 1;
inline constexpr int kExitBadInput = 2;

// Declares a subcommand's flags on `app`, and returns what runs it and gives the exit code.
// An exception ends the program with its message on one line, and kExitBadInput. So does lost output.
using DeclareCommand = std::function<int()> (*)(CLI::App& app);

// Each *_command.cpp holds one of these at namespace scope, and has a row in the table of commands.cpp.
struct RegisterCommand {
  RegisterCommand(std::string_view name, DeclareCommand declare) noexcept;
};

// The whole main() of each program. If the command belongs to another one, the process becomes that program,
// which must be in the same folder.
int run_program(std::string_view program, std::vector<char*> arguments);

}  // namespace holdfast::inline apps
