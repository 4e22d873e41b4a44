#include "media/input/named_files.h"

#include <algorithm>
#include <filesystem>
#include <optional>
#include <sstream>
#include <string>
#include <string_view>

#include "media/input/ffmpeg.h"
#include "media/input/ffmpeg_text.h"

extern "C" {
#include <libavutil/crc.h>
}

namespace holdfast::inline media {
namespace {

constexpr int kSampleBytes = 32 << 10;
constexpr int kMaxListBytes = 1 << 20;
constexpr const char* kPatienceMicroseconds = "5000000";

struct Sample {
  std::string start;
  std::string rest;  // its size, and its middle if that can be sought
};

std::string read_bytes(AVIOContext& file, int most) {
  std::string bytes(static_cast<std::size_t>(most), '\0');
  const int got = avio_read(&file, reinterpret_cast<std::uint8_t*>(bytes.data()), most);
  bytes.resize(static_cast<std::size_t>(std::max(got, 0)));
  return bytes;
}

std::optional<Sample> sample(const std::string& url, const std::string& protocols, int start_bytes) {
  // What is read of a pipe would be lost to the lecture.
  std::error_code ignored;
  const std::string path = url.substr(url.starts_with("file:") ? url.find(':') + 1 : 0);
  if (std::filesystem::is_other(path, ignored)) return std::nullopt;
  AVDictionary* options = nullptr;
  av_dict_set(&options, "protocol_whitelist", protocols.c_str(), 0);
  av_dict_set(&options, "tls_verify", "1", 0);
  av_dict_set(&options, "rw_timeout", kPatienceMicroseconds, 0);
  AVIOContext* file = nullptr;
  const int opened = avio_open2(&file, url.c_str(), AVIO_FLAG_READ, nullptr, &options);
  av_dict_free(&options);
  if (opened < 0) return std::nullopt;
  const std::int64_t size = avio_size(file);
  Sample sample{.start = read_bytes(*file, start_bytes), .rest = std::to_string(size)};
  if (size > start_bytes && file->seekable != 0 && avio_seek(file, size / 2, SEEK_SET) >= 0)
    sample.rest += read_bytes(*file, kSampleBytes);
  avio_closep(&file);
  return size > 0 ? std::optional(sample) : std::nullopt;
}

std::string_view format_of(const std::string& name, std::string start) {
  const auto size = static_cast<int>(start.size());
  start.append(AVPROBE_PADDING_SIZE, '\0');
  const AVProbeData probe{
      .filename = name.c_str(), .buf = reinterpret_cast<std::uint8_t*>(start.data()), .buf_size = size};
  const AVInputFormat* format = av_probe_input_format(&probe, 1);
  return format == nullptr ? "" : format->name;
}

class Mark {
 public:
  void add(std::string_view bytes) {
    crc_ = av_crc(av_crc_get_table(AV_CRC_32_IEEE), crc_, reinterpret_cast<const std::uint8_t*>(bytes.data()),
                  bytes.size());
  }

  void add_file(const std::string& url, const std::string& protocols) {
    const std::optional<Sample> file = is_void_ ? std::nullopt : sample(url, protocols, kSampleBytes);
    const std::string_view format = file ? format_of(url, file->start) : "";
    is_void_ = !file || format == "concat" || format == "hls" || format == "dash";
    if (is_void_) return;
    has_film_ = has_film_ || !(format.ends_with("_pipe") || format == "image2");
    add(file->start + file->rest);
  }

  [[nodiscard]] bool has_film() const { return has_film_; }
  [[nodiscard]] std::uint32_t value() const { return is_void_ ? 0 : crc_ | 1U; }

 private:
  std::uint32_t crc_ = 0;
  bool is_void_ = false;
  bool has_film_ = false;
};

}  // namespace

// FFmpeg takes only names that are relative to the list.
std::uint32_t mark_of_listed_files(const InputPlace& list) {
  const std::optional<Sample> text = sample(list.url, list.protocols, kMaxListBytes);
  if (!text) return 0;
  const std::string path = list.is_file ? list.url : list.url.substr(0, list.url.find('?'));
  const std::string folder =
      path.substr(0, path.find_last_of(path.find('/') == std::string::npos ? ':' : '/') + 1);
  constexpr const char* kSpace = " \t\r";
  Mark mark;
  std::istringstream lines(text->start);
  for (std::string line; std::getline(lines, line);) {
    const char* rest = line.c_str();
    const std::string keyword = take_word(rest, kSpace);
    if (keyword == "file") {
      mark.add_file(folder + take_word(rest, kSpace), list.protocols);
    } else if (!keyword.starts_with('#')) {
      mark.add(keyword + take_word(rest, ""));
    }
  }
  return mark.value();
}

// A standby might never catch up with a graph that is endless or paces itself.
std::uint32_t mark_of_graphs_films(const InputPlace& graph) {
  Mark mark;
  for (const auto& [name, options] : filters_of(graph.url)) {
    if (!options || name == "loop" || name.ends_with("realtime")) return 0;
    mark.add(name);
    for (const GraphFilter::Option& option : *options) {
      const bool is_first = option.name.empty() && &option == &options->front();
      if (name == "movie" && option.name == "loop" && option.value == "0") return 0;
      if (name == "movie" && (is_first || option.name == "filename")) {
        mark.add_file(option.value, "file,concat");
      } else if (name != "amovie") {
        mark.add(option.name + option.value);
      }
    }
  }
  return mark.has_film() ? mark.value() : 0;
}

}  // namespace holdfast::inline media
