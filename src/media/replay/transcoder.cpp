#include "media/replay/transcoder.h"

#include "media/av1/fit_picture.h"

namespace holdfast::inline media {
namespace {

// The coder of sound holds back up to two of its packets.
constexpr ReplayTime kSoundDelay{43};

}  // namespace

void Transcoder::go_on_from(const PictureChains& chains) {
  chains.restore(decoder_.take_over());
  if (const auto shown = chains.picture()) show(fit_picture(shown->first, shown->second)->view(), cut_at_);
}

void Transcoder::add(const PlayedEntry& entry) {
  if (entry.kind == EntryKind::kCaption) return;
  const auto at = std::chrono::floor<ReplayTime>(entry.at);
  newest_ = std::max(newest_, at);
  if (former_ && at >= former_->until + kSoundDelay) add_sound_to_former();
  cut_at_border(at);
  while (video_ && cut_at_ + settings_.clip_length <= at) cut(cut_at_ + settings_.clip_length);
  if (entry.is_cut || entry.is_behind) {
    if (entry.frame) decoder_.pass(*entry.frame);
  } else if (entry.kind == EntryKind::kSound) {
    sound_.add(entry.opus, at);
  } else if (is_dispensable(*entry.frame)) {
    return;
  } else if (const std::optional<PictureView> picture = decoder_.show(*entry.frame)) {
    const PictureSize size = settings_.size.value_or(decoder_.stream_size());
    show(size == picture->size ? *picture : fit_picture(Picture(*picture), size)->view(), at);
  }
}

void Transcoder::finish() {
  if (!video_) throw NoRealPictures();
  const ReplayTime end = newest_ + std::chrono::floor<ReplayTime>(kAudioPacketTime);
  cut_at_border(end);
  cut(end, true);
}

void Transcoder::cut_at_border(ReplayTime passed) {
  if (video_ && cut_at_ < settings_.border && settings_.border < passed) cut(settings_.border);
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
  if (video_ && at > cut_at_) {
    add_sound_to_former();
    former_video_ = std::move(video_);
    former_ = Clip{.from = std::exchange(cut_at_, at), .until = at};
    former_->tracks.push_back({former_video_->context(), former_video_->cut(at)});
  }
  video_ = std::make_unique<H264Track>(picture, cut_at_, settings_.threads);
}

// A player places a new size by its first sound, and would leave a hole if that were early.
void Transcoder::add_sound_to_former() {
  if (!former_) return;
  former_->tracks.push_back({sound_.context(), sound_.cut(former_->until + kSoundDelay, /*is_last=*/false)});
  take_(*std::exchange(former_, std::nullopt));
  former_video_.reset();
}

void Transcoder::cut(ReplayTime at, bool is_last) {
  add_sound_to_former();
  Clip clip{.from = std::exchange(cut_at_, at), .until = at};
  clip.tracks.push_back({video_->context(), video_->cut(at)});
  clip.tracks.push_back({sound_.context(), sound_.cut(at, is_last)});
  take_(std::move(clip));
}

}  // namespace holdfast::inline media
