#include "transport/quic/client_streams.h"

#include "transport/quic/terms.h"

namespace holdfast::inline transport::quic {
namespace {

// Room for the longest request, sent twice.
constexpr std::size_t kMaxHeldBytes = 2 * kMaxHeaderBytes;
constexpr std::size_t kMaxHeldFrames = 256;
constexpr std::uint64_t kStreamKinds = 4;
constexpr std::uint64_t kClientUnidirectional = 2;

}  // namespace

bool StreamBuffer::add(std::uint64_t offset, ByteView bytes) {
  held_.emplace(offset, Bytes(bytes.begin(), bytes.end()));
  held_bytes_ += bytes.size();
  return held_bytes_ <= kMaxHeldBytes && held_.size() <= kMaxHeldFrames;
}

Bytes StreamBuffer::take() {
  Bytes ready;
  for (; !held_.empty() && held_.begin()->first <= taken_; held_.erase(held_.begin())) {
    const auto& [offset, bytes] = *held_.begin();
    held_bytes_ -= bytes.size();
    if (offset + bytes.size() <= taken_) continue;
    const ByteView fresh = ByteView(bytes).subspan(taken_ - offset);
    ready.insert(ready.end(), fresh.begin(), fresh.end());
    taken_ += fresh.size();
  }
  return ready;
}

ClientStreams::Outcome ClientStreams::on_frame(const Frame& frame) {
  if (frame.stream == kRequestStream) return on_request_frame(frame);
  const bool is_offered =
      frame.stream % kStreamKinds == kClientUnidirectional && frame.stream / kStreamKinds < kMaxOneWayStreams;
  const bool ends = frame.ends_stream || frame.type != kStreamFrame;
  if (!is_offered || (ends && frame.stream == control_stream_)) return Outcome::kMalformed;
  // The others carry QPACK's tables, of which there are none.
  return control_stream_ || frame.type != kStreamFrame ? Outcome::kGoesOn : on_opening_frame(frame);
}

// Chromium ends a session by ending this stream, and leaves the connection open.
ClientStreams::Outcome ClientStreams::on_request_frame(const Frame& frame) {
  if (frame.type != kStreamFrame || (frame.ends_stream && request_.has_headers())) {
    return Outcome::kSessionClosed;
  }
  if (!request_bytes_.add(frame.offset, frame.bytes) || !request_.read(request_bytes_.take())) {
    return Outcome::kMalformed;
  }
  if (request_.is_other_request()) return Outcome::kOtherRequest;
  return request_.closed() ? Outcome::kSessionClosed : Outcome::kGoesOn;
}

ClientStreams::Outcome ClientStreams::on_opening_frame(const Frame& frame) {
  Opening& opening = openings_[frame.stream];
  if (!opening.buffer.add(frame.offset, frame.bytes)) return Outcome::kMalformed;
  const Bytes fresh = opening.buffer.take();
  opening.bytes.insert(opening.bytes.end(), fresh.begin(), fresh.end());
  const StreamOpening read = read_stream_opening(opening.bytes);
  if (read == StreamOpening::kMalformed || opening.bytes.size() > kMaxHeldBytes) return Outcome::kMalformed;
  if (read == StreamOpening::kNoSettingsYet) return Outcome::kGoesOn;
  takes_datagrams_ = read == StreamOpening::kSettingsWithDatagrams;
  control_stream_ = frame.stream;
  openings_.clear();
  return Outcome::kGoesOn;
}

}  // namespace holdfast::inline transport::quic
