#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/base/bytes.h"

// As much of HTTP/3 as one WebTransport session needs: SETTINGS, one CONNECT, its answer and its end.
namespace holdfast::inline transport::quic {

inline constexpr std::size_t kMaxHeaderBytes = 8192;

// The fields that matter, of a request or a response.
struct Headers {
  std::string method;
  std::string protocol;
  std::string path;
  std::string origin;
  std::string status;
};

// The type of a control stream, then its SETTINGS frame.
Bytes control_stream_opening();

enum class StreamOpening : std::uint8_t {
  kNoSettingsYet,  // or ever, on a stream of another type
  kSettingsWithDatagrams,
  kSettingsWithoutDatagrams,
  kMalformed,
};
// Takes all that has come of a unidirectional stream.
StreamOpening read_stream_opening(ByteView bytes);

// By the name that any draft gives it.
bool asks_for_webtransport(const Headers& request);

// Each is one HEADERS frame.
Bytes connect_request(std::string_view authority, std::string_view path);
Bytes connect_response(int status);

// Reads either side of a session's stream, in pieces of any size: a HEADERS frame, and then capsules.
class SessionStreamReader {
 public:
  // False if the stream is malformed, or a frame or a capsule is too long.
  [[nodiscard]] bool read(ByteView piece);
  // Gives the headers once, when they have all come.
  std::optional<Headers> take();
  [[nodiscard]] bool has_headers() const { return has_headers_; }
  // Its headers have come, and are a request for something other than WebTransport.
  [[nodiscard]] bool is_other_request() const { return headers_ && !asks_for_webtransport(*headers_); }
  // The capsule that closes the session has come.
  [[nodiscard]] bool closed() const { return closed_; }

 private:
  [[nodiscard]] bool on_frame(std::uint64_t type, ByteView payload);

  Bytes frames_;    // the start of one that is not yet whole
  Bytes capsules_;  // likewise
  bool has_headers_ = false;
  bool closed_ = false;
  std::optional<Headers> headers_;
};

}  // namespace holdfast::inline transport::quic
