#include "transport/quic/webtransport_client.h"

#include <algorithm>

#include "core/base/terms.h"
#include "transport/quic/client_connection.h"

namespace holdfast::inline transport {

class WebTransportClient::State final : PacketSink {
 public:
  State(Instant now, const WebTransportTarget& target, WebTransportClientHost& host)
      : host_(host), connection_(now, *this, target) {}

  void on_packet(Instant now, ByteView packet) {
    if (stage_ == Stage::kClosed || !connection_.owns(packet)) return;
    inbox_.clear();
    connection_.read(now, packet, inbox_);
    due_ = kLongAgo;
    if (const auto response = connection_.take_response()) {
      if (response->status != "200") return end(now, "HTTP status " + response->status);
      stage_ = Stage::kOpen;
      host_.on_opened(now);
    }
    for (std::size_t i = 0; i < inbox_.size() && stage_ == Stage::kOpen; ++i)
      host_.on_message(now, inbox_[i]);
  }

  void send(Instant now, ByteView message) {
    if (stage_ != Stage::kOpen || message.size() > kMaxMessageBytes) return;
    connection_.send_datagram(now, message);
    due_ = kLongAgo;
  }

  void close(Instant now) {
    if (stage_ != Stage::kClosed) connection_.close(now);
    stage_ = Stage::kClosed;
  }

  Instant poll(Instant now) {
    if (stage_ == Stage::kClosed) return kNever;
    if (now < due_) return due_;
    connection_.service(now);
    if (connection_.failed()) {
      end(now, connection_.failure());
      return kNever;
    }
    due_ = std::max(connection_.deadline(), now + 1us);
    return due_;
  }

  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  enum class Stage : std::uint8_t { kConnecting, kOpen, kClosed };

  void send_packet(const Address& /*to*/, ByteView packet) override { host_.send_packet(packet); }

  void end(Instant now, std::string failure) {
    failure_ = std::move(failure);
    close(now);
    host_.on_closed(now);
  }

  WebTransportClientHost& host_;
  Stage stage_ = Stage::kConnecting;
  Instant due_ = kLongAgo;
  quic::ClientConnection connection_;
  quic::ByteList inbox_;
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

const std::string& WebTransportClient::failure() const {
  return state_->failure();
}

}  // namespace holdfast::inline transport
