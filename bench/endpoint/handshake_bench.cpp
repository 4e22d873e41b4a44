// What a WebTransport session's opening costs a relay's thread. Packets pass in memory, and only the server's
// CPU time counts. Usage: handshake_bench CHAIN KEY CA_FILE, as bench/overload/make_chain.sh makes them.

#include <cstdio>
#include <utility>
#include <vector>

#include "transport/net/addresses.h"
#include "transport/net/clock.h"
#include "transport/quic/webtransport_client.h"
#include "transport/quic/webtransport_server.h"

namespace holdfast {
namespace {

constexpr int kSessions = 1000;

struct RelayEnd final : PacketSink, SessionListener {
  void send_packet(const Address& /*to*/, ByteView packet) override {
    sent.emplace_back(packet.begin(), packet.end());
  }
  int authorise(ConnectionId /*id*/, const Address& /*from*/, std::string_view /*path*/,
                std::string_view /*origin*/) override {
    return kStatusOk;
  }
  void on_opened(Instant /*now*/, ConnectionId /*id*/) override { ++opened; }
  void on_message(Instant /*now*/, ConnectionId /*id*/, ByteView /*message*/) override {}
  void on_closed(Instant /*now*/, ConnectionId /*id*/) override {}

  std::vector<Bytes> sent;
  int opened = 0;
};

struct BrowserEnd final : WebTransportClientHost {
  void send_packet(ByteView packet) override { sent.emplace_back(packet.begin(), packet.end()); }
  void on_opened(Instant /*now*/) override {}
  void on_message(Instant /*now*/, ByteView /*message*/) override {}
  void on_closed(Instant /*now*/) override {}

  std::vector<Bytes> sent;
};

void measure(const Certificate& certificate, const std::string& ca_file) {
  RelayEnd relay;
  WebTransportServer server({}, certificate, relay, relay);
  Address from = parse_address("127.0.0.1:1").value();
  Instant now = monotonic_now();
  Duration used{};
  for (int count = 0; count < kSessions; ++count, ++from.port) {
    BrowserEnd browser;
    WebTransportClient client(now, {.contact = parse_contact("127.0.0.1:443").value(), .ca_file = ca_file},
                              browser);
    for (int round = 0; round < 100 && relay.opened <= count; ++round, now += 1ms) {
      client.poll(now);
      const Duration before = thread_cpu_time();
      for (const Bytes& packet : std::exchange(browser.sent, {})) server.on_packet(now, from, packet);
      server.poll(now);
      used += thread_cpu_time() - before;
      for (const Bytes& packet : std::exchange(relay.sent, {})) client.on_packet(now, packet);
    }
  }
  std::printf("%d of %d opened: %.0f for a second of CPU\n", relay.opened, kSessions,
              relay.opened / to_seconds(used));
}

}  // namespace
}  // namespace holdfast

int main(int count, char** arguments) try {
  if (count != 4) throw std::runtime_error("Usage: handshake_bench CHAIN KEY CA_FILE");
  holdfast::measure(holdfast::load_certificate(arguments[1], arguments[2]).value(), arguments[3]);
  return 0;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
