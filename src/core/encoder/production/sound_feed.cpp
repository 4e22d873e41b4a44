#include "core/encoder/production/sound_feed.h"

namespace holdfast::inline core {

void SoundFeed::take(Instant now) {
  while (std::optional<AudioPacket> packet = source_.take_audio(now)) unsent_.push_back(std::move(*packet));
  while (!unsent_.empty() && now - unsent_.front().at > SoundTrack::kUseful) unsent_.pop_front();
}

void SoundFeed::stand_by(Instant now) {
  take(now);
  shift_.reset();
}

void SoundFeed::lead(Instant now, SourceTime source_now) {
  take(now);
  while (shown_ && !unsent_.empty() && source_.is_before(unsent_.front().stamp, shown_)) unsent_.pop_front();
  if (unsent_.empty()) return;
  shown_ = {};
  for (; !unsent_.empty(); unsent_.pop_front()) {
    AudioPacket& packet = unsent_.front();
    takes_.seal(packet.opus, packet.at);
    const Duration age = now - packet.at;
    if (!shift_) shift_ = shift_onto_fleets_packets(source_now - age);
    const SourceTime captured = source_now - age + *shift_;
    if (!cache_.sound().add(now, {.packets = {{captured, packet.opus}}}, {}).has_packets) continue;
    recorder_.record({.kind = EventKind::kSounded,
                      .report = sound_number(captured),
                      .epoch = cache_.epoch(),
                      .checksum = sound_checksum(packet.opus),
                      .bytes = static_cast<std::uint32_t>(packet.opus.size()),
                      .count = static_cast<std::uint32_t>(std::max(age, Duration{}).count())});
  }
  children_.send_sound(now);
}

// The clock that a new leader inherits is a little off. Unless its packets are moved to where the old
// leader's would have been, one may get the number of the one before, and be left out.
Duration SoundFeed::shift_onto_fleets_packets(SourceTime captured) const {
  constexpr Duration kHalf = kAudioPacketTime / 2;
  for (const auto& child : children_.list()) {
    const auto& its = child->progress();
    if (!its || its->run.epoch != cache_.epoch() || its->sound.from == SourceTime{}) continue;
    return within_packet(its->sound.from - captured + kHalf) - kHalf;
  }
  return {};
}

}  // namespace holdfast::inline core
