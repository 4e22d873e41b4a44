#include "media/input/open_input.h"

#include <list>
#include <optional>
#include <system_error>
#include <thread>
#include <vector>

#include "media/av1/av1_source.h"
#include "media/av1/codec_threads.h"
#include "media/av1/self_test.h"
#include "media/input/demo_feed.h"
#include "media/input/input_place.h"
#include "media/input/reader.h"
#include "media/saved_stream/stream_saver.h"
#include "transport/net/clock.h"
#include "transport/net/quoting.h"
#include "transport/srt/srt_latency.h"

namespace holdfast::inline media {
namespace {

using Outcome = tl::expected<void, std::string>;

// A caller must name its latency before SRT has measured the link.
InputPlace with_fitting_latency(InputPlace place, bool is_one_of_a_pair) {
  if (place.srt_listener) place.srt_listener->is_one_of_a_pair = is_one_of_a_pair;
  if (!place.srt_callee || sets_latency(*place.srt_callee)) return place;
  if (is_one_of_a_pair) {
    place.srt_callee->options.emplace("rcvlatency", std::to_string(kLatencyOfAPair / 1us));
  } else if (const std::optional<Duration> round_trip = measure_round_trip(*place.srt_callee)) {
    place.srt_callee->options.emplace("rcvlatency", std::to_string(fitting_latency(*round_trip) / 1us));
  }
  return place;
}

// An AV1 source that owns what feeds it.
class InputSource final : public Av1Source {
 public:
  explicit InputSource(const InputOptions& options)
      : Av1Source(options.max_mbps, options.wake, options.playout),
        notice_(options.notice),
        on_sound_(options.on_sound),
        shown_hours_(options.shown_hours),
        pause_(options.presenter_pause),
        shown_for_(options.shown_for),
        is_one_of_a_pair_(options.is_one_of_a_pair) {
    if (options.may_go_off_the_record) keep_the_past_out_of_keys();
    if (options.shares_cores) share_cores();
  }

  Outcome feed(const std::string& url, const std::string& passphrase, WantedTracks wanted) {
    if (url == kDemoInput) {
      const Instant start = monotonic_now() - shown_for_;
      if (wanted.pictures) demo_.emplace_back(feed_demo_pictures, start, std::ref(*this));
      if (wanted.sound) demo_.emplace_back(feed_demo_sound, start, std::ref(*this));
      return {};
    }
    return parse_input(url, passphrase)
        .map([&](const InputPlace& place) { return with_fitting_latency(place, is_one_of_a_pair_); })
        .and_then([&](const InputPlace& place) {
          return readers_.emplace_back(place, wanted, Outlet(*this, shown_hours_, pause_), notice_)
              .wait_until_open();
        })
        .map_error([&](std::string cause) {
          // What was meant for the passphrase looks like a file's name.
          if (const auto at = cause.find(url); at != std::string::npos && url.find(':') == std::string::npos)
            cause.replace(at, url.size(), name_unopened_file(url));
          return "cannot open the input: " + cause;
        });
  }

  Outcome save_to(const std::filesystem::path& path, const StreamSaver::Log& warn) {
    try {
      saver_.emplace(path, notice_, warn);
    } catch (const std::system_error& error) {
      return tl::unexpected(std::string("cannot save the stream to ") + error.what());
    }
    return {};
  }

  std::optional<AudioPacket> take_audio(Instant now) override {
    std::optional<AudioPacket> packet = Av1Source::take_audio(now);
    if (packet) on_sound_(packet->opus);
    return packet;
  }

  void keep(const Frame& frame) override {
    if (saver_) saver_->keep(frame);
  }

 private:
  std::function<void(const std::string&)> notice_;
  std::function<void(ByteView)> on_sound_;
  ShownHours shown_hours_;
  std::shared_ptr<PresenterPause> pause_;
  Duration shown_for_;
  bool is_one_of_a_pair_;
  std::optional<StreamSaver> saver_;
  std::list<Reader> readers_;
  std::vector<std::jthread> demo_;
};

}  // namespace

tl::expected<std::unique_ptr<Source>, std::string> open_input(const InputOptions& options) {
  std::error_code ignored;
  if (std::filesystem::equivalent(options.url, options.save_stream, ignored) ||
      std::filesystem::equivalent(options.audio_url, options.save_stream, ignored)) {
    return tl::unexpected<std::string>("cannot save the stream over its own input");
  }
  if (options.threads > 0) codec_threads() = options.threads;
  if (!encoder_and_decoder_agree()) {
    return tl::unexpected<std::string>(
        "libaom and dav1d disagree on a test picture, so one of them is faulty");
  }
  auto source = std::make_unique<InputSource>(options);
  const bool has_own_sound = options.audio_url.empty();
  Outcome ready = source->feed(options.url, options.passphrase, {.sound = has_own_sound});
  if (ready && !has_own_sound) ready = source->feed(options.audio_url, "", {.pictures = false});
  if (ready && !options.save_stream.empty()) ready = source->save_to(options.save_stream, options.warn);
  if (!ready) return tl::unexpected(ready.error());
  return source;
}

}  // namespace holdfast::inline media
