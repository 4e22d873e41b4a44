#include "media/input/segment_watch.h"

#include <algorithm>
#include <array>

#include "media/input/ts_packet.h"

namespace holdfast::inline media {
namespace {

// Its tables, and the first timestamp.
constexpr std::size_t kStartBytes = 7 * kTsPacketBytes;

// It adds to the buffer, since a seek back from beyond that would ask for the file's start, not the range's.
std::size_t hash_of_start(AVIOContext& part) {
  while (part.buf_end < part.buf_ptr + kStartBytes) {
    const auto missing = static_cast<int>(part.buf_ptr + kStartBytes - part.buf_end);
    const int got = part.read_packet(part.opaque, part.buf_end, missing);
    if (got <= 0) break;
    part.buf_end += got;
    part.pos += got;
  }
  return std::hash<std::string>{}({part.buf_ptr, std::min(part.buf_end, part.buf_ptr + kStartBytes)});
}

}  // namespace

bool has_discontinuity(AVIOContext& playlist) {
  if (avio_seek(&playlist, 0, SEEK_SET) != 0) return false;
  std::string text;
  std::array<unsigned char, 4096> piece{};
  for (int bytes = 0; (bytes = avio_read(&playlist, piece.data(), piece.size())) > 0;) {
    text.append(piece.begin(), piece.begin() + bytes);
  }
  return text.find("#EXT-X-DISCONTINUITY") != std::string::npos;
}

bool SegmentWatch::strike_off(const auto& value, auto member) {
  const auto found = std::ranges::find(to_pass_over_, value, member);
  if (found == to_pass_over_.end()) return false;
  to_pass_over_.erase(found);
  return true;
}

bool SegmentWatch::passes_over(const std::string& url) {
  return has_halted_ || strike_off(url, &Segment::url);
}

// A segment begins with its tables, so what has come with its first byte is enough.
bool SegmentWatch::takes(const std::string& url, AVIOContext& part) {
  const int first = avio_r8(&part);
  if (avio_feof(&part) != 0 || avio_skip(&part, -1) < 0 || first != kTsSync) return true;
  const Bytes come(part.buf_ptr, part.buf_end);
  const std::size_t hash = hash_of_start(part);
  if (strike_off(hash, &Segment::hash)) return false;
  for (ByteView rest(come); rest.size() >= kTsPacketBytes; rest = rest.subspan(kTsPacketBytes)) {
    const auto table = TsTable::of(TsPacket(rest.first(kTsPacketBytes)));
    if (!table) continue;
    for (const auto [pid, type] : table->streams())
      has_halted_ |= types_.try_emplace(pid, type).first->second != type;
  }
  if (has_halted_) return false;
  taken_.push_back({url, hash});
  to_pass_over_.clear();
  return true;
}

void SegmentWatch::start_again() {
  to_pass_over_ = taken_;
  types_.clear();
  has_halted_ = false;
}

}  // namespace holdfast::inline media
