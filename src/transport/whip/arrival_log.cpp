#include "transport/whip/arrival_log.h"

#include "transport/rtmp/big_endian.h"
#include "transport/whip/rtp_packet.h"

namespace holdfast::inline transport {
namespace {

constexpr Duration kReportPeriod = 100ms;
constexpr std::int64_t kMostInAReport = 210;
constexpr Duration kCoarseTick = 64ms;
constexpr Duration kFineTick = 250us;
constexpr std::int64_t kStatesInAChunk = 7;
constexpr std::uint16_t kChunkOfStates = 0xc000;

}  // namespace

void ArrivalLog::note(Instant now, std::uint16_t count) {
  next_ = next_.value_or(count);
  if (const std::int64_t number = widen_number(count, *next_); number >= *next_) untold_.emplace(number, now);
}

void ArrivalLog::report(Instant now, std::uint32_t source, Bytes& to) {
  if (untold_.empty() || (now < told_at_ + kReportPeriod && std::ssize(untold_) < kMostInAReport)) return;
  told_at_ = now;
  const std::int64_t first = std::max(next_.value_or(0), untold_.begin()->first + 1 - kMostInAReport);
  const std::int64_t count = std::min(untold_.rbegin()->first + 1 - first, kMostInAReport);
  const std::int64_t origin = untold_.begin()->second.time_since_epoch() / kCoarseTick;
  next_ = first + count;

  std::vector<std::uint16_t> chunks((count + kStatesInAChunk - 1) / kStatesInAChunk, kChunkOfStates);
  Bytes steps;
  std::int64_t last = origin * kCoarseTick / kFineTick;
  for (auto each = untold_.begin(); each != untold_.end() && each->first < next_;
       each = untold_.erase(each)) {
    const std::int64_t ticks = each->second.time_since_epoch() / kFineTick;
    const std::int64_t step = ticks - std::exchange(last, ticks);
    // A packet's state is the size of its step.
    const std::size_t size = step >= 0 && step <= 0xff ? 1 : 2;
    append_big_endian(steps, step, size);
    const std::int64_t index = each->first - first;
    chunks[index / kStatesInAChunk] |= size << (2 * (kStatesInAChunk - 1 - (index % kStatesInAChunk)));
  }
  Bytes body;
  append_big_endian(body, first, 2);
  append_big_endian(body, count, 2);
  append_big_endian(body, origin, 3);
  body.push_back(reports_++);
  for (const std::uint16_t chunk : chunks) append_big_endian(body, chunk, 2);
  append_bytes(body, steps);
  append_report(to, RtcpKind::kArrivals, source, body);
}

}  // namespace holdfast::inline transport
