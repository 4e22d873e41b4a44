#include "core/repair/sound_track.h"

namespace holdfast::inline core {

SoundTrack::News SoundTrack::add(Instant now, const wire::Sound& sound, SourceTime from) {
  News news;
  for (const wire::Sound::Packet& packet : sound.packets) {
    const std::uint32_t number = sound_number(packet.captured);
    if (packet.captured < from || has(number)) continue;
    news.has_packets = true;
    news.has_hole = news.has_hole || (!entries_.empty() && !has(number - 1));
    append({packet, number, ++arrivals_, now});
  }
  return news;
}

void SoundTrack::append(Entry entry) {
  if (!entries_.empty() && entry.number < entries_.back().number) last_out_of_order_ = entry.serial;
  if (entries_.size() == wire::SoundHeld::kSpan) entries_.erase(entries_.begin());
  entries_.push_back(std::move(entry));
}

std::span<const SoundTrack::Entry> SoundTrack::last_arrivals(std::uint32_t number) const {
  if (entries_.empty() || last_out_of_order_ > entries_.front().serial) return entries_;
  auto first = entries_.end() - 1;
  while (first != entries_.begin() && (first - 1)->number >= number) --first;
  return {first, entries_.end()};
}

bool SoundTrack::has(std::uint32_t number) const {
  return std::any_of(entries_.rbegin(), entries_.rend(),
                     [&](const Entry& entry) { return entry.number == number; });
}

const SoundTrack::Entry* SoundTrack::first_from(std::uint32_t number) const {
  const Entry* first = nullptr;
  for (const Entry& entry : entries_) {
    if (entry.number >= number && (first == nullptr || entry.number < first->number)) first = &entry;
  }
  return first;
}

wire::SoundHeld SoundTrack::describe(SourceTime from) const {
  if (entries_.empty()) return {};
  wire::SoundHeld held{.from = std::max(from, SourceTime{1})};
  const std::uint32_t first = sound_number(held.from);
  for (const Entry& entry : entries_) {
    if (entry.number - first < wire::SoundHeld::kSpan) held.bits |= 1U << (entry.number - first);
  }
  return held;
}

}  // namespace holdfast::inline core
