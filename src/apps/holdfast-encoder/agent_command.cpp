#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/agent/agent_server.h"
#include "service/config/fitness.h"
#include "service/server/drifting_clock.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_agent(CLI::App& app) {
  const auto sources = add_operator_settings(
      app, {"agent.id", "agent.site", "agent.address", "agent.ports", "agent.max_leaders", "agent.threads",
            "fleet.state_dir", "fleet.log_level"});
  const auto records = std::make_shared<std::string>();
  app.add_option("--records", *records, "A folder of its encoders' events for `holdfast check`")
      ->group("Testing");
  return [sources, records] {
    AgentSettings settings = load_settings(sources()).agent;
    require_fit(settings);
    settings.server.records = *records;
    const auto clock = make_server_clock(settings.server);
    AgentServer server(settings, *clock, std::filesystem::read_symlink("/proc/self/exe"));
    announce({{"ready", "agent"}});
    server.run();
    return 0;
  };
}

const RegisterCommand kRegistered("agent", declare_agent);

}  // namespace
}  // namespace holdfast::inline apps
