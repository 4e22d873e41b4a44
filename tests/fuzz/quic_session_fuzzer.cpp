// What a client that holds the keys can say: QUIC frames, and within them HTTP/3 and QPACK.

#include <algorithm>

#include "core/base/invariant.h"
#include "core/base/terms.h"
#include "transport/quic/server_session.h"

namespace holdfast::inline transport::quic {
namespace {

struct Sink final : PacketSink {
  void send_packet(const Address& /*to*/, ByteView packet) override {
    invariant(packet.size() <= kMaxPacketBytes, "a packet fits the path");
  }
};

void converse(ByteView input) {
  constexpr std::array<std::uint8_t, 20> kLongestId{};
  Sink sink;
  Instant now;
  PacketCodec client({1}, {2}, ByteView(kLongestId).first(kServerIdBytes), 3);
  ServerSession session(now, sink, {}, kLongestId, {.client = {1}, .server = {2}}, 3);
  session.confirm_handshake(now);
  // Each packet is a byte of choices, a byte of length, and its frames.
  while (input.size() >= 4) {
    const std::uint8_t choices = input[0];
    const ByteView frames = input.subspan(2, std::clamp<std::size_t>(input[1], 2, input.size() - 2));
    input = input.subspan(2 + frames.size());
    now += (choices >> 2) * 10ms;
    PacketBuffer buffer;
    ByteList inbox;
    const ByteView packet = client.seal(frames, buffer);
    if ((choices & 2) == 0)
      session.read(now, {.port = static_cast<std::uint16_t>(choices & 1)}, packet, inbox);
    if (session.take_request()) session.respond(now, kStatusOk);
    for (std::size_t i = 0; i < inbox.size(); ++i) {
      session.send_datagram(now, inbox[i], Bytes(kMaxMessageBytes - inbox[i].size()));
    }
    session.service(now);
  }
  session.close();
}

}  // namespace
}  // namespace holdfast::inline transport::quic

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  holdfast::quic::converse({data, size});
  return 0;
}
