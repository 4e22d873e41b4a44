#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/recordings.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_recording(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"control.address"});
  const auto lecture = std::make_shared<std::string>();
  app.require_subcommand(1);
  app.fallthrough();
  const CLI::App* list = app.add_subcommand("list", "Show the recordings, and which recorders have each");
  app.add_subcommand("delete", "Delete a recording from every recorder, for good")
      ->add_option("id", *lecture, "Its lecture's id")
      ->required();
  app.fallthrough(false);
  return [=] {
    const bool have_all_answered = list->parsed()
                                       ? list_recordings(sources(), std::cout, std::cerr)
                                       : delete_recording(sources(), *lecture, std::cout, std::cerr);
    return have_all_answered ? 0 : kExitFailed;
  };
}

const RegisterCommand kRegistered("recording", declare_recording);

}  // namespace
}  // namespace holdfast::inline apps
