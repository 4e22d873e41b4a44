#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/console.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"relay.id", "fleet.stream"});
  const auto ca_file = std::make_shared<std::string>();
  app.add_option("--ca-file", *ca_file, "Trust this CA in place of the system's")->check(CLI::ExistingFile);
  return [=] { return run_doctor(sources(), *ca_file, std::cout) ? 0 : kExitFailed; };
}

const RegisterCommand kRegistered("doctor", declare);

}  // namespace
}  // namespace holdfast::inline apps
