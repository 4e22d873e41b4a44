#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/lectures.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_lecture(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"fleet.stream"});
  const auto admin = std::make_shared<std::string>();
  const auto id = std::make_shared<std::string>();
  app.add_option("--admin", *admin, "An encoder's admin HOST:PORT; else that in the config");
  app.require_subcommand(1);
  app.fallthrough();
  const CLI::App* list = app.add_subcommand("list", "Show the stream's lecture, and the one before it");
  const CLI::App* start =
      app.add_subcommand("start", "Begin the next lecture with a source that has never stopped");
  app.add_subcommand("end", "End the lecture for every student, and for good")
      ->add_option("id", *id, "Which one; else the one that has begun");
  app.fallthrough(false);
  return [=] {
    if (list->parsed()) {
      list_lectures(sources(), *admin, std::cout);
    } else if (start->parsed()) {
      start_lecture(sources(), *admin, std::cout);
    } else if (!end_lecture(sources(), *admin, *id, std::cout)) {
      return kExitFailed;
    }
    return 0;
  };
}

const RegisterCommand kRegistered("lecture", declare_lecture);

}  // namespace
}  // namespace holdfast::inline apps
