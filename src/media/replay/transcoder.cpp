#include "media/replay/transcoder.h"

#include "media/av1/fit_picture.h"

namespace holdfast::inline media {

void Transcoder::add(const PlayedEntry& entry) {
  if (entry.kind == EntryKind::kCaption) return;
  const auto at = std::chrono::floor<ReplayTime>(entry.at);
  newest_ = std::max(newest_, at);
  while (video_ && cut_at_ + settings_.clip_length <= at) cut(cut_at_ + settings_.clip_length);
  if (entry.kind == EntryKind::kSound) {
    sound_.add(entry.opus, at);
  } else if (is_dispensable(*entry.frame)) {
    return;
  } else if (const std::optional<PictureView> picture = decoder_.show(entry.frame->payload())) {
    const PictureSize size = settings_.size.value_or(picture->size);
    show(size == picture->size ? *picture : fit_picture(Picture(*picture), size)->view(), at);
  }
}

void Transcoder::finish() {
  if (!video_) throw NoRealPictures();
  cut(newest_ + std::chrono::floor<ReplayTime>(kAudioPacketTime), true);
}

// A frame costs both codecs about the same however little has changed. So a pointer or typing gets every
// second.
bool Transcoder::is_dispensable(const Frame& frame) const {
  constexpr std::size_t kLeastShrinking = 6000;
  return video_ && frame.header().is_leaf() &&
         kLeastShrinking * frame.payload().size() < picture()->bytes().size();
}

void Transcoder::show(const PictureView& picture, ReplayTime at) {
  if (video_ && video_->picture().size() == picture.size) {
    video_->show(picture, at);
    return;
  }
  if (video_ && at > cut_at_) cut(at);
  video_.emplace(picture, cut_at_, settings_.threads);
}

void Transcoder::cut(ReplayTime at, bool is_last) {
  Clip clip{.from = std::exchange(cut_at_, at), .until = at};
  clip.tracks.push_back({video_->context(), video_->cut(at)});
  clip.tracks.push_back({sound_.context(), sound_.cut(at, is_last)});
  take_(std::move(clip));
}

}  // namespace holdfast::inline media
