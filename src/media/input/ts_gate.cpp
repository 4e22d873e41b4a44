#include "media/input/ts_gate.h"

#include <algorithm>
#include <array>

namespace holdfast::inline media {
namespace {

// The layouts are those of ISO/IEC 13818-1, sections 2.4.3 and 2.4.4.
constexpr std::size_t kPacketBytes = 188;
constexpr std::uint8_t kSync = 0x47;
constexpr std::array<std::uint8_t, 3> kPesStart{0, 0, 1};
constexpr int kPesHeaderBytes = 6;
constexpr std::size_t kTableHeaderBytes = 8;
constexpr std::size_t kTableCrcBytes = 4;
constexpr std::uint8_t kProgramList = 0;
constexpr std::uint8_t kProgramMap = 2;

constexpr int kPacketsToBeSure = 5;
constexpr int kPaddingPackets = 48;
constexpr std::size_t kMaxTables = 1024;
// No muxer puts so many bunches of sound inside one picture, after so long a wait.
constexpr int kOthersAfterWholePicture = 3;

int number_at(ByteView bytes, std::size_t place) {
  return (bytes[place] << 8) | bytes[place + 1];
}

// Stuffing fills up the last packet of a PES. An adaptation field with no flags has no other use.
bool is_stuffing(ByteView adaptation) {
  constexpr std::size_t kFlagsAndClockBytes = 7;
  return adaptation.empty() || adaptation[0] == 0 ||
         (adaptation.size() > kFlagsAndClockBytes && adaptation.back() == 0xff);
}

}  // namespace

void TsGate::put(ByteView bytes, Duration waited) {
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  waited_since_video_ += waited;
}

std::size_t TsGate::take(std::span<std::uint8_t> into) {
  if (is_wide_open_) {
    scanned_ = bytes_.size();
  } else if (scanned_ == 0 && stop_ == Stop::kNone) {
    scan();
  }
  const auto count = static_cast<std::ptrdiff_t>(std::min(scanned_, into.size()));
  std::copy_n(bytes_.begin(), count, into.begin());
  bytes_.erase(bytes_.begin(), bytes_.begin() + count);
  scanned_ -= static_cast<std::size_t>(count);
  return static_cast<std::size_t>(count);
}

void TsGate::go_on() {
  if (std::exchange(stop_, Stop::kNone) == Stop::kNewTables) {
    tables_.clear();
    open_.clear();
  }
  holds_picture_ = false;
}

void TsGate::pad() {
  const std::array<std::uint8_t, kPacketBytes> null_packet{kSync, 0x1f, 0xff, 0x10};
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
    if (rest.empty() || (is_ts_ && rest[0] == kSync && rest.size() < kPacketBytes)) return;
    if (rest[0] != kSync || rest.size() < kPacketBytes) {
      packets_in_step_ = 0;
      ++scanned_;
    } else if (inspect(rest.first(kPacketBytes))) {
      is_ts_ = is_ts_ || ++packets_in_step_ == kPacketsToBeSure;
      scanned_ += kPacketBytes;
    } else {
      if (scanned_ == 0) stop_ = Stop::kNewTables;
      return;
    }
  }
}

// A sender that stalls in the middle of a picture must not have it cut short.
bool TsGate::is_still() const {
  return is_ts_ && holds_picture_ && waited_since_video_ >= kStillTime &&
         std::ranges::all_of(open_, [this](const auto& entry) {
           const Pes& pes = entry.second;
           return pes.is_whole || (pes.is_video && others_since_video_ >= kOthersAfterWholePicture);
         });
}

bool TsGate::inspect(ByteView packet) {
  const int pid = number_at(packet, 1) & 0x1fff;
  const bool starts = (packet[1] & 0x40) != 0;
  const bool has_adaptation = (packet[3] & 0x20) != 0;
  const bool has_payload = (packet[3] & 0x10) != 0;
  const std::size_t header = has_adaptation ? 5 + packet[4] : 4;
  if (!has_payload || header >= kPacketBytes) return true;

  const ByteView payload = packet.subspan(header);
  if (starts && (payload.size() < kPesHeaderBytes || !std::ranges::equal(payload.first(3), kPesStart))) {
    return remember_table(pid, payload);
  }
  follow_pes(pid, starts, has_adaptation && is_stuffing(packet.subspan(5, packet[4])), payload);
  return true;
}

// Only what a table says counts. Joined files may differ under one version, and a new version may say the
// same.
bool TsGate::remember_table(int pid, ByteView payload) {
  const ByteView table = payload.subspan(std::min(std::size_t{1} + payload[0], payload.size()));
  if (table.size() < kTableHeaderBytes || table[0] != (pid == 0 ? kProgramList : kProgramMap)) return true;
  const std::size_t length = 3 + (number_at(table, 1) & 0xfff);
  const bool is_in_force_and_first = (table[5] & 1) != 0 && table[6] == 0;
  if (length < kTableHeaderBytes + kTableCrcBytes || !is_in_force_and_first) return true;

  const ByteView body =
      table.first(std::min(table.size(), length - kTableCrcBytes)).subspan(kTableHeaderBytes);
  if (tables_.size() == kMaxTables) tables_.clear();
  const int program = pid == 0 ? 0 : number_at(table, 3);
  const Bytes& known = tables_.try_emplace({pid, program}, body.begin(), body.end()).first->second;
  return !is_ts_ || std::ranges::equal(known, body);
}

void TsGate::follow_pes(int pid, bool starts, bool is_stuffed, ByteView payload) {
  if (starts) {
    const int length = number_at(payload, 4);
    open_[pid] = {.is_video = (payload[3] & 0xf0) == 0xe0,
                  .bytes_left = length == 0 ? -1 : kPesHeaderBytes + length};
    ++others_since_video_;
  }
  const auto found = open_.find(pid);
  if (found == open_.end()) return;
  Pes& pes = found->second;
  if (pes.bytes_left >= 0) pes.bytes_left = std::max(0, pes.bytes_left - static_cast<int>(payload.size()));
  pes.is_whole = pes.bytes_left < 0 ? is_stuffed : pes.bytes_left == 0;
  if (pes.is_video) {
    holds_picture_ = true;
    waited_since_video_ = {};
    others_since_video_ = 0;
  }
}

}  // namespace holdfast::inline media
