// Messages in protocol version 1, as release 0.2.0 lays them out. Each gets a refusal that it can read.
#include <gmock/gmock.h>

#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

std::vector<Bytes> answers_to(MiniFleet& fleet, const Packet& packet, Hop hop) {
  std::vector<Bytes> answers;
  fleet.tamper = [&](Packet& sent) {
    if (sent.hop == hop) answers.push_back(sent.bytes);
    return false;
  };
  fleet.send(packet);
  fleet.run(50ms);
  return answers;
}

TEST(ProtocolVersion1, AHelloIsRefusedForItsVersion) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t relay = fleet.add_relay();
  const std::size_t viewer = fleet.add_viewer(relay);
  fleet.open(viewer, ConnectionId{99}, relay, Carrier::kWebTransport);
  fleet.run(15ms);
  Bytes hello{1, 1, 7, 'l', 'e', 'c', 't', 'u', 'r', 'e', 42};
  hello.resize(61);  // the other fields are zero for a newcomer
  const Packet packet{
      .hop = Hop::kViewerToRelay, .viewer = viewer, .connection = ConnectionId{99}, .bytes = hello};
  EXPECT_THAT(answers_to(fleet, packet, Hop::kToViewer), testing::Contains(Bytes{2, 0, 0, 0}));
}

TEST(ProtocolVersion1, AnAttachIsRejectedForItsVersion) {
  MiniFleet fleet(steady_screen(4000));
  const Bytes attach{0, 0, 0, 0, 0, 0,   0,   0,   16,  1,   9,   8,   7, 6,
                     5, 4, 3, 2, 7, 'l', 'e', 'c', 't', 'u', 'r', 'e', 5, 0};
  const Bytes rejection{0, 0, 0, 0, 0, 0, 0, 0, 17, 9, 8, 7, 6, 5, 4, 3, 2, 0};
  EXPECT_THAT(answers_to(fleet, {.hop = Hop::kToEncoder, .from = 1, .bytes = attach}, Hop::kServerToRelay),
              testing::ElementsAre(rejection));
}

}  // namespace
}  // namespace holdfast
