// What anyone can send to a relay's UDP port.

#include "core/base/invariant.h"
#include "transport/quic/webtransport_server.h"

namespace holdfast {
namespace {

struct Host final : PacketSink, SessionListener {
  void send_packet(const Address& /*to*/, ByteView packet) override { sent_bytes += packet.size(); }
  int authorise(ConnectionId, const Address&, std::string_view, std::string_view) override {
    return kStatusOk;
  }
  void on_opened(Instant, ConnectionId) override { invariant(false, "a session needs a handshake"); }
  void on_message(Instant, ConnectionId, ByteView) override {}
  void on_closed(Instant, ConnectionId) override {}

  std::size_t sent_bytes = 0;
};

void receive(ByteView input) {
  static const Certificate certificate = make_self_signed_certificate();
  static Host host;
  static WebTransportServer server({}, certificate, host, host);
  static Instant now;
  host.sent_bytes = 0;
  // A hello counts only in a packet of full size.
  Bytes padded(input.begin(), input.end());
  padded.resize(std::max<std::size_t>(input.size(), 1200));
  server.on_packet(now, {}, input);
  server.on_packet(now, {}, padded);
  while (server.poll(now) != kNever) now += 1s;
  invariant(host.sent_bytes <= 3 * (input.size() + padded.size()), "the server is no amplifier");
  invariant(server.counters().pending == 0, "nothing is left behind");
}

}  // namespace
}  // namespace holdfast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  holdfast::receive({data, size});
  return 0;
}
