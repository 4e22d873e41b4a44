#include <iostream>
#include <memory>

#include "apps/cli/commands.h"
#include "service/config/load.h"
#include "service/config/sizing.h"
#include "service/config/starter.h"
#include "transport/net/places.h"

namespace holdfast::inline apps {
namespace {

// Each role that has no host of its own runs on that one.
void gather_on(const std::string& host, FleetPlan& plan) {
  const auto place = parse_advertised(host, 0);
  if (!place) throw std::invalid_argument("--host: " + place.error());
  if (place->port != 0) throw std::invalid_argument("--host: takes no port, since each role has its own");
  if (plan.controls.empty()) plan.controls = {host};
  if (plan.agents.empty()) plan.agents = {host};
  if (plan.relays.empty()) plan.relays = {is_loopback(*place) ? format_host_port({place->host, 4433}) : host};
}

void tell_of_campus(const std::string& file) {
  std::cout << "Wrote " << file << " with new credentials. It signs links, so keep it on the control hosts.\n"
            << "Copy " << hosts_file_beside(file).string() << " to any other pool and ingest host, and "
            << relays_file_beside(file).string() << " to every other host, as " << kInstalledConfig << ".\n";
}

std::function<int()> declare_init(CLI::App& app) {
  const auto file = std::make_shared<std::string>(kInstalledConfig);
  const auto host = std::make_shared<std::string>("127.0.0.1");
  const auto plan = std::make_shared<FleetPlan>();
  app.add_option("--config", *file, "The file to write")->envname("HOLDFAST_CONFIG")->capture_default_str();
  CLI::Option* one_host =
      app.add_option("--host", *host, "The name of a campus's one host, for each role that is given no other")
          ->capture_default_str();
  CLI::Option* control =
      app.add_option("--control", plan->controls, "HOST[:PORT] of a control host; once for each");
  app.add_option("--agent", plan->agents, "HOST[:PORT] of a host of the encoder pool; once for each");
  app.add_option("--relay", plan->relays, "HOST[:PORT] where students reach a relay; once for each");
  app.add_option("--ingest", plan->ingests,
                 "HOST[:PORT] that rooms and presenters call; by default each control host, and with only "
                 "one the last pool host too");
  app.add_option("--recorder", plan->recorders, "HOST[:PORT] where students reach a recorder; once for each");
  app.add_option("--database", plan->database, "The postgresql:// URL that several control hosts share");
  app.add_option("--url", plan->url, "The one address that students open; by default, the first relay");
  app.add_option("--egress-mbps", plan->egress_mbps, "What each relay's link is sure to carry")
      ->check(CLI::Range(0.1, 1e6));
  const std::array of_one_course{
      app.add_option("--stream", plan->stream, "The course's name; else lecture"),
      app.add_option("--encoder", plan->encoder, "HOST[:PORT] where relays reach the encoder"),
      app.add_option("--standby", plan->standby,
                     "HOST[:PORT] of a second encoder, which takes over if the first fails"),
      app.add_option("--class-size", plan->class_size, "The most students that will watch at once")
          ->check(CLI::Range(1, 100'000'000))};
  for (CLI::Option* option : of_one_course)
    option->group("In place of a campus, one course with no timetable")->excludes(control, one_host);
  return [=] {
    if (std::ranges::any_of(of_one_course, [](const CLI::Option* each) { return each->count() > 0; })) {
      write_starter_config(*file, *plan);
      std::cout << "Wrote " << *file << " with new credentials. Read it, and copy it to every server.\n"
                << "As it stands, " << size_fleet({.file = *file}).text << ".\n";
      return 0;
    }
    const bool names_hosts = !plan->controls.empty() || !plan->agents.empty() || !plan->relays.empty();
    if (one_host->count() > 0 || !names_hosts) gather_on(*host, *plan);
    if (plan->controls.empty()) throw std::invalid_argument("--agent and --relay need --control or --host");
    write_starter_config(*file, *plan);
    tell_of_campus(*file);
    return 0;
  };
}

const RegisterCommand kRegistered("init", declare_init);

}  // namespace
}  // namespace holdfast::inline apps
