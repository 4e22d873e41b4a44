#include "service/encoder_server/open_source.h"

#include <stdexcept>

#include "media/input/open_input.h"
#include "service/records/true_time.h"
#include "service/server/input_log.h"
#include "transport/net/clock.h"
#include "transport/srt/srt_log.h"

namespace holdfast::inline service {

namespace {

// The screen counts its captures in 32 bits.
constexpr Duration kLongestShowing = std::chrono::years{1};

}  // namespace

Duration shown_for(const EncoderSettings& settings) {
  if (!settings.screen_started_us) return {};
  return std::clamp<Duration>(WallClock().now() - TrueTime{*settings.screen_started_us}, 0s, kLongestShowing);
}

std::unique_ptr<Source> open_source(const EncoderSettings& settings, EventLoop& loop,
                                    const OnSound& on_sound) {
  route_srt_log(log_input);
  auto source = open_input(
      {.url = settings.input,
       .audio_url = settings.audio_input,
       .passphrase = settings.input_passphrase,
       .save_stream = settings.save_stream,
       .max_mbps = settings.max_mbps,
       .playout = settings.playout_ms ? *settings.playout_ms * 1ms : kDefaultPlayout,
       .shown_for = shown_for(settings),
       .is_one_of_a_pair = settings.encoders.size() > 1,
       .may_go_off_the_record = settings.may_go_off_the_record,
       .shares_cores = settings.shares_cores,
       .shown_hours = settings.shown_hours,
       .presenter_pause = settings.presenter_pause,
       .threads = settings.threads,
       .wake = [&loop] { loop.wake(); },
       .notice = log_input,
       .warn =
           [](const std::string& text) { log_event(LogLevel::kWarn, "saved stream", {{"notice", text}}); },
       .on_sound = on_sound});
  if (!source) throw std::runtime_error(source.error());
  return *std::move(source);
}

}  // namespace holdfast::inline service
