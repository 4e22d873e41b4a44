#include "transport/whip/rtp_track.h"

#include <algorithm>

#include "transport/rtmp/big_endian.h"

namespace holdfast::inline transport {
namespace {

// Past either, a missing packet is given up.
constexpr std::size_t kMostWaiting = 4096;
constexpr std::size_t kMostWaitingBytes = 4 << 20;
constexpr Duration kAskingPeriod = 50ms;
// More are an outage, after which a key is quicker.
constexpr std::int64_t kLongestGap = 500;
constexpr std::int64_t kNumbersInAnEntry = 17;
constexpr std::size_t kLongestRequest = 400;
// So that no run of stamps overflows a time.
constexpr std::int64_t kMostTicks = std::int64_t{1} << 42;
constexpr Duration kStillAfter = 250ms;
constexpr Duration kStillAskingPeriod = 1s;
constexpr std::int64_t kLongestTail = 8 * kNumbersInAnEntry;
// Some senders report the stamp of their last packet, and not that of the moment.
constexpr Duration kOutOfStep = 150ms;
// No network holds a datagram for longer.
constexpr Duration kLongestQueue = 1500ms;

void append_range(Bytes& request, std::int64_t first, std::int64_t end) {
  for (; first < end; first += kNumbersInAnEntry) {
    append_big_endian(request, first, 2);
    append_big_endian(request, (1U << (std::min(end - first, kNumbersInAnEntry) - 1)) - 1, 2);
  }
}

}  // namespace

void RtpTrack::put(Instant now, RtpPacket packet) {
  if (!source_ && !packet.payload.empty()) {
    source_ = packet.source;
    next_ = newest_ = packet.number;
    began_at_ = now;
    last_stamp_ = packet.stamp;
  }
  if (packet.source != source_) return;
  heard_at_ = now;
  asks_for_more_at_ = now + kStillAfter;
  const std::int64_t number = widen_number(packet.number, newest_);
  if (number > newest_) {
    const std::int64_t step = number - std::exchange(newest_, number);
    expected_lately_ += step;
    lost_lately_ += step - 1;
  }
  const std::size_t bytes = packet.payload.size();
  if (number >= next_ && waiting_.emplace(number, Waiting{std::move(packet), now}).second)
    waiting_bytes_ += bytes;
}

std::optional<RtpPacket> RtpTrack::take(Instant now) {
  if (waiting_.empty()) return std::nullopt;
  auto& [number, first] = *waiting_.begin();
  const bool can_wait = now < first.came_at + patience_ && number - next_ <= kLongestGap &&
                        waiting_.size() < kMostWaiting && waiting_bytes_ < kMostWaitingBytes;
  if (number != next_ && can_wait) return std::nullopt;
  RtpPacket packet = std::move(first.packet);
  packet.follows_loss = std::exchange(next_, number + 1) != number;
  waiting_bytes_ -= packet.payload.size();
  waiting_.erase(waiting_.begin());
  return packet;
}

Instant RtpTrack::time_of(std::uint32_t stamp) {
  ticks_ = (ticks_ + static_cast<std::int32_t>(stamp - std::exchange(last_stamp_, stamp))) % kMostTicks;
  return time_at(stamp);
}

Instant RtpTrack::time_after_pause(Duration paused, std::uint32_t stamp) {
  if (paused > kLongestQueue && last_time_) {
    const Duration uncounted = paused - (time_at(stamp) - *last_time_);
    if (uncounted > kLongestQueue) began_at_ += uncounted;
  }
  last_time_ = time_of(stamp);
  return *last_time_;
}

Instant RtpTrack::time_at(std::uint32_t stamp) const {
  return began_at_ +
         (Duration{1s} * (ticks_ + static_cast<std::int32_t>(stamp - last_stamp_)) / ticks_a_second_);
}

bool RtpTrack::note_report(Instant now, const SendersReport& report) {
  const bool are_lost =
      report_ && report_->packets != report.packets && heard_at_ < report_came_at_ - patience_;
  report_ = report;
  report_came_at_ = now;
  return !are_lost;
}

void RtpTrack::keep_step_with(const RtpTrack& other) {
  if (!report_ || !other.report_) return;
  const Duration between =
      Duration{1s} * static_cast<std::int32_t>(report_->time - other.report_->time) / 0x1'0000;
  const Duration error = other.time_at(other.report_->stamp) + between - time_at(report_->stamp);
  if (std::chrono::abs(error) > kOutOfStep) began_at_ += error;
}

void RtpTrack::ask_for_more(Instant now, Bytes& to) {
  if (!source_ || now < asks_for_more_at_) return;
  asks_for_more_at_ = now + kStillAskingPeriod;
  Bytes body;
  append_range(body, newest_ + 1, newest_ + 1 + kLongestTail);
  append_report(to, RtcpKind::kMissing, *source_, body);
}

void RtpTrack::report_reception(Instant now, Bytes& to) {
  if (!source_) return;
  lost_ += lost_lately_;
  Bytes body;
  append_big_endian(
      body,
      256 * std::exchange(lost_lately_, 0) / std::max<std::int64_t>(std::exchange(expected_lately_, 0), 1),
      1);
  append_big_endian(body, std::min<std::int64_t>(lost_, 0x7f'ffff), 3);
  append_big_endian(body, newest_, 4);
  append_big_endian(body, 0, 4);  // no sender acts on the jitter
  append_big_endian(body, report_ ? report_->time : 0, 4);
  append_big_endian(body, report_ ? (now - report_came_at_) * 0x1'0000 / 1s : 0, 4);
  append_report(to, RtcpKind::kReception, *source_, body);
}

// By RFC 4585.
void RtpTrack::report_missing(Instant now, Bytes& to) {
  Bytes body;
  std::int64_t missing = next_;
  for (auto& [number, waiting] : waiting_) {
    if (body.size() >= kLongestRequest) break;
    if (missing < number && number - missing <= kLongestGap && now >= waiting.asked_at + kAskingPeriod) {
      waiting.asked_at = now;
      append_range(body, missing, number);
    }
    missing = number + 1;
  }
  if (source_ && !body.empty()) append_report(to, RtcpKind::kMissing, *source_, body);
}

}  // namespace holdfast::inline transport
