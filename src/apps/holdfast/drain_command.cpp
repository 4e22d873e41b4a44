#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/console.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"relay.id", "fleet.stream"});
  const auto admin = std::make_shared<std::string>();
  app.add_option("--admin", *admin, "The relay's admin HOST:PORT; else that of relay --id");
  return [=] { return drain_relay(sources(), *admin, std::cout) ? 0 : kExitFailed; };
}

const RegisterCommand kRegistered("drain", declare);

}  // namespace
}  // namespace holdfast::inline apps
