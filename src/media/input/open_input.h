#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "core/base/presenter_pause.h"
#include "core/base/terms.h"
#include "core/source/source.h"

namespace holdfast::inline media {

// The input that needs no file or device: a drawn desktop, with sound.
inline constexpr std::string_view kDemoInput = "demo";

struct InputOptions {
  std::string url;                    // a file, a URL, DEVICE:NAME (x11grab::0), or kDemoInput
  std::string audio_url;              // if set, sound comes from here instead
  std::string passphrase;             // for SRT, if the URL does not hold it
  std::filesystem::path save_stream;  // if set, an IVF file of every frame, with its id as its timestamp
  double max_mbps = kDefaultMaxMbps;
  Duration playout = kDefaultPlayout;
  Duration shown_for{};           // how long the drawn desktop has been running already
  bool is_one_of_a_pair = false;  // of encoders, which must play a live input at the same time
  bool may_go_off_the_record = false;
  bool shares_cores = false;                                             // with other lectures' encoders
  std::function<std::pair<Instant, Instant>(bool is_page)> shown_hours;  // as for StartGate
  std::shared_ptr<PresenterPause> presenter_pause;                       // if others know of it too
  unsigned threads = 0;  // for each codec of the process; with 0, one for each core, from 4 to 8
  // These three may be called on any thread, and never after the source is destroyed.
  std::function<void()> wake = [] {};  // a take_ call or state() has something new
  std::function<void(const std::string&)> notice = [](const std::string&) {};  // a log line, free of secrets
  std::function<void(const std::string&)> warn = [](const std::string&) {};    // the same, of a loss
  std::function<void(ByteView opus)> on_sound = [](ByteView) {};  // each packet, on the thread that takes it
};

// Opens an input as an AV1 and Opus source, whose instants are those of monotonic_now(). An input that
// listens is open as soon as it listens. The error is one line, free of secrets, that names the cause.
tl::expected<std::unique_ptr<Source>, std::string> open_input(const InputOptions& options);

}  // namespace holdfast::inline media
