#include "core/fleet/recorder_backlog.h"

#include <utility>

namespace holdfast::inline core {
namespace {

// A host restarts in this time. Up to twice as much is held.
constexpr Duration kAbsenceKept = 2min;
constexpr std::size_t kMostBytes = FrameCache::kMaxSpineBytes;
// A recorder that only calls for a lost leader's last frames has left by then.
constexpr Duration kStaysAfter = 3s;
constexpr Duration kKeepingPeriod = 500ms;
// Of the lecture, so two minutes take under three seconds.
constexpr Duration kSentInATurn = 960ms;
// Control may call a lecture kept before its recorder has found a relay.
constexpr Duration kRecorderComesWithin = 30s;
// No relay knows how late the input brings a pause's end. So it keeps a key after this, and at each double.
constexpr Duration kFirstKeyWait = 4s;

}  // namespace

void RecorderBacklog::set_recording(RecordingState state) {
  state_ = state;
  if (state == RecordingState::kOff) recorded_since_.reset();
}

void RecorderBacklog::follow_recording(Instant now, const FrameCache& cache) {
  if (state_ == RecordingState::kOff || cache.spine().empty()) return;
  if (!recorded_since_) {
    recorded_since_ = cache.newest_captured();
    first_key_wait_ = kFirstKeyWait;
    if (state_ == RecordingState::kUnknown) awaited_until_ = now + 2 * kAbsenceKept;
  }
  if (state_ == RecordingState::kUnkept) awaited_until_ = now + kAbsenceKept;
  if (state_ == RecordingState::kKept) awaited_until_ = std::min(awaited_until_, now + kRecorderComesWithin);
  if (const SharedFrame& key = cache.entry(); key && key->header().captured >= first_key_due()) {
    if (absence_) absence_->first_keys.push_back(key);
    first_key_wait_ *= 2;
  } else if (cache.newest_captured() - first_key_wait_ > first_key_due()) {
    first_key_wait_ *= 2;
  }
}

SourceTime RecorderBacklog::first_key_due() const {
  const Duration longest = state_ == RecordingState::kUnknown ? kFirstKeyWait : kAbsenceKept;
  return recorded_since_ && first_key_wait_ <= longest ? *recorded_since_ + first_key_wait_
                                                       : SourceTime::max();
}

void RecorderBacklog::poll(Instant now, const FrameCache& cache,
                           std::span<const std::unique_ptr<Child>> children) {
  if (now < due_at_) return;
  due_at_ = now + kAudioPacketTime;
  if (std::exchange(epoch_, cache.epoch()) != cache.epoch()) {
    sound_.clear();
    absence_.reset();
    recorders_.clear();
    recorded_since_.reset();
  }
  follow_recording(now, cache);
  if (awaits_recorder() || state_ != RecordingState::kOff) keep_sound(cache);
  std::map<SessionId, Owed> recorders;
  bool is_recorded = false;
  for (const std::unique_ptr<Child>& child : children) {
    if (!child->is_recorder() || !child->is_fed()) continue;
    auto known = recorders_.extract(child->session());
    Owed& owed = recorders[child->session()] = known ? std::move(known.mapped()) : owed_to(*child, cache);
    if (!owed.is_empty() && child->backlog() < kAudioPacketTime) send_some(now, *child, owed, cache);
    const bool stays = child->age(child->echoed_at()) > kStaysAfter;
    has_had_recorder_ = has_had_recorder_ || stays;
    is_recorded = is_recorded || (stays && owed.is_empty() && !child->progress().value().underfed);
  }
  recorders_ = std::move(recorders);
  if ((has_had_recorder_ || now < awaited_until_) && !is_recorded) {
    keep_frames(cache);
  } else {
    absence_.reset();
  }
}

bool RecorderBacklog::wants_checkpoint(const FrameCache& cache) const {
  if (!absence_) return false;
  const SourceTime due = std::min(absence_->key_due, first_key_due());
  return cache.newest_captured() > due + 1s && (!cache.entry() || cache.entry()->header().captured < due);
}

void RecorderBacklog::keep_sound(const FrameCache& cache) {
  for (const SoundTrack::Entry& entry : cache.sound().by_arrival())
    sound_.try_emplace(entry.packet.captured, entry.packet.opus);
  if (sound_.empty()) return;
  const SourceTime newest = sound_.rbegin()->first;
  SourceTime oldest = absence_ ? absence_->from : newest - FrameCache::kSpineKept;
  for (const auto& [session, owed] : recorders_) {
    if (!owed.is_empty()) oldest = std::min(oldest, owed.sound_after);
  }
  sound_.erase(sound_.begin(), sound_.lower_bound(std::max(oldest, newest - 3 * kAbsenceKept)));
}

void RecorderBacklog::keep_frames(const FrameCache& cache) {
  const SourceTime newest = cache.newest_captured();
  if (!absence_) {
    absence_ = Absence{.from = newest - FrameCache::kSpineKept, .key_due = newest + kAbsenceKept};
    if (!has_had_recorder_ && cache.entry()) absence_->first_keys = {cache.entry()};
  }
  Absence& kept = *absence_;
  if (const SharedFrame& key = cache.entry(); key && key->header().captured >= kept.key_due) {
    kept.older_key = std::exchange(kept.newer_key, key);
    if (kept.older_key) kept.from = kept.older_key->header().captured;
    kept.key_due = key->header().captured + kAbsenceKept;
    kept.bytes_since_key = 0;
  }
  if (newest < kept.kept_until + kKeepingPeriod) return;
  kept.kept_until = newest;
  std::erase_if(kept.first_keys, [&](const SharedFrame& key) { return key->header().captured < kept.from; });
  for (const auto* frames : {&cache.spine(), &cache.inner(), &cache.abandoned()}) {
    for (const SharedFrame& frame : *frames) {
      const FrameHeader& header = frame->header();
      if (header.captured < kept.from || !kept.frames.try_emplace({header.captured, header.id}, frame).second)
        continue;
      kept.bytes += frame->bytes();
      kept.bytes_since_key += frame->bytes();
    }
  }
  if (kept.bytes_since_key > kMostBytes * 2 / 5) kept.key_due = std::min(kept.key_due, newest);
  while (!kept.frames.empty() && (kept.frames.begin()->first.first < kept.from || kept.bytes > kMostBytes)) {
    kept.bytes -= kept.frames.begin()->second->bytes();
    kept.frames.erase(kept.frames.begin());
  }
}

RecorderBacklog::Owed RecorderBacklog::owed_to(const Child& recorder, const FrameCache& cache) const {
  Owed owed;
  if (absence_) {
    owed.frames.assign(absence_->first_keys.begin(), absence_->first_keys.end());
    for (const SharedFrame& key : {absence_->older_key, absence_->newer_key}) {
      if (key) owed.frames.push_back(key);
    }
    for (const auto& [place, frame] : absence_->frames) owed.frames.push_back(frame);
  }
  owed.frames.insert(owed.frames.end(), cache.abandoned().begin(), cache.abandoned().end());
  std::ranges::stable_sort(owed.frames, {},
                           [](const SharedFrame& frame) { return frame->header().captured; });
  if (!sound_.empty()) owed.sound_until = sound_.rbegin()->first;
  const wire::Progress& has = recorder.progress().value();
  std::erase_if(owed.frames, [&](const SharedFrame& frame) {
    const bool has_it = has.run.epoch == epoch_ && frame->header().id <= has.newest_spine;
    if (has_it) owed.sound_after = std::max(owed.sound_after, frame->header().captured - 1s);
    return has_it;
  });
  return owed;
}

// In the order of their capture, since a copy is made as they arrive. No sound is repeated, since a recorder
// has several relays.
void RecorderBacklog::send_some(Instant now, Child& recorder, Owed& owed, const FrameCache& cache) const {
  auto next = sound_.upper_bound(owed.sound_after);
  SourceTime first = owed.frames.empty() ? owed.sound_until : owed.frames.front()->header().captured;
  if (next != sound_.end()) first = std::min(first, next->first);
  const SourceTime until = std::max(first, owed.sound_after) + kSentInATurn;
  for (; !owed.frames.empty() && owed.frames.front()->header().captured <= until; owed.frames.pop_front())
    recorder.send_missed(owed.frames.front(), cache);
  owed.sound_after = until;
  const auto is_due = [&] {
    return next != sound_.end() && next->first <= std::min(until, owed.sound_until);
  };
  while (is_due()) {
    wire::Sound sound{.epoch = wire::epoch_tag(epoch_)};
    for (; is_due() && sound.packets.size() < wire::Sound::kMaxPackets; ++next)
      sound.packets.push_back({next->first, next->second});
    recorder.say(now, wire::write(sound).view());
  }
}

}  // namespace holdfast::inline core
