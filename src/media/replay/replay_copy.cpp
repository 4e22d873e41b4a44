#include "media/replay/replay_copy.h"

#include <fmt/format.h>

#include "media/replay/publish.h"

namespace holdfast::inline media {
namespace {

namespace fs = std::filesystem;
using std::chrono::floor;

// A film that fills the screen takes more than one core.
constexpr int kThreads = 2;
// Its first look finds the slide that was there before.
constexpr ReplayTime kFirstLook = 1s;

}  // namespace

ReplayCopy::ReplayCopy(fs::path folder, fs::path former)
    : folder_(std::move(folder)), former_folder_(std::move(former)) {
  fs::create_directories(folder_);
  if (!fs::is_empty(folder_)) throw std::runtime_error(folder_.string() + " is not empty");
  if (former_folder_.empty()) return;
  former_clock_ = CopyClock::read(former_folder_);
  std::ifstream sources(former_folder_ / kSourcesFile);
  CopyPlaylist playlist = CopyPlaylist::read(former_folder_);
  // The last has its sound padded.
  if (playlist.has_ended && !playlist.segments.empty()) playlist.segments.pop_back();
  for (const Segment& segment : playlist.segments) {
    Former each{segment};
    if (sources >> each.source.digest >> each.source.others >> each.checksum) former_.push_back(each);
  }
}

void ReplayCopy::add(PlayedEntry entry) {
  entry.at = clock_.follow(entry, former_clock_);
  const auto at = floor<ReplayTime>(entry.at);
  if (entry.kind == EntryKind::kCaption) {
    captions_.emplace(at, entry.caption);
    has_new_cues_ = true;
    return;
  }
  const bool is_on_spine = entry.frame && entry.frame->header().on_spine();
  unlisted_.emplace_back(at, entry.is_cut  ? Source{1}
                             : is_on_spine ? Source{entry.frame->picture_checksum()}
                                           : Source{0, 1});
  while (!transcoder_ && (former_.empty() || at >= former_.front().segment.until)) {
    if (!take_over_next()) begin_coding();
  }
  if (transcoder_) return code(entry);
  chains_.add(entry);
  held_.push_back(std::move(entry));
}

ReplayCopy::Source ReplayCopy::source_until(ReplayTime until) const {
  Source sum;
  for (const auto& [at, source] : unlisted_) {
    if (at < until) sum = {sum.digest + source.digest, sum.others + source.others};
  }
  return sum;
}

bool ReplayCopy::take_over_next() {
  if (former_.empty()) return false;
  const auto [segment, source, checksum] = former_.front();
  const Source own = source_until(segment.until);
  if (own.digest != source.digest || own.others >= source.others + kTrifle ||
      checksum_of(former_folder_, {segment.header, segment.name}) != checksum)
    return false;
  for (const std::string& name : {segment.header, segment.name}) {
    if (!fs::exists(folder_ / name)) share_file(former_folder_ / name, folder_ / name);
  }
  list(segment, source, checksum);
  former_.pop_front();
  before_last_ = std::exchange(after_last_, chains_);
  while (!held_.empty() && held_.front().at < segment.from) held_.pop_front();
  return true;
}

void ReplayCopy::begin_coding() {
  const ReplayTime from = playlist_.segments.empty() ? ReplayTime{} : playlist_.segments.back().from;
  if (from > 0s) {
    slides_from_ = from + kFirstLook;
    for (const Cue& slide : read_webvtt(content_of(former_folder_ / kSlidesFile))) {
      if (slide.from >= slides_from_ || !fs::exists(former_folder_ / slide.text)) continue;
      const auto added = slides_.emplace(slide.from, fmt::format("slide-{}.jpg", slides_.size()));
      share_file(former_folder_ / slide.text, folder_ / added->second);
    }
    publish_lists();
  }
  transcoder_.emplace(Transcoder::Settings{.clip_length = CopyPlaylist::kSegmentLength,
                                           .threads = kThreads,
                                           .from = from,
                                           .border = playlist_.length()},
                      [this](const Clip& clip) { add_clip(clip); });
  transcoder_->go_on_from(before_last_);
  before_last_ = after_last_ = chains_ = {};
  for (const PlayedEntry& entry : std::exchange(held_, {})) code(entry);
}

void ReplayCopy::code(const PlayedEntry& entry) {
  transcoder_->add(entry);
  if (entry.is_cut) return slide_finder_.note_cut();
  const Picture* picture = transcoder_->picture();
  const auto slide =
      picture != nullptr ? slide_finder_.look(*picture, floor<ReplayTime>(entry.at)) : std::nullopt;
  if (!slide || slide->at < slides_from_) return;
  const auto added = slides_.emplace(slide->at, fmt::format("slide-{}.jpg", slides_.size()));
  publish_file(folder_ / added->second, slide->jpeg);
  has_new_cues_ = true;
}

void ReplayCopy::finish() {
  if (!transcoder_) begin_coding();
  transcoder_->finish();
  playlist_.has_ended = true;
  publish_lists();
}

void ReplayCopy::add_clip(const Clip& clip) {
  const PictureSize size{clip.tracks[0].coder.width, clip.tracks[0].coder.height};
  const bool is_resized = std::exchange(size_, size) != size;
  if (clip.until <= playlist_.length()) return;
  const std::size_t number = playlist_.segments.size();
  const Segment segment{fmt::format("{}.m4s", number),
                        is_resized ? fmt::format("init-{}.mp4", number) : playlist_.segments.back().header,
                        playlist_.length(), clip.until};
  // A header that it has taken over is the same, and is another copy's file too.
  if (is_resized || !writer_) {
    writer_.emplace(is_resized ? folder_ / segment.header : "/dev/null", clip,
                    "frag_custom+frag_discont+empty_moov+default_base_moof");
  }
  writer_->write_fragment(clip, folder_ / segment.name);
  list(segment, source_until(segment.until),
       checksum_of(folder_, {segment.header, segment.name}).value_or(0));
  publish_lists();
}

void ReplayCopy::list(const Segment& segment, const Source& source, std::uint64_t checksum) {
  playlist_.segments.push_back(segment);
  sources_ += fmt::format("{} {} {}\n", source.digest, source.others, checksum);
  std::erase_if(unlisted_, [&](const auto& each) { return each.first < segment.until; });
}

void ReplayCopy::publish_lists() {
  if (std::exchange(has_new_cues_, false)) {
    publish_file(folder_ / kCaptionsFile, write_webvtt(captions_));
    publish_file(folder_ / kSlidesFile, write_webvtt(slides_));
  }
  clock_.store(folder_);
  publish_file(folder_ / kSourcesFile, sources_);
  playlist_.store(folder_);
}

}  // namespace holdfast::inline media
