#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/config/fitness.h"
#include "service/ingest/ingest_server.h"
#include "service/server/drifting_clock.h"
#include "service/server/log.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_ingest(CLI::App& app) {
  const auto sources = add_operator_settings(
      app, {"ingest.id", "ingest.listen", "ingest.advertise", "fleet.state_dir", "fleet.log_level"});
  return [sources] {
    const IngestSettings settings = load_settings(sources()).ingest;
    require_fit(settings);
    const auto clock = make_server_clock(settings.server);
    IngestServer server(settings, *clock);
    announce({{"ready", "ingest"}});
    server.run();
    return 0;
  };
}

const RegisterCommand kRegistered("ingest", declare_ingest);

}  // namespace
}  // namespace holdfast::inline apps
