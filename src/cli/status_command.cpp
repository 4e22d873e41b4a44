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
  app.add_option("--admin", *admin, "A server's admin HOST:PORT; else the encoder's, or that of relay --id");
  const auto as_json = std::make_shared<bool>();
  app.add_flag("--json", *as_json, "Print JSON");
  return [=] { return show_status(load_settings(sources()), *admin, *as_json, std::cout) ? 0 : kExitFailed; };
}

const RegisterCommand kRegistered({"status", "Show the fleet's state and where any trouble lies", declare});

}  // namespace
}  // namespace holdfast
