#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "service/config/load.h"
#include "service/config/sizing.h"
#include "service/config/starter.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_init(CLI::App& app) {
  const auto file = std::make_shared<std::string>(kInstalledConfig);
  const auto plan = std::make_shared<FleetPlan>();
  app.add_option("--config", *file, "The file to write")->envname("HOLDFAST_CONFIG")->capture_default_str();
  app.add_option("--encoder", plan->encoder, "HOST[:PORT] where relays reach the encoder");
  app.add_option("--standby", plan->standby,
                 "HOST[:PORT] of a second encoder, which takes over if the first fails");
  app.add_option("--relay", plan->relays, "HOST[:PORT] where students reach a relay; once for each");
  app.add_option("--url", plan->url, "The one address that students open; by default, the first relay");
  app.add_option("--class-size", plan->class_size, "The most students that will watch at once")
      ->check(CLI::Range(1, 100'000'000));
  app.add_option("--egress-mbps", plan->egress_mbps, "What each relay's link is sure to carry")
      ->check(CLI::Range(0.1, 1e6));
  app.add_option("--stream", plan->stream, "The lecture's name")->capture_default_str();
  CLI::Option* control =
      app.add_option("--control", plan->controls,
                     "HOST[:PORT] of a control host, for a campus of many lectures; once for each");
  for (const char* flag : {"--encoder", "--standby", "--class-size", "--stream"}) control->excludes(flag);
  app.add_option("--agent", plan->agents,
                 "HOST[:PORT] of a host of the campus's encoder pool; once for each");
  app.add_option("--ingest", plan->ingests,
                 "HOST[:PORT] that a campus's presenters call; by default each control host, and with only "
                 "one the last pool host too");
  app.add_option("--recorder", plan->recorders, "HOST[:PORT] where students reach a recorder; once for each");
  app.add_option("--database", plan->database, "The postgresql:// URL that several control hosts share");
  return [file, plan] {
    write_starter_config(*file, *plan);
    if (!plan->controls.empty()) {
      std::cout << "Wrote " << *file
                << " with new credentials. It signs links, so keep it on the control hosts.\n"
                << "Copy " << hosts_file_beside(*file).string() << " to each pool and ingest host, and "
                << relays_file_beside(*file).string() << " to every other host, as " << kInstalledConfig
                << ".\n";
      return 0;
    }
    std::cout << "Wrote " << *file << " with new credentials. Read it, and copy it to every server.\n";
    std::cout << "As it stands, " << size_fleet({.file = *file}).text << ".\n";
    return 0;
  };
}

const RegisterCommand kRegistered("init", declare_init);

}  // namespace
}  // namespace holdfast::inline apps
