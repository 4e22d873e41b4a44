#include "media/input/input_place.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <optional>
#include <sstream>
#include <string_view>

#include "media/input/ffmpeg.h"
#include "media/input/graph_guard.h"

namespace holdfast::inline media {
namespace {

enum class Listens : std::uint8_t { kNo, kAlways, kIfAsked, kAfterAtSign };

// A kind of URL that is let through. Any other might listen to strangers, or trust a forged server.
struct Scheme {
  std::string_view name;
  const char* protocols;  // all that FFmpeg may use for it, whatever a playlist or a redirect says
  InputKind kind;
  Listens listens = Listens::kNo;
};

constexpr const char* kWebProtocols = "http,https,httpproxy,tls,tcp,crypto,data";
constexpr auto kSchemes = std::to_array<Scheme>({
    {"http", kWebProtocols, InputKind::kRecording},
    {"https", kWebProtocols, InputKind::kRecording},
    {"ftp", "ftp,tcp", InputKind::kRecording},
    {"mmsh", "mmsh,http,tcp", InputKind::kRecording},
    {"mmst", "mmst,tcp", InputKind::kRecording},
    {"rtsp", "rtp,udp,tcp", InputKind::kNetwork},
    {"rtmp", "rtmp,tcp", InputKind::kNetwork, Listens::kIfAsked},
    {"rtmps", "rtmps,httpproxy,tls,tcp", InputKind::kNetwork},
    {"rtmpt", "rtmpt,ffrtmphttp,http,tcp", InputKind::kNetwork},
    {"tcp", "tcp", InputKind::kNetwork, Listens::kIfAsked},
    {"tls", "httpproxy,tls,tcp", InputKind::kNetwork, Listens::kIfAsked},
    {"unix", "unix", InputKind::kNetwork},
    {"udp", "udp", InputKind::kNetwork, Listens::kAlways},
    {"rtp", "rtp,udp", InputKind::kNetwork, Listens::kAlways},
    {"rist", "rist", InputKind::kNetwork, Listens::kAfterAtSign},
});
// These reach only this host's files.
constexpr auto kLocalSchemes =
    std::to_array<std::string_view>({"file", "concat", "concatf", "subfile", "data", "bluray", "pipe"});
// They look secure, but anyone on the path could take the password, or present.
constexpr auto kUnverifiedSchemes = std::to_array<std::string_view>({"rtsps", "rtmpts", "sftp"});

// FFmpeg opens all parts of these through Demuxer, which has certificates verified. It does not for DASH.
constexpr const char* kVerifiedFormats =
    "mov,matroska,mpegts,mpeg,hls,flv,live_flv,avi,asf,ogg,nut,mxf,rm,wtv,dv,"
    "ivf,obu,av1,h264,hevc,m4v,mpegvideo,mjpeg,mpjpeg,yuv4mpegpipe,"
    "wav,w64,aiff,caf,au,mp3,aac,loas,flac,ac3,eac3,dts,amr,webvtt,"
    "image2,gif,apng,gif_pipe,png_pipe,jpeg_pipe,webp_pipe,bmp_pipe,tiff_pipe,svg_pipe,j2k_pipe,jpegxl_pipe,"
    "ppm_pipe,pgm_pipe,pbm_pipe,pam_pipe,qoi_pipe";

bool is_among(const auto& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

// Secrets follow these characters, even in a mistyped URL.
std::string without_options(const std::string& text) {
  return text.substr(0, text.find_first_of("?&\r\n"));
}

// It may be a URL that lacks a slash or its scheme, with a password before the host or a key after it.
std::string label_of_mistyped(const std::string& text) {
  std::string label = without_options(text);
  if (text.find('@', label.size()) != std::string::npos) return label.substr(0, label.find(':'));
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

// A filter graph is a device to FFmpeg, but nothing paces it, and a question mark may be part of it.
tl::expected<InputPlace, std::string> graph_place(const std::string& graph) {
  if (const auto filter = filter_beyond_files(graph)) {
    return tl::unexpected("lavfi: to keep strangers out, " + *filter +
                          " may not use a network; give its URL as the input, or pipe it in");
  }
  return InputPlace{.kind = InputKind::kRecording, .url = graph, .device = "lavfi", .label = "lavfi"};
}

InputPlace device_place(const std::string& device, const std::string& rest) {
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
  // In a rendezvous FFmpeg takes a port at the URL's address, as a listener does.
  const bool calls = url->option("mode").value_or("caller") == "caller";
  if (!calls && url->option("passphrase")->empty() && !is_loopback_host(url->place.host)) {
    return tl::unexpected(url->label + ": anyone could present here; set a passphrase");
  }
  // With dropping off, libsrt 1.5.1 can hang at a lost packet. Of two values, FFmpeg takes the first.
  std::string dropping = text;
  if (url->option("tlpktdrop")) dropping.insert(text.find('?') + 1, "tlpktdrop=1&");
  InputPlace place{.kind = InputKind::kNetwork,
                   .url = dropping,
                   .protocols = "srt",
                   .listens = url->listens,
                   .tells_of_leaving = true,
                   .label = url->label};
  if (url->listens) place.srt_listener = *url;
  // A transfer of a file has no latency, and is left to FFmpeg.
  if (calls && !url->listens && url->option("transtype") != "file") place.srt_callee = *url;
  if (!passphrase.empty()) place.options.emplace_back("passphrase", passphrase);
  return place;
}

bool listens(const Scheme& scheme, const std::string& url) {
  if (scheme.listens == Listens::kIfAsked) return option_of(url, "listen").value_or("0") != "0";
  if (scheme.listens == Listens::kAfterAtSign) return without_options(url).find('@') != std::string::npos;
  return scheme.listens == Listens::kAlways;
}

tl::expected<InputPlace, std::string> url_place(const std::string& name, const std::string& url) {
  std::array<char, 256> host{};
  int port = -1;
  av_url_split(nullptr, 0, nullptr, 0, host.data(), host.size(), &port, nullptr, 0, url.c_str());
  std::string label = name + "://" + without_options(host.data());
  // What looks like a port may be the start of a password that has a slash or a question mark in it.
  const bool has_late_at = url.find('@', url.find_first_of("/?#", name.size() + 3)) != std::string::npos;
  if (port >= 0 && !has_late_at) label.append(":").append(std::to_string(port));

  if (is_among(kUnverifiedSchemes, name))
    return tl::unexpected(label + ": its certificate cannot be verified");
  const auto* scheme = std::ranges::find(kSchemes, name, &Scheme::name);
  if (scheme == kSchemes.end()) {
    return tl::unexpected(name + ": Protocol not found among those that keep strangers out; pipe it in");
  }
  InputPlace place{.kind = scheme->kind,
                   .url = url,
                   .protocols = scheme->protocols,
                   .listens = listens(*scheme, url),
                   .takes_any_sender = scheme->listens == Listens::kAlways,
                   .label = label};
  const std::string local = option_of(url, "localaddr").value_or(host.data());
  const bool is_on_loopback = is_loopback_host(host.data());
  // librist takes a list of peers, and an at sign makes any of them a listener.
  const bool lists_a_listener = name == "rist" && url.find('@', url.find(',')) != std::string::npos;
  if (lists_a_listener || (place.listens && !(is_on_loopback && is_loopback_host(local)))) {
    return tl::unexpected(label + ": anyone could present here; listen on loopback, or use SRT");
  }
  place.tells_of_leaving = name == "unix";
  // Left alone, FFmpeg listens for UDP on every interface whatever the host.
  if (place.takes_any_sender) place.options.emplace_back("localaddr", local);
  // And it takes RTSP's media on UDP ports, from anyone.
  if (name == "rtsp") place.options.emplace_back("rtsp_flags", "prefer_tcp+filter_src");
  // Until its sockets are ready for the first report.
  if (name == "rtsp") place.options.emplace_back("initial_pause", "1");
  // Unlike TCP, it does not look for this in the URL.
  if (name == "rtmp" && place.listens) place.options.emplace_back("listen", "1");
  if (name == "https") place.formats = kVerifiedFormats;
  return place;
}

// FFmpeg takes a URL with one slash or none after its scheme.
std::string with_two_slashes(const std::string& text, std::size_t colon) {
  if (text.starts_with("unix:")) return text;  // its slashes are a path's
  std::string_view rest = std::string_view(text).substr(colon + 1);
  rest.remove_prefix(rest.starts_with("//") ? 2 : static_cast<std::size_t>(rest.starts_with('/')));
  return text.substr(0, colon).append("://").append(rest);
}

// Whether FFmpeg, or whoever wrote it, would take the text for an address in a network.
bool is_network_url(const std::string& text, std::size_t colon) {
  const std::string name = text.substr(0, colon);
  if (const char* protocol = avio_find_protocol_name(text.c_str())) return !is_among(kLocalSchemes, protocol);
  return name == "rtsp" || name == "rtsps" || text.compare(colon, 3, "://") == 0;
}

// Only the operator knows whether an answer with no length is live.
tl::expected<InputPlace, std::string> declared_place(const std::string& word, const std::string& url) {
  if (!url.starts_with("http://") && !url.starts_with("https://"))
    return tl::unexpected(word + ": goes only before an http:// or https:// URL");
  return url_place(url.substr(0, url.find(':')), url).map([&](InputPlace place) {
    place.is_said_to_end = word == "recorded";
    if (!place.is_said_to_end) place.kind = InputKind::kNetwork;
    return place;
  });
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
    return InputPlace{.kind = InputKind::kRecording,
                      .url = path,
                      .is_pipe = true,
                      .listens = true,
                      .tells_of_leaving = true,
                      .label = text};
  }
  const bool exists = std::filesystem::exists(text, ignored);
  const std::size_t colon = text.find(':');
  if (!exists && colon != std::string::npos) {
    const std::string prefix = text.substr(0, colon);
    if (prefix == "lavfi") return graph_place(text.substr(colon + 1));
    if (prefix == "live" || prefix == "recorded") return declared_place(prefix, text.substr(colon + 1));
    if (is_device(prefix)) return device_place(prefix, text.substr(colon + 1));
    if (is_network_url(text, colon)) {
      const std::string url = with_two_slashes(text, colon);
      return url.starts_with(kSrtScheme) ? srt_place(url, passphrase) : url_place(prefix, url);
    }
  }
  // The prefix keeps a colon in a file's name from being read as a protocol.
  const char* protocol = exists ? nullptr : avio_find_protocol_name(text.c_str());
  return InputPlace{
      .kind = InputKind::kRecording,
      .url = protocol == nullptr ? "file:" + text : text,
      .protocols = std::string(protocol == nullptr ? "file" : protocol) + ",file,subfile,crypto,data",
      .is_file = exists,
      .label = exists ? text.substr(0, text.find_first_of("\r\n")) : label_of_mistyped(text)};
}

}  // namespace holdfast::inline media
