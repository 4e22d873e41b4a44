#include "media/input/graph_guard.h"

#include <algorithm>
#include <array>
#include <sstream>
#include <string_view>

#include "media/input/ffmpeg.h"

extern "C" {
#include <libavutil/avstring.h>
}

namespace holdfast::inline media {
namespace {

constexpr auto kListeners = std::to_array<std::string_view>({"zmq", "azmq"});
constexpr auto kOpeners = std::to_array<std::string_view>(
    {"movie", "amovie", "subtitles", "removelogo", "find_rect", "cover_rect"});
// These do not take their input for a file's name.
constexpr auto kNetworkFormats = std::to_array<std::string_view>({"rtsp", "rtp", "sap", "lavfi"});

std::string take_text(char* allocated) {
  std::string text = allocated == nullptr ? "" : allocated;
  av_free(allocated);
  return text;
}

bool is_file(const std::string& name) {
  const char* protocol = avio_find_protocol_name(name.c_str());
  return protocol != nullptr && std::string_view(protocol) == "file";
}

bool names_only_files(const std::string& value) {
  constexpr std::string_view kJoined = "concat:";
  if (!value.starts_with(kJoined)) return is_file(value);
  std::istringstream names(value.substr(kJoined.size()));
  for (std::string name; std::getline(names, name, '|');) {
    if (!is_file(name)) return false;
  }
  return true;
}

// FFmpeg takes a format's name in any case.
bool is_network_format(const std::string& name) {
  const AVInputFormat* format = av_find_input_format(name.c_str());
  return format != nullptr && std::ranges::count(kNetworkFormats, format->name) > 0;
}

// What a file names in its turn, FFmpeg keeps to files unless it is given other protocols.
bool keeps_to_files(const std::string& options) {
  for (const char* rest = options.c_str(); *rest != '\0'; rest += *rest == ':' ? 1 : 0) {
    char* allocated = nullptr;
    char* key = nullptr;
    if (av_opt_get_key_value(&rest, "=", ":", AV_OPT_FLAG_IMPLICIT_KEY, &key, &allocated) < 0) return false;
    const std::string name = take_text(key);
    const std::string value = take_text(allocated);
    if (name == "s" || name == "streams") continue;  // such as v:0, which is no URL
    if (!names_only_files(value) || is_network_format(value) ||
        value.find("protocol_whitelist") != std::string::npos) {
      return false;
    }
  }
  return true;
}

}  // namespace

// A graph is filters, NAME[@ID][=OPTIONS], among [LABELS], commas and semicolons.
std::optional<std::string> filter_beyond_files(const std::string& graph) {
  for (const char* rest = graph.c_str(); *rest != '\0'; rest += *rest == '\0' ? 0 : 1) {
    const bool is_label = *rest == '[';
    const std::string word = take_text(av_get_token(&rest, is_label ? "]" : "=,;["));
    if (is_label) continue;
    std::string options;
    if (*rest == '=') {
      ++rest;
      options = take_text(av_get_token(&rest, "[],;"));
    }
    std::string name = word.substr(0, word.find('@'));
    if (std::ranges::count(kListeners, name) > 0) return name;
    if (std::ranges::count(kOpeners, name) > 0 && !keeps_to_files(options)) return name;
    if (*rest == '[') --rest;  // the next turn reads the label
  }
  return std::nullopt;
}

}  // namespace holdfast::inline media
