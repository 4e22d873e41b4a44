#include "transport/rtmp/ts_writer.h"

#include <algorithm>
#include <boost/crc.hpp>

#include "transport/rtmp/big_endian.h"

namespace holdfast::inline transport {
namespace {

constexpr std::size_t kPayloadBytes = 184;
constexpr int kMapPid = 0x1000;
constexpr int kPicturePid = 0x100;  // the sound has the next
constexpr int kNoPid = 0x1fff;
constexpr int kProgram = 1;
// The reserved bits above each.
constexpr int kAbovePid = 0xe000;
constexpr int kAboveLength = 0xf000;
constexpr Duration kTablePeriod = 100ms;
// So that a frame which is a little older than the first has no negative time. It is far from where senders
// of MPEG-TS begin, or an encoder would take this call for the queue of an earlier one.
constexpr Duration kFirstStamp = 12h;

void append_stamp(Bytes& to, std::uint64_t kind, Duration stamp) {
  const auto ticks = static_cast<std::uint64_t>((stamp + kFirstStamp) / 1ms) * 90;
  append_big_endian(to, (kind << 4) | ((ticks >> 29) & 0xe) | 1, 1);
  append_big_endian(to, (ticks >> 14) | 1, 2);
  append_big_endian(to, (ticks << 1) | 1, 2);
}

}  // namespace

TsFrame opus_frame(ByteView packet, std::uint8_t channels) {
  TsFrame frame{.codec = {0x06, {5, 4, 'O', 'p', 'u', 's', 0x7f, 2, 0x80, channels}},
                .is_sound = true,
                .bytes = {0x7f, 0xe0}};
  frame.bytes.resize(2 + (packet.size() / 255), 255);
  frame.bytes.push_back(packet.size() % 255);
  append_bytes(frame.bytes, packet);
  return frame;
}

void TsWriter::put(Instant now, TsFrame frame, Duration decoded_at) {
  first_at_ = std::min(first_at_, now);
  if (std::optional<TsCodec>& codec = codecs_.at(frame.is_sound); !codec) {
    codec = frame.codec;
    tables_at_ = kLongAgo;
  }
  waiting_.emplace_back(std::move(frame), decoded_at);
}

Bytes TsWriter::take(Instant now) {
  if (!(codecs_[0] && codecs_[1]) && now - kWaitForBothTracks < first_at_) return {};
  for (const auto& [frame, decoded_at] : std::exchange(waiting_, {})) {
    const bool is_new_codec = std::exchange(codecs_.at(frame.is_sound), frame.codec) != frame.codec;
    if (is_new_codec || frame.is_key || now >= tables_at_ + kTablePeriod) {
      write_tables();
      tables_at_ = now;
    }
    write_frame(frame, decoded_at);
  }
  return std::exchange(packets_, {});
}

void TsWriter::write_tables() {
  Bytes programs;
  append_big_endian(programs, kProgram, 2);
  append_big_endian(programs, kAbovePid | kMapPid, 2);
  write_table(0, 0, programs);
  Bytes map;
  append_big_endian(map, kAbovePid | kNoPid, 2);
  append_big_endian(map, kAboveLength, 2);
  for (std::size_t track = 0; track < codecs_.size(); ++track) {
    const std::optional<TsCodec>& codec = codecs_.at(track);
    if (!codec) continue;
    map.push_back(codec->type);
    append_big_endian(map, kAbovePid | (kPicturePid + track), 2);
    append_big_endian(map, kAboveLength | codec->descriptors.size(), 2);
    append_bytes(map, codec->descriptors);
  }
  write_table(kMapPid, 2, map);
}

void TsWriter::write_table(int pid, std::uint8_t id, ByteView body) {
  constexpr std::size_t kAroundBody = 9;
  Bytes table{0, id};
  append_big_endian(table, 0xb000 | (body.size() + kAroundBody), 2);
  append_big_endian(table, kProgram, 2);
  append_big_endian(table, 0xc1'0000, 3);  // in force, and in one section
  append_bytes(table, body);
  append_big_endian(
      table, boost::crc<32, 0x04c1'1db7, 0xffff'ffff, 0, false, false>(&table[1], table.size() - 1), 4);
  table.resize(kPayloadBytes, 0xff);
  write_packets(pid, table, /*is_key=*/false);
}

void TsWriter::write_frame(const TsFrame& frame, Duration decoded_at) {
  constexpr std::size_t kHeaderAfterLength = 13;
  const std::size_t length = kHeaderAfterLength + frame.bytes.size();
  Bytes pes;
  append_big_endian(pes, frame.is_sound ? 0x1c0 : 0x1e0, 4);
  append_big_endian(pes, length <= 0xffff ? length : 0, 2);
  append_big_endian(pes, 0x80'c00a, 3);  // both stamps follow
  append_stamp(pes, 3, decoded_at + frame.shown_after);
  append_stamp(pes, 1, decoded_at);
  append_bytes(pes, frame.bytes);
  write_packets(kPicturePid + (frame.is_sound ? 1 : 0), pes, frame.is_key);
}

void TsWriter::write_packets(int pid, ByteView payload, bool is_key) {
  constexpr int kStarts = 0x4000;
  constexpr std::uint8_t kRandomAccess = 0x40;
  for (bool is_first = true; !payload.empty(); is_first = false) {
    const bool marks_key = is_first && is_key;
    const std::size_t count = std::min(payload.size(), kPayloadBytes - (marks_key ? 2 : 0));
    const std::size_t adaptation = kPayloadBytes - count;
    packets_.push_back(0x47);
    append_big_endian(packets_, (is_first ? kStarts : 0) | pid, 2);
    packets_.push_back((adaptation > 0 ? 0x30 : 0x10) | (counters_[pid]++ & 0xf));
    if (adaptation > 0) packets_.push_back(adaptation - 1);
    if (adaptation > 1) {
      packets_.push_back(marks_key ? kRandomAccess : 0);
      packets_.insert(packets_.end(), adaptation - 2, 0xff);
    }
    append_bytes(packets_, payload.first(count));
    payload = payload.subspan(count);
  }
}

}  // namespace holdfast::inline transport
