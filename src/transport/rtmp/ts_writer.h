#pragma once

#include <array>
#include <map>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/time.h"

namespace holdfast::inline transport {

// What a program's map says of one stream.
struct TsCodec {
  std::uint8_t type = 0;
  Bytes descriptors;

  friend bool operator==(const TsCodec&, const TsCodec&) = default;
};

// A picture or a piece of sound, in the form that MPEG-TS has for its codec.
struct TsFrame {
  TsCodec codec;
  bool is_sound = false;
  bool is_key = false;
  Duration shown_after{};  // its time of decoding
  Bytes bytes;
};

TsFrame opus_frame(ByteView packet, std::uint8_t channels);

// Writes one program for an encoder to read, by ISO/IEC 13818-1. It has no clock references, which that does
// not use.
class TsWriter {
 public:
  // The first frames wait so long for the other track, so that the first map lists both.
  static constexpr Duration kWaitForBothTracks = 200ms;

  void put(Instant now, TsFrame frame, Duration decoded_at);
  // Whole packets. Call it also while nothing is put.
  Bytes take(Instant now);

 private:
  void write_tables();
  void write_table(int pid, std::uint8_t id, ByteView body);
  void write_frame(const TsFrame& frame, Duration decoded_at);
  void write_packets(int pid, ByteView payload, bool is_key);

  std::array<std::optional<TsCodec>, 2> codecs_;  // of the picture and the sound
  std::vector<std::pair<TsFrame, Duration>> waiting_;
  Instant first_at_ = kNever;
  Instant tables_at_ = kLongAgo;
  std::map<int, std::uint8_t> counters_;  // by PID
  Bytes packets_;
};

}  // namespace holdfast::inline transport
