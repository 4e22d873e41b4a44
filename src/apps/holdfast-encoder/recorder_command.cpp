#include "apps/cli/commands.h"
#include "apps/cli/settings_flags.h"
#include "service/config/fitness.h"
#include "service/recorder/recorder_server.h"
#include "service/server/log.h"

namespace holdfast::inline apps {
namespace {

std::function<int()> declare_recorder(CLI::App& app) {
  const auto sources =
      add_operator_settings(app, {"recorder.id", "recorder.site", "recorder.address", "recorder.listen",
                                  "recorder.advertise", "recorder.dir", "recorder.keep_days",
                                  "recorder.egress_mbps", "fleet.state_dir", "fleet.log_level"});
  const auto load = [sources] {
    RecorderSettings settings = load_settings(sources()).recorder;
    require_fit(settings);
    return settings;
  };
  return [load] {
    ServerClock clock;
    RecorderServer server(load(), clock, std::filesystem::read_symlink("/proc/self/exe"), load);
    announce({{"ready", "recorder"}});
    server.run();
    return 0;
  };
}

const RegisterCommand kRegistered("recorder", declare_recorder);

}  // namespace
}  // namespace holdfast::inline apps
