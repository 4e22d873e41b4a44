#pragma once

#include <ngtcp2/ngtcp2.h>

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "quic/byte_list.h"
#include "quic/http3.h"
#include "quic/tls_session.h"

namespace holdfast::quic {

// What an IPv6 path of 1,280 bytes carries, less one: see Connection::forbid_path_probing().
inline constexpr std::size_t kMaxPacketBytes = 1231;
inline constexpr Duration kServerMaxAckDelay = 50ms;

using PacketBuffer = std::array<std::uint8_t, kMaxPacketBytes>;

void fill_random(std::span<std::uint8_t> bytes);

// A client's first packet, which a server has chosen to answer.
struct Arrival {
  Address from;
  ngtcp2_pkt_hd header{};
  // If the packet carries a good Retry token: the id that the client used before.
  std::optional<ngtcp2_cid> id_before_retry;
};

// One QUIC connection with one WebTransport session, at either end. Its owner calls service() when
// deadline() comes and soon after read(), and drops it once failed() is true.
class Connection {
 public:
  // No method may call the connection.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void send_packet(const Address& to, ByteView packet) = 0;
    // An id that the peer may address packets to. All have one length.
    virtual ngtcp2_cid issue_id() = 0;
    virtual void retire_id(const ngtcp2_cid& id) = 0;
  };

  // A server's.
  Connection(Instant now, Owner& owner, std::unique_ptr<TlsSession> tls, const Arrival& arrival);
  // A client's, which sends `request` once it has the server's SETTINGS.
  Connection(Instant now, Owner& owner, std::unique_ptr<TlsSession> tls, Bytes request);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  // The session's datagrams are added to `inbox`, and not handed on from here, because whoever gets one may
  // answer it and the library must not be entered twice.
  void read(Instant now, const Address& from, ByteView packet, ByteList& inbox);
  // Runs its timers, and sends what is waiting.
  void service(Instant now);
  // False if the window, or a path not yet validated, has no room. Any ACK that is owed goes with it.
  bool send_datagram(Instant now, ByteView head, ByteView body);
  // Tells the peer, with the cause if it has failed.
  void close(Instant now);

  // The peer's request or response, once.
  std::optional<Headers> take_headers() { return headers_.take(); }
  void respond(int status, bool last);

  [[nodiscard]] Instant deadline() const;
  [[nodiscard]] bool established() const { return established_; }
  // Whether stream data still waits to be sent or acknowledged.
  [[nodiscard]] bool streams_busy() const { return unacknowledged_bytes_ > 0; }
  [[nodiscard]] bool failed() const { return error_ != 0; }
  // It failed because the peer closed the connection or the session.
  [[nodiscard]] bool left() const;
  // It failed because a later packet of the client's hello came first.
  [[nodiscard]] bool needs_retry() const { return error_ == NGTCP2_ERR_RETRY; }
  [[nodiscard]] std::string failure() const;

 private:
  struct Callbacks;

  // The library keeps pointers into `bytes` until they are acknowledged.
  struct OutgoingStream {
    std::int64_t id = -1;
    Bytes bytes;
    std::size_t written = 0;
    bool last = false;
  };

  ngtcp2_tstamp timestamp(Instant now);
  void open_streams();
  void start(OutgoingStream& stream, std::int64_t id);
  void forbid_path_probing();
  bool write_packet(ngtcp2_tstamp now);
  ngtcp2_ssize write_filler(ngtcp2_tstamp now, ngtcp2_path& path, PacketBuffer& buffer);
  bool emit(const ngtcp2_path& path, const PacketBuffer& buffer, ngtcp2_ssize written);
  void on_stream_data(std::int64_t stream, ByteView data, bool last);
  void fail(int error);

  Owner& owner_;
  Owned<ngtcp2_conn*, ngtcp2_conn_del> connection_;
  Instant origin_;
  ngtcp2_tstamp latest_ = 0;
  int error_ = 0;
  bool is_server_;
  bool established_ = false;
  bool heard_settings_ = false;
  std::uint64_t unacknowledged_bytes_ = 0;
  std::uint64_t filler_bytes_ = 0;
  ByteList* inbox_ = nullptr;        // during read()
  std::unique_ptr<TlsSession> tls_;  // until the handshake is done
  OutgoingStream control_;
  OutgoingStream request_;
  HeadersReader headers_;
};

}  // namespace holdfast::quic
