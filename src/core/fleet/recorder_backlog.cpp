#include "core/fleet/recorder_backlog.h"

#include <utility>

namespace holdfast::inline core {
namespace {

// So 30 s of it take about a second.
constexpr int kSoundMessagesInATurn = 12;

}  // namespace

void RecorderBacklog::poll(Instant now, const FrameCache& cache,
                           std::span<const std::unique_ptr<Child>> children) {
  if (now < due_at_) return;
  due_at_ = now + kAudioPacketTime;
  if (std::exchange(epoch_, cache.epoch()) != cache.epoch()) {
    sound_.clear();
    absence_.reset();
  }
  if (has_had_recorder_) keep_sound(cache);
  std::map<SessionId, Owed> recorders;
  for (const std::unique_ptr<Child>& child : children) {
    if (!child->is_recorder() || !child->is_fed()) continue;
    has_had_recorder_ = true;
    const auto [owed, is_new] = recorders_.try_emplace(child->session());
    if (is_new && !sound_.empty()) owed->second.until = sound_.rbegin()->first;
    if (is_new) send_frames(*child, cache);
    send_sound(now, *child, owed->second);
    recorders.insert(*owed);
  }
  recorders_ = std::move(recorders);
  if (has_had_recorder_ && recorders_.empty()) {
    keep_spine(cache);
  } else {
    absence_.reset();
  }
}

bool RecorderBacklog::wants_checkpoint(const FrameCache& cache) const {
  return absence_ && cache.newest_captured() > absence_->marked_at + FrameCache::kSpineKept + 1s;
}

void RecorderBacklog::keep_sound(const FrameCache& cache) {
  for (const SoundTrack::Entry& entry : cache.sound().by_arrival())
    sound_.try_emplace(entry.packet.captured, entry.packet.opus);
  if (!sound_.empty())
    sound_.erase(sound_.begin(), sound_.lower_bound(sound_.rbegin()->first - FrameCache::kSpineKept));
}

void RecorderBacklog::keep_spine(const FrameCache& cache) {
  if (!absence_) absence_ = Absence{.marked_at = cache.newest_captured()};
  Absence& kept = *absence_;
  if (const SharedFrame& key = cache.entry();
      key && key->header().captured >= kept.marked_at + FrameCache::kSpineKept) {
    kept.older_key = std::exchange(kept.newer_key, key);
    kept.marked_at = key->header().captured;
  }
  const SourceTime oldest = cache.newest_captured() - FrameCache::kSpineKept;
  for (auto each = cache.spine().rbegin();
       each != cache.spine().rend() && (*each)->header().captured >= oldest; ++each) {
    if (kept.spine.try_emplace((*each)->header().id, *each).second) kept.bytes += (*each)->bytes();
  }
  const FrameId first = kept.older_key ? kept.older_key->header().id : FrameId{};
  while (!kept.spine.empty() &&
         (kept.spine.begin()->first < first || kept.bytes > FrameCache::kMaxSpineBytes)) {
    kept.bytes -= kept.spine.begin()->second->bytes();
    kept.spine.erase(kept.spine.begin());
  }
}

void RecorderBacklog::send_frames(Child& recorder, const FrameCache& cache) const {
  if (!absence_) return;
  for (const SharedFrame& key : {absence_->older_key, absence_->newer_key}) {
    if (key) recorder.send_missed(key, cache);
  }
  for (const auto& [id, frame] : absence_->spine) recorder.send_missed(frame, cache);
}

// Nothing is repeated, since a recorder has several relays.
void RecorderBacklog::send_sound(Instant now, Child& recorder, Owed& owed) const {
  auto next = sound_.upper_bound(owed.after);
  const auto end = sound_.upper_bound(owed.until);
  for (int count = 0; count < kSoundMessagesInATurn && next != end; ++count) {
    wire::Sound sound{.epoch = wire::epoch_tag(epoch_)};
    for (; next != end && sound.packets.size() < wire::Sound::kMaxPackets; ++next) {
      sound.packets.push_back({next->first, next->second});
      owed.after = next->first;
    }
    recorder.say(now, wire::write(sound).view());
  }
}

}  // namespace holdfast::inline core
