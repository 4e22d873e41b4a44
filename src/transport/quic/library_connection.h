#pragma once

#include <ngtcp2/ngtcp2.h>

#include <memory>

#include "transport/net/socket_address.h"
#include "transport/quic/terms.h"
#include "transport/quic/tls_session.h"
#include "transport/quic/webtransport_server.h"

namespace holdfast::inline transport::quic {

constexpr ngtcp2_duration nanoseconds(Duration span) {
  return std::chrono::nanoseconds(span).count();
}

// What a client and a server's handshake share: a connection of ngtcp2's, on one fixed path. Its owner calls
// service() when deadline() comes and soon after each packet, and drops it once failed() is true.
class LibraryConnection {
 public:
  LibraryConnection(const LibraryConnection&) = delete;
  LibraryConnection& operator=(const LibraryConnection&) = delete;

  // Tells the peer, with the cause if it has failed.
  void close(Instant now);

  [[nodiscard]] Instant deadline() const;
  [[nodiscard]] bool established() const { return established_; }
  [[nodiscard]] bool failed() const { return error_ != 0; }
  // One of the library's, which are negative, or of a subclass's.
  [[nodiscard]] int error() const { return error_; }

 protected:
  LibraryConnection(Instant now, PacketSink& sink, const Address& peer, std::unique_ptr<TlsSession> tls);
  ~LibraryConnection() = default;

  // The callbacks' user data must be this object.
  static ngtcp2_callbacks common_callbacks();
  static ngtcp2_settings common_settings();
  static ngtcp2_transport_params common_parameters();

  // `result` and `made` are from the library's call that makes a connection.
  void adopt(int result, ngtcp2_conn* const& made);
  void read_packet(Instant now, ByteView packet);
  void run_timers(Instant now);
  // Sends one packet of what the library has waiting. False if there is none.
  bool write_packet(Instant now, PacketBuffer& buffer);
  // `written` is the library's answer: a size, or an error. True if there was a packet.
  bool emit(const PacketBuffer& buffer, ngtcp2_ssize written);
  void fail(int error);
  ngtcp2_tstamp timestamp(Instant now);
  void drop_tls();

  [[nodiscard]] ngtcp2_conn* handle() const { return connection_.get(); }
  [[nodiscard]] const ngtcp2_path* path() const { return &path_; }
  [[nodiscard]] const TlsSession& tls() const { return *tls_; }

 private:
  PacketSink& sink_;
  Address peer_;
  SocketAddress any_address_ = to_socket_address({}, AF_INET6);
  ngtcp2_path path_;
  Owned<ngtcp2_conn*, ngtcp2_conn_del> connection_;
  std::unique_ptr<TlsSession> tls_;
  Instant origin_;
  ngtcp2_tstamp latest_ = 0;
  int error_ = 0;
  bool established_ = false;
};

}  // namespace holdfast::inline transport::quic
