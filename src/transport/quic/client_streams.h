#pragma once

#include <map>
#include <optional>

#include "transport/quic/frames.h"
#include "transport/quic/http3.h"

namespace holdfast::inline transport::quic {

// Puts the frames of one stream in order.
class StreamBuffer {
 public:
  // False if too much is waiting for a gap to be filled.
  [[nodiscard]] bool add(std::uint64_t offset, ByteView bytes);
  // The bytes that have come in order since the last call.
  Bytes take();

 private:
  std::uint64_t taken_ = 0;
  std::size_t held_bytes_ = 0;
  std::multimap<std::uint64_t, Bytes> held_;
};

// What a client says on its streams: its SETTINGS, one request, and the end of its session.
class ClientStreams {
 public:
  enum class Outcome : std::uint8_t { kGoesOn, kSessionClosed, kOtherRequest, kMalformed };

  // Takes a STREAM, RESET_STREAM or STOP_SENDING frame.
  Outcome on_frame(const Frame& frame);

  // The request, once.
  std::optional<Headers> take_request() { return request_.take(); }
  // Nothing until its SETTINGS have come.
  [[nodiscard]] std::optional<bool> takes_datagrams() const { return takes_datagrams_; }

 private:
  // A unidirectional stream, while it is not known which one carries the SETTINGS.
  struct Opening {
    StreamBuffer buffer;
    Bytes bytes;
  };

  Outcome on_request_frame(const Frame& frame);
  Outcome on_opening_frame(const Frame& frame);

  std::optional<bool> takes_datagrams_;
  std::optional<std::uint64_t> control_stream_;
  std::map<std::uint64_t, Opening> openings_;
  StreamBuffer request_bytes_;
  SessionStreamReader request_;
};

}  // namespace holdfast::inline transport::quic
