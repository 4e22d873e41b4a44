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
constexpr int kSamplePackets = 100;
constexpr Duration kSamplePatience = 5s;
// A list that names itself plays for ever.
constexpr int kDeepestList = 8;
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

// A list's size says nothing of what it lists, and two lectures may open alike. Zero if it cannot be read.
std::uint32_t mark_of_middle(const Demuxer& list) {
  const auto twin = list.open_again();
  if (!twin) return 0;
  AVFormatContext& input = (*twin)->context();
  if (av_seek_frame(&input, -1, std::max<std::int64_t>(input.start_time, 0) + (input.duration / 2),
                    AVSEEK_FLAG_BACKWARD) < 0) {
    return 0;
  }
  std::uint32_t mark = 0;
  for (int count = 0; count < kSamplePackets; ++count) {
    const auto packet = (*twin)->read(kSamplePatience);
    if (!packet) return 0;
    if (*packet == nullptr) break;
    mark = av_crc(av_crc_get_table(AV_CRC_32_IEEE), mark, (*packet)->data,
                  static_cast<std::size_t>((*packet)->size));
  }
  return mark | 1U;
}

class Mark {
 public:
  void add(std::string_view bytes) {
    crc_ = av_crc(av_crc_get_table(AV_CRC_32_IEEE), crc_, reinterpret_cast<const std::uint8_t*>(bytes.data()),
                  bytes.size());
  }

  // FFmpeg takes only names that are relative to the list.
  // NOLINTNEXTLINE(misc-no-recursion)
  void add_list(const std::string& url, const std::string& protocols, int depth = 0) {
    const std::optional<Sample> text =
        depth < kDeepestList ? sample(url, protocols, kMaxListBytes) : std::nullopt;
    is_void_ = !text;
    if (is_void_) return;
    const std::string path = url.find("://") == std::string::npos ? url : url.substr(0, url.find('?'));
    const std::string folder =
        path.substr(0, path.find_last_of(path.find('/') == std::string::npos ? ':' : '/') + 1);
    constexpr const char* kSpace = " \t\r";
    std::istringstream lines(text->start);
    for (std::string line; std::getline(lines, line);) {
      const char* rest = line.c_str();
      const std::string keyword = take_word(rest, kSpace);
      if (keyword == "file") {
        add_file(folder + take_word(rest, kSpace), protocols, depth + 1);
      } else if (!keyword.starts_with('#')) {
        add(keyword + take_word(rest, ""));
      }
    }
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  void add_file(const std::string& url, const std::string& protocols, int depth = 0) {
    const std::optional<Sample> file = is_void_ ? std::nullopt : sample(url, protocols, kSampleBytes);
    const std::string_view format = file ? format_of(url, file->start) : "";
    is_void_ = !file;
    if (is_void_) return;
    if (format == "concat") return add_list(url, protocols, depth);
    if (format == "hls" || format == "dash") return add_playlist(url, protocols);
    has_film_ = has_film_ || !(format.ends_with("_pipe") || format == "image2");
    add(file->start + file->rest);
  }

  [[nodiscard]] bool has_film() const { return has_film_; }
  [[nodiscard]] std::uint32_t value() const { return is_void_ ? 0 : crc_ | 1U; }

 private:
  void add_playlist(const std::string& url, const std::string& protocols) {
    const auto list = Demuxer::open({.kind = InputKind::kRecording, .url = url, .protocols = protocols}, {});
    const std::uint32_t mark = list ? mark_of_timed_list(**list) : 0;
    is_void_ = mark == 0;
    has_film_ = true;
    add(std::to_string(mark));
  }

  std::uint32_t crc_ = 0;
  bool is_void_ = false;
  bool has_film_ = false;
};

}  // namespace

std::uint32_t mark_of_timed_list(const Demuxer& list) {
  const std::int64_t length = list.context().duration;
  const std::uint32_t middle = Duration{length} >= 1s ? mark_of_middle(list) : 0;
  return middle == 0 ? 0 : (static_cast<std::uint32_t>(length) ^ middle) | 1U;
}

std::uint32_t mark_of_listed_files(const InputPlace& list) {
  Mark mark;
  mark.add_list(list.url, list.protocols);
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
