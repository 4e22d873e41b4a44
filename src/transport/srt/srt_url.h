#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "transport/net/addresses.h"

namespace holdfast::inline transport {

inline constexpr std::string_view kSrtScheme = "srt://";

struct SrtUrl {
  HostPort place;
  bool listens = false;
  std::map<std::string, std::string> options;
  std::string label;              // names it with no passphrase
  bool is_one_of_a_pair = false;  // of encoders

  [[nodiscard]] std::optional<std::string> option(const char* name) const;
};

// `text` starts with kSrtScheme. It is read as FFmpeg and OBS read it, and not by RFC 3986: a passphrase may
// hold any character but `&`, and nothing is percent-decoded. `passphrase` serves if the URL has none.
tl::expected<SrtUrl, std::string> parse_srt_url(std::string_view text, const std::string& passphrase);

}  // namespace holdfast::inline transport
