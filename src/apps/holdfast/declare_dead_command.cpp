#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/console.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"fleet.stream"});
  const auto dead = std::make_shared<std::uint32_t>();
  const auto admin = std::make_shared<std::string>();
  app.add_option("encoder", *dead, "The encoder that is dead, 1 or 2. Be sure that it is off.")
      ->required()
      ->check(CLI::Range(1, 2));
  app.add_option("--admin", *admin, "The living encoder's admin HOST:PORT; else that in the config");
  return [=] {
    declare_dead(sources(), *dead, *admin, std::cout);
    return 0;
  };
}

const RegisterCommand kRegistered("declare-dead", declare);

}  // namespace
}  // namespace holdfast::inline apps
