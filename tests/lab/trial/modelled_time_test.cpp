#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "lab/swarm/delay_line.h"
#include "lab/swarm/port_pool.h"
#include "lab/swarm/server_gate.h"
#include "lab/swarm/viewer_time.h"
#include "small_world.h"
#include "transport/net/addresses.h"
#include "transport/net/udp_socket.h"

namespace holdfast {
namespace {

using testing::ElementsAre;

World lecture_of(std::uint32_t on_campus, std::uint64_t seed) {
  nlohmann::json scenario = small_scenario(10);
  scenario["cohorts"][0]["count"] = scenario["cohorts"][0]["joins"][0]["count"] = on_campus;
  return {parse_scenario(scenario.dump()), seed};
}

TEST(ViewerTime, IsModelledOnlyForOver5000) {
  EXPECT_EQ(usual_time(lecture_of(4996, 1)), ViewerTime::kReal);
  EXPECT_EQ(usual_time(lecture_of(4997, 1)), ViewerTime::kModelled);
}

TEST(ViewerTime, StaysRealForOneInTwentyOfEachLinkDrawnByTheSeed) {
  std::set<std::vector<ViewerTime>> draws;
  for (const std::uint64_t seed : {1, 2, 3}) {
    const std::vector<ViewerTime> times = draw_viewer_times(lecture_of(1000, seed), ViewerTime::kModelled);
    EXPECT_EQ(std::count(times.begin(), times.begin() + 1000, ViewerTime::kReal), 50);
    EXPECT_EQ(std::count(times.begin() + 1000, times.end(), ViewerTime::kReal), 1);
    draws.insert(times);
  }
  EXPECT_EQ(draws.size(), 3U);
}

TEST(ServerGate, BindsLateAndPromptThreadsByOneQueue) {
  nlohmann::json scenario = small_scenario(10);
  scenario["sites"][0]["egress_mbps"] = 10;
  const World world = world_of(scenario);
  ServerGate gate(world, Party::relay(RelayId{0}));
  const PacketShape one_ms{.wire_bytes = 1250};
  const auto wait_of = [&](TrueTime sent_at) -> std::optional<Duration> {
    const Arrivals arrivals = gate.send(sent_at, one_ms, Party::viewer(0));
    return arrivals.empty() ? std::nullopt : std::optional(*arrivals.begin() - sent_at - 1us);
  };
  // One that is read late meets no queue that was not there.
  EXPECT_EQ(wait_of(1s), 1ms);
  EXPECT_EQ(wait_of(900ms), 2ms);
  for (int queued = 3; queued <= 50; ++queued) EXPECT_EQ(wait_of(1s), queued * 1ms);
  EXPECT_EQ(wait_of(990ms), std::nullopt);
  EXPECT_EQ(wait_of(1s), std::nullopt);
  // The queue has drained, and yet one that was sent with those cannot have left beside them.
  EXPECT_EQ(wait_of(1100ms), 1ms);
  EXPECT_GT(wait_of(1s), 50ms);
}

TEST(DelayLine, GivesPacketsByTheirTimesAndThenByTheirOrder) {
  PacketPool pool;
  DelayLine<int> line(pool, 1000);
  std::set<std::pair<TrueTime, int>> expected;
  Random random(1);
  for (int label = 0; label < 20'000; ++label) {
    const TrueTime at{label / 4 + random.below(label % 1000 < 500 ? 2 : 30)};
    line.add(Arrivals(at), {}, label, {});
    expected.emplace(at, label);
    while (!expected.empty() && random.below(expected.size() < 100 ? 4 : 2) == 0) {
      ASSERT_EQ(line.next_due(), expected.begin()->first);
      ASSERT_EQ(line.take().label, expected.extract(expected.begin()).value().second);
    }
  }
}

// With IPv6's loopback, as with a relay on another host, the viewers have one address between them.
class PortPoolToward : public testing::TestWithParam<const char*> {
 protected:
  struct Connection {
    std::unique_ptr<ViewerSocket> socket;
    Address seen_as;
    Bytes marks;
    TrueTime came_at{};
  };

  Connection& connect(std::uint32_t viewer, UdpSocket& relay) {
    Connection& made = connections.emplace_back();
    made.socket = pool.open(viewer, relay.local_address(), [&made](const ViewerSocket::Batch& batch) {
      for (std::size_t at = 0; at < batch.bytes.size(); at += batch.packet_bytes)
        made.marks.push_back(batch.bytes[at]);
      made.came_at = batch.came_at;
    });
    made.socket->send(Bytes{1});
    pool.flush();
    while (relay.receive([&](const Address& from, ByteView /*packet*/) { made.seen_as = from; }) == 0 &&
           clock.now() < 10s) {
    }
    return made;
  }

  void read_until(const Connection& connection, std::size_t packets) {
    while (connection.marks.size() < packets && clock.now() < 10s) pool.read();
  }

  RunClock clock;
  PortPool pool{clock};
  std::array<UdpSocket, 2> relays{UdpSocket(parse_address(GetParam()).value()),
                                  UdpSocket(parse_address(GetParam()).value())};
  std::deque<Connection> connections;
};

INSTANTIATE_TEST_SUITE_P(, PortPoolToward, testing::Values("127.0.0.1:0", "[::1]:0"),
                         [](const auto& each) { return each.index == 0 ? "OwnAddresses" : "OneAddress"; });

TEST_P(PortPoolToward, ShowsARelayEachConnectionAtItsOwnAddress) {
  constexpr std::uint8_t kViewers = 200;
  for (UdpSocket& relay : relays) {
    std::set<Address> seen;
    for (std::uint8_t viewer = 0; viewer < kViewers; ++viewer) {
      const Connection& connection = connect(viewer, relay);
      seen.insert(connection.seen_as);
      const auto mark = static_cast<std::uint8_t>(connections.size());
      for (const std::size_t size : {100, 100, 60}) relay.send(connection.seen_as, Bytes(size, mark));
      relay.flush();
      read_until(connection, 3);
      EXPECT_THAT(connection.marks, ElementsAre(mark, mark, mark));
    }
    EXPECT_EQ(seen.size(), kViewers);
  }
  EXPECT_LE(pool.ports(), PortPool::gives_own_addresses(relays[0].local_address()) ? 128U : kViewers);
}

TEST_P(PortPoolToward, ChangesOnlyThePortAsANatDoes) {
  const Address before = connect(7, relays[0]).seen_as;
  for (int others = 0; others < 200; ++others) {
    const Address after = connect(7, relays[0]).seen_as;
    EXPECT_EQ(after.ip, before.ip);
    EXPECT_NE(after.port, before.port);
  }
}

TEST_P(PortPoolToward, GivesAPacketTheTimeAtWhichItCame) {
  const Connection& connection = connect(0, relays[0]);
  // The kernel begins to stamp a moment after it is asked to.
  clock.sleep_until(clock.now() + 200ms);
  const TrueTime before = clock.now();
  relays[0].send(connection.seen_as, Bytes{1});
  relays[0].flush();
  clock.sleep_until(clock.now() + 300ms);
  const TrueTime read_from = clock.now();
  read_until(connection, 1);
  EXPECT_GT(connection.came_at, before - 100ms);
  EXPECT_LT(connection.came_at, read_from - 100ms);
}

TEST_P(PortPoolToward, CountsWhatItWasTooLateToRead) {
  const Connection& connection = connect(0, relays[0]);
  for (int packet = 0; packet < 300'000; ++packet) relays[0].send(connection.seen_as, Bytes(1200));
  relays[0].flush();
  // The kernel tells of the loss with the next packet that finds room, behind all those that wait.
  while ((connection.marks.empty() || connection.marks.back() == 0) && clock.now() < 60s) {
    relays[0].send(connection.seen_as, Bytes{1});
    relays[0].flush();
    pool.read();
  }
  EXPECT_GT(pool.overflowed_batches(), 0U);
}

}  // namespace
}  // namespace holdfast
