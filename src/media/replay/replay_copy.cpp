#include "media/replay/replay_copy.h"

#include <fmt/format.h>

#include "media/replay/publish.h"

namespace holdfast::inline media {
namespace {

// With the archive's 2 s and a player's wait for the next playlist, any moment is offered within 10 s.
constexpr std::chrono::seconds kSegmentLength{3};
// A film that fills the screen takes more than one core.
constexpr int kThreads = 2;

}  // namespace

ReplayCopy::ReplayCopy(std::filesystem::path folder)
    : folder_(std::move(folder)),
      transcoder_({.clip_length = kSegmentLength, .threads = kThreads},
                  [this](const Clip& clip) { add_segment(clip); }),
      playlist_(
          fmt::format("#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:{}\n#EXT-X-PLAYLIST-TYPE:EVENT\n"
                      "#EXT-X-INDEPENDENT-SEGMENTS\n",
                      kSegmentLength.count())) {
  std::filesystem::create_directories(folder_);
  if (!std::filesystem::is_empty(folder_)) throw std::runtime_error(folder_.string() + " is not empty");
}

void ReplayCopy::add(const PlayedEntry& entry) {
  const auto at = std::chrono::floor<ReplayTime>(entry.at);
  transcoder_.add(entry);
  if (entry.kind == EntryKind::kCaption) {
    captions_.emplace(at, entry.caption);
    has_new_cues_ = true;
  } else if (const Picture* picture = transcoder_.picture()) {
    if (const std::optional<FoundSlide> slide = slide_finder_.look(*picture, at)) {
      const std::string name = fmt::format("slide-{}.jpg", slides_.size());
      publish_file(folder_ / name, slide->jpeg);
      slides_.emplace(slide->at, name);
      has_new_cues_ = true;
    }
  }
}

void ReplayCopy::finish() {
  transcoder_.finish();
  playlist_ += "#EXT-X-ENDLIST\n";
  publish_lists();
}

// FFmpeg's own writer of HLS has one header for a whole playlist, so the picture could not change its size.
void ReplayCopy::add_segment(const Clip& clip) {
  const PictureSize size{clip.tracks[0].coder.width, clip.tracks[0].coder.height};
  if (std::exchange(size_, size) != size) {
    if (writer_) playlist_ += "#EXT-X-DISCONTINUITY\n";
    const std::string header = fmt::format("init-{}.mp4", segments_);
    writer_.emplace(folder_ / header, clip, "frag_custom+frag_discont+empty_moov+default_base_moof");
    playlist_ += fmt::format("#EXT-X-MAP:URI=\"{}\"\n", header);
  }
  const std::string name = fmt::format("{}.m4s", segments_++);
  writer_->write_fragment(clip, folder_ / name);
  playlist_ += fmt::format("#EXTINF:{:.3f},\n{}\n", to_seconds(clip.until - clip.from), name);
  publish_lists();
}

void ReplayCopy::publish_lists() {
  if (std::exchange(has_new_cues_, false)) {
    publish_file(folder_ / "captions.vtt", write_webvtt(captions_));
    publish_file(folder_ / "slides.vtt", write_webvtt(slides_));
  }
  publish_file(folder_ / "index.m3u8", playlist_);
}

}  // namespace holdfast::inline media
