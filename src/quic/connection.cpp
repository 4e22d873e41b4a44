#include "quic/connection.h"

#include <gnutls/crypto.h>

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "net/socket_address.h"
#include "quic/ngtcp2_versions.h"
#include "quic/varint.h"

namespace holdfast::quic {
namespace {

constexpr std::int64_t kRequestStream = 0;
// Names the session in each datagram: its stream's id over four.
constexpr std::array<std::uint8_t, 1> kSessionPrefix = {0};
// An empty frame of a reserved type.
constexpr std::array<std::uint8_t, 2> kFiller = {0x21, 0x00};

// Beside the library's errors, which are negative.
constexpr int kSessionEnded = 1;
constexpr int kMalformedHttp = 2;
constexpr std::uint64_t kHttpNoError = 0x100;
constexpr std::uint64_t kHttpProtocolError = 0x101;

constexpr ngtcp2_duration nanoseconds(Duration span) {
  return std::chrono::nanoseconds(span).count();
}

ngtcp2_vec as_vector(ByteView bytes) {
  return {.base = as_datum(bytes).data, .len = bytes.size()};
}

// The library sees one fixed local address, since a socket is not its business.
struct Path {
  explicit Path(const Address& peer = {}) : remote(to_socket_address(peer, AF_INET6)) {}

  SocketAddress local = {.v6 = {.sin6_family = AF_INET6}};
  SocketAddress remote;
  ngtcp2_path path = {.local = {&local.any, sizeof(local.v6)}, .remote = {&remote.any, sizeof(remote.v6)}};
};

ngtcp2_settings common_settings() {
  ngtcp2_settings settings;
  ngtcp2_settings_default(&settings);
  settings.initial_ts = 0;
  settings.handshake_timeout = nanoseconds(10s);
  settings.no_tx_udp_payload_size_shaping = 1;
  return settings;
}

ngtcp2_settings server_settings() {
  ngtcp2_settings settings = common_settings();
  // A lost first flight is sent again after three times this.
  settings.initial_rtt = nanoseconds(50ms);
  // The relay paces and controls the rate itself, since the library's controllers take random loss for a full
  // link. Packets are as large as the buffer that they are written to, so this only lifts the window's floor.
  settings.cc_algo = NGTCP2_CC_ALGO_RENO;
  settings.max_tx_udp_payload_size = kWindowUnitBytes;
  settings.ack_thresh = 1;
  return settings;
}

// As Chromium has them.
ngtcp2_settings client_settings() {
  ngtcp2_settings settings = common_settings();
  settings.initial_rtt = nanoseconds(100ms);
  settings.cc_algo = NGTCP2_CC_ALGO_CUBIC;
  settings.max_tx_udp_payload_size = kMaxPacketBytes;
  settings.ack_thresh = 10;
  settings.no_pmtud = 1;
  return settings;
}

ngtcp2_transport_params common_parameters() {
  constexpr std::uint64_t kStreamWindowBytes = 2 * kMaxHeaderBytes;
  ngtcp2_transport_params parameters;
  ngtcp2_transport_params_default(&parameters);
  parameters.initial_max_data = 2 * kStreamWindowBytes;
  parameters.initial_max_stream_data_bidi_local = kStreamWindowBytes;
  parameters.initial_max_stream_data_bidi_remote = kStreamWindowBytes;
  parameters.initial_max_stream_data_uni = kStreamWindowBytes;
  parameters.initial_max_streams_uni = 8;
  parameters.max_idle_timeout = nanoseconds(30s);
  parameters.max_datagram_frame_size = 65535;
  return parameters;
}

}  // namespace

void fill_random(std::span<std::uint8_t> bytes) {
  invariant(gnutls_rnd(GNUTLS_RND_RANDOM, bytes.data(), bytes.size()) == 0, "random bytes are drawn");
}

struct Connection::Callbacks {
  static Connection& self(void* user) { return *static_cast<Connection*>(user); }

  static int on_crypto_data(ngtcp2_conn* connection, EncryptionLevel level, std::uint64_t offset,
                            const std::uint8_t* data, std::size_t size, void* user) {
    if (self(user).established_) return 0;
    return ngtcp2_crypto_recv_crypto_data_cb(connection, level, offset, data, size, user);
  }

  static int on_stream_data(ngtcp2_conn* connection, std::uint32_t flags, std::int64_t stream,
                            std::uint64_t /*offset*/, const std::uint8_t* data, std::size_t size, void* user,
                            void* /*stream_user*/) {
    self(user).on_stream_data(stream, {data, size}, (flags & NGTCP2_STREAM_DATA_FLAG_FIN) != 0);
    ngtcp2_conn_extend_max_offset(connection, size);
    return ngtcp2_conn_extend_max_stream_offset(connection, stream, size);
  }

  static int on_datagram(ngtcp2_conn* /*connection*/, std::uint32_t /*flags*/, const std::uint8_t* data,
                         std::size_t size, void* user) {
    ByteView message(data, size);
    if (take_varint(message) == kSessionPrefix[0] && self(user).inbox_ != nullptr) {
      self(user).inbox_->add(message);
    }
    return 0;
  }

  static void add_cryptography(ngtcp2_callbacks& callbacks) {
    callbacks.client_initial = ngtcp2_crypto_client_initial_cb;
    callbacks.recv_client_initial = ngtcp2_crypto_recv_client_initial_cb;
    callbacks.recv_crypto_data = on_crypto_data;
    callbacks.recv_retry = ngtcp2_crypto_recv_retry_cb;
    callbacks.encrypt = ngtcp2_crypto_encrypt_cb;
    callbacks.decrypt = ngtcp2_crypto_decrypt_cb;
    callbacks.hp_mask = ngtcp2_crypto_hp_mask_cb;
    callbacks.update_key = ngtcp2_crypto_update_key_cb;
    callbacks.delete_crypto_aead_ctx = ngtcp2_crypto_delete_crypto_aead_ctx_cb;
    callbacks.delete_crypto_cipher_ctx = ngtcp2_crypto_delete_crypto_cipher_ctx_cb;
    callbacks.get_path_challenge_data = ngtcp2_crypto_get_path_challenge_data_cb;
    callbacks.version_negotiation = ngtcp2_crypto_version_negotiation_cb;
    callbacks.rand = [](std::uint8_t* bytes, std::size_t size, const ngtcp2_rand_ctx*) {
      fill_random({bytes, size});
    };
  }

  static ngtcp2_callbacks all() {
    ngtcp2_callbacks callbacks{};
    add_cryptography(callbacks);
    callbacks.recv_stream_data = on_stream_data;
    callbacks.recv_datagram = on_datagram;
    callbacks.handshake_completed = [](ngtcp2_conn*, void* user) {
      self(user).established_ = true;
      return 0;
    };
    callbacks.acked_stream_data_offset = [](ngtcp2_conn*, std::int64_t, std::uint64_t, std::uint64_t size,
                                            void* user, void*) {
      self(user).unacknowledged_bytes_ -= size;
      return 0;
    };
    callbacks.stream_reset = [](ngtcp2_conn*, std::int64_t stream, std::uint64_t, std::uint64_t, void* user,
                                void*) {
      self(user).on_stream_data(stream, {}, true);
      return 0;
    };
    callbacks.get_new_connection_id = [](ngtcp2_conn*, ngtcp2_cid* id, std::uint8_t* token, std::size_t,
                                         void* user) {
      *id = self(user).owner_.issue_id();
      fill_random({token, NGTCP2_STATELESS_RESET_TOKENLEN});
      return 0;
    };
    callbacks.remove_connection_id = [](ngtcp2_conn*, const ngtcp2_cid* id, void* user) {
      self(user).owner_.retire_id(*id);
      return 0;
    };
    return callbacks;
  }
};

Connection::Connection(Instant now, Owner& owner, std::unique_ptr<TlsSession> tls, const Arrival& arrival)
    : owner_(owner), origin_(now), is_server_(true), tls_(std::move(tls)) {
  const ngtcp2_pkt_hd& header = arrival.header;
  ngtcp2_settings settings = server_settings();
  ngtcp2_transport_params parameters = common_parameters();
  parameters.initial_max_streams_bidi = 4;
  parameters.max_ack_delay = nanoseconds(kServerMaxAckDelay);
  set_original_id(parameters, arrival.id_before_retry.value_or(header.dcid));
  if (arrival.id_before_retry) {
    set_token(settings, token_of(header));
    parameters.retry_scid = header.dcid;
    parameters.retry_scid_present = 1;
  }
  const ngtcp2_cid own_id = owner.issue_id();
  const ngtcp2_callbacks callbacks = Callbacks::all();
  const Path path(arrival.from);
  ngtcp2_conn* connection = nullptr;
  invariant(ngtcp2_conn_server_new(&connection, &header.scid, &own_id, &path.path, header.version, &callbacks,
                                   &settings, &parameters, nullptr, this) == 0,
            "a server connection is made");
  connection_.reset(connection);
  tls_->attach(connection);
}

Connection::Connection(Instant now, Owner& owner, std::unique_ptr<TlsSession> tls, Bytes request)
    : owner_(owner),
      origin_(now),
      is_server_(false),
      tls_(std::move(tls)),
      request_{.bytes = std::move(request)} {
  const ngtcp2_settings settings = client_settings();
  const ngtcp2_transport_params parameters = common_parameters();
  ngtcp2_cid server_id{.datalen = NGTCP2_MIN_INITIAL_DCIDLEN};
  fill_random({server_id.data, server_id.datalen});
  const ngtcp2_cid own_id = owner.issue_id();
  const ngtcp2_callbacks callbacks = Callbacks::all();
  const Path path;
  ngtcp2_conn* connection = nullptr;
  invariant(ngtcp2_conn_client_new(&connection, &server_id, &own_id, &path.path, NGTCP2_PROTO_VER_V1,
                                   &callbacks, &settings, &parameters, nullptr, this) == 0,
            "a client connection is made");
  connection_.reset(connection);
  ngtcp2_conn_set_keep_alive_timeout(connection, nanoseconds(15s));
  tls_->attach(connection);
}

void Connection::read(Instant now, const Address& from, ByteView packet, ByteList& inbox) {
  if (failed() || packet.empty()) return;
  const Path path(from);
  inbox_ = &inbox;
  fail(ngtcp2_conn_read_pkt(connection_.get(), &path.path, nullptr, packet.data(), packet.size(),
                            timestamp(now)));
  inbox_ = nullptr;
  if (established_ && tls_) {
    // It holds more memory than all the rest, and later keys are derived without it.
    ngtcp2_conn_set_tls_native_handle(connection_.get(), nullptr);
    tls_.reset();
  }
  if (!failed()) open_streams();
}

void Connection::service(Instant now) {
  const ngtcp2_tstamp time = timestamp(now);
  if (!failed() && ngtcp2_conn_get_expiry(connection_.get()) <= time) {
    fail(ngtcp2_conn_handle_expiry(connection_.get(), time));
  }
  while (!failed() && write_packet(time)) {
  }
}

bool Connection::send_datagram(Instant now, ByteView head, ByteView body) {
  const ngtcp2_tstamp time = timestamp(now);
  std::array<ngtcp2_vec, 3> parts = {as_vector(kSessionPrefix)};
  std::size_t part_count = 1;
  for (const ByteView part : {head, body}) {
    if (!part.empty()) parts[part_count++] = as_vector(part);
  }
  // A packet may be taken up by what the library has waiting, and then the datagram needs another.
  for (int accepted = 0; accepted == 0;) {
    if (failed()) return false;
    Path path;
    PacketBuffer buffer;
    ngtcp2_ssize written = write_filler(time, path.path, buffer);
    if (written == NGTCP2_ERR_WRITE_MORE) {
      written = ngtcp2_conn_writev_datagram(connection_.get(), &path.path, nullptr, buffer.data(),
                                            buffer.size(), &accepted, 0, 0, parts.data(), part_count, time);
    }
    if (!emit(path.path, buffer, written)) return false;
  }
  return true;
}

// Starts a packet with stream data, which does set the probe timer, if enough is in flight that the smallest
// window might fill. NGTCP2_ERR_WRITE_MORE means that the datagram may follow.
ngtcp2_ssize Connection::write_filler(ngtcp2_tstamp now, ngtcp2_path& path, PacketBuffer& buffer) {
  const std::size_t half_floor = is_server_ ? kWindowUnitBytes : kMaxPacketBytes;
  if (kDatagramsArmProbeTimer || bytes_in_flight(connection_.get()) < half_floor) {
    return NGTCP2_ERR_WRITE_MORE;
  }
  const ngtcp2_vec rest = as_vector(ByteView(kFiller).subspan(filler_bytes_ % kFiller.size()));
  ngtcp2_ssize taken = -1;
  const ngtcp2_ssize written =
      ngtcp2_conn_writev_stream(connection_.get(), &path, nullptr, buffer.data(), buffer.size(), &taken,
                                NGTCP2_WRITE_STREAM_FLAG_MORE, control_.id, &rest, 1, now);
  if (taken > 0) {
    filler_bytes_ += taken;
    unacknowledged_bytes_ += taken;
  }
  return written == NGTCP2_ERR_STREAM_DATA_BLOCKED ? NGTCP2_ERR_WRITE_MORE : written;
}

void Connection::close(Instant now) {
  constexpr std::array kSilentEnds = {NGTCP2_ERR_DRAINING, NGTCP2_ERR_DROP_CONN, NGTCP2_ERR_RETRY,
                                      NGTCP2_ERR_IDLE_CLOSE, NGTCP2_ERR_HANDSHAKE_TIMEOUT};
  if (std::ranges::count(kSilentEnds, error_) > 0) return;
  CloseError error{};
  if (error_ == NGTCP2_ERR_CRYPTO) {
    set_tls_error(&error, ngtcp2_conn_get_tls_alert(connection_.get()), nullptr, 0);
  } else if (error_ < 0) {
    set_library_error(&error, error_, nullptr, 0);
  } else {
    set_application_error(&error, error_ == kMalformedHttp ? kHttpProtocolError : kHttpNoError, nullptr, 0);
  }
  Path path;
  PacketBuffer buffer;
  emit(path.path, buffer,
       ngtcp2_conn_write_connection_close(connection_.get(), &path.path, nullptr, buffer.data(),
                                          buffer.size(), &error, timestamp(now)));
  fail(kSessionEnded);
}

void Connection::respond(int status, bool last) {
  request_ = {.bytes = connect_response(status), .last = last};
  start(request_, kRequestStream);
}

Instant Connection::deadline() const {
  const ngtcp2_tstamp expiry = ngtcp2_conn_get_expiry(connection_.get());
  if (expiry == UINT64_MAX) return kNever;
  return origin_ + std::chrono::ceil<Duration>(std::chrono::nanoseconds(expiry));
}

bool Connection::left() const {
  return error_ == kSessionEnded || error_ == NGTCP2_ERR_DRAINING;
}

std::string Connection::failure() const {
  if (left()) return "closed by the peer";
  if (error_ == kMalformedHttp) return "malformed HTTP/3";
  if (error_ == NGTCP2_ERR_CRYPTO) return "the TLS handshake failed, or the certificate is not trusted";
  if (error_ == NGTCP2_ERR_HANDSHAKE_TIMEOUT || error_ == NGTCP2_ERR_IDLE_CLOSE) return "no answer";
  return ngtcp2_strerror(error_);
}

// A driver may hand over instants slightly out of order, and the library asserts that they are not.
ngtcp2_tstamp Connection::timestamp(Instant now) {
  latest_ = std::max(latest_, nanoseconds(std::max(now, origin_) - origin_));
  return latest_;
}

// A server can open its control stream as soon as it has read the hello. Its SETTINGS then go with its first
// flight, and the client's CONNECT does not wait a round trip for them.
void Connection::open_streams() {
  std::int64_t id = -1;
  if (control_.id < 0 && ngtcp2_conn_open_uni_stream(connection_.get(), &id, nullptr) == 0) {
    control_.bytes = control_stream_opening();
    start(control_, id);
    if (is_server_) forbid_path_probing();
  }
  if (request_.id < 0 && !is_server_ && heard_settings_ &&
      ngtcp2_conn_open_bidi_stream(connection_.get(), &id, nullptr) == 0) {
    start(request_, id);
  }
}

void Connection::start(OutgoingStream& stream, std::int64_t id) {
  stream.id = id;
  unacknowledged_bytes_ += stream.bytes.size();
}

// When a client moves to a new address and straight back, ngtcp2 (0.12 and 1.11) aborts the process if MTU
// discovery is switched off, and also if it is under way. So it stays on with nothing to try: its least probe
// is 1,232.
void Connection::forbid_path_probing() {
  auto* peer =
      const_cast<ngtcp2_transport_params*>(ngtcp2_conn_get_remote_transport_params(connection_.get()));
  peer->max_udp_payload_size = std::min<std::uint64_t>(peer->max_udp_payload_size, kMaxPacketBytes);
}

bool Connection::write_packet(ngtcp2_tstamp now) {
  Path path;
  PacketBuffer buffer;
  for (OutgoingStream* stream : {&control_, &request_}) {
    if (stream->id < 0 || stream->written == stream->bytes.size()) continue;
    const ngtcp2_vec rest = as_vector(ByteView(stream->bytes).subspan(stream->written));
    const std::uint32_t flags =
        NGTCP2_WRITE_STREAM_FLAG_MORE | (stream->last ? NGTCP2_WRITE_STREAM_FLAG_FIN : 0);
    ngtcp2_ssize taken = -1;
    const ngtcp2_ssize written =
        ngtcp2_conn_writev_stream(connection_.get(), &path.path, nullptr, buffer.data(), buffer.size(),
                                  &taken, flags, stream->id, &rest, 1, now);
    if (taken > 0) stream->written += taken;
    if (written != NGTCP2_ERR_WRITE_MORE && written != NGTCP2_ERR_STREAM_DATA_BLOCKED) {
      return emit(path.path, buffer, written);
    }
  }
  return emit(
      path.path, buffer,
      ngtcp2_conn_write_pkt(connection_.get(), &path.path, nullptr, buffer.data(), buffer.size(), now));
}

// `written` is the library's answer: a size, or an error. True if there was a packet.
bool Connection::emit(const ngtcp2_path& path, const PacketBuffer& buffer, ngtcp2_ssize written) {
  if (written < 0) fail(static_cast<int>(written));
  if (written <= 0) return false;
  owner_.send_packet(from_socket_address(*path.remote.addr), ByteView(buffer).first(written));
  return true;
}

// Chromium ends a session by ending its stream, and leaves the connection open. Of the peer's SETTINGS only
// their coming matters: a peer with no datagrams fails at the first one.
void Connection::on_stream_data(std::int64_t stream, ByteView data, bool last) {
  if (stream != kRequestStream) {
    heard_settings_ = true;
  } else if (!headers_.read(data)) {
    fail(kMalformedHttp);
  } else if (last) {
    fail(kSessionEnded);
  }
}

void Connection::fail(int error) {
  if (error_ == 0) error_ = error;
}

}  // namespace holdfast::quic
