// Messages of earlier protocols, byte for byte as their releases wrote them. Each gets a refusal that its
// sender can read.
#include <gmock/gmock.h>

#include "core/wire/hello.h"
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

struct OldProtocol {
  std::uint8_t version;
  std::size_t hello_bytes;
  Bytes attach;
};

class AnOldProtocol : public testing::TestWithParam<OldProtocol> {};

TEST_P(AnOldProtocol, HasItsHelloRefusedForItsVersion) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t relay = fleet.add_relay();
  const std::size_t viewer = fleet.add_viewer(relay);
  fleet.open(viewer, ConnectionId{99}, relay, Carrier::kWebTransport);
  fleet.run(15ms);
  Bytes hello{1, GetParam().version, 7, 'l', 'e', 'c', 't', 'u', 'r', 'e', 42};
  hello.resize(GetParam().hello_bytes);  // the other fields are zero for a newcomer
  const Packet packet{
      .hop = Hop::kViewerToRelay, .viewer = viewer, .connection = ConnectionId{99}, .bytes = hello};
  EXPECT_THAT(answers_to(fleet, packet, Hop::kToViewer), testing::Contains(Bytes{2, 0, 0, 0}));
}

TEST_P(AnOldProtocol, HasItsAttachRejectedForItsVersion) {
  MiniFleet fleet(steady_screen(4000));
  const Bytes rejection{0, 0, 0, 0, 0, 0, 0, 0, 17, 9, 8, 7, 6, 5, 4, 3, 2, 0};
  const Packet packet{.hop = Hop::kToEncoder, .from = 1, .bytes = GetParam().attach};
  EXPECT_THAT(answers_to(fleet, packet, Hop::kServerToRelay), testing::ElementsAre(rejection));
}

TEST(ALaterProtocol, KeepsItsConnectionThroughAMessageOfAnUnknownType) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t relay = fleet.add_relay();
  const std::size_t viewer = fleet.add_viewer(relay);
  fleet.open(viewer, ConnectionId{99}, relay, Carrier::kWebTransport);
  fleet.run(15ms);
  Packet packet{
      .hop = Hop::kViewerToRelay, .viewer = viewer, .connection = ConnectionId{99}, .bytes = {200, 1}};
  fleet.send(packet);
  packet.bytes = {1, 1};  // a Hello that is still answered
  EXPECT_THAT(answers_to(fleet, packet, Hop::kToViewer), testing::Contains(Bytes{2, 0, 0, 0}));
}

INSTANTIATE_TEST_SUITE_P(
    Releases, AnOldProtocol,
    testing::Values(OldProtocol{1, 61, {0, 0, 0, 0, 0, 0,   0,   0,   16,  1,   9,   8,   7, 6,
                                        5, 4, 3, 2, 7, 'l', 'e', 'c', 't', 'u', 'r', 'e', 5, 0}},
                    OldProtocol{2, 96, {0, 0, 0, 0, 0,   0,   0,   0,   16,  2,   9,   8, 7, 6, 5,
                                        4, 3, 2, 7, 'l', 'e', 'c', 't', 'u', 'r', 'e', 5, 0, 0}},
                    // 0.5.0
                    OldProtocol{
                        3, 97, {0,   0,   0,   0,   0,   0,   0, 0, 16, 4, 9, 8, 7, 6, 5, 4, 3, 2, 7, 'l',
                                'e', 'c', 't', 'u', 'r', 'e', 5, 0, 0,  0, 0, 0, 0, 0, 0, 0, 0, 0, 0}}),
    [](const auto& each) { return "Version" + std::to_string(each.param.version); });

}  // namespace
}  // namespace holdfast
