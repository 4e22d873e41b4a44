#include "media/input/ts_gate.h"

#include <algorithm>
#include <array>

#include "media/input/byte_feed.h"

namespace holdfast::inline media {
namespace {

constexpr int kPesHeaderBytes = 6;
constexpr int kNullPid = 0x1fff;
constexpr int kCounterValues = 16;

constexpr int kPacketsToBeSure = 5;
constexpr int kPaddingPackets = 48;
constexpr std::size_t kMaxTables = 1024;
// No muxer puts so many bunches of sound inside one picture, after so long a wait.
constexpr int kOthersAfterWholePicture = 3;
// No sender is found gone any sooner.
constexpr Duration kPauseBetweenSenders = 500ms;

}  // namespace

void TsGate::put(ByteView bytes, Duration waited) {
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  waited_since_video_ += waited;
  silence_ += waited;
  if (takes_any_sender_ && silence_ >= kPauseBetweenSenders) has_paused_ = true;
  if (!bytes.empty()) silence_ = {};
}

std::size_t TsGate::take(std::span<std::uint8_t> into) {
  if (is_wide_open_) {
    scanned_ = bytes_.size();
  } else if (scanned_ == 0 && stop_ == Stop::kNone) {
    scan();
  }
  const auto count =
      static_cast<std::size_t>(move_bytes(bytes_, into.first(std::min(scanned_, into.size()))));
  scanned_ -= count;
  return count;
}

void TsGate::go_on() {
  const Stop stop = std::exchange(stop_, Stop::kNone);
  if (stop == Stop::kNewTables) tables_.clear();
  if (stop == Stop::kNewSender) counters_.clear();
  if (stop != Stop::kStill) open_.clear();
  holds_picture_ = false;
}

void TsGate::pad() {
  const std::array<std::uint8_t, kTsPacketBytes> null_packet{kTsSync, 0x1f, 0xff, 0x10};
  for (int count = 0; count < kPaddingPackets; ++count) {
    bytes_.insert(bytes_.begin(), null_packet.begin(), null_packet.end());
  }
  stop_ = Stop::kNone;
  waited_since_video_ = {};
}

// It stops only with nothing left to give, so a stop is always at the next byte.
void TsGate::scan() {
  while (true) {
    const ByteView rest = ByteView(bytes_).subspan(scanned_);
    if (is_still()) {
      if (scanned_ == 0) stop_ = Stop::kStill;
      return;
    }
    if (rest.empty() || (is_ts_ && rest[0] == kTsSync && rest.size() < kTsPacketBytes)) return;
    if (rest[0] != kTsSync || rest.size() < kTsPacketBytes) {
      packets_in_step_ = 0;
      ++scanned_;
    } else if (const Stop stop = inspect(TsPacket(rest.first(kTsPacketBytes))); stop == Stop::kNone) {
      is_ts_ = is_ts_ || ++packets_in_step_ == kPacketsToBeSure;
      scanned_ += kTsPacketBytes;
    } else {
      if (scanned_ == 0) stop_ = stop;
      return;
    }
  }
}

// A sender that stalls in the middle of a picture must not have it cut short.
bool TsGate::is_still() {
  if (!is_ts_ || !holds_picture_ || waited_since_video_ < kStillTime) return false;
  return std::ranges::all_of(open_, [this](auto& entry) {
    auto& [pid, pes] = entry;
    if (pes.is_whole || !pes.is_video) return pes.is_whole;
    return others_since_video_ >= kOthersAfterWholePicture ||
           (pes.bytes_left < 0 && pes.picture.is_whole(stream_types_[pid]));
  });
}

bool TsGate::is_within_a_frame() {
  return std::ranges::any_of(open_, [this](auto& entry) {
    auto& [pid, pes] = entry;
    return !pes.is_whole &&
           (pes.bytes_left > 0 || (pes.is_video && !pes.picture.is_whole(stream_types_[pid])));
  });
}

TsGate::Stop TsGate::inspect(const TsPacket& packet) {
  if (packet.payload.empty() || packet.pid == kNullPid) return Stop::kNone;
  if (is_out_of_turn(packet)) {
    if (has_paused_) return Stop::kNewSender;
    has_lost_ = true;
    has_key_since_loss_ = false;
  }
  if (packet.starts_key() && packet.starts_picture()) has_key_since_loss_ = true;
  if (const auto table = TsTable::of(packet); table && !remember_table(packet.pid, *table)) {
    return Stop::kNewTables;
  }
  if (!packet.starts || packet.starts_pes()) follow_pes(packet);
  counters_[packet.pid] = packet.counter;
  return Stop::kNone;
}

// Each PID's packets are counted, and a new sender cannot know where the last one's counts stood.
bool TsGate::is_out_of_turn(const TsPacket& packet) const {
  const auto last = counters_.find(packet.pid);
  return last != counters_.end() && packet.counter != (last->second + 1) % kCounterValues;
}

// Only what a table says counts. Joined files may differ under one version, and a new version may say the
// same.
bool TsGate::remember_table(int pid, const TsTable& table) {
  if (tables_.size() == kMaxTables) tables_.clear();
  const Bytes& known =
      tables_.try_emplace({pid, table.program}, table.body.begin(), table.body.end()).first->second;
  if (is_ts_ && !std::ranges::equal(known, table.body)) return false;
  for (const TsTable::Stream& stream : table.streams()) stream_types_[stream.pid] = stream.type;
  return true;
}

void TsGate::follow_pes(const TsPacket& packet) {
  if (packet.starts) {
    const int length = number_at(packet.payload, 4);
    Pes& started = open_[packet.pid];
    started.is_video = packet.starts_picture();
    started.bytes_left = length == 0 ? -1 : kPesHeaderBytes + length;
    ++others_since_video_;
  }
  const auto found = open_.find(packet.pid);
  if (found == open_.end()) return;
  Pes& pes = found->second;
  if (pes.bytes_left >= 0)
    pes.bytes_left = std::max(0, pes.bytes_left - static_cast<int>(packet.payload.size()));
  pes.is_whole = pes.bytes_left < 0 ? packet.is_stuffed() : pes.bytes_left == 0;
  if (pes.is_video) {
    pes.picture.put(packet);
    holds_picture_ = true;
    has_paused_ = false;
    waited_since_video_ = {};
    others_since_video_ = 0;
  }
}

}  // namespace holdfast::inline media
