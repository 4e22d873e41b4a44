#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/console.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"fleet.url"});
  const auto ca_file = std::make_shared<std::string>();
  app.add_option("--ca-file", *ca_file, "Trust this CA in place of the system's")->check(CLI::ExistingFile);
  app.footer("The token comes from the config file, or from HOLDFAST_ACCESS_CAPTION_TOKEN.");
  return [=] {
    return post_captions(load_settings(sources()), *ca_file, std::cin, std::cerr) ? 0 : kExitFailed;
  };
}

const RegisterCommand kRegistered("caption", declare);

}  // namespace
}  // namespace holdfast::inline apps
