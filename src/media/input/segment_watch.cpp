#include "media/input/segment_watch.h"

#include <array>

#include "media/input/ts_packet.h"

namespace holdfast::inline media {

bool has_discontinuity(AVIOContext& playlist) {
  if (avio_seek(&playlist, 0, SEEK_SET) != 0) return false;
  std::string text;
  std::array<unsigned char, 4096> piece{};
  for (int bytes = 0; (bytes = avio_read(&playlist, piece.data(), piece.size())) > 0;) {
    text.append(piece.begin(), piece.begin() + bytes);
  }
  return text.find("#EXT-X-DISCONTINUITY") != std::string::npos;
}

bool SegmentWatch::passes_over(const std::string& url) {
  return has_halted_ || !to_pass_over_.extract(url).empty();
}

// A segment begins with its tables, so what has come with its first byte is enough.
bool SegmentWatch::takes(const std::string& url, AVIOContext& part) {
  const int first = avio_r8(&part);
  if (avio_feof(&part) != 0 || avio_skip(&part, -1) < 0 || first != kTsSync) return true;
  for (ByteView rest(part.buf_ptr, part.buf_end); rest.size() >= kTsPacketBytes;
       rest = rest.subspan(kTsPacketBytes)) {
    const auto table = TsTable::of(TsPacket(rest.first(kTsPacketBytes)));
    if (!table) continue;
    for (const auto [pid, type] : table->streams())
      has_halted_ |= types_.try_emplace(pid, type).first->second != type;
  }
  if (has_halted_) return false;
  taken_.insert(url);
  to_pass_over_.clear();
  return true;
}

void SegmentWatch::start_again() {
  to_pass_over_ = taken_;
  types_.clear();
  has_halted_ = false;
}

}  // namespace holdfast::inline media
