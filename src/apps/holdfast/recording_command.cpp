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
  const auto add = [&](const char* name, const char* help) {
    CLI::App* command = app.add_subcommand(name, help);
    command->add_option("id", *lecture, "Its lecture's id")->required();
    return command;
  };
  using Kind = RecordingOrder::Kind;
  CLI::App* cut = add("cut", "Take a span out of a recording, for good");
  const auto span = std::make_shared<std::array<std::string, 2>>();
  cut->add_option("from", span->at(0), "Its beginning as the player shows it, such as 12:30")->required();
  cut->add_option("until", span->at(1), "Its end")->required();
  const auto anyway = std::make_shared<bool>();
  cut->add_flag("--anyway", *anyway,
                "Go by the times of the recorders that answer, though they may lack a part");
  const std::map<const CLI::App*, Kind> orders{
      {cut, Kind::kCut},
      {add("hide", "Keep a recording from students, and erase nothing"), Kind::kHide},
      {add("show", "Let students see a hidden recording again"), Kind::kShow},
      {add("restore", "Lift a recording's deletion, so that a backup of it can be put back"),
       Kind::kRestore}};
  add("delete", "Delete a recording from every recorder, for good");
  app.fallthrough(false);
  const auto run = [=] {
    if (list->parsed()) return list_recordings(sources(), std::cout, std::cerr);
    for (const auto& [command, kind] : orders) {
      if (!command->parsed()) continue;
      RecordingOrder order{.kind = kind, .goes_anyway = *anyway};
      if (kind == Kind::kCut) {
        std::tie(order.from, order.until) =
            std::pair(parse_played_time(span->at(0)), parse_played_time(span->at(1)));
      }
      return order_recording(sources(), *lecture, order, std::cout, std::cerr);
    }
    return delete_recording(sources(), *lecture, std::cout, std::cerr);
  };
  return [run] { return run() ? 0 : kExitFailed; };
}

const RegisterCommand kRegistered("recording", declare_recording);

}  // namespace
}  // namespace holdfast::inline apps
