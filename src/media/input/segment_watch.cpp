#include "media/input/segment_watch.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "media/input/ts_packet.h"

namespace holdfast::inline media {
namespace {

// Its tables, and the first timestamp.
constexpr std::size_t kStartBytes = 7 * kTsPacketBytes;
constexpr std::size_t kHeaderBytes = 4096;

// It adds to the buffer, since a seek back from beyond that would ask for the file's start, not the range's.
ByteView start_of(AVIOContext& part, std::size_t bytes) {
  while (part.buf_end < part.buf_ptr + bytes) {
    const auto missing = static_cast<int>(part.buf_ptr + bytes - part.buf_end);
    const int got = part.read_packet(part.opaque, part.buf_end, missing);
    if (got <= 0) break;
    part.buf_end += got;
    part.pos += got;
  }
  return {part.buf_ptr, std::min(part.buf_end, part.buf_ptr + bytes)};
}

std::size_t hash_of_bytes(ByteView bytes) {
  return std::hash<std::string>{}({bytes.begin(), bytes.end()});
}

// What follows the type of the first such box of MP4, or nothing. The layouts are those of ISO/IEC 14496-12.
ByteView box_in(ByteView bytes, std::string_view type) {
  return {std::ranges::search(bytes, type).end(), bytes.end()};
}

// The number after a box's version and flags.
std::optional<std::uint64_t> number_in(ByteView box, std::size_t bytes) {
  constexpr std::size_t kVersionAndFlags = 4;
  if (box.size() < kVersionAndFlags + bytes) return std::nullopt;
  std::uint64_t number = 0;
  for (const std::uint8_t byte : box.subspan(kVersionAndFlags, bytes)) number = (number << 8) | byte;
  return number;
}

}  // namespace

bool SegmentWatch::strike_off(const auto& value, auto member) {
  const auto found = std::ranges::find(to_pass_over_, value, member);
  if (found == to_pass_over_.end()) return false;
  to_pass_over_.erase(found);
  return true;
}

bool SegmentWatch::passes_over(const Part& part) {
  return has_halted_ || strike_off(part, &Segment::part);
}

bool SegmentWatch::changes_streams(ByteView start) {
  const bool is_first = types_.empty();
  bool changes = false;
  for (; start.size() >= kTsPacketBytes; start = start.subspan(kTsPacketBytes)) {
    const auto table = TsTable::of(TsPacket(start.first(kTsPacketBytes)));
    if (!table) continue;
    for (const auto [pid, type] : table->streams()) {
      const auto [known, is_new] = types_.try_emplace(pid, type);
      changes |= is_new ? !is_first : known->second != type;
    }
  }
  return changes;
}

bool SegmentWatch::takes(const Part& part, AVIOContext& opened, std::size_t size) {
  const int first = avio_r8(&opened);
  if (avio_feof(&opened) != 0 || avio_skip(&opened, -1) < 0 || (first != kTsSync && first != 0)) return true;
  const ByteView start = start_of(opened, std::min(size, kStartBytes));
  const ByteView time = box_in(start, "tfdt");
  if (first != kTsSync) {
    // FFmpeg goes to a range of a local file only after this.
    is_blind_to_mp4_ =
        is_blind_to_mp4_ || (!part.offset.empty() && part.url.find("://") == std::string::npos);
    if (is_blind_to_mp4_) return true;
    if (!box_in(start, "mvhd").empty()) {
      const std::size_t header = hash_of_bytes(start_of(opened, std::min(size, kHeaderBytes)));
      has_halted_ = std::exchange(header_, header) != header && !times_.empty();
      return !has_halted_;
    }
    constexpr std::size_t kLeastBytes = 64;  // more than a key to encrypted segments
    if (!header_ || start.size() < kLeastBytes) return true;
  }
  const std::size_t hash = hash_of_bytes(start);
  if (strike_off(hash, &Segment::hash)) return false;
  if (first == kTsSync) {
    has_halted_ = changes_streams({opened.buf_ptr, opened.buf_end});
  } else if (const auto begins = number_in(time, time.empty() || time[0] == 0 ? 4 : 8)) {
    const auto [last, is_first] =
        times_.try_emplace(number_in(box_in(start, "tfhd"), 4).value_or(0), *begins);
    has_halted_ = std::exchange(last->second, *begins) >= *begins && !is_first;
  }
  if (has_halted_) return false;
  taken_.push_back({part, hash});
  to_pass_over_.clear();
  return true;
}

void SegmentWatch::start_again() {
  to_pass_over_ = taken_;
  types_.clear();
  times_.clear();
  has_halted_ = false;
}

}  // namespace holdfast::inline media
