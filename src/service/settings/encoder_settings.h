#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "core/base/presenter_pause.h"
#include "core/base/terms.h"
#include "service/settings/server_settings.h"

namespace holdfast::inline service {

struct EncoderSettings {
  // Where it stands in `encoders`.
  [[nodiscard]] std::uint32_t index() const { return id.value_or(1) - 1; }

  [[nodiscard]] bool needs_most_voters() const { return key_consent == "voters"; }

  ServerSettings server;
  std::optional<std::uint32_t> id;                      // 1 or 2
  std::vector<std::string> encoders{"127.0.0.1:7400"};  // where others reach it, and the other one if any
  std::string listen = "127.0.0.1:7400";                // UDP, for relays
  std::string input;                              // what FFmpeg opens; without it the stream is synthetic
  std::string audio_input;                        // if set, sound comes from here instead
  std::string input_passphrase;                   // for SRT
  std::string save_stream;                        // an IVF file to write the AV1 stream to
  std::optional<std::int64_t> screen_started_us;  // on the wall clock; by default, when the encoder starts
  double max_mbps = kDefaultMaxMbps;
  double guaranteed_mbps = 0;  // of a dense lecture
  double least_mbps = 0;       // the operator's bound on that
  std::optional<std::uint32_t> playout_ms;
  std::uint32_t threads = 0;  // of each codec; with zero they follow from the cores
  double ends_after_s = 300;  // with no source; zero for never
  // It ends the lecture sooner if this encoder sees all of it. It is zero if the operator states
  // `ends_after_s`.
  double longest_break_s = 0;
  // On a campus, recording can be turned on and off with no word to the encoder.
  bool may_go_off_the_record = false;
  bool shares_cores = false;
  std::function<std::pair<Instant, Instant>(bool is_page)> shown_hours;  // on a campus; see StartGate
  std::shared_ptr<PresenterPause> presenter_pause;                       // on a campus
  std::uint32_t generation = 0;
  std::uint32_t input_mark = 0;  // as in EncoderConfig
  std::string replaces;          // HOST:PORT of the generation before
  // With "voters", keys stay apart even if an encoder is replaced while it is cut off. That is off since it
  // refuses joiners while most voters are down. Turn it on if anything but a person replaces encoders. See
  // journal/generations.md.
  std::string key_consent = "either";
  std::string site;
  std::vector<std::uint32_t> voters;  // sorted; among `relays`
  bool has_default_voters = false;
  std::vector<ListedRelay> relays;        // those that the fleet should have
  std::vector<std::string> witnesses;     // the fleet ports of a few of those, as HOST:PORT
  std::vector<std::string> witness_urls;  // the viewers' ports of a few whose fleet port is not fixed
};

}  // namespace holdfast::inline service
