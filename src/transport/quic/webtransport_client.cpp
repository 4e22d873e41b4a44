#include "transport/quic/webtransport_client.h"

#include <algorithm>

#include "core/base/prefetch.h"
#include "core/base/terms.h"
#include "transport/quic/client_connection.h"

namespace holdfast::inline transport {

class WebTransportClient::State final : PacketSink {
 public:
  State(Instant now, const WebTransportTarget& target, WebTransportClientHost& host)
      : host_(host),
        turns_lean_(target.is_lean),
        library_(std::make_unique<quic::ClientConnection>(now, static_cast<PacketSink&>(*this), target)) {}

  void on_packet(Instant now, ByteView packet) {
    if (stage_ == Stage::kClosed || (library_ && !library_->owns(packet))) return;
    // Each of thousands of clients would have its own out of the cache.
    thread_local quic::ByteList inbox;
    inbox.clear();
    with_connection([&](auto& connection) { connection.read(now, packet, inbox); });
    due_ = kLongAgo;
    if (const auto response = library_ ? library_->take_response() : std::nullopt) {
      if (response->status != "200") return end(now, "HTTP status " + response->status);
      stage_ = Stage::kOpen;
      host_.on_opened(now);
    }
    for (std::size_t i = 0; i < inbox.size() && stage_ == Stage::kOpen; ++i) host_.on_message(now, inbox[i]);
    // A datagram shows that the server has all that the library might have had to send again.
    if (turns_lean_ && library_ && stage_ == Stage::kOpen && inbox.size() > 0 && !library_->failed()) {
      lean_ = std::make_unique<quic::ClientSession>(now, static_cast<PacketSink&>(*this),
                                                    library_->hand_over(packets_sent_));
      library_.reset();
    }
  }

  void send(Instant now, ByteView message) {
    if (stage_ != Stage::kOpen || message.size() > kMaxMessageBytes) return;
    with_connection([&](auto& connection) { connection.send_datagram(now, message); });
    due_ = kLongAgo;
  }

  void close(Instant now) {
    if (stage_ != Stage::kClosed) with_connection([&](auto& connection) { connection.close(now); });
    stage_ = Stage::kClosed;
  }

  Instant poll(Instant now) {
    if (stage_ == Stage::kClosed) return kNever;
    if (now < due_) return due_;
    with_connection([&](auto& connection) {
      connection.service(now);
      due_ = connection.failed() ? kNever : std::max(connection.deadline(), now + 1us);
      if (connection.failed()) end(now, connection.failure());
    });
    return due_;
  }

  void prefetch_session() const {
    if (lean_) prefetch_bytes(lean_.get(), kBusySessionBytes);
  }

  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  // All but the next key, which is last.
  static constexpr std::size_t kBusySessionBytes = sizeof(quic::ClientSession) - sizeof(quic::PayloadKey);

  enum class Stage : std::uint8_t { kConnecting, kOpen, kClosed };

  void with_connection(const auto& work) { lean_ ? work(*lean_) : work(*library_); }

  void send_packet(const Address& /*to*/, ByteView packet) override {
    ++packets_sent_;
    host_.send_packet(packet);
  }

  void end(Instant now, std::string failure) {
    failure_ = std::move(failure);
    close(now);
    host_.on_closed(now);
  }

  WebTransportClientHost& host_;
  Stage stage_ = Stage::kConnecting;
  bool turns_lean_;
  Instant due_ = kLongAgo;
  std::uint64_t packets_sent_ = 0;
  // One of the two.
  std::unique_ptr<quic::ClientConnection> library_;
  std::unique_ptr<quic::ClientSession> lean_;
  std::string failure_;
};

WebTransportClient::WebTransportClient(Instant now, const WebTransportTarget& target,
                                       WebTransportClientHost& host)
    : state_(std::make_unique<State>(now, target, host)) {}

WebTransportClient::~WebTransportClient() = default;

void WebTransportClient::on_packet(Instant now, ByteView packet) {
  state_->on_packet(now, packet);
}

void WebTransportClient::send(Instant now, ByteView message) {
  state_->send(now, message);
}

void WebTransportClient::close(Instant now) {
  state_->close(now);
}

Instant WebTransportClient::poll(Instant now) {
  return state_->poll(now);
}

void WebTransportClient::prefetch(int depth) const {
  depth == 0 ? prefetch_bytes(state_.get(), sizeof(State)) : state_->prefetch_session();
}

const std::string& WebTransportClient::failure() const {
  return state_->failure();
}

}  // namespace holdfast::inline transport
