#pragma once

#include <map>
#include <optional>

#include "transport/rtmp/big_endian.h"

// The layouts are those of Adobe's RTMP specification 1.0, sections 5.3 and 5.4.
namespace holdfast::inline transport {

struct RtmpMessage {
  enum class Type : std::uint8_t {
    kChunkSize = 1,
    kAbort = 2,
    kAck = 3,
    kUserControl = 4,
    kAckWindow = 5,
    kBandwidth = 6,
    kSound = 8,
    kPicture = 9,
    kAmf3Command = 17,
    kCommand = 20,
    kAggregate = 22,
  };

  Type type{};
  Bytes body;
  std::uint32_t stamp_ms = 0;
};

inline constexpr std::size_t kFirstRtmpChunkBytes = 128;

// Joins a caller's chunks into its messages.
class RtmpChunkReader {
 public:
  static constexpr std::size_t kMostLanes = 64;
  // The largest message, and as much of others.
  static constexpr std::size_t kMostHeldBytes = 32 << 20;

  void put(ByteView bytes);
  // Throws CallError.
  std::optional<RtmpMessage> take();

 private:
  // A chunk stream. Each header leaves out what it shares with the last.
  struct Lane {
    RtmpMessage message;
    std::size_t length = 0;
    std::uint32_t step_ms = 0;
    bool has_long_stamp = false;
  };

  // False if it has not all come.
  bool read_header();
  bool obey(const RtmpMessage& message);

  Bytes bytes_;
  std::size_t used_ = 0;
  std::map<std::uint32_t, Lane> lanes_;
  Lane* lane_ = nullptr;  // whose chunk is being read
  std::size_t chunk_left_ = 0;
  std::size_t chunk_bytes_ = kFirstRtmpChunkBytes;
  std::size_t held_bytes_ = 0;
};

// In one chunk, so it must not be larger than the size that the peer was told.
void append_rtmp_message(Bytes& to, const RtmpMessage& message, std::uint8_t stream = 0);

}  // namespace holdfast::inline transport
