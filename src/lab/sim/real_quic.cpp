#include <algorithm>
#include <utility>

#include "lab/sim/endpoint.h"
#include "transport/quic/webtransport_client.h"
#include "transport/quic/webtransport_server.h"

namespace holdfast::inline lab::sim {
namespace {

// Signatures and encodings vary in length by a byte or two, which would make each run differ.
constexpr std::size_t kLongHeaderPacketBytes = 1200;

const Certificate& certificate() {
  static const Certificate shared = make_self_signed_certificate();
  return shared;
}

WebTransportTarget target() {
  WebTransportTarget relay;
  relay.contact.place = {"relay", 443};
  relay.contact.hashes = {certificate().hash};
  return relay;
}

Packet wrap(ByteView bytes, BodyCache& bodies) {
  const bool is_long = (bytes[0] & 0x80) != 0;
  Packet packet{.wire_bytes = static_cast<std::uint16_t>((is_long ? kLongHeaderPacketBytes : bytes.size()) +
                                                         kUdpHeaderBytes),
                .kind = PacketKind::kRealQuic};
  packet.set_payload(bytes, {}, bodies);
  return packet;
}

TrueTime true_time(Instant deadline) {
  return std::min(deadline.time_since_epoch(), kForever);
}

class RealClient final : public Endpoint, WebTransportClientHost {
 public:
  RealClient(TrueTime now, EndpointHost& host) : host_(host), client_(Instant{now}, target(), *this) {
    set_due(now);
  }

  void on_packet(TrueTime now, const Packet& packet) override {
    PayloadBuffer buffer;
    client_.on_packet(Instant{now}, packet.payload(buffer));
    poll_soon(now);
  }

  void on_timer(TrueTime now) override {
    const Instant deadline = client_.poll(Instant{now});
    if (!finished()) set_due(true_time(deadline));
  }

  void send(TrueTime now, ByteView head, ByteView /*body*/) override {
    client_.send(Instant{now}, head);
    poll_soon(now);
  }

  void close(TrueTime now) override {
    client_.close(Instant{now});
    finish();
  }

 private:
  void poll_soon(TrueTime now) { set_due(std::min(due(), now)); }
  void send_packet(ByteView packet) override { host_.transmit(wrap(packet, host_.bodies())); }
  void on_opened(Instant /*now*/) override { host_.on_opened(); }
  void on_message(Instant /*now*/, ByteView message) override { host_.on_message(message); }
  void on_closed(Instant /*now*/) override {
    finish();
    host_.on_closed();
  }

  EndpointHost& host_;
  WebTransportClient client_;
};

// A whole server for one connection, since the relay's station has already told connections apart.
class RealServer final : public Endpoint, PacketSink, SessionListener {
 public:
  explicit RealServer(EndpointHost& host) : host_(host), server_({}, certificate(), *this, *this) {}

  void on_packet(TrueTime now, const Packet& packet) override {
    PayloadBuffer buffer;
    // A new host, which costs more than a new port of the same one.
    const Address from{.ip = {0xfd, static_cast<std::uint8_t>(packet.address)},
                       .port = static_cast<std::uint16_t>(packet.address + 1)};
    server_.on_packet(Instant{now}, from, packet.payload(buffer));
    poll_soon(now);
  }

  void on_timer(TrueTime now) override {
    const Instant deadline = server_.poll(Instant{now});
    if (closed_) finish();
    if (!finished()) set_due(std::max(true_time(deadline), now + 1us));
  }

  void send(TrueTime now, ByteView head, ByteView body) override {
    server_.send(Instant{now}, session_, head, body);
    poll_soon(now);
  }

  void close(TrueTime now) override {
    server_.close(Instant{now}, session_);
    closed_ = true;
    poll_soon(now);
  }

 private:
  void poll_soon(TrueTime now) { set_due(std::min(due(), now)); }

  void send_packet(const Address& to, ByteView bytes) override {
    Packet packet = wrap(bytes, host_.bodies());
    packet.address = to.port - 1;
    host_.transmit(std::move(packet));
  }

  int authorise(ConnectionId /*connection*/, const Address& /*from*/, std::string_view /*path*/,
                std::string_view /*origin*/) override {
    return kStatusOk;
  }

  void on_opened(Instant /*now*/, ConnectionId connection) override {
    session_ = connection;
    host_.on_opened();
  }

  void on_message(Instant /*now*/, ConnectionId /*connection*/, ByteView message) override {
    host_.on_message(message);
  }

  void on_closed(Instant /*now*/, ConnectionId /*connection*/) override {
    finish();
    host_.on_closed();
  }

  EndpointHost& host_;
  WebTransportServer server_;
  ConnectionId session_{};
  bool closed_ = false;
};

}  // namespace

std::unique_ptr<Endpoint> make_real_quic(Side side, TrueTime now, EndpointHost& host) {
  if (side == Side::kViewer) return std::make_unique<RealClient>(now, host);
  return std::make_unique<RealServer>(host);
}

}  // namespace holdfast::inline lab::sim
