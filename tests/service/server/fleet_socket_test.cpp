#include "service/server/fleet_socket.h"

#include <gmock/gmock.h>

#include <bit>

#include "core/fleet/envelope.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kSecret = "secret";

struct Node {
  explicit Node(EventLoop& loop)
      : socket(loop, loopback_address(0), kSecret, [this](const Address& /*from*/, ByteView message) {
          heard.emplace_back(message.begin(), message.end());
        }) {}

  std::vector<Bytes> heard;
  FleetSocket socket;
};

// Two servers, and a recorder between them.
class FleetSockets : public testing::Test {
 protected:
  FleetSockets() {
    loop.watch(tap.descriptor(), [this] {
      tap.receive([this](const Address& from, ByteView packet) {
        const bool is_outward = from == sender.socket.local_address();
        if (is_outward) recorded.emplace_back(packet.begin(), packet.end());
        tap.send((is_outward ? *receiver : sender).socket.local_address(), packet);
      });
    });
  }

  // Loopback keeps the order, so what was sent before has been dealt with by then.
  void send_and_wait(const Bytes& message) {
    sender.socket.send_to_server(tap.local_address(), message, {});
    const Instant limit = monotonic_now() + 20s;
    loop.run([&](Instant now) {
      sender.socket.flush();
      receiver->socket.flush();
      tap.flush();
      if (now >= limit || std::ranges::count(receiver->heard, message) > 0) loop.stop();
      return limit;
    });
  }

  void send_from_elsewhere(const std::vector<Bytes>& packets) {
    UdpSocket stranger(loopback_address(0));
    for (const Bytes& packet : packets) stranger.send(receiver->socket.local_address(), packet);
    stranger.flush();
  }

  EventLoop loop;
  Node sender{loop};
  std::optional<Node> receiver{std::in_place, loop};
  UdpSocket tap{loopback_address(0)};
  std::vector<Bytes> recorded;
};

TEST_F(FleetSockets, ARecordingDoesNothingWhenItIsSentAgain) {
  send_and_wait({1, 1});
  send_from_elsewhere(recorded);
  for (const Bytes& packet : recorded) tap.send(receiver->socket.local_address(), packet);
  send_and_wait({2, 2});
  EXPECT_THAT(receiver->heard, ElementsAre(Bytes{1, 1}, Bytes{2, 2}));
  EXPECT_THAT(sender.heard, IsEmpty());
}

TEST_F(FleetSockets, ALaterRunTakesNoRecordingAndLosesNoFirstMessage) {
  send_and_wait({1, 1});
  receiver->socket.send_to_server(tap.local_address(), Bytes{7, 7}, {});
  receiver->socket.flush();
  loop.run([&](Instant /*now*/) {
    tap.flush();
    if (!sender.heard.empty()) loop.stop();
    return kNever;
  });
  receiver.emplace(loop);
  send_from_elsewhere(recorded);
  send_and_wait({2, 2});
  EXPECT_THAT(receiver->heard, ElementsAre(Bytes{2, 2}));
}

TEST_F(FleetSockets, AThirdServersGreetingOfARecordingMisleadsNobody) {
  send_and_wait({1, 1});
  Seal third(kSecret);
  const SealId senders_id = third.open(recorded.front()).value().sender;
  for (const Bytes& packet : recorded) {
    const auto mark = std::bit_cast<std::array<std::uint8_t, 8>>(Seal::mark_of(packet));
    tap.send(sender.socket.local_address(), third.seal(senders_id, mark, {}));
  }
  send_and_wait({2, 2});
  // Too long to be sent again.
  send_and_wait(Bytes(1000, 3));
  EXPECT_THAT(receiver->heard, ElementsAre(Bytes{1, 1}, Bytes{2, 2}, Bytes(1000, 3)));
}

TEST_F(FleetSockets, CarryAPieceOfAFleetOfAnyAge) {
  const Bytes data(wire::kMaxPieceBytes);
  const wire::Piece piece{.sequence = INT64_MAX,
                          .frame = {.id = FrameId{UINT64_MAX}},
                          .frame_bytes = kMaxFrameBytes,
                          .data = data};
  Bytes datagram(sizeof(SessionId), 1);
  std::ranges::copy(wire::write(piece).view(), std::back_inserter(datagram));
  send_and_wait({1, 1});
  send_and_wait(datagram);
  EXPECT_THAT(receiver->heard, ElementsAre(Bytes{1, 1}, datagram));
}

}  // namespace
}  // namespace holdfast
