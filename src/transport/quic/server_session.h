#pragma once

#include <optional>

#include "transport/quic/byte_list.h"
#include "transport/quic/client_streams.h"
#include "transport/quic/packet_codec.h"
#include "transport/quic/peer_ids.h"
#include "transport/quic/peer_path.h"
#include "transport/quic/webtransport_server.h"

namespace holdfast::inline transport::quic {

// The server's side of a connection once it has its keys: all its 1-RTT packets.
//
// A general QUIC stack remembers each packet that it sends, in order to send it again and to set its window.
// The relay does both itself, from what viewers confirm, so this remembers none. All that must arrive is the
// greeting (SETTINGS, HANDSHAKE_DONE, the response and any retired ids), which fits one packet and is
// repeated whole.
class ServerSession {
 public:
  ServerSession(Instant now, PacketSink& sink, const Address& peer, ByteView peer_id,
                const TrafficSecrets& secrets, std::uint64_t packets_per_key, const PeerLimits& limits = {});

  // The client's Finished has come. Packets may be read only after this.
  void confirm_handshake(Instant now);
  // The session's datagrams are added to `inbox`, since whoever gets one may send or close.
  void read(Instant now, const Address& from, ByteView packet, ByteList& inbox);
  void prefetch_for_reading() const { codec_.prefetch_for_opening(); }
  // The request, once.
  std::optional<Headers> take_request() { return streams_.take_request(); }
  // False if the client has said that it takes no datagrams, or none of kMaxMessageBytes.
  [[nodiscard]] bool can_carry_messages() const;
  void respond(Instant now, int status);

  void set_sink(PacketSink& sink) { sink_ = &sink; }
  void send_greeting(Instant now);
  // At most kMaxMessageBytes in all. It is dropped until the client's SETTINGS have allowed it.
  // The frames of other datagrams may go before it, and count toward that size.
  void send_datagram(Instant now, ByteView head, ByteView body, ByteView others = {});
  // Sends what is due, or ends if the peer has long been silent.
  void service(Instant now);
  // Returns the packet that it sent, if any, to be repeated to a peer that missed it.
  Bytes close();

  [[nodiscard]] Instant deadline() const;
  [[nodiscard]] const Address& peer() const { return path_.proved(); }
  [[nodiscard]] bool ended() const { return end_ != End::kNone; }
  [[nodiscard]] bool failed() const { return end_ == End::kMalformed || end_ == End::kSilent; }

 private:
  enum class End : std::uint8_t {
    kNone,
    kSessionClosed,
    kOtherRequest,
    kConnectionClosed,
    kMalformed,
    kSilent
  };

  // What the frames of one packet came to.
  struct Reading {
    Instant now;
    const Address& from;
    std::size_t packet_bytes = 0;
    bool wants_ack = false;
    bool only_probes = true;
  };

  void on_frame(const Frame& frame, Reading& reading, ByteList& inbox);
  void on_ack(const Frame& frame);
  void on_stream_frame(const Frame& frame);
  void on_new_id(const Frame& frame, Reading& reading);
  void recheck_datagrams();
  void send_challenge(Instant now, const PeerPath::Challenge& challenge);
  void pad(Bytes& frames, std::size_t packet_bytes) const;
  void answer_challenge(const Address& to, ByteView token, std::size_t packet_bytes);
  void change_greeting(Instant now);
  void append_ack(Instant now, std::size_t room, Bytes& frames);
  void send(const Address& to, ByteView frames);
  void end(End cause);

  PacketSink* sink_;
  End end_ = End::kNone;
  bool sends_datagrams_ = false;
  bool has_news_ = false;  // of packets received
  Instant ack_due_ = kNever;
  Instant greeting_due_ = kNever;
  Instant heard_at_;
  PeerLimits limits_;
  // The last datagram. Others of its size that follow at once are padded as it was by its ACK.
  Instant burst_at_ = kLongAgo;
  std::size_t burst_message_bytes_ = 0;
  std::size_t burst_ack_bytes_ = 0;
  ReceivedPackets received_;
  PeerPath path_;
  PacketCodec codec_;

  bool confirmed_ = false;
  int status_ = 0;
  std::vector<std::uint64_t> greeting_packets_;  // that carried it as it now stands
  ClientStreams streams_;
  PeerIds peer_ids_;
};

}  // namespace holdfast::inline transport::quic
