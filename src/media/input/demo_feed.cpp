#include "media/input/demo_feed.h"

#include <array>
#include <cmath>
#include <numbers>

#include "media/input/demo_desktop.h"
#include "media/input/opus_packer.h"
#include "media/input/picture_converter.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast::inline media {
namespace {

// A soft, plucked note each second, going round a pentatonic scale.
float tune_at(std::int64_t sample) {
  constexpr std::array kHertz = {262.0, 330.0, 392.0, 440.0, 523.0, 440.0, 392.0, 294.0};
  const double hertz = kHertz[static_cast<std::size_t>(sample / kSampleRate) % kHertz.size()];
  const double seconds = static_cast<double>(sample % kSampleRate) / kSampleRate;
  const double envelope = 0.15 * std::min(1.0, seconds * 300) * std::exp(-7 * seconds);
  return static_cast<float>(envelope * std::sin(2 * std::numbers::pi * hertz * seconds));
}

// Calls `step` with each period's number as it begins, and skips those that are over by more than `patience`.
void each_period(const std::stop_token& stop, Instant start, Duration period, Duration patience, auto step) {
  for (std::int64_t number = 0; sleep_until(stop, start + (number * period)); ++number) {
    number = std::max(number, (monotonic_now() - patience - start) / period);
    step(number);
  }
}

}  // namespace

void feed_demo_pictures(const std::stop_token& stop, Instant start, Av1Source& output) {
  constexpr Duration kPeriod = Duration{1s} / kCapturesPerSecond;
  PictureConverter converter;
  each_period(stop, start, kPeriod, 0ms, [&](std::int64_t number) {
    const Owned<AVFrame> frame = draw_demo_desktop(number * kPeriod, std::chrono::system_clock::now());
    output.show(converter.convert(*frame), start + (number * kPeriod));
  });
}

void feed_demo_sound(const std::stop_token& stop, Instant start, Av1Source& output) {
  OpusPacker packer;
  each_period(stop, start, kAudioPacketTime, 200ms, [&](std::int64_t number) {
    std::array<float, kPacketSamples> samples{};
    std::int64_t next = number * kPacketSamples;
    for (float& sample : samples) sample = tune_at(next++);
    for (AudioPacket& packet : packer.pack(samples, start + (number * kAudioPacketTime))) {
      output.play(std::move(packet));
    }
  });
}

}  // namespace holdfast::inline media
