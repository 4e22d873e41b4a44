#include "commands.h"
#include "lab_hooks.h"
#include "server/encoder_server.h"
#include "server/log.h"
#include "server/open_source.h"
#include "settings_flags.h"

namespace holdfast {
namespace {

std::function<int()> declare(CLI::App& app) {
  const auto load = add_encoder_settings(app);
  const auto lab = std::make_shared<EncoderSettings>();
  const auto synthetic = std::make_shared<SyntheticStream>();
  app.add_option("--records", lab->server.records, "A folder of events for `holdfast check`")
      ->group("Testing");
  app.add_option("--scenario", synthetic->scenario, "A scenario file that sizes the synthetic stream")
      ->group("Testing");
  app.add_option("--seed", synthetic->seed, "The synthetic stream's seed")->group("Testing");
  app.add_option("--screen-started-us", lab->screen_started_us,
                 "When the synthetic or drawn screen began, in microseconds since 1970")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX))
      ->group("Testing");
  app.add_option("--save-stream", lab->save_stream, "An IVF file to write the AV1 stream to")
      ->group("Testing");
  return [load, lab, synthetic] {
    EncoderSettings settings = load();
    settings.server.records = lab->server.records;
    settings.screen_started_us = lab->screen_started_us;
    settings.save_stream = lab->save_stream;
    const auto clock = make_server_clock(settings.server);
    EncoderServer server(settings, *clock, [&](EventLoop& loop, const OnSound& on_sound) {
      if (settings.input.empty()) return open_synthetic_source(*synthetic, settings);
      if (!synthetic->scenario.empty() || synthetic->seed) {
        throw std::runtime_error(
            "--scenario and --seed shape the synthetic stream, so they exclude an input");
      }
      return open_source(settings, loop, on_sound);
    });
    announce(
        {{"ready", "encoder"}, {"fleet_port", server.fleet_port()}, {"admin_port", server.admin_port()}});
    server.run();
    return 0;
  };
}

const RegisterCommand kRegistered({"encoder", "Encode the stream and lead the fleet", declare});

}  // namespace
}  // namespace holdfast
