#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <utility>
#include <vector>

#include "transport/srt/srt_url.h"

namespace holdfast::inline media {

inline constexpr const char* kStandardInput = "/dev/stdin";

enum class InputKind : std::uint8_t {
  kRecording,  // can be read faster than real time, and ends
  kNetwork,    // comes in real time but unevenly, and may come back after it drops
  kDevice,     // comes as it is captured
};

// What to ask FFmpeg for.
struct InputPlace {
  InputKind kind{};
  std::string url;
  std::string device;              // FFmpeg's name for it, or empty
  std::string protocols = "none";  // those that FFmpeg may use, with commas between
  std::string formats;             // likewise, or empty for any
  std::vector<std::pair<std::string, std::string>> options;
  bool is_file = false;           // one that exists
  bool is_pipe = false;           // `url` is its path
  bool listens = false;           // it waits for a sender
  bool tells_of_leaving = false;  // so a sender that is silent is still there
  bool takes_any_sender = false;  // a UDP port, which stays open from one to the next
  bool is_said_to_end = false;    // it was given as recorded:URL
  std::optional<SrtUrl> srt_listener;
  std::optional<SrtUrl> srt_callee;
  std::string label;  // names it with no password, passphrase or stream key

  // From the URL, or else from `options`.
  [[nodiscard]] std::optional<std::string> option(const char* name) const;
};

// `text` is a path, a URL, live:URL, recorded:URL, or DEVICE:NAME[?OPTION=VALUE&...]. Only SRT uses
// `passphrase`, which may be empty.
tl::expected<InputPlace, std::string> parse_input(const std::string& text, const std::string& passphrase);

}  // namespace holdfast::inline media
