// Prints, for plan.py, the rates and delay of each of a scenario's lectures. If the scenario names its
// lectures, it adds the signed bulletin by which control would place them. It reads the scenario's path,
// the signing key, the address of each lecture's encoders, and each relay's address and contact, one on a
// line.

#include <iostream>
#include <nlohmann/json.hpp>

#include "control/bulletin/control_key.h"
#include "lab/world/campus.h"
#include "transport/net/addresses.h"

namespace {

using namespace holdfast;

std::string read_line() {
  std::string line;
  std::getline(std::cin, line);
  return line;
}

Bulletin place(const World& world) {
  std::map<Party, Address> addresses;
  std::map<Party, std::string> contacts;
  for (const Party server : world.servers()) {
    if (server == Party::control()) continue;
    addresses[server] = parse_address(read_line()).value();
    if (server.is_relay()) contacts[server] = read_line();
  }
  Bulletin bulletin =
      first_bulletin(world, WallClock().now(),
                     {.of_server = [&](Party server) { return addresses.at(server); },
                      .of_door = [&](RelayId relay) { return contacts.at(Party::relay(relay)); }});
  add_front_door(world, bulletin);
  return bulletin;
}

nlohmann::json terms(double max_mbps, double guaranteed_mbps, std::uint32_t playout_ms) {
  return {{"max-mbps", max_mbps}, {"guaranteed-mbps", guaranteed_mbps}, {"playout-ms", playout_ms}};
}

}  // namespace

int main() try {
  const World world(load_scenario(read_line()), 1);
  const ControlKey key(read_line());
  nlohmann::json plan;
  if (world.names_lectures()) {
    const Bulletin bulletin = place(world);
    plan["bulletin"] = sign_bulletin(bulletin, key);
    for (const Lecture& lecture : world.lectures()) {
      const OpenLecture& open = bulletin.lectures.at(lecture.id);
      plan["terms"].push_back(
          terms(open.plan.max_kbps / 1000.0, open.plan.guaranteed_kbps / 1000.0, open.playout_ms));
    }
  } else {
    const Lecture& lecture = world.lectures().front();
    plan["terms"].push_back(terms(lecture.max_mbps, lecture.guaranteed_mbps, lecture.playout_ms.value_or(0)));
  }
  std::cout << plan;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
