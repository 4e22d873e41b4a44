#include "core/repair/sound_sender.h"

#include <array>
#include <bit>
#include <span>

namespace holdfast::inline core {
namespace {

// Copies that leave together are lost together.
constexpr Duration kRepeatSpacing = 15ms;
// A receiver that has been silent for this long is sent no repeats, which might only lengthen a queue.
constexpr Duration kLongestSilence = 400ms;
constexpr Duration kDeepQueue = 120ms;
constexpr Duration kLongestBundle = 30ms;
// The silence after which a viewer turns to its spare, which a bundle must leave time for.
constexpr Duration kReserve = 120ms;
// On a link with no queue that seldom loses any, sound waits for the next batch. Sent by itself it would be
// half of a relay's batches.
constexpr Duration kReserveForBatch = 80ms;
// The receiver answers a batch at its last frame, and so tells of its sound only with the next.
constexpr Duration kPatienceForBatch = 45ms;
constexpr double kSeldomLoss = 0.03;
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

bool SoundSender::suits_riding(const Path& path) {
  return path.whole_loss() < kSeldomLoss && path.queue() < kTellingQueue;
}

void SoundSender::hear(Instant now, const wire::SoundHeld& held) {
  held_ = held;
  heard_at_ = now;
}

// What one take() works out once for all packets.
struct SoundSender::Terms {
  Terms(const SoundSender& sender, Instant now, const Path& path, Batch its_batch, bool may_ride)
      : batch(its_batch),
        rides(may_ride && sender.profile_.bundles && batch != Batch::kNone && suits_riding(path)),
        repeats(!sender.profile_.reliable && now - sender.heard_at_ <= kLongestSilence),
        origin(sender.heard_at_ - sender.held_.from - path.least_round_trip()),
        queue(path.round_trip() - path.least_round_trip()),
        is_queue_deep(std::min(queue, path.queue()) > kDeepQueue),
        copies(last_call(path)),
        reserve(path.round_trip() + copies + (rides ? kReserveForBatch : kReserve)),
        patience(path.round_trip() + sender.profile_.patience + (rides ? kPatienceForBatch : Duration{})) {}

  // A packet that leaves any later comes too late.
  [[nodiscard]] Instant last_chance(const SoundTrack::Entry& entry) const {
    return origin + entry.packet.captured;
  }

  Batch batch;
  bool rides;
  bool repeats;
  Instant origin;
  Duration queue;
  bool is_queue_deep;
  Duration copies;
  Duration reserve;  // that a new packet keeps while it waits
  Duration patience;
};

Instant SoundSender::due_at(Instant now, const SoundTrack::Entry& entry, bool is_newest,
                            const Terms& terms) const {
  const bool is_new = entry.serial > sent_serial_;
  const std::uint32_t first = sound_number(held_.from);
  // The newest goes even if it seems too late, so that the receiver learns how late sound is.
  if (held_.from == SourceTime{}) return is_new && is_newest ? now : kNever;
  if (entry.number < first) return is_new && (is_newest || profile_.records) ? now : kNever;
  const std::uint32_t place = entry.number - first;
  const std::uint32_t held_from_here = place < wire::SoundHeld::kSpan ? held_.bits >> place : 0;
  if ((held_from_here & 1U) != 0) return kNever;

  const Instant last_chance = terms.last_chance(entry);
  if (is_new) {
    if (!profile_.bundles || terms.batch == Batch::kLeaving) return now;
    return std::min(last_chance - terms.reserve,
                    terms.batch == Batch::kNone ? entry.arrived_at + kLongestBundle : kNever);
  }
  // Behind a deep queue a repeat would come too late as well, and only lengthen it.
  if (!terms.repeats || now > last_chance - (terms.is_queue_deep ? terms.queue : Duration{})) return kNever;
  const Instant missed_after = held_from_here != 0 ? kLongAgo : entry.arrived_at + terms.patience;
  return std::max(sent_at_ + kRepeatSpacing,
                  std::min(missed_after, last_chance - terms.queue - terms.copies) + 1us);
}

std::optional<wire::Writer> SoundSender::take(Instant now, std::uint32_t epoch, const SoundTrack& track,
                                              const Path& path, Batch batch, bool may_ride) {
  const auto& entries = track.by_arrival();
  if (entries.empty()) return std::nullopt;
  // The track has begun again, with a new epoch.
  if (entries.back().serial < sent_serial_) sent_serial_ = 0;
  std::array<Bundle::Packet, wire::Sound::kMaxPackets> packets{};
  std::size_t count = 0;
  std::uint64_t serial = sent_serial_;
  Instant first_due = kNever;
  const Terms terms(*this, now, path, batch, may_ride);
  const std::uint32_t first_lacked = sound_number(held_.from) + std::countr_one(held_.bits);
  for (const SoundTrack::Entry& entry : track.last_arrivals(profile_.records ? 0 : first_lacked)) {
    const Instant due = due_at(now, entry, &entry == &entries.back(), terms);
    const bool goes = due <= now || (due != kNever && entry.serial > sent_serial_);
    if (goes && count == packets.size()) break;
    first_due = std::min(first_due, due);
    if (!goes) continue;
    packets[count++] = {entry.packet.captured, entry.packet.opus};
    serial = std::max(serial, entry.serial);
  }
  if (first_due > now) {
    // The packets that follow in order can wait longer than the newest.
    rests_until_ = profile_.bundles && batch != Batch::kNone && held_.from != SourceTime{}
                       ? std::min(first_due, terms.last_chance(entries.back()) - terms.reserve)
                       : kLongAgo;
    return std::nullopt;
  }
  sent_serial_ = serial;
  sent_at_ = now;
  return wire::write(Bundle{epoch, std::span(packets).first(count)});
}

}  // namespace holdfast::inline core
