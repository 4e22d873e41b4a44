#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "lab/sim/endpoint.h"
#include "lab/world/tcp_model.h"

namespace holdfast::inline lab::sim {
namespace {

// TCP's handshake, TLS's, and the upgrade: a round trip each.
constexpr std::array<std::size_t, 3> kHandshakeBytes{1, 1100, 400};
constexpr Duration kSilenceLimit = 120s;

struct SegmentHeader {
  std::uint64_t before;
  std::uint32_t number;
  std::uint32_t complete;
  std::uint64_t newest;
};

// An empty message stands for the closing frame.
class WebSocketModel final : public Endpoint {
 public:
  WebSocketModel(Side side, TrueTime now, EndpointHost& host, std::size_t window_bytes)
      : side_(side), host_(host), tcp_(window_bytes), heard_at_(now) {
    if (side == Side::kViewer) tcp_.send(Bytes(kHandshakeBytes[0]));
    set_due(now);
  }

  void on_packet(TrueTime now, const Packet& packet) override {
    if (packet.kind == PacketKind::kTcpReset) {
      end();
      return;
    }
    heard_at_ = now;
    PayloadBuffer buffer;
    const ByteView payload = packet.payload(buffer);
    SegmentHeader header{};
    std::memcpy(&header, payload.data(), sizeof(header));
    tcp_.on_segment(now, {header.number, header.complete, static_cast<std::uint32_t>(header.newest),
                          header.before, Bytes(payload.begin() + sizeof(header), payload.end())});
    while (const auto message = tcp_.take_message()) {
      if (message->empty()) end();
      if (!closing_) take(*message);
    }
    flush(now);
  }

  void on_timer(TrueTime now) override {
    if (now >= heard_at_ + kSilenceLimit) end();
    flush(now);
  }

  void send(TrueTime now, ByteView head, ByteView body) override {
    if (closing_ || handshake_steps_ < kHandshakeBytes.size()) return;
    Bytes message(head.begin(), head.end());
    message.insert(message.end(), body.begin(), body.end());
    tcp_.send(std::move(message));
    flush(now);
  }

  void close(TrueTime now) override {
    closing_ = true;
    if (handshake_steps_ == 0 || !tcp_.send({})) finish();
    flush(now);
  }

 private:
  void take(const Bytes& message) {
    if (handshake_steps_ == kHandshakeBytes.size()) {
      host_.on_message(message);
      return;
    }
    const std::size_t answer = handshake_steps_ + (side_ == Side::kViewer ? 1 : 0);
    if (answer < kHandshakeBytes.size()) tcp_.send(Bytes(kHandshakeBytes.at(answer)));
    if (++handshake_steps_ == kHandshakeBytes.size()) host_.on_opened();
  }

  void flush(TrueTime now) {
    if (closing_ && tcp_.all_acknowledged()) finish();
    if (finished()) return;
    while (const auto segment = tcp_.take_segment(now)) {
      const auto header = std::bit_cast<std::array<std::uint8_t, sizeof(SegmentHeader)>>(
          SegmentHeader{segment->before, segment->number, segment->complete, segment->newest});
      Packet packet{.wire_bytes = static_cast<std::uint16_t>(segment->shape().wire_bytes),
                    .kind = PacketKind::kTcp};
      packet.set_payload(header, segment->message, host_.bodies());
      host_.transmit(std::move(packet));
    }
    set_due(std::min(tcp_.deadline(), heard_at_ + kSilenceLimit));
  }

  void end() {
    finish();
    if (!std::exchange(closing_, true)) host_.on_closed();
  }

  Side side_;
  EndpointHost& host_;
  TcpEnd tcp_;
  TrueTime heard_at_;
  std::size_t handshake_steps_ = 0;
  bool closing_ = false;
};

}  // namespace

std::unique_ptr<Endpoint> make_websocket(Side side, TrueTime now, EndpointHost& host,
                                         std::size_t window_bytes) {
  return std::make_unique<WebSocketModel>(side, now, host, window_bytes);
}

}  // namespace holdfast::inline lab::sim
