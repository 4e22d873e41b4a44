#include <gmock/gmock.h>

#include "core/base/terms.h"
#include "virtual_network.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

class Packing : public testing::Test {
 protected:
  struct Message {
    std::size_t bytes;
    std::optional<std::uint64_t> kin;
  };

  Packing() {
    network.run_for(1s);
    network.downward = [this](const Bytes& packet) {
      packets.push_back(packet.size());
      return true;
    };
  }

  // Returns the sizes of their packets. The library reads those, so all must come whole and in order.
  std::vector<std::size_t> send(const std::vector<Message>& messages) {
    std::vector<Bytes> sent;
    for (const auto& [bytes, kin] : messages) {
      const ByteView message = sent.emplace_back(bytes, static_cast<std::uint8_t>(sent.size()));
      network.server.send(network.now, id, message.first(bytes / 3), message.subspan(bytes / 3), kin);
    }
    network.run_for(50ms);
    EXPECT_EQ(std::exchange(client.messages, {}), sent);
    return std::exchange(packets, {});
  }

  VirtualNetwork network;
  VirtualNetwork::Client& client = network.connect();
  ConnectionId id = network.open(client);
  std::vector<std::size_t> packets;
};

TEST_F(Packing, TinyFramesAndTheirSoundShareAPacket) {
  EXPECT_THAT(send({{90, 1}, {90, 2}, {280, 3}, {60, 4}}), SizeIs(1));
}

TEST_F(Packing, MessagesThatMakeUpForEachOtherNeverDo) {
  EXPECT_THAT(send({{90, 1}, {90, 1}, {90, 1}}), SizeIs(3));
  EXPECT_THAT(send({{90, 1}, {90, 2}, {90, 1}}), SizeIs(2));
  EXPECT_THAT(send({{90, {}}, {90, {}}}), SizeIs(2));
}

TEST_F(Packing, SplitsNoBatchThatWouldCrossTheKernelAsOne) {
  const std::vector<std::size_t> sizes = send({{300, 1}, {300, 2}, {300, 2}, {300, 2}, {280, 3}});
  ASSERT_THAT(sizes, SizeIs(5));
  EXPECT_THAT(sizes, ElementsAre(sizes[0], sizes[0], sizes[0], sizes[0], testing::Lt(sizes[0])));
}

TEST_F(Packing, KeepsAnyMessagesWholeAndInOrder) {
  Random random(1);
  for (int burst = 0; burst < 500; ++burst) {
    std::vector<Message> messages(1 + random.below(30));
    const std::size_t largest = burst % 2 == 0 ? kMaxMessageBytes : 1 + random.below(620);
    for (Message& message : messages) message = {random.below(largest + 1), random.below(20)};
    EXPECT_LE(send(messages).size(), messages.size());
  }
}

TEST_F(Packing, HoldsNothingBackFromAConnectionThatIsClosed) {
  VirtualNetwork::Client& other = network.connect();
  const ConnectionId others = network.open(other);
  network.run_for(1s);
  network.server.send(network.now, id, Bytes{1}, {}, 1);
  network.server.send(network.now, others, Bytes{2}, {}, 2);
  network.server.close(network.now, others);
  network.run_for(50ms);
  EXPECT_THAT(client.messages, ElementsAre(Bytes{1}));
  EXPECT_THAT(other.messages, ElementsAre(Bytes{2}));
}

}  // namespace
}  // namespace holdfast
