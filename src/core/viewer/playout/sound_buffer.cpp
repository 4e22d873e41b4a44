#include "core/viewer/playout/sound_buffer.h"

#include <utility>

namespace holdfast::inline core {
namespace {

// Sound that is this much after its picture still seems in step, and has more time to be resent.
constexpr Duration kBehindPicture = 50ms;
// The host needs a packet this long before it is heard.
constexpr Duration kNotice = 15ms;
// However live the picture is asked to be, sound gets this much room after its quickest packets.
constexpr Duration kLeastRoom = 60ms;
// For a missing packet. The track holds no more, so those behind it would be pushed out.
constexpr Duration kLongestWait = (wire::SoundHeld::kSpan - 2) * kAudioPacketTime;
// A smaller change of the picture's delay is followed by stretching, since a wait or a skip is heard as a
// hole.
constexpr Duration kLargestDrift = 200ms;
// Concealment has faded to silence by then.
constexpr int kMostConcealed = 6;
// The host gets no packet sooner, so that the sound can still follow a change of the time shift.
constexpr Duration kLongestNotice = 1s;
constexpr std::size_t kMostWaiting = 30s / kAudioPacketTime;

}  // namespace

void SoundBuffer::follow(Epoch epoch) {
  if (std::exchange(epoch_, epoch) == epoch) return;
  track_ = {};
  lateness_ = RecentMinimum(1s);
  next_ = {};
  concealments_left_ = 0;
  held_ = {};
  waiting_.clear();
  deadline_ = kNever;
}

bool SoundBuffer::add(Instant now, const Point& point, const wire::Sound& sound) {
  follow(point.epoch);
  if (sound.epoch != wire::epoch_tag(epoch_) || sound.packets.empty()) return false;
  lateness_.add(now, point.source_now - sound.packets.back().captured);
  return track_.add(now, sound, sound_number(next_) * kAudioPacketTime).has_hole;
}

void SoundBuffer::poll(Instant now, const Point& point) {
  follow(point.epoch);
  if (lateness_.empty()) return;
  const Duration least = lateness_.value() + kNotice + kLeastRoom;
  const Duration delay = std::max(point.delay + kBehindPicture, std::min(least, kLongestWait));
  const Instant wanted_origin = now - point.source_now + delay;
  const Duration notice = kNotice + std::max(delay - kLongestWait, Duration{});
  const Duration drift = origin_ - wanted_origin;
  const bool lacks_room = delay + drift < std::min(least, kLongestWait) - kLeastRoom;
  if (concealments_left_ == 0 || lacks_room || std::chrono::abs(drift) > kLargestDrift)
    move_origin(wanted_origin);

  while (true) {
    const SoundTrack::Entry* entry = track_.first_from(sound_number(next_));
    const bool is_next = entry != nullptr && entry->number == sound_number(next_);
    const bool conceals = !is_next && concealments_left_ > 0;
    deadline_ = kNever;
    if (entry == nullptr && !conceals) break;
    const SourceTime captured = conceals ? next_ : entry->packet.captured;
    deadline_ = origin_ + captured - notice;
    if (!is_next && now < deadline_) break;
    hand_over(now, captured, conceals ? ByteView{} : entry->packet.opus, wanted_origin);
    concealments_left_ = conceals ? concealments_left_ - 1 : kMostConcealed;
  }
  held_ = track_.describe(now + notice - origin_);
  release(now);
}

void SoundBuffer::move_origin(Instant origin) {
  for (Waiting& packet : waiting_) packet.play_at += origin - origin_;
  origin_ = origin;
}

void SoundBuffer::release(Instant now) {
  for (; !waiting_.empty() && waiting_.front().play_at <= now + kLongestNotice; waiting_.pop_front())
    play(now, waiting_.front().number, waiting_.front().opus, waiting_.front().play_at);
  if (!waiting_.empty()) deadline_ = std::min(deadline_, waiting_.front().play_at - kLongestNotice);
}

void SoundBuffer::hand_over(Instant now, SourceTime captured, ByteView opus, Instant wanted_origin) {
  origin_ = std::clamp(wanted_origin, origin_ - kMostSoundStretch, origin_ + kMostSoundStretch);
  // A new leader's packets may lie a little off the old one's, and must still follow on.
  if (captured != next_ && sound_number(captured) == sound_number(next_)) origin_ -= captured - next_;
  next_ = captured + kAudioPacketTime;
  const Instant play_at = origin_ + captured;
  if (waiting_.empty() && play_at <= now + kLongestNotice) {
    play(now, sound_number(captured), opus, play_at);
  } else if (waiting_.size() < kMostWaiting) {
    waiting_.push_back({sound_number(captured), Bytes(opus.begin(), opus.end()), play_at});
  }
}

void SoundBuffer::play(Instant now, std::uint32_t number, ByteView opus, Instant play_at) {
  if (play_at < now || play_at < played_at_ + kAudioPacketTime - kMostSoundStretch) return;
  played_at_ = play_at;
  host_.play({.epoch = epoch_, .number = number, .opus = opus, .play_at = play_at});
}

}  // namespace holdfast::inline core
