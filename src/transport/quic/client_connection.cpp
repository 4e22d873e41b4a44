#include "transport/quic/client_connection.h"

#include <algorithm>

#include "transport/quic/ngtcp2_versions.h"
#include "transport/quic/varint.h"

namespace holdfast::inline transport::quic {
namespace {

// An empty frame of a reserved type.
constexpr std::array<std::uint8_t, 2> kFiller = {0x21, 0x00};

constexpr int kSessionEnded = 1;
constexpr int kMalformedHttp = 2;

ngtcp2_vec as_vector(ByteView bytes) {
  return {.base = as_datum(bytes).data, .len = bytes.size()};
}

ClientConnection& self(void* user) {
  return *static_cast<ClientConnection*>(static_cast<LibraryConnection*>(user));
}

}  // namespace

ClientConnection::ClientConnection(Instant now, PacketSink& sink, const WebTransportTarget& target)
    : LibraryConnection(now, sink, {}, TlsSession::for_client(target.contact, target.ca_file)),
      control_{.bytes = control_stream_opening()},
      request_{.bytes = connect_request(format_host_port(target.contact.place), target.path)} {
  ngtcp2_settings settings = common_settings();
  // As in Chromium.
  settings.initial_rtt = nanoseconds(100ms);
  settings.cc_algo = NGTCP2_CC_ALGO_CUBIC;
  settings.ack_thresh = kClientPacketsPerAck;
  const ngtcp2_transport_params parameters = common_parameters();
  const ngtcp2_callbacks all_callbacks = callbacks();

  fill_random(id_prefix_);
  const ngtcp2_cid own_id = issue_id();
  ngtcp2_cid server_id{.datalen = NGTCP2_MIN_INITIAL_DCIDLEN};
  fill_random({server_id.data, server_id.datalen});
  ngtcp2_conn* made = nullptr;
  adopt(ngtcp2_conn_client_new(&made, &server_id, &own_id, path(), NGTCP2_PROTO_VER_V1, &all_callbacks,
                               &settings, &parameters, nullptr, static_cast<LibraryConnection*>(this)),
        made);
  ngtcp2_conn_set_keep_alive_timeout(handle(), nanoseconds(kKeepAlive));
}

ngtcp2_callbacks ClientConnection::callbacks() {
  ngtcp2_callbacks callbacks = common_callbacks();
  callbacks.client_initial = ngtcp2_crypto_client_initial_cb;
  callbacks.recv_retry = ngtcp2_crypto_recv_retry_cb;
  callbacks.get_new_connection_id = [](ngtcp2_conn*, ngtcp2_cid* id, std::uint8_t* token, std::size_t,
                                       void* user) {
    *id = self(user).issue_id();
    fill_random({token, NGTCP2_STATELESS_RESET_TOKENLEN});
    return 0;
  };
  callbacks.recv_stream_data = [](ngtcp2_conn*, std::uint32_t flags, std::int64_t stream, std::uint64_t,
                                  const std::uint8_t* data, std::size_t size, void* user, void*) {
    self(user).on_stream_data(stream, {data, size}, (flags & NGTCP2_STREAM_DATA_FLAG_FIN) != 0);
    return 0;
  };
  callbacks.recv_datagram = [](ngtcp2_conn*, std::uint32_t, const std::uint8_t* data, std::size_t size,
                               void* user) {
    ByteView message(data, size);
    if (take_varint(message) == kSessionPrefix) self(user).inbox_->add(message);
    return 0;
  };
  return callbacks;
}

ngtcp2_cid ClientConnection::issue_id() {
  ngtcp2_cid id{.datalen = id_prefix_.size() + 1};
  std::ranges::copy(id_prefix_, std::begin(id.data));
  id.data[id_prefix_.size()] = ids_issued_++;
  return id;
}

bool ClientConnection::owns(ByteView packet) const {
  const std::size_t id_bytes = id_prefix_.size() + 1;
  // A stateless reset bears no id, and the library drops any other stranger with a short header.
  if (!packet.empty() && (packet[0] & kLongHeaderBit) == 0) return true;
  ngtcp2_version_cid ids{};
  return !packet.empty() &&
         ngtcp2_pkt_decode_version_cid(&ids, packet.data(), packet.size(), id_bytes) == 0 &&
         ids.dcidlen == id_bytes && std::equal(id_prefix_.begin(), id_prefix_.end(), ids.dcid);
}

void ClientConnection::read(Instant now, ByteView packet, ByteList& inbox) {
  inbox_ = &inbox;
  read_packet(now, packet);
  if (!established() || failed()) return;
  if (!secrets_) secrets_ = tls().secrets();
  drop_tls();
  open_streams();
}

Handover ClientConnection::hand_over(std::uint64_t packets_sent) const {
  const ngtcp2_cid* server_id = ngtcp2_conn_get_dcid(handle());
  Handover handover{.secrets = secrets_.value(),
                    .server_id = Bytes(server_id->data, server_id->data + server_id->datalen),
                    .own_id_bytes = id_prefix_.size() + 1,
                    .round_trip = std::chrono::floor<Duration>(
                        std::chrono::nanoseconds(statistics_of(handle()).smoothed_rtt)),
                    // The library may skip a number between two packets.
                    .first_number = 2 * packets_sent};
  std::ranges::copy(ngtcp2_conn_get_remote_transport_params(handle())->stateless_reset_token,
                    handover.reset_token.begin());
  return handover;
}

// A browser asks for a session only once the server's SETTINGS have offered one.
void ClientConnection::open_streams() {
  if (control_.id < 0) fail(ngtcp2_conn_open_uni_stream(handle(), &control_.id, nullptr));
  if (request_.id < 0 && heard_settings_) fail(ngtcp2_conn_open_bidi_stream(handle(), &request_.id, nullptr));
}

void ClientConnection::send_datagram(Instant now, ByteView message) {
  const std::array parts = {as_vector({&kSessionPrefix, 1}), as_vector(message)};
  // A packet may be taken up by what the library has waiting, and then the datagram needs another.
  for (int accepted = 0; accepted == 0 && !failed();) {
    PacketBuffer buffer;
    ngtcp2_ssize written = NGTCP2_ERR_WRITE_MORE;
    // Stream data does set the probe timer, so some goes along whenever the smallest window might fill.
    if (!kDatagramsArmProbeTimer && statistics_of(handle()).bytes_in_flight >= kMaxPacketBytes) {
      const std::size_t filled = control_.written - control_.bytes.size();
      written = write_stream(now, buffer, control_, ByteView(kFiller).subspan(filled % kFiller.size()));
    }
    if (written == NGTCP2_ERR_WRITE_MORE) {
      written =
          ngtcp2_conn_writev_datagram(handle(), nullptr, nullptr, buffer.data(), buffer.size(), &accepted, 0,
                                      0, parts.data(), message.empty() ? 1 : 2, timestamp(now));
    }
    if (!emit(buffer, written)) return;
  }
}

void ClientConnection::service(Instant now) {
  run_timers(now);
  PacketBuffer buffer;
  while (!failed() && write_streams(now, buffer)) {
  }
}

// NGTCP2_ERR_WRITE_MORE means that the packet in `buffer` has room for more.
ngtcp2_ssize ClientConnection::write_stream(Instant now, PacketBuffer& buffer, OutgoingStream& stream,
                                            ByteView bytes) {
  const ngtcp2_vec data = as_vector(bytes);
  ngtcp2_ssize taken = -1;
  const ngtcp2_ssize written =
      ngtcp2_conn_writev_stream(handle(), nullptr, nullptr, buffer.data(), buffer.size(), &taken,
                                NGTCP2_WRITE_STREAM_FLAG_MORE, stream.id, &data, 1, timestamp(now));
  if (taken > 0) stream.written += taken;
  return written;
}

bool ClientConnection::write_streams(Instant now, PacketBuffer& buffer) {
  for (OutgoingStream* stream : {&control_, &request_}) {
    if (stream->id < 0 || stream->written >= stream->bytes.size()) continue;
    const ngtcp2_ssize written =
        write_stream(now, buffer, *stream, ByteView(stream->bytes).subspan(stream->written));
    if (written != NGTCP2_ERR_WRITE_MORE) return emit(buffer, written);
  }
  return write_packet(now, buffer);
}

void ClientConnection::on_stream_data(std::int64_t stream, ByteView data, bool last) {
  if (stream != kRequestStream) {
    heard_settings_ = true;
  } else if (!response_.read(data)) {
    fail(kMalformedHttp);
  } else if (last) {
    fail(kSessionEnded);
  }
}

std::string ClientConnection::failure() const {
  switch (error()) {
    case kSessionEnded:
    case NGTCP2_ERR_DRAINING:
      return "closed by the server";
    case kMalformedHttp:
      return "malformed HTTP/3";
    case NGTCP2_ERR_CRYPTO:
      return "the TLS handshake failed, or the certificate is not trusted";
    case NGTCP2_ERR_HANDSHAKE_TIMEOUT:
    case NGTCP2_ERR_IDLE_CLOSE:
      return "no answer";
    default:
      return ngtcp2_strerror(error());
  }
}

}  // namespace holdfast::inline transport::quic
