#include "transport/endpoint/quic_endpoint.h"

#include <gmock/gmock.h>

#include <latch>
#include <list>
#include <mutex>
#include <set>
#include <system_error>
#include <thread>

#include "core/base/terms.h"
#include "transport/endpoint/steering.h"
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
        server(resolve_address(target.contact.place).value()),
        session(monotonic_now(), target, *this) {
    rebind();
  }

  void rebind() {
    loop.unwatch(socket.descriptor());
    socket = UdpSocket(loopback_address(0));
    loop.watch(socket.descriptor(), [this] {
      socket.receive([this](const Address& from, ByteView packet) {
        // Another program may still be sending to this port's last owner.
        if (from.port != server.port) return;
        EXPECT_EQ(from, server);
        session.on_packet(monotonic_now(), packet);
      });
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

// One thread's endpoint, which answers each message with a burst. It gives every other request to a sibling.
struct Server final : SessionListener {
  Server(UdpSocket socket, const Certificate& certificate, std::uint32_t next_sibling, bool has_siblings)
      : endpoint(loop, std::move(socket), certificate, *this),
        sibling(next_sibling),
        hands_over(has_siblings) {}

  void start() {
    thread = std::jthread([this] {
      loop.run([this](Instant now) {
        const Instant due = endpoint.flush(now);
        const std::scoped_lock lock(mutex);
        udp = endpoint.udp_counters();
        open = std::max<std::size_t>(sessions.size(), endpoint.counters().sessions);
        handshakes = endpoint.counters().handshakes;
        return due;
      });
    });
  }

  int authorise(ConnectionId connection, const Address& from, std::string_view path,
                std::string_view origin) override {
    if (path != "/watch" || !origin.empty() || !is_loopback(from)) return 403;
    if (!hands_over || ++requests % 2 == 0) return kStatusOk;
    endpoint.hand_over(connection, sibling, [](ConnectionId) {});
    return kStatusLater;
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
      endpoint.send(connection, message, body);
    }
    if (message[0] == kGoodbye) {
      endpoint.close(connection);
      sessions.erase(connection);
    }
  }

  void on_closed(Instant, ConnectionId connection) override { EXPECT_EQ(sessions.erase(connection), 1U); }

  EventLoop loop;
  QuicEndpoint endpoint;
  std::uint32_t sibling;
  bool hands_over;
  int requests = 0;
  std::set<ConnectionId> sessions;
  std::mutex mutex;  // of these three
  UdpCounters udp;
  std::size_t open = 0;
  std::uint64_t handshakes = 0;
  std::jthread thread;
};

// Some number of those on one port of every address.
class QuicEndpointTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  QuicEndpointTest() {
    std::vector<QuicEndpoint*> endpoints;
    for (UdpSocket& socket : open_steered_sockets(resolve_address("0.0.0.0:0").value(), GetParam())) {
      endpoints.push_back(&servers
                               .emplace_back(std::move(socket), certificate,
                                             (servers.size() + 1) % GetParam(), GetParam() > 1)
                               .endpoint);
    }
    address = endpoints[0]->local_address();
    QuicEndpoint::join(endpoints);
    endpoints[0]->deal_among(dealt());
    for (Server& server : servers) server.start();
  }

  ~QuicEndpointTest() override { stop(); }

  // The last gets only what a sibling gives it.
  static std::uint32_t dealt() { return std::max(GetParam() - 1, 1U); }

  void stop() {
    for (Server& server : servers) {
      server.loop.stop();
      server.thread.join();
    }
    servers.clear();
  }

  std::uint64_t sum(const std::function<std::uint64_t(const Server&)>& figure) {
    std::uint64_t total = 0;
    for (Server& server : servers) {
      const std::scoped_lock lock(server.mutex);
      total += figure(server);
    }
    return total;
  }

  void expect_sessions(std::size_t count) {
    run_until_all([&](const Client&) { return sum(&Server::open) == count; });
  }

  void connect(const std::string& path = "/watch") {
    WebTransportTarget target;
    target.contact.place = {"127.0.0.2", address.port};  // which the kernel would not answer from by itself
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
      if (all || now >= limit) loop.stop();
      return now + 5ms;
    });
    EXPECT_LT(monotonic_now(), limit);
  }

  EventLoop loop;
  Certificate certificate = make_self_signed_certificate();
  Address address;
  std::list<Server> servers;
  std::list<Client> clients;
};

TEST_P(QuicEndpointTest, CarriesSessionsFromOpenToClose) {
  connect();
  expect_sessions(kClients);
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
  expect_sessions(0);
  EXPECT_GT(sum([](const Server& each) { return each.udp.sent_bytes; }),
            kClients * kBurst * kMaxMessageBytes);
  EXPECT_GE(sum([](const Server& each) { return each.udp.sent_packets - each.udp.sent_batches; }),
            kClients * (kBurst - 3));
}

TEST_P(QuicEndpointTest, SendsAllOfAFloodHoweverFastItComes) {
  constexpr std::uint64_t kFlood = 5000;
  connect();
  const auto handled = [&] {
    return sum([](const Server& each) { return each.udp.sent_packets + each.udp.unsent_packets; });
  };
  const std::uint64_t before = handled();
  for (Server& server : servers) {
    server.loop.post([&server] {
      for (const ConnectionId session : server.sessions) {
        for (std::uint64_t i = 0; i < kFlood; ++i) server.endpoint.send(session, Bytes{1});
      }
    });
  }
  run_until_all([&](const Client&) { return handled() - before >= kClients * kFlood; });
}

TEST_P(QuicEndpointTest, RefusesWhatItsListenerDoes) {
  connect("/other");
  for (const Client& client : clients) EXPECT_EQ(client.session.failure(), "HTTP status 403");
  EXPECT_EQ(sum(&Server::open), 0U);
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
  expect_sessions(kClients);
}

TEST_P(QuicEndpointTest, DealsHandshakesOnlyAmongThoseInUse) {
  connect();
  connect();
  expect_sessions(2 * kClients);
  EXPECT_EQ(sum([](const Server& each) { return each.handshakes > 0; }), dealt());
  EXPECT_EQ(sum([](const Server& each) { return each.open > 0; }), GetParam());
}

TEST_P(QuicEndpointTest, TakesANewCertificate) {
  connect();
  certificate = make_self_signed_certificate();
  std::latch taken(GetParam());
  for (Server& server : servers) {
    server.loop.post([&] {
      server.endpoint.set_certificate(certificate);
      taken.count_down();
    });
  }
  taken.wait();
  connect();
  expect_sessions(2 * kClients);
}

TEST_P(QuicEndpointTest, TellsItsViewersWhenItGoes) {
  connect();
  stop();
  run_until_all([](const Client& client) { return client.session.failure() == "closed by the server"; });
}

TEST_P(QuicEndpointTest, SharesItsPortWithNoOtherEndpoint) {
  EXPECT_THROW(open_steered_sockets(address, GetParam()), std::system_error);
}

INSTANTIATE_TEST_SUITE_P(Threads, QuicEndpointTest, testing::Values(1, 2, 7));

}  // namespace
}  // namespace holdfast
