#include "transport/quic/frames.h"

#include <algorithm>
#include <array>

#include "transport/quic/terms.h"
#include "transport/quic/varint.h"

namespace holdfast::inline transport::quic {
namespace {

constexpr std::size_t kResetTokenBytes = 16;
// How many integers follow each type from kMaxDataFrame on, all of which are about flow control.
constexpr std::array<std::uint8_t, 8> kIntegerCounts = {1, 2, 1, 1, 1, 2, 1, 1};

// Gives zeros and empty views past the end, and remembers that it had to.
class Reader {
 public:
  explicit Reader(ByteView& rest) : rest_(rest) {}

  std::uint64_t integer() {
    const auto value = take_varint(rest_);
    require(value.has_value());
    return value.value_or(0);
  }

  void skip_integers(std::uint64_t count) {
    for (; count > 0 && sound_; --count) integer();
  }

  ByteView bytes(std::uint64_t size) {
    require(size <= rest_.size());
    const ByteView taken = rest_.first(sound_ ? size : 0);
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

  ByteView counted_or_all(bool counted) { return bytes(counted ? integer() : rest_.size()); }
  void skip_zeros() { bytes(std::ranges::find_if(rest_, std::identity{}) - rest_.begin()); }
  void require(bool condition) { sound_ = sound_ && condition; }
  [[nodiscard]] ByteView rest() const { return rest_; }
  [[nodiscard]] bool sound() const { return sound_; }

 private:
  ByteView& rest_;
  bool sound_ = true;
};

Frame read_ack(Reader& reader, bool counts_congestion_marks) {
  Frame frame{.type = kAckFrame, .last_acked = reader.integer()};
  reader.skip_integers(1);
  const std::uint64_t older_runs = reader.integer();
  const std::uint64_t run = reader.integer();
  reader.require(run <= frame.last_acked);
  frame.first_acked = frame.last_acked - run;
  const ByteView runs = reader.rest();
  reader.skip_integers(2 * older_runs);
  frame.bytes = runs.first(runs.size() - reader.rest().size());
  reader.skip_integers(counts_congestion_marks ? 3 : 0);
  return frame;
}

Frame read_new_id(Reader& reader) {
  // An id is at most 20 bytes, so its length reads as an integer.
  const Frame frame{.type = kNewConnectionIdFrame,
                    .id_number = reader.integer(),
                    .retire_below = reader.integer(),
                    .bytes = reader.counted_or_all(true)};
  reader.bytes(kResetTokenBytes);
  reader.require(frame.retire_below <= frame.id_number && !frame.bytes.empty() &&
                 frame.bytes.size() <= kMaxIdBytes);
  return frame;
}

Frame read_stream(Reader& reader, std::uint64_t flags) {
  return {.type = kStreamFrame,
          .stream = reader.integer(),
          .offset = (flags & kStreamOffsetBit) != 0 ? reader.integer() : 0,
          .ends_stream = (flags & kStreamFinBit) != 0,
          .bytes = reader.counted_or_all((flags & kStreamLengthBit) != 0)};
}

Frame read_frame(Reader& reader, Side sender) {
  const std::uint64_t type = reader.integer();
  switch (type) {
    case kDatagramFrame:
    case kDatagramFrame + 1:
      return {.type = kDatagramFrame, .bytes = reader.counted_or_all(type != kDatagramFrame)};
    case kAckFrame:
    case kAckFrame + 1:
      return read_ack(reader, type != kAckFrame);
    case kPaddingFrame:
      reader.skip_zeros();
      return {.type = kPaddingFrame};
    case kPingFrame:
      return {.type = kPingFrame};
    case kResetStreamFrame:
    case kStopSendingFrame: {
      const std::uint64_t stream = reader.integer();
      reader.skip_integers(type == kResetStreamFrame ? 2 : 1);
      return {.type = kResetStreamFrame, .stream = stream};
    }
    case kCryptoFrame:
      reader.skip_integers(1);
      reader.counted_or_all(true);
      return {.type = kPingFrame};
    case kNewConnectionIdFrame:
      return read_new_id(reader);
    case kPathChallengeFrame:
    case kPathResponseFrame:
      return {.type = static_cast<FrameType>(type), .bytes = reader.bytes(kPathTokenBytes)};
    case kTransportCloseFrame:
    case kApplicationCloseFrame:
      reader.skip_integers(type == kTransportCloseFrame ? 2 : 1);
      reader.counted_or_all(true);
      return {.type = kTransportCloseFrame};
    // A server issues one id, which cannot retire itself.
    case kRetireConnectionIdFrame:
    case kHandshakeDoneFrame:
      reader.require(sender == Side::kServer);
      reader.skip_integers(type == kRetireConnectionIdFrame ? 1 : 0);
      return {.type = kPingFrame};
    default:
      break;
  }
  if (type >= kStreamFrame && type < kMaxDataFrame) return read_stream(reader, type);
  reader.require(type >= kMaxDataFrame && type < kMaxDataFrame + kIntegerCounts.size());
  if (reader.sound()) reader.skip_integers(kIntegerCounts[type - kMaxDataFrame]);
  return {.type = kPingFrame};
}

}  // namespace

bool acknowledges(const Frame& ack, std::uint64_t packet_number) {
  std::uint64_t first = ack.first_acked;
  std::uint64_t last = ack.last_acked;
  for (ByteView runs = ack.bytes; packet_number < first;) {
    const auto gap = take_varint(runs);
    const auto run = take_varint(runs);
    if (!gap || !run || *gap + 2 + *run > first) return false;
    last = first - *gap - 2;
    first = last - *run;
  }
  return packet_number <= last;
}

std::optional<Frame> take_frame(ByteView& payload, Side sender) {
  Reader reader(payload);
  const Frame frame = read_frame(reader, sender);
  return reader.sound() ? std::optional(frame) : std::nullopt;
}

void append_close(Bytes& frames, std::uint64_t http_error) {
  frames.push_back(kApplicationCloseFrame);
  append_varint(frames, http_error);
  append_varint(frames, 0);
}

}  // namespace holdfast::inline transport::quic
