#include <algorithm>
#include <bitset>
#include <utility>

#include "lab/sim/browser_window.h"
#include "lab/sim/endpoint.h"

namespace holdfast::inline lab::sim {
namespace {

using enum PacketKind;

// UDP payloads.
constexpr std::size_t kPaddedBytes = 1200;
constexpr std::size_t kShortHandshakeBytes = 150;
constexpr std::size_t kEnvelopeBytes = 27;  // flags, connection id, packet number and tag
constexpr std::size_t kDatagramFrameBytes = 4;
constexpr std::size_t kAckFrameBytes = 10;

constexpr Duration kHandshakeLimit = 10s;
constexpr Duration kIdleLimit = 30s;
constexpr Duration kKeepAlive = 15s;
constexpr std::size_t kPathFrameBytes = 9;
constexpr std::size_t kPathResponseBytes = 1231;  // two fill the smallest window
constexpr int kKeptChallenges = 4;
constexpr Duration kChallengeSpacing = 60ms;
constexpr Duration kPaddedChallengeSpacing = 300ms;
constexpr std::size_t kRememberedPackets = 1024;
constexpr std::uint32_t kBothHelloParts = 3;

// The timers and the acknowledgement habits of one side.
struct Habits {
  Duration first_timeout;
  Duration ack_delay;
  std::uint32_t packets_per_ack;
};
constexpr Habits kBrowser{300ms, 25ms, 10};
constexpr Habits kServer{150ms, 50ms, 1000};

bool asks_for_ack(const Packet& packet) {
  return packet.kind == kDatagram || packet.kind == kPing || packet.kind == kPathResponse;
}

// The handshake is kHello, kServerHello, kConnect and kAccept, each repeated until it is answered. A
// browser's hello takes two packets, and if the second comes first the server asks for a kRetry.
class QuicModel final : public Endpoint {
 public:
  QuicModel(Side side, TrueTime now, EndpointHost& host)
      : host_(host),
        side_(side),
        habits_(side == Side::kViewer ? kBrowser : kServer),
        born_(now),
        heard_at_(now) {
    if (side == Side::kViewer) flight_ = kHello;
    repeat_at_ = side == Side::kViewer ? now : kForever;
    update_due();
  }

  void on_packet(TrueTime now, const Packet& packet) override {
    if (!is_new(packet.number)) return;
    heard_at_ = now;
    if (side_ == Side::kRelay && packet.number > largest_received_) follow_address(now, packet);
    const bool in_order = packet.number == largest_received_ + 1;
    largest_received_ = std::max(largest_received_, packet.number);
    if (packet.kind == kClose) {
      end();
      return;
    }
    if (asks_for_ack(packet)) ++received_;
    // With one answer for each challenge, the model is at times kinder than real QUIC.
    if (packet.kind == kPathChallenge) challenges_ = std::min(challenges_ + 2, kKeptChallenges);
    if (side_ == Side::kViewer) window_.on_acknowledged(packet.acknowledged, packet.received);
    if (challenges_ > 0) answer_challenges(now);
    if (flight_ || !open_) advance_handshake(now, packet);
    if (packet.kind == kDatagram && open_) {
      acknowledge(now, in_order);
      PayloadBuffer buffer;
      host_.on_message(packet.payload(buffer));
    } else if (packet.kind == kPing || packet.kind == kAccept) {
      transmit(now, {.kind = kAck}, kEnvelopeBytes + kAckFrameBytes);
    }
    if (flight_ || packet.kind != kDatagram || window_.shut()) update_due();
  }

  void on_timer(TrueTime now) override {
    if (now >= (open_ ? heard_at_ + kIdleLimit : born_ + kHandshakeLimit)) {
      end();
      return;
    }
    if (now >= repeat_at_) repeat_flight(now);
    if (now >= ping_at()) {
      window_.on_probe();
      for (int probe = 0; probe < 2; ++probe) transmit(now, {.kind = kPing}, kEnvelopeBytes + 1);
    }
    update_due();
  }

  void send(TrueTime now, ByteView head, ByteView body) override {
    if (!open_ || finished()) return;
    const std::size_t size = kEnvelopeBytes + kDatagramFrameBytes + head.size() + body.size();
    if (side_ == Side::kViewer && window_.shut()) return;
    Packet packet{.kind = kDatagram};
    packet.set_payload(head, body, host_.bodies());
    transmit(now, std::move(packet), size + (unacknowledged_ > 0 ? kAckFrameBytes : 0));
    if (side_ == Side::kViewer && window_.shut()) update_due();
  }

  void close(TrueTime now) override {
    if (!finished()) transmit(now, {.kind = kClose}, kEnvelopeBytes + 4);
    finish();
  }

 private:
  enum class PathTest : std::uint8_t { kDone, kDue, kSent };

  bool is_new(std::uint32_t number) {
    if (number + kRememberedPackets <= largest_received_) return false;
    if (number <= largest_received_ && seen_[number % kRememberedPackets]) return false;
    const std::uint32_t skipped = number > largest_received_ ? number - largest_received_ : 0;
    for (std::uint32_t back = 1; back < std::min<std::size_t>(skipped, kRememberedPackets); ++back) {
      seen_[(number - back) % kRememberedPackets] = false;
    }
    seen_[number % kRememberedPackets] = true;
    return true;
  }

  // As transport/quic/peer_path.cpp treats a new host: its packets are challenged, and the stream stays on
  // the old address until an answer comes. A padded challenge then tests the path.
  void follow_address(TrueTime now, const Packet& packet) {
    if (!open_) address_ = packet.address;
    if (packet.kind == kPathResponse && packet.address != address_) {
      address_ = packet.address;
      path_test_ = PathTest::kDue;
      challenge_from_ += kPaddedChallengeSpacing;
    } else if (packet.kind == kPathResponse && path_test_ == PathTest::kSent) {
      path_test_ = PathTest::kDone;
    }
    const bool is_proved = packet.address == address_;
    if ((is_proved && path_test_ == PathTest::kDone) || now < challenge_from_) return;
    if (is_proved) path_test_ = PathTest::kSent;
    challenge_from_ = now + (is_proved ? kPaddedChallengeSpacing : kChallengeSpacing);
    transmit(now, {.address = packet.address, .kind = kPathChallenge},
             is_proved ? kPaddedBytes : kEnvelopeBytes + kPathFrameBytes);
  }

  // Those that a shut window held back go first when it opens, and fill it again.
  void answer_challenges(TrueTime now) {
    for (; challenges_ > 0 && !window_.shut(); --challenges_) {
      transmit(now, {.kind = kPathResponse}, kPathResponseBytes);
    }
    update_due();
  }

  void advance_handshake(TrueTime now, const Packet& packet) {
    if (side_ == Side::kRelay && !open_ && packet.kind == kHello) {
      on_hello(now, packet);
    } else if (flight_ == kHello && packet.kind == kRetry && !std::exchange(retried_, true)) {
      start_flight(now, kHello);
    } else if (flight_ == kHello && packet.kind == kServerHello) {
      round_trip_ = now - flight_sent_at_;
      start_flight(now, kConnect);
    } else if (flight_ == kServerHello && packet.kind == kConnect) {
      round_trip_ = now - flight_sent_at_;
      start_flight(now, kAccept);
      open();
    } else if (flight_ == kConnect && packet.kind == kAccept) {
      stop_flight();
      open();
    } else if (open_ && packet.acknowledged >= flight_number_ &&
               (packet.kind == kAck || flight_ == kAccept)) {
      stop_flight();
    }
  }

  void on_hello(TrueTime now, const Packet& packet) {
    if (flight_) return;
    const std::uint32_t part = packet.head[0];
    const bool has_token = packet.head[1] != 0;
    if (hello_parts_ == 0 && part == 2 && !has_token) {
      transmit(now, {.kind = kRetry}, kShortHandshakeBytes);
      return;
    }
    hello_parts_ |= part;
    if (hello_parts_ == kBothHelloParts) start_flight(now, kServerHello);
  }

  void open() {
    open_ = true;
    host_.on_opened();
  }

  void start_flight(TrueTime now, PacketKind kind) {
    flight_ = kind;
    flight_number_ = next_number_;
    repeats_ = 0;
    repeat_flight(now);
  }

  void stop_flight() {
    flight_.reset();
    repeat_at_ = kForever;
  }

  void repeat_flight(TrueTime now) {
    const std::uint8_t parts = flight_ == kHello ? 2 : 1;
    for (std::uint8_t part = 1; part <= parts; ++part) {
      transmit(now, {.kind = *flight_, .head = {part, static_cast<std::uint8_t>(retried_)}},
               flight_ == kAccept ? kShortHandshakeBytes : kPaddedBytes);
    }
    // After one sample, the probe timeout is three times it.
    const Duration timeout = round_trip_ ? 3 * *round_trip_ + kBrowser.ack_delay : habits_.first_timeout;
    flight_sent_at_ = now;
    repeat_at_ = now + timeout * (1 << std::min(repeats_++, 10));
  }

  // An acknowledgement that would have gone out by itself before now is charged for here, which spares a
  // timer.
  void acknowledge(TrueTime now, bool in_order) {
    if (unacknowledged_ > 0 && now - first_unacknowledged_at_ >= habits_.ack_delay) send_lone_ack(now);
    if (unacknowledged_++ == 0) first_unacknowledged_at_ = now;
    if (unacknowledged_ >= habits_.packets_per_ack || (!in_order && side_ == Side::kViewer))
      send_lone_ack(now);
  }

  void send_lone_ack(TrueTime now) {
    if (side_ == Side::kRelay || now - sent_at_ > kKeepAlive / 2) {
      transmit(now, {.kind = kAck}, kEnvelopeBytes + kAckFrameBytes);
    } else {
      host_.occupy_link(kEnvelopeBytes + kAckFrameBytes);
      unacknowledged_ = 0;
    }
  }

  void transmit(TrueTime now, Packet&& packet, std::size_t payload_bytes) {
    packet.number = next_number_++;
    packet.acknowledged = largest_received_;
    packet.received = received_;
    if (packet.kind != kPathChallenge) packet.address = address_;
    if (side_ == Side::kViewer && asks_for_ack(packet)) window_.on_sent(now, packet.number, payload_bytes);
    packet.wire_bytes = static_cast<std::uint16_t>(payload_bytes + kUdpHeaderBytes);
    unacknowledged_ = 0;
    sent_at_ = now;
    host_.transmit(std::move(packet));
  }

  [[nodiscard]] TrueTime ping_at() const {
    if (side_ == Side::kRelay || !open_) return kForever;
    return std::min(std::max(heard_at_, sent_at_) + kKeepAlive,
                    window_.probe_at(*round_trip_ * 3 / 2 + kServer.ack_delay));
  }

  void update_due() {
    if (finished()) return;
    set_due(std::min({repeat_at_, ping_at(), open_ ? heard_at_ + kIdleLimit : born_ + kHandshakeLimit}));
  }

  void end() {
    finish();
    host_.on_closed();
  }

  EndpointHost& host_;
  Side side_;
  bool open_ = false;
  bool retried_ = false;
  std::optional<PacketKind> flight_;  // what is being repeated
  std::uint16_t address_ = 0;
  std::uint16_t received_ = 0;
  std::uint32_t next_number_ = 1;
  std::uint32_t largest_received_ = 0;
  std::uint32_t unacknowledged_ = 0;
  TrueTime first_unacknowledged_at_{};
  TrueTime sent_at_{};
  const Habits& habits_;
  TrueTime born_;
  TrueTime heard_at_;
  BrowserWindow window_;
  std::bitset<kRememberedPackets> seen_;
  std::uint32_t hello_parts_ = 0;
  std::uint32_t flight_number_ = 0;
  int repeats_ = 0;
  TrueTime challenge_from_{};
  PathTest path_test_ = PathTest::kDone;
  int challenges_ = 0;  // not yet answered
  TrueTime flight_sent_at_{};
  TrueTime repeat_at_{};
  std::optional<Duration> round_trip_;
};

}  // namespace

std::unique_ptr<Endpoint> make_quic_model(Side side, TrueTime now, EndpointHost& host) {
  return std::make_unique<QuicModel>(side, now, host);
}

}  // namespace holdfast::inline lab::sim
