#pragma once

#include "core/captions/caption_servers.h"
#include "core/relay/relay.h"
#include "service/admin/admin.h"
#include "service/caption_desk/caption_desk.h"
#include "transport/net/server_clock.h"

namespace holdfast::inline service {

// Connects one lecture's captions to its desk, its core and its sockets. It belongs to the loop's thread.
class CaptionPort final : private RelayCaptions::Host {
 public:
  using IsStranger = std::function<bool(ConnectionId)>;

  // A stranger is sent nothing.
  CaptionPort(const ServerClock& clock, CaptionDesk& desk, Relay& relay, ServerPort& fleet, RelayHost& host,
              IsStranger is_stranger);

  [[nodiscard]] RelayCaptions& captions() { return captions_; }
  // Returns when to call it again, on the server's clock.
  Instant poll(Instant machine_now);

 private:
  void send_to_server(const Address& to, ByteView head, ByteView body) override {
    fleet_.send_to_server(to, head, body);
  }
  void send_upward(const Address& to, ByteView message) override {
    relay_.send_upward(clock_.now(), to, message);
  }
  void send_to_viewer(ConnectionId connection, ByteView message) override {
    if (!is_stranger_(connection)) host_.send_to_viewer(connection, message, {});
  }
  std::vector<Address> encoders() override { return relay_.encoders(); }
  std::vector<Address> children() override { return relay_.children(); }
  std::vector<ConnectionId> seats() override { return relay_.seats(); }

  const ServerClock& clock_;
  CaptionDesk& desk_;
  Relay& relay_;
  ServerPort& fleet_;
  RelayHost& host_;
  IsStranger is_stranger_;
  RelayCaptions captions_;
};

}  // namespace holdfast::inline service
