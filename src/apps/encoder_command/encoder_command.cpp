#include "apps/encoder_command/encoder_command.h"

#include "apps/cli/settings_flags.h"
#include "core/wire/lecture_id.h"
#include "media/synthetic/synthetic_source.h"
#include "service/config/fitness.h"
#include "service/encoder_server/agent_line.h"
#include "service/encoder_server/kept_generation.h"
#include "service/encoder_server/open_source.h"
#include "service/server/drifting_clock.h"
#include "service/server/log.h"

namespace holdfast::inline apps {
namespace {

struct SyntheticFlags {
  std::string scenario;
  std::optional<std::uint64_t> seed;
};

// The screen of a booked lecture, whose presenter leaves at its end.
class BookedScreen final : public SyntheticSource {
 public:
  BookedScreen(SyntheticSource screen, const AgentLine& agent)
      : SyntheticSource(std::move(screen)), agent_(agent) {}

  [[nodiscard]] SourceState state() const override {
    return std::chrono::system_clock::now() < agent_.duty().lecture().booking.until ? SourceState::kLive
                                                                                    : SourceState::kEnded;
  }

 private:
  const AgentLine& agent_;
};

// For an encoder that has no input.
SyntheticSource open_synthetic_source(const SyntheticFlags& flags, ReadScenario read_scenario,
                                      const EncoderSettings& settings) {
  if (!settings.audio_input.empty()) throw std::runtime_error("encoder.audio_input needs encoder.input too");
  if (!settings.save_stream.empty())
    throw std::runtime_error("--save-stream needs an input: the synthetic stream is not AV1");
  const SyntheticStream stream =
      flags.scenario.empty() ? SyntheticStream{} : read_scenario(flags.scenario, settings.server.stream);
  return {stream.screen, flags.seed.value_or(stream.seed), monotonic_now(), shown_for(settings)};
}

int run_pooled(AgentLine agent, const SyntheticFlags& flags, ReadScenario read_scenario,
               std::optional<std::int64_t> screen_started_us) try {
  EncoderSettings settings = agent.settings();
  if (screen_started_us) settings.screen_started_us = screen_started_us;
  add_to_every_log_line(
      {{"lecture", format_lecture_id(settings.server.lecture)}, {"slot", settings.index() + 1}});
  const auto clock = make_server_clock(settings.server);
  EncoderServer server(
      settings, *clock, [&](EventLoop& loop, const OnSound& on_sound) -> std::unique_ptr<Source> {
        if (!settings.input.empty()) return open_source(settings, loop, on_sound);
        return std::make_unique<BookedScreen>(open_synthetic_source(flags, read_scenario, settings), agent);
      });
  agent.run(server);
  return 0;
} catch (const std::exception& error) {
  agent.say_last_words(error.what());
  throw;
}

}  // namespace

std::function<int()> declare_encoder(CLI::App& app, ReadScenario read_scenario) {
  const auto load = add_encoder_settings(app);
  const auto lab = std::make_shared<EncoderSettings>();
  const auto synthetic = std::make_shared<SyntheticFlags>();
  app.add_option("--records", lab->server.records, "A folder of events for `holdfast check`")
      ->group("Testing");
  app.add_option("--scenario", synthetic->scenario, "A scenario file that sizes the synthetic stream")
      ->group("Testing");
  app.add_option("--seed", synthetic->seed, "The synthetic stream's seed")->group("Testing");
  app.add_option("--guaranteed-mbps", lab->guaranteed_mbps,
                 "The rate that the stream is sure of, whatever its class")
      ->check(CLI::NonNegativeNumber)
      ->group("Testing");
  app.add_option("--screen-started-us", lab->screen_started_us,
                 "When the synthetic or drawn screen began, in microseconds since 1970")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX))
      ->group("Testing");
  app.add_option("--save-stream", lab->save_stream, "An IVF file to write the AV1 stream to")
      ->group("Testing");
  const CLI::Option* pooled = app.add_flag("--pooled")->group("");
  return [load, lab, synthetic, read_scenario, pooled] {
    if (*pooled) return run_pooled({}, *synthetic, read_scenario, lab->screen_started_us);
    EncoderSettings settings = load();
    keep_generation(settings);
    settings.server.records = lab->server.records;
    settings.screen_started_us = lab->screen_started_us;
    if (lab->guaranteed_mbps > 0) settings.guaranteed_mbps = lab->guaranteed_mbps;
    settings.save_stream = lab->save_stream;
    const auto clock = make_server_clock(settings.server);
    EncoderServer server(
        settings, *clock, [&](EventLoop& loop, const OnSound& on_sound) -> std::unique_ptr<Source> {
          if (settings.input.empty()) {
            return std::make_unique<SyntheticSource>(
                open_synthetic_source(*synthetic, read_scenario, settings));
          }
          if (!synthetic->scenario.empty() || synthetic->seed) {
            throw std::runtime_error(
                "--scenario and --seed shape the synthetic stream, so they exclude an input");
          }
          return open_source(settings, loop, on_sound);
        });
    for (const std::uint32_t voter : unlisted_voters(settings)) {
      log_event(LogLevel::kWarn, "voter has no section",
                {{"relay", voter}, {"cure", "replace it in fleet.voters, or take it out"}});
    }
    announce(
        {{"ready", "encoder"}, {"fleet_port", server.fleet_port()}, {"admin_port", server.admin_port()}});
    server.run();
    return 0;
  };
}

}  // namespace holdfast::inline apps
