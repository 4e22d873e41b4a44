// Prints the signed bulletin by which control would place a scenario's lectures, for plan.py.
// It reads the scenario's path, the signing key, the address of each lecture's encoders, and each relay's
// address and contact, one on a line.

#include <iostream>

#include "control/bulletin/control_key.h"
#include "lab/world/campus.h"
#include "transport/net/addresses.h"

namespace {

std::string read_line() {
  std::string line;
  std::getline(std::cin, line);
  return line;
}

}  // namespace

int main() try {
  using namespace holdfast;
  const World world(load_scenario(read_line()), 1);
  const ControlKey key(read_line());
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
  std::cout << sign_bulletin(bulletin, key);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
