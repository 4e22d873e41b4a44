#include "transport/srt/srt_url.h"

#include <algorithm>
#include <charconv>
#include <sstream>

namespace holdfast::inline transport {
namespace {

constexpr std::size_t kMinPassphrase = 10;
constexpr std::size_t kMaxPassphrase = 79;

std::map<std::string, std::string> options_of(std::string_view url) {
  std::map<std::string, std::string> options;
  const std::size_t query = url.find('?');
  if (query == std::string_view::npos) return options;
  std::istringstream pairs{std::string(url.substr(query + 1))};
  for (std::string pair; std::getline(pairs, pair, '&');) {
    std::ranges::replace(pair, '+', ' ');
    const std::size_t equals = pair.find('=');
    options.emplace(pair.substr(0, equals), equals == std::string::npos ? "" : pair.substr(equals + 1));
  }
  return options;
}

// The port is 0 if there is no good one.
HostPort place_of(std::string_view url) {
  url.remove_prefix(kSrtScheme.size());
  // Secrets follow some of these characters, even in a mistyped URL.
  url = url.substr(0, url.find_first_of("/?#&\r\n"));
  url.remove_prefix(url.rfind('@') + 1);
  const std::size_t bracket = url.starts_with('[') ? url.find(']') : std::string_view::npos;
  const bool is_ipv6 = bracket != std::string_view::npos;
  const std::size_t colon = url.find(':', is_ipv6 ? bracket : 0);
  HostPort place{std::string(is_ipv6 ? url.substr(1, bracket - 1) : url.substr(0, colon)), 0};
  if (colon != std::string_view::npos)
    std::from_chars(url.data() + colon + 1, url.data() + url.size(), place.port);
  return place;
}

}  // namespace

std::optional<std::string> SrtUrl::option(const char* name) const {
  const auto found = options.find(name);
  return found == options.end() ? std::nullopt : std::optional(found->second);
}

tl::expected<SrtUrl, std::string> parse_srt_url(std::string_view text, const std::string& passphrase) {
  SrtUrl url{.place = place_of(text), .options = options_of(text)};
  std::string& host = url.place.host;
  url.label = std::string(kSrtScheme) + host;
  if (url.place.port == 0) return tl::unexpected(url.label + ": the port must be 1 to 65535");
  url.label += ":" + std::to_string(url.place.port);

  const auto address = resolve_address(url.place);
  const auto mode = url.option("mode");
  url.listens = mode ? *mode == "listener" : host.empty() || (address && is_wildcard(*address));
  if (url.listens && host.empty()) host = "0.0.0.0";

  const std::size_t length = url.options.emplace("passphrase", passphrase).first->second.size();
  if (length == 0 && url.listens && !is_loopback_host(host)) {
    return tl::unexpected(url.label + ": anyone could present here; set a passphrase");
  }
  if (length != 0 && (length < kMinPassphrase || length > kMaxPassphrase)) {
    return tl::unexpected(url.label + ": an SRT passphrase has 10 to 79 characters");
  }
  return url;
}

}  // namespace holdfast::inline transport
