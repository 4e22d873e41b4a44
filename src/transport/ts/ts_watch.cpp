#include "transport/ts/ts_watch.h"

#include <algorithm>
#include <utility>

namespace holdfast::inline transport {
namespace {

constexpr std::int64_t kTicksASecond = 90'000;
constexpr std::int64_t kWrap = std::int64_t{1} << 33;
// How far one track's stamps may be from another's.
constexpr Duration kInterleave = 5s;
constexpr Duration kOriginStep = 1s;

// When it is to be decoded, by section 2.4.3.6 of ISO/IEC 13818-1.
std::optional<std::int64_t> stamp_of(ByteView pes) {
  constexpr std::size_t kFirstStamp = 9;
  constexpr std::size_t kStampBytes = 5;
  if (pes.size() < kFirstStamp || (pes[7] & 0x80) == 0) return std::nullopt;
  const std::size_t at = kFirstStamp + ((pes[7] & 0x40) != 0 ? kStampBytes : 0);
  if (pes.size() < at + kStampBytes) return std::nullopt;
  return (std::int64_t{pes[at] & 0x0e} << 29) | (std::int64_t{number_at(pes, at + 1) >> 1} << 15) |
         (number_at(pes, at + 3) >> 1);
}

}  // namespace

void TsWatch::presume(Duration lateness) {
  if (origins_.empty()) {
    lateness_ = std::max(lateness_, lateness);
  } else if (const Duration more = origins_.front().origin - (first_.origin - lateness);
             more > 0s && first_.seen_at >= stamped_at_ - kMemory) {
    origins_.push_front({first_.seen_at, first_.origin - lateness});
    lateness_ += more;
  }
}

void TsWatch::put(Instant now, ByteView bytes) {
  rest_.insert(rest_.end(), bytes.begin(), bytes.end());
  auto next = std::ranges::find(rest_, kTsSync);
  while (std::cmp_greater_equal(rest_.end() - next, kTsPacketBytes)) {
    const auto end = next + kTsPacketBytes;
    const bool is_packet = end == rest_.end() || *end == kTsSync;
    if (is_packet) read(now, TsPacket({next, end}));
    next = std::find(is_packet ? end : next + 1, rest_.end(), kTsSync);
  }
  rest_.erase(rest_.begin(), next);
}

void TsWatch::read(Instant now, const TsPacket& packet) {
  constexpr std::uint8_t kPrivateStream = 0xbd;  // as for Opus and AC-3
  if (!packet.starts_pes()) return;
  const std::uint8_t stream = packet.payload[3];
  const bool is_picture = packet.starts_picture();
  if (!is_picture && (stream & 0xe0) != 0xc0 && stream != kPrivateStream) return;
  (is_picture ? picture_at_ : sound_at_) = now;
  if (is_picture && packet.starts_key()) {
    if (key_at_ != kNever) longest_key_interval_ = key_interval(now).value_or(now - key_at_);
    key_at_ = now;
  }
  if (const std::optional<std::int64_t> ticks = stamp_of(packet.payload)) note_stamp(now, *ticks);
}

void TsWatch::note_stamp(Instant now, std::int64_t ticks) {
  if (!origins_.empty()) {
    const std::int64_t ahead = ((ticks - newest_ticks_ + (kWrap / 2)) & (kWrap - 1)) - (kWrap / 2);
    // Each step is rounded as the whole is, so that nothing adds up.
    const auto time_of = [](std::int64_t count) { return Duration{1s} * (count + kWrap) / kTicksASecond; };
    const Duration step = time_of(newest_ticks_ + ahead) - time_of(newest_ticks_);
    if (step <= 0s && step > -kInterleave) return;
    // A clock that has been set tells nothing of the queue, which is taken to be as long as it was.
    const bool is_leap = step < 0s || step > now - stamped_at_ + lateness_ + kInterleave;
    newest_stamp_ += is_leap ? now - stamped_at_ : step;
  }
  newest_ticks_ = ticks;
  stamped_at_ = now;
  const Instant origin = now - newest_stamp_;
  if (origins_.empty()) {
    first_ = {now, origin};
    first_stamp_ = {Duration{1s} * ticks / kTicksASecond, now};
    origins_.push_back({now, origin - lateness_});
  }
  while (!origins_.empty() && origins_.back().origin >= origin) origins_.pop_back();
  while (!origins_.empty() && origins_.front().seen_at < now - kMemory) origins_.pop_front();
  if (origins_.empty() || origins_.back().seen_at <= now - kOriginStep) origins_.push_back({now, origin});
  lateness_ = origin - origins_.front().origin;
}

std::optional<TsWatch::Stamp> TsWatch::newest_stamp() const {
  if (origins_.empty()) return std::nullopt;
  return Stamp{Duration{1s} * newest_ticks_ / kTicksASecond, stamped_at_ - lateness_};
}

std::optional<Duration> TsWatch::key_interval(Instant now) const {
  if (!longest_key_interval_) return std::nullopt;
  return std::max(*longest_key_interval_, now - key_at_);
}

}  // namespace holdfast::inline transport
