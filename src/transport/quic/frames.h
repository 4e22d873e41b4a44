#pragma once

#include <cstdint>
#include <optional>

#include "core/base/bytes.h"

// The frames of 1-RTT packets (RFC 9000, section 19, and RFC 9221).
namespace holdfast::inline transport::quic {

enum FrameType : std::uint8_t {
  kPaddingFrame = 0x00,
  kPingFrame = 0x01,
  kAckFrame = 0x02,  // and 0x03
  kResetStreamFrame = 0x04,
  kStopSendingFrame = 0x05,
  kCryptoFrame = 0x06,
  kStreamFrame = 0x08,  // to 0x0f
  kMaxDataFrame = 0x10,
  kNewConnectionIdFrame = 0x18,
  kRetireConnectionIdFrame = 0x19,
  kPathChallengeFrame = 0x1a,
  kPathResponseFrame = 0x1b,
  kTransportCloseFrame = 0x1c,
  kApplicationCloseFrame = 0x1d,
  kHandshakeDoneFrame = 0x1e,
  kDatagramFrame = 0x30,  // and 0x31
};

inline constexpr std::uint8_t kStreamFinBit = 0x01;
inline constexpr std::uint8_t kStreamLengthBit = 0x02;
inline constexpr std::uint8_t kStreamOffsetBit = 0x04;
inline constexpr std::size_t kPathTokenBytes = 8;

struct Frame {
  // With no flags. Every frame that asks for nothing but an ACK is given as kPingFrame.
  FrameType type{};
  std::uint64_t stream = 0;
  std::uint64_t offset = 0;
  bool ends_stream = false;
  // The newest run of packets that an ACK names.
  std::uint64_t first_acked = 0;
  std::uint64_t last_acked = 0;
  // Of a new connection id.
  std::uint64_t id_number = 0;
  std::uint64_t retire_below = 0;
  // Data, a token, an id, or the older runs of an ACK.
  ByteView bytes;
};

bool acknowledges(const Frame& ack, std::uint64_t packet_number);

enum class Side : std::uint8_t { kClient, kServer };

// Takes one frame off the front of `payload`. Nothing if it is malformed, or not one that `sender` may send.
std::optional<Frame> take_frame(ByteView& payload, Side sender = Side::kClient);

// The calling thread's buffer for the frames of one packet.
inline Bytes& empty_frames() {
  thread_local Bytes frames;
  frames.clear();
  return frames;
}

inline void append(Bytes& frames, ByteView bytes) {
  frames.insert(frames.end(), bytes.begin(), bytes.end());
}

void append_close(Bytes& frames, std::uint64_t http_error);

}  // namespace holdfast::inline transport::quic
