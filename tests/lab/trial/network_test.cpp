#include <gmock/gmock.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "lab/trial/fleet_switch.h"
#include "lab/trial/lossy_link.h"
#include "lab/trial/port_lock.h"
#include "small_world.h"
#include "transport/net/addresses.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Tcp = boost::asio::ip::tcp;

constexpr Duration kPatience = 10s;

struct Host {
  void send(const Address& to, std::uint8_t mark, std::size_t size = 100) {
    socket.send(to, Bytes(size, mark));
    socket.flush();
  }

  // The marks of what comes, until `last` does or the time runs out.
  std::vector<int> take_until(int last, Duration patience = kPatience) {
    std::vector<int> marks;
    for (const RunClock clock; clock.now() < patience && std::ranges::count(marks, last) == 0;) {
      pollfd readable{.fd = socket.descriptor(), .events = POLLIN};
      poll(&readable, 1, 5);
      socket.receive([&](const Address& from, ByteView packet) {
        sender = from;
        marks.push_back(packet.front());
      });
    }
    return marks;
  }

  UdpSocket socket{loopback_address(0)};
  Address sender;
};

TEST(DelayLine, KeepsTheOrderOfPacketsOfOneTimeAndItsCap) {
  PacketPool pool;
  DelayLine<int> line(pool, 40);
  for (int label = 0; label < 50; ++label) line.add(Arrivals(label == 39 ? 1ms : 2ms), {}, label, Bytes(1));
  EXPECT_EQ(line.take().label, 39);
  for (int label = 0; label < 39; ++label) EXPECT_EQ(line.take().label, label);
  EXPECT_EQ(line.next_due(), kForever);
}

TEST(Standstill, LosesInputPastItsLimitUntilItEnds) {
  Standstill stall;
  stall.extend({.from = 1s, .until = 2s});
  EXPECT_TRUE(stall.takes(1s, kStalledInputBytes));
  EXPECT_FALSE(stall.takes(1500ms, 1));
  EXPECT_TRUE(stall.takes(2s, 1));
  stall.extend({.from = 3s, .until = 4s});
  EXPECT_TRUE(stall.takes(3s, 1));
}

class Switch : public testing::Test {
 protected:
  static constexpr Party kRelay = Party::relay(RelayId{2});

  static nlohmann::json lossless() {
    nlohmann::json scenario = small_scenario(60);
    scenario["sites"][1]["core_loss_pct"] = 0;
    scenario["sites"][1]["core_rtt_ms"] = 80;
    return scenario;
  }

  void send_up(std::uint8_t mark) { relay.send(network.public_address(Party::encoder()), mark); }

  World world = world_of(lossless());
  Host encoder;
  Host relay;
  FleetSwitch network{
      world, {{Party::encoder(), encoder.socket.local_address()}, {kRelay, relay.socket.local_address()}}};
  RunClock clock;
};

TEST_F(Switch, DelaysAndShowsOnlyPublicAddresses) {
  send_up(1);
  ASSERT_THAT(encoder.take_until(1), ElementsAre(1));
  EXPECT_EQ(encoder.sender, network.public_address(kRelay));
  encoder.send(encoder.sender, 2);
  ASSERT_THAT(relay.take_until(2), ElementsAre(2));
  EXPECT_EQ(relay.sender, network.public_address(Party::encoder()));
  EXPECT_GE(clock.now(), 80ms);
}

TEST_F(Switch, IgnoresStrangers) {
  Host().send(network.public_address(Party::encoder()), 1);
  send_up(2);
  EXPECT_THAT(encoder.take_until(2), ElementsAre(2));
}

TEST_F(Switch, CutsOneWayOnly) {
  network.apply({.kind = Disruption::kPartition,
                 .target = kRelay,
                 .until = kForever,
                 .direction = Direction::kOut,
                 .peers = {.listed = {Party::encoder()}}},
                clock);
  send_up(1);
  encoder.send(network.public_address(kRelay), 2);
  EXPECT_THAT(relay.take_until(2), ElementsAre(2));
  EXPECT_THAT(encoder.take_until(1, 300ms), IsEmpty());
}

TEST_F(Switch, HoldsUntilThePartitionEnds) {
  network.apply({.kind = Disruption::kPartition,
                 .target = kRelay,
                 .until = 1s,
                 .effect = Effect::kHold,
                 .peers = {.listed = {Party::encoder()}}},
                clock);
  send_up(1);
  send_up(2);
  EXPECT_THAT(encoder.take_until(2), ElementsAre(1, 2));
  EXPECT_GE(clock.now(), 1s);
}

TEST(LossyLink, DelaysDropsLargePacketsAndRebinds) {
  Host browser;
  Host relay;
  const PortLock port;
  LossyLink link(loopback_address(port.port()), relay.socket.local_address(), plain_link(100, 0, 100, 1280),
                 1);
  const RunClock clock;
  browser.send(link.address(), 1, 1300);
  browser.send(link.address(), 2);
  ASSERT_THAT(relay.take_until(2), ElementsAre(2));
  const Address first = relay.sender;
  relay.send(first, 3);
  EXPECT_THAT(browser.take_until(3), ElementsAre(3));
  EXPECT_GE(clock.now(), 100ms);
  link.command("rebind");
  browser.send(link.address(), 4);
  ASSERT_THAT(relay.take_until(4), ElementsAre(4));
  EXPECT_NE(relay.sender, first);
  EXPECT_THROW(link.command("outage soon"), std::runtime_error);
}

TEST(LossyLink, PassesChromiumsHandshakeOverIpv4AtTheLeastMtu) {
  Host browser;
  Host relay;
  const PortLock port;
  const LossyLink link(loopback_address(port.port()), relay.socket.local_address(),
                       plain_link(0, 0, 100, 1280), 1);
  browser.send(link.address(), 1, 1253);
  browser.send(link.address(), 2, 1252);
  EXPECT_THAT(relay.take_until(2), ElementsAre(2));
}

// Both ends of one TCP connection through a link.
class TcpThroughLink {
 public:
  explicit TcpThroughLink(const LinkSpec& spec)
      : link(loopback_address(port_.port()), loopback_address(acceptor_.local_endpoint().port()), spec, 1) {
    browser.connect({kLoopback, port_.port()});
    acceptor_.accept(relay);
  }

  // How long it takes until the bytes and the end of the stream have come.
  static Duration time_to_send(std::size_t size, Tcp::socket& from, Tcp::socket& to) {
    Bytes sent(size);
    std::ranges::generate(sent, [random = Random(1)]() mutable { return random.next(); });
    const RunClock clock;
    const std::jthread sender([&] {
      boost::asio::write(from, boost::asio::buffer(sent));
      from.shutdown(Tcp::socket::shutdown_send);
    });
    Bytes received;
    boost::system::error_code error;
    boost::asio::read(to, boost::asio::dynamic_buffer(received), error);
    EXPECT_EQ(error, boost::asio::error::eof);
    EXPECT_TRUE(received == sent);
    return clock.now();
  }

 private:
  static inline const auto kLoopback = boost::asio::ip::address_v4::loopback();
  boost::asio::io_context io_;
  Tcp::acceptor acceptor_{io_, {kLoopback, 0}};
  PortLock port_;

 public:
  LossyLink link;
  Tcp::socket browser{io_};
  Tcp::socket relay{io_};
};

TEST(LossyLink, HoldsTcpToItsRoundTripAndItsRateAndLosesNoByte) {
  TcpThroughLink ends(plain_link(100, 8, 4, 1280));
  EXPECT_GE(TcpThroughLink::time_to_send(1, ends.browser, ends.relay), 100ms);
  EXPECT_GE(TcpThroughLink::time_to_send(500'000, ends.relay, ends.browser), 1s);
}

TEST(LossyLink, HoldsTcpThroughAnOutage) {
  TcpThroughLink ends(plain_link(0, 0, 100, 1500));
  TcpThroughLink::time_to_send(1, ends.browser, ends.relay);
  const RunClock clock;
  ends.link.command("outage 500");
  TcpThroughLink::time_to_send(1, ends.relay, ends.browser);
  EXPECT_GE(clock.now(), 500ms);
}

}  // namespace
}  // namespace holdfast
