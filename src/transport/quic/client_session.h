#pragma once

#include "transport/quic/byte_list.h"
#include "transport/quic/frames.h"
#include "transport/quic/packet_codec.h"
#include "transport/quic/webtransport_server.h"

namespace holdfast::inline transport::quic {

// What the library's connection knows, and the rest of a session needs.
struct Handover {
  TrafficSecrets secrets;
  Bytes server_id;
  std::size_t own_id_bytes = 0;
  AesBlock reset_token{};
  Duration round_trip{};
  std::uint64_t first_number = 0;  // past any that the library has used
};

// A client's side of an open session, on the server's own packet code, for a fraction of the library's cost.
// It acknowledges when the library would. It remembers no packet that it sends, so it has no congestion
// window and sends no probes.
class ClientSession {
 public:
  ClientSession(Instant now, PacketSink& sink, const Handover& handover);

  // The session's datagrams are added to `inbox`.
  void read(Instant now, ByteView packet, ByteList& inbox);
  void send_datagram(Instant now, ByteView message);
  void service(Instant now);
  void close(Instant now);

  [[nodiscard]] Instant deadline() const;
  [[nodiscard]] bool failed() const { return failure_ != nullptr; }
  [[nodiscard]] std::string failure() const { return failure_; }

 private:
  // False if it asks for no ACK.
  bool on_frame(Instant now, const Frame& frame, ByteList& inbox);
  // With the ACK, if that is due.
  Bytes& start_frames(Instant now, std::size_t bytes_to_follow);
  void send(ByteView frames);

  PacketSink& sink_;
  const char* failure_ = nullptr;
  Duration ack_wait_;
  Instant ack_due_ = kNever;
  Instant heard_at_;
  Instant pinged_at_ = kLongAgo;
  std::uint32_t unacked_ = 0;
  std::uint64_t expected_number_ = 0;
  ReceivedPackets received_;
  AesBlock reset_token_;
  PacketCodec codec_;
};

}  // namespace holdfast::inline transport::quic
