#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/bookings.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_host(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"control.address"});
  const auto host = std::make_shared<std::string>();
  app.require_subcommand(1);
  app.fallthrough();
  const CLI::App* list = app.add_subcommand("list", "Show the campus's hosts");
  CLI::App* retire = app.add_subcommand("retire", "Move a host's lectures to others, and give it no more");
  CLI::App* admit = app.add_subcommand("admit", "Give a retired host lectures again");
  for (CLI::App* verb : {retire, admit})
    verb->add_option("host", *host, "Such as relay-3 or agent-1")->required();
  app.fallthrough(false);
  return [=] {
    if (retire->parsed()) return retire_host(sources(), *host, std::cout) ? 0 : kExitFailed;
    list->parsed() ? list_hosts(sources(), std::cout) : admit_host(sources(), *host, std::cout);
    return 0;
  };
}

const RegisterCommand kRegistered("host", declare_host);

}  // namespace
}  // namespace holdfast::inline apps
