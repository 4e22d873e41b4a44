#include <iostream>
#include <memory>

#include "commands.h"
#include "console/console.h"
#include "settings_flags.h"

namespace holdfast {
namespace {

std::function<int()> declare(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"relay.id"});
  const auto admin = std::make_shared<std::string>();
  app.add_option("--admin", *admin, "The relay's admin HOST:PORT; else that of relay --id");
  return [=] { return drain_relay(load_settings(sources()), *admin, std::cout) ? 0 : kExitFailed; };
}

const RegisterCommand kRegistered({"drain", "Hand a relay's viewers over to the others, and stop it",
                                   declare});

}  // namespace
}  // namespace holdfast
