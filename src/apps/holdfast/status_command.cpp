#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/console.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"relay.id", "fleet.stream"});
  const auto options = std::make_shared<StatusOptions>();
  app.add_option("--admin", options->admin,
                 "A server's admin HOST:PORT; else control's, the leading encoder's, or that of relay --id");
  app.add_option("--wait", options->wait_s, "Wait up to this many seconds for all to be well")
      ->check(CLI::Range(0.0, 3600.0));
  app.add_flag("--all", options->is_whole, "List all of a campus's lectures and hosts");
  app.add_flag("--json", options->as_json, "Print JSON");
  return [=] { return show_status(sources(), *options, std::cout) ? 0 : kExitFailed; };
}

const RegisterCommand kRegistered("status", declare);

}  // namespace
}  // namespace holdfast::inline apps
