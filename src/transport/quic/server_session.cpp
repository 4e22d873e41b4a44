#include "transport/quic/server_session.h"

#include <algorithm>
#include <utility>

#include "core/base/terms.h"
#include "transport/quic/varint.h"

namespace holdfast::inline transport::quic {
namespace {

constexpr std::uint64_t kControlStream = 3;
// An ACK waits this long for a datagram to ride on, and a seated viewer is sent one by then.
constexpr Duration kAckWait = kServerMaxAckDelay - 5ms;
// The wait grows by this much with each repeat.
constexpr Duration kGreetingStep = 50ms;
constexpr std::size_t kMaxAckBytes = 32;

void append_stream(Bytes& frames, std::uint64_t stream, ByteView bytes, bool ends) {
  frames.push_back(kStreamFrame | kStreamLengthBit | (ends ? kStreamFinBit : 0));
  append_varint(frames, stream);
  append_varint(frames, bytes.size());
  append(frames, bytes);
}

}  // namespace

ServerSession::ServerSession(Instant now, PacketSink& sink, const Address& peer, ByteView peer_id,
                             const TrafficSecrets& secrets, std::uint64_t packets_per_key,
                             const PeerLimits& limits)
    : sink_(&sink),
      heard_at_(now),
      limits_(limits),
      path_(peer),
      codec_(secrets.server, secrets.client, peer_id, packets_per_key, limits.packet_bytes),
      peer_ids_(peer_id) {}

bool ServerSession::can_carry_messages() const {
  return streams_.takes_datagrams().value_or(true) &&
         std::min(codec_.least_room(), limits_.datagram_frame_bytes) >= kDatagramOverhead + kMaxMessageBytes;
}

void ServerSession::confirm_handshake(Instant now) {
  confirmed_ = true;
  change_greeting(now);
}

void ServerSession::read(Instant now, const Address& from, ByteView packet, ByteList& inbox) {
  codec_.prefetch_for_opening();
  if (ended()) return;
  ReceiveBuffer buffer;
  const auto opened = codec_.open(packet, received_, buffer);
  if (!opened) return;
  Reading reading{.now = now, .from = from, .packet_bytes = packet.size()};
  for (ByteView rest = opened->payload; !rest.empty() && end_ != End::kMalformed;) {
    const std::optional<Frame> frame = take_frame(rest);
    if (!frame) return end(End::kMalformed);
    on_frame(*frame, reading, inbox);
  }
  const bool leads = !reading.only_probes && received_.is_newest(opened->number);
  received_.add(now, opened->number);
  if (const auto challenge = leads ? path_.on_packet(now, from) : std::nullopt)
    send_challenge(now, *challenge);
  heard_at_ = now;
  // Packets that ask for no ACK get one too, with the next datagram. After an outage they are all that a
  // browser can send, and until one is acknowledged its window stays full of what was lost.
  has_news_ = true;
  if (reading.wants_ack) ack_due_ = std::min(ack_due_, status_ == 0 ? now : now + kAckWait);
}

void ServerSession::on_frame(const Frame& frame, Reading& reading, ByteList& inbox) {
  const FrameType type = frame.type;
  reading.wants_ack |= type != kAckFrame && type != kPaddingFrame;
  reading.only_probes &= type == kPaddingFrame || type == kPathChallengeFrame || type == kPathResponseFrame ||
                         type == kNewConnectionIdFrame;
  switch (type) {
    case kDatagramFrame:
      if (ByteView message = frame.bytes; take_varint(message) == kSessionPrefix) inbox.add(message);
      break;
    case kAckFrame:
      on_ack(frame);
      break;
    case kStreamFrame:
    case kResetStreamFrame:
      on_stream_frame(frame);
      break;
    case kNewConnectionIdFrame:
      on_new_id(frame, reading);
      break;
    case kPathChallengeFrame:
      // One answer a packet, which may come from an address that is not the peer's.
      answer_challenge(reading.from, frame.bytes, std::exchange(reading.packet_bytes, 0));
      break;
    case kPathResponseFrame:
      path_.on_response(frame.bytes);
      break;
    case kTransportCloseFrame:
      end(End::kConnectionClosed);
      break;
    default:
      break;
  }
}

void ServerSession::on_ack(const Frame& frame) {
  if (frame.last_acked >= codec_.next_number()) return end(End::kMalformed);
  codec_.on_acked(frame.last_acked);
  const auto acked = [&](std::uint64_t number) { return acknowledges(frame, number); };
  if (greeting_due_ == kNever || std::ranges::none_of(greeting_packets_, acked)) return;
  greeting_due_ = kNever;
  peer_ids_.on_retirements_acked();
}

void ServerSession::on_stream_frame(const Frame& frame) {
  const ClientStreams::Outcome outcome = streams_.on_frame(frame);
  if (outcome == ClientStreams::Outcome::kMalformed) end(End::kMalformed);
  if (outcome == ClientStreams::Outcome::kSessionClosed) end(End::kSessionClosed);
  if (outcome == ClientStreams::Outcome::kOtherRequest) end(End::kOtherRequest);
  recheck_datagrams();
}

void ServerSession::on_new_id(const Frame& frame, Reading& reading) {
  const std::uint64_t retired_before = peer_ids_.retired_below();
  if (!peer_ids_.add(frame)) return end(End::kMalformed);
  if (peer_ids_.retired_below() == retired_before) return;
  codec_.set_peer_id(peer_ids_.current());
  change_greeting(reading.now);
  recheck_datagrams();
}

// The response does not wait for the client's SETTINGS, since their loss would cost a join a round trip.
void ServerSession::recheck_datagrams() {
  sends_datagrams_ = streams_.takes_datagrams().has_value() && can_carry_messages();
  if (status_ == kStatusOk && !can_carry_messages()) end(End::kSessionClosed);
}

// The ACK empties a window that earlier answers may have filled.
void ServerSession::send_challenge(Instant now, const PeerPath::Challenge& challenge) {
  const auto send_to = [&](const Address& to, const PathToken& token, bool padded) {
    Bytes& frames = empty_frames();
    frames.push_back(kPathChallengeFrame);
    append(frames, token);
    if (to == challenge.to) received_.append_ack(now, kMaxAckBytes, frames);
    if (padded) pad(frames, kMinPathBytes);
    send(to, frames);
  };
  send_to(challenge.to, challenge.token, challenge.padded);
  if (!challenge.former) return;
  PathToken unused{};
  fill_random(unused);
  send_to(*challenge.former, unused, true);
}

void ServerSession::pad(Bytes& frames, std::size_t packet_bytes) const {
  const std::size_t overhead = codec_.overhead();
  frames.resize(std::clamp(packet_bytes, frames.size() + overhead, limits_.packet_bytes) - overhead,
                kPaddingFrame);
}

// Pads it to about `packet_bytes`, and sends nothing if that is 0.
void ServerSession::answer_challenge(const Address& to, ByteView token, std::size_t packet_bytes) {
  if (packet_bytes == 0) return;
  Bytes& frames = empty_frames();
  frames.push_back(kPathResponseFrame);
  append(frames, token);
  pad(frames, packet_bytes);
  send(to, frames);
}

void ServerSession::respond(Instant now, int status) {
  status_ = status;
  recheck_datagrams();
  change_greeting(now);
}

void ServerSession::change_greeting(Instant now) {
  greeting_packets_.clear();
  greeting_due_ = now;
}

void ServerSession::send_greeting(Instant now) {
  Bytes& frames = empty_frames();
  append_ack(now, kMaxAckBytes, frames);
  append_stream(frames, kControlStream, control_stream_opening(), false);
  if (confirmed_) frames.push_back(kHandshakeDoneFrame);
  if (status_ != 0) append_stream(frames, kRequestStream, connect_response(status_), status_ != kStatusOk);
  peer_ids_.append_retirements(frames);
  greeting_packets_.push_back(codec_.next_number());
  send(path_.destination(), frames);
}

void ServerSession::send_datagram(Instant now, ByteView head, ByteView body, ByteView others) {
  if (now != burst_at_) codec_.prefetch_for_sealing();
  if (ended() || !sends_datagrams_) return;
  const std::size_t size = others.size() + head.size() + body.size();
  const std::size_t spare = codec_.room() - kDatagramOverhead - size;
  Bytes& frames = empty_frames();
  if (now == burst_at_ && size == burst_message_bytes_) {
    frames.resize(std::min(burst_ack_bytes_, spare), kPaddingFrame);
  } else if (has_news_) {
    append_ack(now, spare, frames);
  }
  burst_at_ = now;
  burst_message_bytes_ = size;
  burst_ack_bytes_ = frames.size();
  append(frames, others);
  frames.push_back(kDatagramFrame);
  frames.push_back(kSessionPrefix);
  append(frames, head);
  append(frames, body);
  send(path_.destination(), frames);
}

void ServerSession::service(Instant now) {
  if (now >= heard_at_ + limits_.idle_timeout) end(End::kSilent);
  if (ended()) return;
  path_.expire(now);
  if (now >= greeting_due_) {
    // A join waits for it, so at first it goes twice.
    if (greeting_packets_.empty()) send_greeting(now);
    send_greeting(now);
    greeting_due_ = now + kGreetingStep * std::ssize(greeting_packets_);
  }
  if (now >= ack_due_) {
    Bytes& frames = empty_frames();
    append_ack(now, kMaxAckBytes, frames);
    send(path_.destination(), frames);
  }
}

Bytes ServerSession::close() {
  if (end_ == End::kConnectionClosed || end_ == End::kSilent || codec_.exhausted()) return {};
  Bytes& frames = empty_frames();
  // A browser may be led here for the page too, by DNS or by Alt-Svc. This has it ask over TCP.
  const std::uint64_t unless_malformed = end_ == End::kOtherRequest ? kHttpVersionFallback : kHttpNoError;
  append_close(frames, end_ == End::kMalformed ? kHttpProtocolError : unless_malformed);
  PacketBuffer buffer;
  const ByteView packet = codec_.seal(frames, buffer);
  // A peer that has nothing to say would not draw a repeat, so it goes twice.
  sink_->send_packet(peer(), packet);
  sink_->send_packet(path_.destination(), packet);
  return {packet.begin(), packet.end()};
}

Instant ServerSession::deadline() const {
  return ended() ? kLongAgo
                 : std::min({ack_due_, greeting_due_, path_.deadline(), heard_at_ + limits_.idle_timeout});
}

void ServerSession::append_ack(Instant now, std::size_t room, Bytes& frames) {
  if (!received_.append_ack(now, room, frames)) return;
  has_news_ = false;
  ack_due_ = kNever;
}

void ServerSession::send(const Address& to, ByteView frames) {
  if (codec_.exhausted()) return end(End::kSilent);
  PacketBuffer buffer;
  sink_->send_packet(to, codec_.seal(frames, buffer));
}

void ServerSession::end(End cause) {
  if (!ended()) end_ = cause;
}

}  // namespace holdfast::inline transport::quic
