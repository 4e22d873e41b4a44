#include <unistd.h>

#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "lab/trial/lossy_link.h"
#include "transport/net/addresses.h"

namespace holdfast::inline apps {
namespace {

struct LinkFlags {
  std::string listen = "127.0.0.1:0";
  std::string to;
  double rtt_ms = 0;
  double loss_pct = 0;
  double mbps = 100;
  double mtu_bytes = 1500;
  double udp_mbps = 0;
  bool udp_blocked = false;
  std::string scenario;
  std::string link;
  std::uint64_t seed = 1;
};

Address address_of(const std::string& flag, const std::string& text) {
  const auto address = resolve_address(text);
  if (!address) throw std::runtime_error(flag + ": " + address.error());
  return *address;
}

LinkSpec link_of(const LinkFlags& flags) {
  if (flags.scenario.empty()) {
    LinkSpec link = plain_link(flags.rtt_ms, flags.loss_pct, flags.mbps, flags.mtu_bytes);
    link.udp_mbps = flags.udp_mbps;
    return link;
  }
  const std::vector<LinkSpec> links = load_scenario(flags.scenario).links;
  const auto found = std::ranges::find(links, flags.link, &LinkSpec::name);
  if (found == links.end()) throw std::runtime_error("--link: the scenario has no link `" + flags.link + "`");
  return *found;
}

int run(const LinkFlags& flags) {
  LossyLink link(address_of("--listen", flags.listen), address_of("--to", flags.to), link_of(flags),
                 flags.seed);
  if (flags.udp_blocked) link.command("udp off");
  std::cout << R"({"ready":"lossy-link","port":)" << link.address().port << "}\n" << std::flush;
  for (std::string line; std::getline(std::cin, line);) {
    try {
      link.command(line);
    } catch (const std::runtime_error& error) {
      std::cerr << "holdfast: " << error.what() << '\n';
    }
  }
  return pause();
}

std::function<int()> declare(CLI::App& app) {
  const auto flags = std::make_shared<LinkFlags>();
  app.footer(
      "Commands on stdin, one a line: outage MS, rate MBPS, udp on, udp off, udp-limit BYTES, rebind.");
  app.add_option("--listen", flags->listen, "Where clients connect; have the relay advertise it")
      ->capture_default_str();
  app.add_option("--to", flags->to, "The relay's HOST:PORT")->required();
  CLI::Option* scenario = app.add_option("--scenario", flags->scenario, "Take the link from this scenario");
  scenario->needs(app.add_option("--link", flags->link, "The name of a link class there")->needs(scenario));
  const auto add_number = [&](const char* name, double& value, const char* help, double least, double most) {
    app.add_option(name, value, help)
        ->check(CLI::Range(least, most))
        ->excludes(scenario)
        ->capture_default_str();
  };
  add_number("--rtt-ms", flags->rtt_ms, "The round trip", 0, 60000);
  add_number("--loss-pct", flags->loss_pct, "Packets lost each way", 0, 100);
  add_number("--mbps", flags->mbps, "The rate each way, with a 100 ms queue", 0.01, 100000);
  add_number("--mtu-bytes", flags->mtu_bytes, "Larger packets vanish", 576, 65535);
  add_number("--udp-mbps", flags->udp_mbps, "If not 0, a policer drops the UDP beyond this on the way down",
             0, 100000);
  app.add_flag("--udp-blocked", flags->udp_blocked, "Only TCP passes");
  app.add_option("--seed", flags->seed, "Of the link's random draws");
  return [flags] { return run(*flags); };
}

const RegisterCommand kRegistered("lossy-link", declare);

}  // namespace
}  // namespace holdfast::inline apps
