#include "media/input/graph_guard.h"

#include <algorithm>
#include <array>
#include <sstream>
#include <string_view>

#include "media/input/ffmpeg.h"
#include "media/input/ffmpeg_text.h"

namespace holdfast::inline media {
namespace {

constexpr auto kListeners = std::to_array<std::string_view>({"zmq", "azmq"});
constexpr auto kOpeners = std::to_array<std::string_view>(
    {"movie", "amovie", "subtitles", "removelogo", "find_rect", "cover_rect"});
// These do not take their input for a file's name.
constexpr auto kNetworkFormats = std::to_array<std::string_view>({"rtsp", "rtp", "sap", "lavfi"});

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
bool keeps_to_files(const GraphFilter::Option& option) {
  if (option.name == "s" || option.name == "streams") return true;  // such as v:0, which is no URL
  return names_only_files(option.value) && !is_network_format(option.value) &&
         option.value.find("protocol_whitelist") == std::string::npos;
}

}  // namespace

std::optional<std::string> filter_beyond_files(const std::string& graph) {
  for (const auto& [name, options] : filters_of(graph)) {
    if (std::ranges::count(kListeners, name) > 0) return name;
    if (std::ranges::count(kOpeners, name) > 0 && !(options && std::ranges::all_of(*options, keeps_to_files)))
      return name;
  }
  return std::nullopt;
}

}  // namespace holdfast::inline media
