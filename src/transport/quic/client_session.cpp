#include "transport/quic/client_session.h"

#include <algorithm>

#include "transport/quic/varint.h"

namespace holdfast::inline transport::quic {
namespace {

constexpr Duration kLongestAckWait = 25ms;
constexpr int kAckWaitsInRoundTrip = 8;
constexpr std::uint64_t kPacketsPerKey = 1 << 22;
constexpr const char* kClosedByServer = "closed by the server";

}  // namespace

ClientSession::ClientSession(Instant now, PacketSink& sink, const Handover& handover)
    : sink_(sink),
      ack_wait_(std::min(kLongestAckWait, handover.round_trip / kAckWaitsInRoundTrip)),
      heard_at_(now),
      reset_token_(handover.reset_token),
      codec_(handover.secrets.client, handover.secrets.server, handover.server_id, kPacketsPerKey) {
  codec_.take_over(handover.own_id_bytes, handover.first_number);
}

void ClientSession::read(Instant now, ByteView packet, ByteList& inbox) {
  if (now != heard_at_) codec_.prefetch_for_opening();
  if (failed() || packet.size() < reset_token_.size() || (packet[0] & kLongHeaderBit) != 0) return;
  ReceiveBuffer buffer;
  const auto opened = codec_.open(packet, received_, buffer);
  if (!opened) {
    if (std::ranges::equal(packet.last(reset_token_.size()), reset_token_)) failure_ = kClosedByServer;
    return;
  }
  heard_at_ = now;
  received_.add(now, opened->number);
  const bool is_in_order = opened->number == expected_number_;
  expected_number_ = std::max(expected_number_, opened->number + 1);
  bool wants_ack = false;
  for (ByteView rest = opened->payload; !rest.empty() && !failed();) {
    if (const std::optional<Frame> frame = take_frame(rest, Side::kServer)) {
      wants_ack |= on_frame(now, *frame, inbox);
    } else {
      failure_ = "a malformed frame";
    }
  }
  if (!wants_ack) return;
  const bool can_wait = ++unacked_ < kClientPacketsPerAck && is_in_order;
  ack_due_ = std::min(ack_due_, can_wait ? now + ack_wait_ : now);
}

bool ClientSession::on_frame(Instant now, const Frame& frame, ByteList& inbox) {
  switch (frame.type) {
    case kDatagramFrame:
      if (ByteView message = frame.bytes; take_varint(message) == kSessionPrefix) inbox.add(message);
      return true;
    case kAckFrame:
      codec_.on_acked(std::min(frame.last_acked, codec_.next_number() - 1));
      return false;
    case kPathChallengeFrame: {
      Bytes& frames = start_frames(now, 1 + frame.bytes.size());
      frames.push_back(kPathResponseFrame);
      append(frames, frame.bytes);
      frames.resize(kMinPathBytes - codec_.overhead(), kPaddingFrame);
      send(frames);
      return true;
    }
    case kTransportCloseFrame:
      failure_ = kClosedByServer;
      return false;
    default:
      return frame.type != kPaddingFrame;
  }
}

void ClientSession::send_datagram(Instant now, ByteView message) {
  codec_.prefetch_for_sealing();
  if (failed()) return;
  Bytes& frames = start_frames(now, kDatagramOverhead + message.size());
  frames.push_back(kDatagramFrame);
  frames.push_back(kSessionPrefix);
  append(frames, message);
  send(frames);
}

void ClientSession::service(Instant now) {
  if (now >= heard_at_ + kIdleTimeout && !failed()) failure_ = "no answer";
  if (failed() || now < deadline()) return;
  Bytes& frames = start_frames(now, 0);
  if (frames.empty()) {
    pinged_at_ = now;
    frames.insert(frames.end(), {kPingFrame, kPaddingFrame});
  }
  send(frames);
}

void ClientSession::close(Instant /*now*/) {
  if (failed()) return;
  Bytes& frames = empty_frames();
  append_close(frames, kHttpNoError);
  send(frames);
  failure_ = "closed";
}

Instant ClientSession::deadline() const {
  return std::min({ack_due_, std::max(heard_at_, pinged_at_) + kKeepAlive, heard_at_ + kIdleTimeout});
}

Bytes& ClientSession::start_frames(Instant now, std::size_t bytes_to_follow) {
  Bytes& frames = empty_frames();
  if (now >= ack_due_ && received_.append_ack(now, codec_.room() - bytes_to_follow, frames)) {
    ack_due_ = kNever;
    unacked_ = 0;
  }
  return frames;
}

void ClientSession::send(ByteView frames) {
  PacketBuffer buffer;
  sink_.send_packet({}, codec_.seal(frames, buffer));
}

}  // namespace holdfast::inline transport::quic
