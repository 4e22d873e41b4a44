#include "media/replay/copy_folder.h"

#define XXH_INLINE_ALL
#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <cmath>
#include <sstream>

#include "media/replay/cues.h"
#include "media/replay/publish.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline media {
namespace {

namespace fs = std::filesystem;

constexpr const char* kChecksumFile = "checksum";
constexpr std::string_view kHeader = "#EXT-X-MAP:URI=\"";
constexpr std::string_view kLength = "#EXTINF:";
constexpr std::string_view kGap = "#EXT-X-GAP";
constexpr std::string_view kEnd = "#EXT-X-ENDLIST";
// A segment begins with the last sound of the one before.
constexpr Duration kSoundCarried = 100ms;
// A thumbnail is of a look after its cue's beginning.
constexpr Duration kThumbnailLater = 2s;

// A damaged list must not lead out of its folder.
std::string name_in(std::string text) {
  std::ranges::replace(text, '/', '_');
  return text;
}

std::vector<std::string> media_of(const CopyPlaylist& playlist) {
  std::vector<std::string> names;
  std::string header;
  for (const Segment& segment : playlist.segments) {
    if (std::exchange(header, segment.header) != header) names.push_back(header);
    if (!segment.is_gap) names.push_back(segment.name);
  }
  return names;
}

std::optional<std::uint64_t> checksum_of_finished(const fs::path& copy) {
  const CopyPlaylist playlist = CopyPlaylist::read(copy);
  std::vector<std::string> names = media_of(playlist);
  names.insert(names.begin(), {CopyPlaylist::kFile, kCaptionsFile, kSlidesFile});
  return playlist.has_ended ? checksum_of(copy, names) : std::nullopt;
}

Descriptor open_to_read(const fs::path& path) {
  return Descriptor(check_system(::open(path.c_str(), O_RDONLY | O_CLOEXEC), path));
}

void sync(const fs::path& path) {
  check_system(::fsync(open_to_read(path).get()), path);
}

}  // namespace

CopyPlaylist CopyPlaylist::read(const fs::path& copy) {
  return parse(content_of(copy / kFile));
}

void CopyPlaylist::store(const fs::path& copy) const {
  publish_file(copy / kFile, text());
}

CopyPlaylist CopyPlaylist::parse(const std::string& text) {
  CopyPlaylist playlist;
  std::istringstream lines(text);
  Segment next;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kHeader))
      next.header = name_in(line.substr(kHeader.size(), line.size() - kHeader.size() - 1));
    if (line.starts_with(kLength)) {
      const double seconds = std::strtod(&line[kLength.size()], nullptr);
      if (seconds > 0) next.until = next.from + ReplayTime(std::lround(std::min(seconds, 1e6) * 1000));
    }
    next.is_gap = next.is_gap || line == kGap;
    playlist.has_ended = playlist.has_ended || line == kEnd;
    if (line.starts_with('#')) continue;
    next.name = name_in(line);
    playlist.segments.push_back(next);
    next = {.header = next.header, .from = next.until, .until = next.until};
  }
  return playlist;
}

// FFmpeg's own writer of HLS has one header for a whole playlist, so the picture could not change its size.
std::string CopyPlaylist::text() const {
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:{}\n#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-INDEPENDENT-"
      "SEGMENTS\n",
      kSegmentLength.count());
  std::string_view header;
  for (const Segment& segment : segments) {
    if (segment.header != header) {
      text +=
          fmt::format("{}{}{}\"\n", header.empty() ? "" : "#EXT-X-DISCONTINUITY\n", kHeader, segment.header);
    }
    header = segment.header;
    if (segment.is_gap) text += fmt::format("{}\n", kGap);
    text += fmt::format("{}{:.3f},\n{}\n", kLength, to_seconds(segment.until - segment.from), segment.name);
  }
  if (has_ended) text += fmt::format("{}\n", kEnd);
  return text;
}

double seconds_of_copy(const fs::path& copy) {
  return to_seconds(CopyPlaylist::read(copy).length());
}

std::uint64_t bytes_of_copy(const fs::path& copy) {
  std::uint64_t bytes = 0;
  std::error_code gone;
  for (const fs::directory_entry& each : fs::directory_iterator(copy, gone)) {
    if (const std::uint64_t size = each.file_size(gone); !gone) bytes += size;
  }
  return bytes;
}

std::optional<std::uint64_t> checksum_of(const fs::path& copy, const std::vector<std::string>& names) {
  std::uint64_t checksum = 0;
  for (const std::string& name : names) {
    const std::string bytes = content_of(copy / name);
    if (bytes.empty()) return std::nullopt;
    checksum = XXH3_64bits_withSeed(bytes.data(), bytes.size(), checksum);
  }
  return checksum;
}

void sync_copy(const fs::path& copy) {
  // With all writes begun, the first wait serves for most files.
  for (const fs::directory_entry& each : fs::directory_iterator(copy))
    ::sync_file_range(open_to_read(each.path()).get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  for (const fs::directory_entry& each : fs::directory_iterator(copy)) sync(each.path());
  sync(copy);
}

void seal_copy(const fs::path& copy) {
  if (const auto checksum = checksum_of_finished(copy))
    publish_file(copy / kChecksumFile, std::to_string(*checksum));
  sync_copy(copy);
}

bool is_copy_whole(const fs::path& copy) {
  const std::optional<std::uint64_t> checksum = checksum_of_finished(copy);
  std::string sealed;
  return checksum &&
         (!(std::ifstream(copy / kChecksumFile) >> sealed) || sealed == std::to_string(*checksum));
}

bool is_copy_absent(const fs::path& copy) {
  std::error_code unknown;
  return !fs::exists(copy / CopyPlaylist::kFile, unknown) && !unknown;
}

bool is_copy_mostly_there(const fs::path& copy) {
  // An MP4 file begins with a box's size and its type.
  const auto has = [&](const std::string& name) {
    const std::string start = content_of(copy / name, 0, 8);
    return start.ends_with("ftyp") || start.ends_with("styp") || start.ends_with("sidx") ||
           start.ends_with("moof");
  };
  const CopyPlaylist playlist = CopyPlaylist::read(copy);
  int surplus = 0;
  for (const Segment& segment : playlist.segments) {
    if (!segment.header.empty() && !has(segment.header)) return false;
    if (!segment.is_gap) surplus += has(segment.name) ? 1 : -1;
  }
  return playlist.has_ended && surplus > 0;
}

bool is_copy_outdated(const fs::path& copy) {
  return !fs::exists(copy / kChecksumFile) &&
         content_of(copy / CopyPlaylist::kFile).find("#EXT-X-DISCONTINUITY") != std::string::npos;
}

void cut_copy(const fs::path& copy, const Cuts& cuts) {
  const std::vector<PlayedSpan> spans = CopyClock::find(copy).spans_of(cuts);
  const auto touches = [&](Duration from, Duration until) {
    return std::ranges::any_of(
        spans, [&](const PlayedSpan& span) { return from < span.until && span.from < until; });
  };
  CopyPlaylist playlist = CopyPlaylist::read(copy);
  for (Segment& segment : playlist.segments)
    segment.is_gap = segment.is_gap || touches(segment.from - kSoundCarried, segment.until);
  std::vector<Cue> captions = read_webvtt(content_of(copy / kCaptionsFile));
  std::vector<Cue> slides = read_webvtt(content_of(copy / kSlidesFile));
  std::erase_if(captions, [&](const Cue& cue) {
    return touches(cue.from - kLatestCue - Cut::kCaptionLag, cue.from + 1ms);
  });
  std::erase_if(slides, [&](const Cue& cue) { return touches(cue.from, cue.from + kThumbnailLater); });
  const std::vector<std::string> media = media_of(playlist);
  std::set<std::string> kept(media.begin(), media.end());
  kept.insert({CopyClock::kFile, kSourcesFile});
  for (const Cue& slide : slides) kept.insert(slide.text);
  for (const fs::directory_entry& each : fs::directory_iterator(copy)) {
    if (!kept.contains(each.path().filename())) fs::remove_all(each.path());
  }
  publish_file(copy / kCaptionsFile, write_webvtt(captions));
  publish_file(copy / kSlidesFile, write_webvtt(slides));
  playlist.store(copy);
}

std::vector<PlayedSpan> skips_in_copy(const fs::path& copy, const Cuts& cuts) {
  if (cuts.empty()) return {};
  std::vector<PlayedSpan> spans = CopyClock::read(copy).spans_of(cuts);
  for (const Segment& segment : CopyPlaylist::read(copy).segments) {
    if (segment.is_gap) spans.push_back({segment.from, segment.until});
  }
  std::ranges::sort(spans, {}, &PlayedSpan::from);
  std::vector<PlayedSpan> skips;
  for (const PlayedSpan& span : spans) {
    if (skips.empty() || span.from > skips.back().until) skips.push_back(span);
    skips.back().until = std::max(skips.back().until, span.until);
  }
  return skips;
}

}  // namespace holdfast::inline media
