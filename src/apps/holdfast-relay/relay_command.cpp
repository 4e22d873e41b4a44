#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/relay_server/relay_server.h"
#include "service/server/drifting_clock.h"
#include "service/server/log.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare(CLI::App& app) {
  const auto load = add_relay_settings(app);
  const auto lab = std::make_shared<RelaySettings>();
  app.add_option("--records", lab->server.records, "A folder of events for `holdfast check`")
      ->group("Testing");
  app.add_option("--certificate-term-s", lab->certificate_term_s, "How long each pinned certificate serves")
      ->check(CLI::Range(1U, lab->certificate_term_s))
      ->group("Testing");
  return [load, lab] {
    RelaySettings settings = load();
    settings.server.records = lab->server.records;
    settings.certificate_term_s = lab->certificate_term_s;
    const auto clock = make_server_clock(settings.server);
    RelayServer server(settings, *clock, load);
    announce({{"ready", "relay"},
              {"id", raw(server.id())},
              {"viewer_port", server.viewer_port()},
              {"fleet_port", server.fleet_port()},
              {"admin_port", server.admin_port()},
              {"contact", server.contact()}});
    server.run();
    return 0;
  };
}

const RegisterCommand kRegistered("relay", declare);

}  // namespace
}  // namespace holdfast::inline apps
