// Encodes an input in real time for 10 seconds, once with no join keys and once with as many as are allowed.
// Usage: av1_live_bench INPUT

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <span>
#include <vector>

#include "kits/av1_kit/source_driver.h"
#include "media/synthetic/synthetic_source.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

using Frame = SourceDriver::Frame;

constexpr int kKeyPeriods = 5;
constexpr Duration kKeyPeriod = 2050ms;
constexpr double kSeconds = to_seconds(kKeyPeriods * kKeyPeriod);

void print_spread(const char* what, std::span<const Frame> frames, auto measure) {
  std::vector<double> values;
  for (const Frame& frame : frames) values.push_back(measure(frame));
  std::ranges::sort(values);
  std::printf("  %-28s p50 %6.1f  p95 %6.1f  max %6.1f\n", what, values[values.size() / 2],
              values[values.size() * 95 / 100], values.back());
}

double milliseconds(Duration span) {
  return to_seconds(span) * 1000;
}

void report(std::span<const Frame> frames) {
  print_spread("encode, ms", frames,
               [](const Frame& frame) { return milliseconds(frame.finished - frame.begun); });
  print_spread("modelled for its size, ms", frames,
               [](const Frame& frame) { return milliseconds(modelled_encode_time(frame.payload.size())); });
  print_spread("capture to encoded, ms", frames,
               [](const Frame& frame) { return milliseconds(frame.finished - frame.capture.at); });
  print_spread("Mbit in the last second", frames, [&](const Frame& last) {
    double bits = 0;
    for (const Frame& frame : frames) {
      if (frame.begun <= last.begun && frame.begun > last.begun - 1s) bits += 8.0 * frame.payload.size();
    }
    return bits / 1e6;
  });
}

void measure(SourceDriver& driver, bool with_join_keys) {
  const std::size_t first = driver.frames.size();
  const std::clock_t cpu = std::clock();
  for (int period = 0; period < kKeyPeriods; ++period) {
    if (with_join_keys && std::ssize(driver.join_keys) == period) driver.ask_for_join_key();
    driver.run_until([] { return false; }, kKeyPeriod);
  }
  const auto frames = std::span(driver.frames).subspan(first);
  std::printf("%s join keys: %.1f frames/s on %.2f cores\n", with_join_keys ? "with" : "without",
              static_cast<double>(frames.size()) / kSeconds,
              static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC / kSeconds);
  if (!frames.empty()) report(frames);
  if (driver.join_keys.empty()) return;
  print_spread("join key, ms", driver.join_keys,
               [](const Frame& key) { return milliseconds(key.finished - key.begun); });
  print_spread("join key, kB", driver.join_keys, [](const Frame& key) { return key.payload.size() / 1e3; });
}

}  // namespace
}  // namespace holdfast

int main(int count, char** arguments) {
  holdfast::SourceDriver driver;
  const std::string error = count == 2 ? driver.open({.url = arguments[1]}) : "usage: av1_live_bench INPUT";
  if (!error.empty() || !driver.run_until([&] { return driver.frames.size() > 5; })) {
    std::fprintf(stderr, "%s\n", error.empty() ? "no pictures came" : error.c_str());
    return 2;
  }
  const auto& key = driver.frames[0];
  std::printf("shared key: %.0f kB in %.0f ms\n", key.payload.size() / 1e3,
              holdfast::milliseconds(key.finished - key.begun));
  holdfast::measure(driver, false);
  holdfast::measure(driver, true);
}
