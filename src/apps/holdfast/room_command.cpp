#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/console/rooms.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_room(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"control.address"});
  const auto name = std::make_shared<std::string>();
  const auto delay_s = std::make_shared<std::string>();
  app.require_subcommand(1);
  app.fallthrough();
  const CLI::App* list =
      app.add_subcommand("list", "Show the rooms, and whether each sends a picture and sound");
  CLI::App* add = app.add_subcommand("add", "Add or change a room, and show its addresses");
  add->add_option("--delay-s", *delay_s, "For how long its encoder holds back what it sends; else 0");
  CLI::App* keys = app.add_subcommand("keys", "Show the addresses for its encoder's two outputs");
  CLI::App* rekey = app.add_subcommand("rekey", "Give it a new key, and hang up on calls with the old one");
  CLI::App* remove = app.add_subcommand("remove", "Take out a room that has no lecture to come");
  for (CLI::App* verb : {add, keys, rekey, remove})
    verb->add_option("room", *name, "Its name, as in the timetable")->required();
  app.fallthrough(false);
  return [=] {
    if (list->parsed()) list_rooms(sources(), std::cout);
    if (add->parsed()) add_room(sources(), *name, *delay_s, std::cout);
    if (keys->parsed()) show_room_keys(sources(), *name, std::cout);
    if (rekey->parsed()) change_room_key(sources(), *name, std::cout);
    if (remove->parsed()) remove_room(sources(), *name, std::cout);
    return 0;
  };
}

const RegisterCommand kRegistered("room", declare_room);

}  // namespace
}  // namespace holdfast::inline apps
