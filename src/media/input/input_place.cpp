#include "media/input/input_place.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <optional>
#include <sstream>
#include <string_view>

#include "media/input/ffmpeg.h"

namespace holdfast::inline media {
namespace {

constexpr std::array<std::string_view, 9> kLiveSchemes = {"udp",  "rtp",   "rist", "rtmp", "rtmps",
                                                          "rtsp", "rtsps", "tcp",  "unix"};

// Secrets follow these characters, even in a mistyped URL.
std::string without_options(const std::string& text) {
  return text.substr(0, text.find_first_of("?&\r\n"));
}

// It may be a URL that lacks a slash or its scheme, with a password before the host or a key after it.
std::string label_of_mistyped(const std::string& text) {
  std::string label = without_options(text);
  if (const std::size_t at = label.rfind('@'); at != std::string::npos && label.find(':') < at) {
    label.replace(0, at, "...");
  }
  const std::size_t host = label.find(":/");
  return host == std::string::npos || label.starts_with("file:") ? label
                                                                 : label.substr(0, label.find('/', host + 2));
}

std::optional<std::string> option_of(const std::string& url, const char* name) {
  const std::size_t query = url.find('?');
  std::array<char, 1024> value{};
  if (query == std::string::npos || av_find_info_tag(value.data(), value.size(), name, &url[query]) == 0) {
    return std::nullopt;
  }
  return value.data();
}

bool is_device(const std::string& name) {
  const AVInputFormat* format = av_find_input_format(name.c_str());
  return format != nullptr && format->priv_class != nullptr &&
         AV_IS_INPUT_DEVICE(format->priv_class->category);
}

InputPlace device_place(const std::string& device, const std::string& rest) {
  // A filter graph is a device to FFmpeg, but nothing paces it, and a question mark may be part of it.
  if (device == "lavfi")
    return {.kind = InputKind::kRecording, .url = rest, .device = device, .label = device};

  InputPlace place{.kind = InputKind::kDevice, .url = without_options(rest), .device = device};
  place.label = device + ":" + place.url;
  if (device == "x11grab") place.options.emplace_back("framerate", "30");
  if (device == "pulse") place.options.emplace_back("fragment_size", "3840");  // 20 ms, not up to 2 s
  std::istringstream query(rest.substr(std::min(rest.size(), place.url.size() + 1)));
  for (std::string option; std::getline(query, option, '&');) {
    const std::size_t equals = option.find('=');
    place.options.emplace_back(option.substr(0, equals), option.substr(equals + 1));
  }
  return place;
}

tl::expected<InputPlace, std::string> srt_place(const std::string& text, const std::string& passphrase) {
  const auto url = parse_srt_url(text, passphrase);
  if (!url) return tl::unexpected(url.error());
  InputPlace place{.kind = InputKind::kNetwork, .url = text, .listens = url->listens, .label = url->label};
  if (url->listens) place.srt_listener = *url;
  if (!passphrase.empty()) place.options.emplace_back("passphrase", passphrase);
  return place;
}

tl::expected<InputPlace, std::string> url_place(const std::string& scheme, const std::string& url) {
  std::array<char, 256> host{};
  int port = -1;
  av_url_split(nullptr, 0, nullptr, 0, host.data(), host.size(), &port, nullptr, 0, url.c_str());
  const bool live = std::ranges::find(kLiveSchemes, scheme) != kLiveSchemes.end();
  InputPlace place{.kind = live ? InputKind::kNetwork : InputKind::kRecording,
                   .url = url,
                   .listens = scheme == "udp" || scheme == "rtp" || url.starts_with("rist://@") ||
                              option_of(url, "listen").value_or("0") != "0",
                   .label = scheme + "://" + without_options(host.data())};
  if (port >= 0) place.label.append(":").append(std::to_string(port));
  // FFmpeg cannot be made to check these, so anyone on the path could take the password, or present.
  const bool is_secure_dash = scheme == "https" && without_options(url).ends_with(".mpd");
  if (scheme == "rtsps" || scheme == "rtmpts" || is_secure_dash) {
    return tl::unexpected(place.label + ": its certificate cannot be verified");
  }
  if (place.listens && !is_loopback_host(host.data())) {
    return tl::unexpected(place.label + ": anyone could present here; listen on loopback, or use SRT");
  }
  // Left alone, FFmpeg listens for UDP on every interface whatever the host.
  if (scheme == "udp" || scheme == "rtp") place.options.emplace_back("localaddr", host.data());
  // Unlike TCP, it does not look for this in the URL.
  if (scheme == "rtmp" && place.listens) place.options.emplace_back("listen", "1");
  return place;
}

}  // namespace

std::optional<std::string> InputPlace::option(const char* name) const {
  if (auto in_url = option_of(url, name)) return in_url;
  const auto set = std::ranges::find(options, name, [](const auto& entry) { return entry.first; });
  return set == options.end() ? std::nullopt : std::optional(set->second);
}

tl::expected<InputPlace, std::string> parse_input(const std::string& text, const std::string& passphrase) {
  if (text.empty()) return tl::unexpected<std::string>("the input is empty");
  avdevice_register_all();
  if (text.starts_with("/dev/video")) return device_place("v4l2", text);
  if (text.starts_with(':')) return device_place("x11grab", text);

  std::error_code ignored;
  const std::string path = text == "-" || text == "pipe:" || text == "pipe:0" ? kStandardInput : text;
  if (path != text || std::filesystem::is_fifo(path, ignored)) {
    return InputPlace{
        .kind = InputKind::kRecording, .url = path, .is_pipe = true, .listens = true, .label = text};
  }
  const bool exists = std::filesystem::exists(text, ignored);
  const std::size_t colon = text.find(':');
  if (!exists && colon != std::string::npos) {
    const std::string prefix = text.substr(0, colon);
    if (text.starts_with(kSrtScheme)) return srt_place(text, passphrase);
    if (is_device(prefix)) return device_place(prefix, text.substr(colon + 1));
    if (text.compare(colon, 3, "://") == 0 && prefix != "file") return url_place(prefix, text);
  }
  // The prefix keeps a colon in a file's name from being read as a protocol.
  const bool is_path = exists || avio_find_protocol_name(text.c_str()) == nullptr;
  return InputPlace{.kind = InputKind::kRecording,
                    .url = is_path ? "file:" + text : text,
                    .is_file = exists,
                    .label = exists ? text.substr(0, text.find_first_of("\r\n")) : label_of_mistyped(text)};
}

}  // namespace holdfast::inline media
