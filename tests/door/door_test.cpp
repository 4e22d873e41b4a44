#include "door/door.h"

#include <gtest/gtest.h>

#include <optional>

#include "base/terms.h"
#include "net/clock.h"
#include "quic/webtransport_client.h"

namespace holdfast {
namespace {

constexpr int kBurst = 20;

WebTransportTarget pinned(const Certificate& certificate) {
  WebTransportTarget target;
  target.contact.place.host = "localhost";
  target.contact.hashes = {certificate.hash};
  return target;
}

// A door that answers each message with a burst, and one client, on real sockets.
class DoorTest : public testing::Test, SessionListener, WebTransportClientHost {
 protected:
  DoorTest() {
    door.emplace(loop, loopback_address(0), certificate, static_cast<SessionListener&>(*this));
    server = door->local_address();
    loop.watch(socket.descriptor(), [this] {
      socket.receive([this](const Address&, ByteView packet) { client.on_packet(monotonic_now(), packet); });
    });
  }

  void run_until(const std::function<bool()>& done) {
    const Instant limit = monotonic_now() + 20s;
    loop.run([&](Instant now) {
      const Instant due = std::min({client.poll(now), door ? door->flush(now) : kNever, limit});
      socket.flush();
      if (done() || now >= limit) loop.stop();
      return due;
    });
    EXPECT_TRUE(done());
  }

  EventLoop loop;
  Certificate certificate = make_self_signed_certificate();
  std::optional<Door> door;
  Address server;
  UdpSocket socket{loopback_address(0)};
  WebTransportClient client{monotonic_now(), pinned(certificate), *this};
  int pieces = 0;
  bool client_closed = false;
  bool session_closed = false;

 private:
  int authorise(ConnectionId, const Address&, std::string_view, std::string_view) override {
    return kStatusOk;
  }
  void on_opened(Instant, ConnectionId) override {}
  void on_message(Instant, ConnectionId connection, ByteView message) override {
    for (int i = 0; i < kBurst; ++i)
      door->send(connection, message, Bytes(kMaxMessageBytes - message.size()));
  }
  void on_closed(Instant, ConnectionId) override { session_closed = true; }

  void send_packet(ByteView packet) override { socket.send(server, packet); }
  void on_opened(Instant now) override { client.send(now, Bytes{1, 2, 3}); }
  void on_message(Instant, ByteView message) override {
    pieces += message.size() == kMaxMessageBytes ? 1 : 0;
  }
  void on_closed(Instant) override { client_closed = true; }
};

TEST_F(DoorTest, CarriesASessionFromOpenToClose) {
  run_until([&] { return pieces == kBurst; });
  EXPECT_GT(door->sent_bytes(), kBurst * kMaxMessageBytes);
  EXPECT_LE(door->udp_counters().sent_batches + kBurst - 3, door->udp_counters().sent_packets);
  client.close(monotonic_now());
  run_until([&] { return session_closed; });
}

TEST_F(DoorTest, TellsItsViewersWhenItGoes) {
  run_until([&] { return pieces == kBurst; });
  door.reset();
  run_until([&] { return client_closed; });
  EXPECT_EQ(client.failure(), "closed by the server");
}

}  // namespace
}  // namespace holdfast
