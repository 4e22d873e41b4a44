#include <iostream>
#include <memory>

#include "commands.h"
#include "console/console.h"
#include "settings_flags.h"

namespace holdfast {
namespace {

std::function<int()> declare(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"relay.id"});
  const auto ca_file = std::make_shared<std::string>();
  app.add_option("--ca-file", *ca_file, "Trust this CA in place of the system's")->check(CLI::ExistingFile);
  return [=] { return run_doctor(sources(), *ca_file, std::cout) ? 0 : kExitFailed; };
}

const RegisterCommand kRegistered({"doctor", "Check a fleet's DNS, UDP, certificates, tickets and versions",
                                   declare});

}  // namespace
}  // namespace holdfast
