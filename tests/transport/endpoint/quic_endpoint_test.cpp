#include "transport/endpoint/quic_endpoint.h"

#include <gmock/gmock.h>

#include <list>
#include <optional>
#include <set>
#include <system_error>

#include "core/base/terms.h"
#include "transport/net/clock.h"
#include "transport/quic/webtransport_client.h"

namespace holdfast {
namespace {

constexpr std::size_t kBurst = 20;
constexpr std::size_t kClients = 60;
constexpr std::uint8_t kGoodbye = 0xff;

// What the endpoint sends as the n-th answer to a message.
Bytes piece(std::uint8_t asked, std::size_t n) {
  Bytes bytes(kMaxMessageBytes, n);
  bytes[0] = asked;
  return bytes;
}

struct Client final : WebTransportClientHost {
  Client(EventLoop& event_loop, const WebTransportTarget& target)
      : loop(event_loop),
        server(loopback_address(target.contact.place.port)),
        session(monotonic_now(), target, *this) {
    rebind();
  }

  void rebind() {
    loop.unwatch(socket.descriptor());
    socket = UdpSocket(loopback_address(0));
    loop.watch(socket.descriptor(), [this] {
      socket.receive([this](const Address&, ByteView packet) { session.on_packet(monotonic_now(), packet); });
    });
  }

  void send_packet(ByteView packet) override { socket.send(server, packet); }
  void on_opened(Instant) override { opened = true; }
  void on_message(Instant, ByteView message) override {
    messages.emplace_back(message.begin(), message.end());
  }
  void on_closed(Instant) override { closed = true; }

  EventLoop& loop;
  Address server;
  UdpSocket socket{loopback_address(0)};
  WebTransportClient session;
  std::vector<Bytes> messages;
  bool opened = false;
  bool closed = false;
};

// An endpoint with some number of threads, which answers each message with a burst, on real sockets.
class QuicEndpointTest : public testing::TestWithParam<std::uint32_t>, protected SessionListener {
 protected:
  QuicEndpointTest() {
    endpoint.emplace(loop, loopback_address(0), certificate, listener(), WebTransportLimits(), GetParam());
  }

  SessionListener& listener() { return *this; }

  void connect(const std::string& path = "/watch") {
    WebTransportTarget target;
    target.contact.place = parse_host_port(format_address(endpoint->local_address())).value();
    target.contact.hashes = {certificate.hash};
    target.path = path;
    for (std::size_t i = 0; i < kClients; ++i) clients.emplace_back(loop, target);
    run_until_all([](const Client& client) { return client.opened || client.closed; });
  }

  void ask(std::uint8_t question) {
    for (Client& client : clients) client.session.send(monotonic_now(), Bytes{question});
  }

  void run_until_all(const std::function<bool(Client&)>& done) {
    const Instant limit = monotonic_now() + 30s;
    loop.run([&](Instant now) {
      bool all = true;
      for (Client& client : clients) {
        all = done(client) && all;
        client.session.poll(now);
        client.socket.flush();
      }
      if (endpoint) endpoint->flush(now);
      if (all || now >= limit) loop.stop();
      return now + 5ms;
    });
    EXPECT_LT(monotonic_now(), limit);
  }

  EventLoop loop;
  Certificate certificate = make_self_signed_certificate();
  std::optional<QuicEndpoint> endpoint;
  std::list<Client> clients;
  std::set<ConnectionId> sessions;

 private:
  int authorise(ConnectionId, const Address& from, std::string_view path, std::string_view origin) override {
    return path == "/watch" && origin.empty() && is_loopback(from) ? kStatusOk : 403;
  }

  void on_opened(Instant, ConnectionId connection) override {
    EXPECT_TRUE(sessions.insert(connection).second);
  }

  void on_message(Instant, ConnectionId connection, ByteView message) override {
    EXPECT_TRUE(sessions.contains(connection));
    // Every body comes from one place, with other bytes each time.
    Bytes body(kMaxMessageBytes - 1);
    for (std::size_t n = 0; n < kBurst; ++n) {
      std::ranges::fill(body, n);
      endpoint->send(connection, message, body);
    }
    if (message[0] == kGoodbye) {
      endpoint->close(connection);
      sessions.erase(connection);
    }
  }

  void on_closed(Instant, ConnectionId connection) override { EXPECT_EQ(sessions.erase(connection), 1U); }
};

TEST_P(QuicEndpointTest, CarriesSessionsFromOpenToClose) {
  connect();
  std::uint8_t question = 0;
  for (Client& client : clients) client.session.send(monotonic_now(), Bytes{question++});
  run_until_all([](const Client& client) { return client.messages.size() == kBurst; });
  question = 0;
  for (Client& client : clients) {
    for (std::size_t n = 0; n < client.messages.size(); ++n)
      EXPECT_EQ(client.messages[n], piece(question, n));
    ++question;
    client.session.close(monotonic_now());
  }
  run_until_all([&](const Client&) { return sessions.empty() && endpoint->counters().sessions == 0; });
  EXPECT_GT(endpoint->udp_counters().sent_bytes, kClients * kBurst * kMaxMessageBytes);
  EXPECT_LE(endpoint->udp_counters().sent_batches + kClients * (kBurst - 3),
            endpoint->udp_counters().sent_packets);
}

TEST_P(QuicEndpointTest, SendsAllOfAFloodHoweverFastItComes) {
  constexpr std::uint64_t kFlood = 5000;
  connect();
  const auto handled = [&] {
    return endpoint->udp_counters().sent_packets + endpoint->udp_counters().unsent_packets;
  };
  const std::uint64_t before = handled();
  for (const ConnectionId session : sessions) {
    for (std::uint64_t i = 0; i < kFlood; ++i) endpoint->send(session, Bytes{1});
  }
  run_until_all([&](const Client&) { return handled() - before >= kClients * kFlood; });
}

TEST_P(QuicEndpointTest, RefusesWhatItsListenerDoes) {
  connect("/other");
  for (const Client& client : clients) EXPECT_EQ(client.session.failure(), "HTTP status 403");
  EXPECT_TRUE(sessions.empty());
}

TEST_P(QuicEndpointTest, SaysNoMoreOfAConnectionThatItWasToldToClose) {
  connect();
  ask(kGoodbye);
  ask(1);
  run_until_all([](const Client& client) { return client.closed; });
  for (const Client& client : clients) EXPECT_EQ(client.messages.size(), kBurst);
}

TEST_P(QuicEndpointTest, FollowsViewersToNewPorts) {
  connect();
  for (Client& client : clients) client.rebind();
  run_until_all([](Client& client) {
    if (client.messages.empty()) client.session.send(monotonic_now(), Bytes{1});
    return !client.messages.empty();
  });
  EXPECT_EQ(sessions.size(), kClients);
}

TEST_P(QuicEndpointTest, TakesANewCertificate) {
  connect();
  certificate = make_self_signed_certificate();
  endpoint->set_certificate(certificate);
  connect();
  EXPECT_EQ(sessions.size(), 2 * kClients);
}

TEST_P(QuicEndpointTest, TellsItsViewersWhenItGoes) {
  connect();
  endpoint.reset();
  run_until_all([](const Client& client) { return client.session.failure() == "closed by the server"; });
}

TEST_P(QuicEndpointTest, SharesItsPortWithNoOtherEndpoint) {
  EXPECT_THROW(QuicEndpoint(loop, endpoint->local_address(), certificate, listener(), {}, GetParam()),
               std::system_error);
}

INSTANTIATE_TEST_SUITE_P(Threads, QuicEndpointTest, testing::Values(1, 2, 7));

}  // namespace
}  // namespace holdfast
