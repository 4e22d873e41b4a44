#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/config/fitness.h"
#include "service/control_server/control_server.h"
#include "service/server/drifting_clock.h"
#include "service/server/log.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_control(CLI::App& app) {
  const auto sources = add_operator_settings(app, {"control.listen", "fleet.state_dir", "fleet.log_level"});
  return [sources] {
    const ControlSettings settings = load_settings(sources()).control;
    require_fit(settings);
    const auto clock = make_server_clock(settings.server);
    ControlServer server(settings, *clock);
    announce({{"ready", "control"}, {"port", server.port()}});
    server.run();
    return 0;
  };
}

const RegisterCommand kRegistered("control", declare_control);

}  // namespace
}  // namespace holdfast::inline apps
