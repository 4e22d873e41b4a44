#include "lab/lab_viewer/speaker.h"

#include "core/wire/sound.h"

namespace holdfast::inline lab {

void Speaker::give(TrueTime now, ViewerId viewer, const SoundOrder& order, TrueTime start) {
  if (order.opus.empty() || start < now + kNotice || start < free_at_) return;
  // The page plays a packet in no less time than this, by resampling it.
  free_at_ = start + kAudioPacketTime - (2 * kMostSoundStretch);
  queue_.push_back({start,
                    {.kind = EventKind::kPlayed,
                     .viewer = viewer,
                     .report = order.number,
                     .epoch = order.epoch,
                     .checksum = sound_checksum(order.opus)}});
}

void Speaker::run(TrueTime now) {
  for (; !queue_.empty() && queue_.front().start <= now; queue_.pop_front()) {
    queue_.front().event.count = static_cast<std::uint32_t>((now - queue_.front().start).count());
    recorder_.record(queue_.front().event);
  }
}

void Speaker::silence(TrueTime from, TrueTime until) {
  std::erase_if(queue_, [&](const Queued& queued) {
    return queued.start + kAudioPacketTime > from && queued.start < until;
  });
}

}  // namespace holdfast::inline lab
