#include "core/repair/sound_sender.h"

#include <array>
#include <span>

namespace holdfast::inline core {
namespace {

// Copies that leave together are lost together.
constexpr Duration kRepeatSpacing = 15ms;
// A receiver that has been silent for this long is sent no repeats, which might only lengthen a queue.
constexpr Duration kLongestSilence = 400ms;
constexpr Duration kLongestBundle = 30ms;
// The silence after which a viewer turns to its spare, which a bundle must leave time for.
constexpr Duration kReserve = 120ms;
constexpr double kAcceptedLoss = 1e-5;
constexpr int kMostCopies = 6;
// From here no word of a loss comes in time, so the last copies are the only ones.
constexpr Duration kBlindRoundTrip = 400ms;
constexpr int kBlindCopies = 2;

// Long enough for so many copies that hardly ever all are lost.
Duration last_call(const Path& path) {
  int copies = 1;
  for (double risk = path.whole_loss(); risk > kAcceptedLoss && copies < kMostCopies; ++copies)
    risk *= path.whole_loss();
  if (path.is_measured() && path.least_round_trip_ever() > kBlindRoundTrip) copies += kBlindCopies;
  return (copies - 1) * kAudioPacketTime;
}

// A Sound that only points to its packets.
struct Bundle {
  static constexpr std::uint8_t kType = wire::Sound::kType;
  struct Packet {
    SourceTime captured;
    ByteView opus;
  };
  std::uint32_t epoch = 0;
  std::span<const Packet> packets;

  static void fields(auto& io, auto& self) { wire::Sound::fields(io, self); }
};

}  // namespace

void SoundSender::hear(Instant now, const wire::SoundHeld& held) {
  held_ = held;
  heard_at_ = now;
}

SoundSender::Need SoundSender::need(Instant now, const SoundTrack::Entry& entry, bool is_newest,
                                    const Path& path, Batch batch) const {
  const bool is_new = entry.serial > sent_serial_;
  const std::uint32_t first = sound_number(held_.from);
  // The newest goes even if it seems too late, so that the receiver learns how late sound is.
  if (held_.from == SourceTime{} || entry.number < first)
    return is_new && is_newest ? Need::kNow : Need::kNone;
  const std::uint32_t place = entry.number - first;
  const std::uint32_t held_from_here = place < wire::SoundHeld::kSpan ? held_.bits >> place : 0;
  if ((held_from_here & 1U) != 0) return Need::kNone;

  const Duration time_left =
      (entry.packet.captured - held_.from) - (now - heard_at_) - path.least_round_trip();
  const Duration age = now - entry.arrived_at;
  if (is_new) {
    const bool expects_company = batch == Batch::kNone ? age < kLongestBundle : batch == Batch::kAwaited;
    const bool may_wait =
        profile_.bundles && expects_company && time_left > path.round_trip() + kReserve + last_call(path);
    return may_wait ? Need::kSoon : Need::kNow;
  }
  if (profile_.reliable || time_left < 0ms || now - sent_at_ < kRepeatSpacing ||
      now - heard_at_ > kLongestSilence)
    return Need::kNone;
  const Duration queue = path.round_trip() - path.least_round_trip();
  const bool is_missed = held_from_here != 0 || age > path.round_trip() + profile_.patience;
  return is_missed || time_left - queue < last_call(path) ? Need::kNow : Need::kNone;
}

std::optional<wire::Writer> SoundSender::take(Instant now, std::uint32_t epoch, const SoundTrack& track,
                                              const Path& path, Batch batch) {
  const auto& entries = track.by_arrival();
  if (entries.empty()) return std::nullopt;
  // The track has begun again, with a new epoch.
  if (entries.back().serial < sent_serial_) sent_serial_ = 0;
  std::array<Bundle::Packet, wire::Sound::kMaxPackets> packets{};
  std::size_t count = 0;
  std::uint64_t serial = sent_serial_;
  bool is_due = false;
  const std::uint32_t first = sound_number(held_.from);
  for (const SoundTrack::Entry& entry : entries) {
    if (entry.number < first && &entry != &entries.back()) continue;
    const Need its = need(now, entry, &entry == &entries.back(), path, batch);
    if (its == Need::kNone) continue;
    if (count == packets.size()) break;
    packets[count++] = {entry.packet.captured, entry.packet.opus};
    serial = std::max(serial, entry.serial);
    is_due = is_due || its == Need::kNow;
  }
  if (!is_due) return std::nullopt;
  sent_serial_ = serial;
  sent_at_ = now;
  return wire::write(Bundle{epoch, std::span(packets).first(count)});
}

}  // namespace holdfast::inline core
