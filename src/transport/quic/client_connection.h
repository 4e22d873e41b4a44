#pragma once

#include <optional>
#include <string>

#include "transport/quic/byte_list.h"
#include "transport/quic/client_session.h"
#include "transport/quic/http3.h"
#include "transport/quic/library_connection.h"
#include "transport/quic/webtransport_client.h"

namespace holdfast::inline transport::quic {

// A client's connection. All of it is ngtcp2's, with a browser's settings, so it shares none of the server's
// packet code and checks all of it.
class ClientConnection : public LibraryConnection {
 public:
  ClientConnection(Instant now, PacketSink& sink, const WebTransportTarget& target);

  [[nodiscard]] bool owns(ByteView packet) const;
  // The session's datagrams are added to `inbox`, and not handed on from here, because whoever gets one may
  // answer it and the library must not be entered twice.
  void read(Instant now, ByteView packet, ByteList& inbox);
  // The response, once.
  std::optional<Headers> take_response() { return response_.take(); }
  // Dropped if the window is full.
  void send_datagram(Instant now, ByteView message);
  void service(Instant now);

  [[nodiscard]] std::string failure() const;
  // Once it is established. This connection must then send no more.
  [[nodiscard]] Handover hand_over(std::uint64_t packets_sent) const;

 private:
  // Connection ids are this and a count.
  using IdPrefix = std::array<std::uint8_t, 4>;

  // The library keeps pointers into `bytes` until they are acknowledged.
  struct OutgoingStream {
    Bytes bytes;
    std::int64_t id = -1;
    std::size_t written = 0;
  };

  static ngtcp2_callbacks callbacks();
  ngtcp2_cid issue_id();
  void open_streams();
  ngtcp2_ssize write_stream(Instant now, PacketBuffer& buffer, OutgoingStream& stream, ByteView bytes);
  bool write_streams(Instant now, PacketBuffer& buffer);
  void on_stream_data(std::int64_t stream, ByteView data, bool last);

  std::optional<TrafficSecrets> secrets_;
  IdPrefix id_prefix_{};
  std::uint8_t ids_issued_ = 0;
  bool heard_settings_ = false;
  ByteList* inbox_ = nullptr;  // during read()
  OutgoingStream control_;
  OutgoingStream request_;
  SessionStreamReader response_;
};

}  // namespace holdfast::inline transport::quic
