// Runs the encoder core on an input in real time for 10 seconds, once with no join keys and once with as many
// as are allowed. Each spread is the median, the 95th percentile and the largest.
// Usage: av1_live_bench INPUT MAX_MBPS

#include <algorithm>
#include <condition_variable>
#include <cstdio>
#include <ctime>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "core/encoder/encoder.h"
#include "media/input/open_input.h"
#include "media/synthetic/synthetic_source.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast {
namespace {

constexpr int kKeyPeriods = 5;
constexpr Duration kKeyPeriod = 2s;
constexpr std::size_t kRepeatBytes = 150;
constexpr double kSeconds = to_seconds(kKeyPeriods * kKeyPeriod);

struct Timing {
  Instant captured;
  Instant begun;
  Instant finished;
  std::size_t bytes = 0;
};

// Times a source's frames, and has it make join keys that the core knows nothing of.
class TimedSource final : public Source {
 public:
  explicit TimedSource(Source& source) : source_(source) {}

  std::optional<Capture> take_capture(Instant now) override {
    const std::optional<Capture> capture = source_.take_capture(now);
    if (capture) frame_.captured = capture->at;
    return capture;
  }

  void encode(Instant now, const EncodeRequest& request) override {
    frame_.begun = now;
    is_on_spine_ = request.kind != FrameKind::kInner;
    source_.encode(now, request);
  }

  void encode_merge_key(Instant now, FrameId id) override { source_.encode_merge_key(now, id); }
  std::optional<Encoded> take_encoded(Instant now) override {
    std::optional<Encoded> encoded = source_.take_encoded(now);
    if (!encoded) return encoded;
    Timing& timing = encoded->is_join_key ? join_key_ : frame_;
    timing.finished = now;
    timing.bytes = encoded->payload.size();
    (encoded->is_join_key ? join_keys : frames).push_back(timing);
    if (encoded->is_join_key) return take_encoded(now);
    if (is_on_spine_ && std::exchange(wants_join_key, false)) encode_join_key(now, encoded->id);
    return encoded;
  }

  void encode_join_key(Instant now, FrameId spine) override {
    join_key_.begun = now;
    source_.encode_join_key(now, spine);
  }

  [[nodiscard]] SourceFormat format() const override { return source_.format(); }
  [[nodiscard]] SourceState state() const override { return source_.state(); }
  std::optional<AudioPacket> take_audio(Instant now) override { return source_.take_audio(now); }
  void follow(Instant now, const FollowedFrame& frame) override { source_.follow(now, frame); }
  Following following(Instant now) override { return source_.following(now); }
  void renumber(FrameId id) override { source_.renumber(id); }
  bool resume(Instant now, FrameId from, std::uint8_t slot) override {
    return source_.resume(now, from, slot);
  }
  [[nodiscard]] Instant deadline() const override { return source_.deadline(); }

  bool wants_join_key = false;
  std::vector<Timing> frames;
  std::vector<Timing> join_keys;

 private:
  Source& source_;
  Timing frame_;
  Timing join_key_;
  bool is_on_spine_ = false;
};

class NoRelays final : public ServerPort {
 public:
  void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) override {}
};

class News {
 public:
  void tell() {
    const std::scoped_lock lock(mutex_);
    has_news_ = true;
    told_.notify_one();
  }

  void wait_until(Instant latest) {
    std::unique_lock lock(mutex_);
    told_.wait_until(lock, to_steady(latest), [this] { return std::exchange(has_news_, false); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable told_;
  bool has_news_ = false;
};

double milliseconds(Duration span) {
  return to_seconds(span) * 1000;
}

double encode_ms(const Timing& frame) {
  return milliseconds(frame.finished - frame.begun);
}

void print_spread(const char* what, const std::vector<Timing>& frames, auto measure) {
  if (frames.empty()) return;
  std::vector<double> values(frames.size());
  std::ranges::transform(frames, values.begin(), measure);
  std::ranges::sort(values);
  std::printf("; %s %.0f/%.0f/%.0f", what, values[values.size() / 2], values[values.size() * 95 / 100],
              values.back());
}

class LoneEncoder {
 public:
  LoneEncoder(Source& source, double max_mbps, News& news)
      : source_(source),
        news_(news),
        encoder_(monotonic_now(), {.max_mbps = max_mbps}, source_, port_, recorder_) {}

  bool start() {
    for (int tries = 0; tries < 300 && encoder_.status(monotonic_now()).frames < 6; ++tries) run_for(100ms);
    if (source_.frames.empty()) return false;
    const Timing& key = source_.frames.front();
    std::printf("shared key: %zu kB in %.0f ms\n", key.bytes / 1000, encode_ms(key));
    return true;
  }

  void measure(bool with_join_keys) {
    source_.frames.clear();
    const std::clock_t cpu = std::clock();
    for (int period = 0; period < kKeyPeriods; ++period) {
      source_.wants_join_key = with_join_keys && std::ssize(source_.join_keys) == period;
      run_for(kKeyPeriod);
    }
    const std::vector<Timing>& frames = source_.frames;
    std::printf("%s join keys: %.1f frames/s on %.2f cores", with_join_keys ? "with" : "without",
                static_cast<double>(frames.size()) / kSeconds,
                static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC / kSeconds);
    // A starved input repeats its pictures, and those frames are cheap.
    const auto is_new = [](const Timing& frame) { return frame.bytes > kRepeatBytes; };
    std::printf("; %.1f with a change",
                static_cast<double>(std::ranges::count_if(frames, is_new)) / kSeconds);
    print_spread("ms", frames, encode_ms);
    print_spread("modelled ms", frames,
                 [](const Timing& frame) { return milliseconds(modelled_encode_time(frame.bytes)); });
    print_spread("ms from capture", frames,
                 [](const Timing& frame) { return milliseconds(frame.finished - frame.captured); });
    print_spread("join ms", source_.join_keys, encode_ms);
    print_spread("join kB", source_.join_keys, [](const Timing& key) { return key.bytes / 1e3; });
    std::puts("");
  }

 private:
  void run_for(Duration span) {
    const Instant end = monotonic_now() + span;
    for (Instant now = monotonic_now(); now < end; now = monotonic_now())
      news_.wait_until(std::min(end, encoder_.poll(now)));
  }

  TimedSource source_;
  News& news_;
  NoRelays port_;
  NullRecorder recorder_;
  Encoder encoder_;
};

}  // namespace
}  // namespace holdfast

int main(int count, char** arguments) {
  const auto fail = [](const std::string& why) {
    std::fprintf(stderr, "%s\n", why.c_str());
    return 2;
  };
  if (count != 3) return fail("usage: av1_live_bench INPUT MAX_MBPS");
  const double max_mbps = std::stod(arguments[2]);
  holdfast::News news;
  const auto source =
      holdfast::open_input({.url = arguments[1], .max_mbps = max_mbps, .wake = [&] { news.tell(); }});
  if (!source) return fail(source.error());
  holdfast::LoneEncoder encoder(**source, max_mbps, news);
  if (!encoder.start()) return fail("no pictures came");
  encoder.measure(false);
  encoder.measure(true);
}
