#include "transport/rtmp/rtmp_chunks.h"

#include <algorithm>
#include <array>

namespace holdfast::inline transport {
namespace {

// By a header's format.
constexpr std::array<std::size_t, 4> kFieldBytes{11, 7, 3, 0};
constexpr std::uint32_t kLongStampMark = 0xff'ffff;
constexpr std::uint32_t kShortLaneIds = 64;

}  // namespace

void RtmpChunkReader::put(ByteView bytes) {
  bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(std::exchange(used_, 0)));
  append_bytes(bytes_, bytes);
}

bool RtmpChunkReader::read_header() {
  BigEndianReader in(ByteView(bytes_).subspan(used_));
  if (in.rest().empty()) return false;
  const std::uint32_t first = in.number(1);
  const std::uint32_t format = first / kShortLaneIds;
  std::uint32_t id = first % kShortLaneIds;
  const std::size_t id_bytes = id < 2 ? id + 1 : 0;
  if (in.rest().size() < id_bytes + kFieldBytes.at(format)) return false;
  if (id_bytes > 0) id = kShortLaneIds + in.number(1);
  if (id_bytes > 1) id += in.number(1) << 8;
  Lane& lane = lanes_[id];
  if (lanes_.size() > kMostLanes) throw CallError("it has too many chunk streams");
  const bool begins = lane.message.body.empty();
  if (format < 3) {
    if (format < 2 && !begins) throw CallError("one of its messages begins inside another");
    lane.step_ms = in.number(3);
    lane.has_long_stamp = lane.step_ms == kLongStampMark;
  }
  if (format < 2) {
    lane.length = in.number(3);
    lane.message.type = static_cast<RtmpMessage::Type>(in.number(1));
  }
  if (format == 0) in.bytes(4);
  if (lane.has_long_stamp) {
    if (in.rest().size() < 4) return false;
    // librtmp does not repeat it in a message's later chunks.
    if (begins || BigEndianReader(in).number(4) == lane.step_ms) lane.step_ms = in.number(4);
  }
  if (begins) lane.message.stamp_ms = (format == 0 ? 0 : lane.message.stamp_ms) + lane.step_ms;
  used_ = bytes_.size() - in.rest().size();
  lane_ = &lane;
  chunk_left_ = std::min(chunk_bytes_, lane.length - lane.message.body.size());
  return true;
}

bool RtmpChunkReader::obey(const RtmpMessage& message) {
  BigEndianReader in(message.body);
  if (message.type == RtmpMessage::Type::kChunkSize) {
    chunk_bytes_ = in.number(4);
    if (chunk_bytes_ == 0) throw CallError("its chunks have no size");
    return true;
  }
  if (message.type != RtmpMessage::Type::kAbort) return false;
  if (const auto lane = lanes_.find(in.number(4)); lane != lanes_.end())
    held_bytes_ -= std::exchange(lane->second.message.body, {}).size();
  return true;
}

std::optional<RtmpMessage> RtmpChunkReader::take() {
  while (lane_ != nullptr || read_header()) {
    const std::size_t count = std::min(chunk_left_, bytes_.size() - used_);
    append_bytes(lane_->message.body, ByteView(bytes_).subspan(used_, count));
    used_ += count;
    chunk_left_ -= count;
    held_bytes_ += count;
    if (held_bytes_ > kMostHeldBytes) throw CallError("its unfinished messages are too large");
    if (chunk_left_ > 0) break;
    Lane& lane = *std::exchange(lane_, nullptr);
    if (lane.message.body.size() < lane.length) continue;
    held_bytes_ -= lane.length;
    RtmpMessage whole{lane.message.type, std::exchange(lane.message.body, {}), lane.message.stamp_ms};
    if (!obey(whole)) return whole;
  }
  return std::nullopt;
}

void append_rtmp_message(Bytes& to, const RtmpMessage& message, std::uint8_t stream) {
  to.push_back(message.type == RtmpMessage::Type::kCommand ? 3 : 2);
  append_big_endian(to, message.stamp_ms, 3);
  append_big_endian(to, message.body.size(), 3);
  to.insert(to.end(), {static_cast<std::uint8_t>(message.type), stream, 0, 0, 0});
  append_bytes(to, message.body);
}

}  // namespace holdfast::inline transport
