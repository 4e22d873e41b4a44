#include "transport/net/udp_socket.h"

#include <gmock/gmock.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/socket.h>

#include <cstdlib>
#include <system_error>
#include <thread>

#include "old_kernel.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"
#include "transport/net/host_limits.h"
#include "transport/net/socket_buffers.h"

namespace holdfast {
namespace {

struct Received {
  std::vector<Bytes> packets;
  Address from;
};

Received receive(UdpSocket& socket, std::size_t count) {
  Received received;
  for (const Instant limit = monotonic_now() + 10s;
       received.packets.size() < count && monotonic_now() < limit;) {
    socket.receive([&](const Address& from, ByteView packet) {
      received.packets.emplace_back(packet.begin(), packet.end());
      received.from = from;
    });
  }
  return received;
}

TEST(UdpSocket, BatchesKeepPacketsApartAndInOrder) {
  UdpSocket sender(loopback_address(0));
  UdpSocket receiver(loopback_address(0));
  std::vector<Bytes> sent;
  for (int round = 0; round < 10; ++round) {
    for (const std::size_t size : {1200, 1200, 1200, 300, 300, 1232, 1, 5000, 5000}) {
      const ByteView packet = sent.emplace_back(size, static_cast<std::uint8_t>(sent.size()));
      sender.send(receiver.local_address(), packet.first(1), packet.subspan(1));
    }
  }
  sender.flush();
  const Received received = receive(receiver, sent.size());
  EXPECT_EQ(received.packets, sent);
  EXPECT_EQ(received.from, sender.local_address());
  EXPECT_EQ(sender.counters().sent_bytes, receiver.counters().received_bytes);
}

TEST(UdpSocket, ABatchHoldsAtMost48) {
  UdpSocket socket(loopback_address(0));
  for (int i = 0; i < 97; ++i) socket.send(socket.local_address(), Bytes(1232));
  socket.flush();
  EXPECT_EQ(socket.counters().sent_packets, 97U);
  EXPECT_EQ(socket.counters().sent_batches, 3U);
}

void expect_a_run_to_arrive(UdpSocket& sender) {
  UdpSocket receiver(loopback_address(0));
  const std::vector<Bytes> run{Bytes(1200, 1), Bytes(1200, 2), Bytes(700, 3)};
  for (const Bytes& packet : run) sender.send(receiver.local_address(), packet);
  sender.flush();
  EXPECT_EQ(receive(receiver, run.size()).packets, run);
  EXPECT_EQ(sender.counters().unsent_packets, 0U);
}

// With no checksums the kernel refuses segments, as it does for some cards and tunnels.
TEST(UdpSocket, LosesNothingWhenSegmentsAreRefused) {
  UdpSocket sender(loopback_address(0));
  const int yes = 1;
  ASSERT_EQ(setsockopt(sender.descriptor(), SOL_SOCKET, SO_NO_CHECK, &yes, sizeof yes), 0);
  expect_a_run_to_arrive(sender);
  expect_a_run_to_arrive(sender);
}

// How many crossings of the kernel each of so many runs of ten takes, on average.
double crossings_of_a_run(UdpSocket& socket, int runs) {
  const std::uint64_t before = socket.counters().sent_batches;
  for (int run = 0; run < runs; ++run) {
    for (int i = 0; i < 10; ++i) socket.send(socket.local_address(), Bytes(100));
    socket.flush();
  }
  return static_cast<double>(socket.counters().sent_batches - before) / runs;
}

void refuse_batches(const UdpSocket& socket, int does) {
  ASSERT_EQ(setsockopt(socket.descriptor(), SOL_SOCKET, SO_NO_CHECK, &does, sizeof does), 0);
}

TEST(UdpSocket, OneRefusedBatchCostsNoOther) {
  UdpSocket socket(loopback_address(0));
  refuse_batches(socket, 1);
  EXPECT_EQ(crossings_of_a_run(socket, 1), 10);
  refuse_batches(socket, 0);
  EXPECT_EQ(crossings_of_a_run(socket, 1), 1);
}

TEST(UdpSocket, BatchesComeBackAfterALongRefusal) {
  UdpSocket socket(loopback_address(0));
  const std::uint64_t before = times_reached(HostLimit::kBatches);
  refuse_batches(socket, 1);
  EXPECT_EQ(crossings_of_a_run(socket, 1000), 10);
  EXPECT_THAT(times_reached(HostLimit::kBatches) - before, testing::AllOf(testing::Gt(0), testing::Lt(20)));
  refuse_batches(socket, 0);
  crossings_of_a_run(socket, 200);
  EXPECT_EQ(crossings_of_a_run(socket, 10), 1);
}

TEST(UdpSocket, CountsWhatItDropsOnArrival) {
  UdpSocket sender(loopback_address(0));
  UdpSocket receiver(parse_address("0.0.0.0:0").value());
  const int small = 4096;
  ASSERT_EQ(setsockopt(receiver.descriptor(), SOL_SOCKET, SO_RCVBUF, &small, sizeof small), 0);
  const std::uint64_t before = times_reached(HostLimit::kReceiveBuffer);
  for (const int packets : {100, 1}) {
    for (int i = 0; i < packets; ++i) {
      sender.send(loopback_address(receiver.local_address().port), Bytes(1000));
      sender.flush();
    }
    receive(receiver, 1);
  }
  EXPECT_GT(receiver.counters().unread_packets, 50U);
  EXPECT_EQ(receiver.counters().unread_packets + receiver.counters().received_packets, 101U);
  EXPECT_EQ(times_reached(HostLimit::kReceiveBuffer) - before, receiver.counters().unread_packets);
}

TEST(UdpSocket, SendsThatTheCardsQueueDropsAreCounted) {
  std::thread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs root";
    // NOLINTNEXTLINE(cert-env33-c): a fixed command
    ASSERT_EQ(std::system("ip link set lo up && tc qdisc add dev lo root pfifo limit 0"), 0);
    for (const char* local : {"127.0.0.1:0", "[::1]:0"}) {
      UdpSocket socket(parse_address(local).value());
      const std::uint64_t before = dropped_udp_sends();
      crossings_of_a_run(socket, 7);
      EXPECT_EQ(dropped_udp_sends() - before, 7U) << local;
    }
  }).join();
}

TEST(UdpSocket, AFloodOfStrangersDoesNotMakeItForgetAPeerThatKeepsWriting) {
  UdpSocket server(parse_address("0.0.0.0:0").value());
  const Address peer = parse_address("192.0.2.1:5").value();
  const Address own = parse_address("127.0.0.2:0").value();
  const auto stranger = [](std::uint32_t number) {
    return Address{.ip = {static_cast<std::uint8_t>(number >> 16)},
                   .port = static_cast<std::uint16_t>(number)};
  };
  for (std::uint32_t number = 0; number < 300'000; ++number) {
    if (number % 50'000 == 0) server.set_reached_at(peer, own);
    server.set_reached_at(stranger(number), own);
    ASSERT_TRUE(server.reached_at(peer)) << number;
  }
  EXPECT_FALSE(server.reached_at(stranger(0)));
}

TEST(UdpSocket, WorksOnAKernelWithNoFastPaths) {
  on_a_kernel_without(SOL_UDP, std::nullopt, [] {
    UdpSocket sender(loopback_address(0));
    expect_a_run_to_arrive(sender);
    EXPECT_EQ(sender.counters().sent_batches, 3U);
  });
}

TEST(UdpSocket, ARefusedPacketCostsOnlyItself) {
  UdpSocket socket(loopback_address(0));
  socket.send(socket.local_address(), Bytes{1});
  socket.send(loopback_address(0), Bytes{2});
  socket.send(socket.local_address(), Bytes{3});
  socket.flush();
  EXPECT_THAT(receive(socket, 2).packets, testing::ElementsAre(Bytes{1}, Bytes{3}));
  EXPECT_EQ(socket.counters().unsent_packets, 1U);
}

TEST(UdpSocket, AWildcardAnswersFromTheAddressThatWasAsked) {
  UdpSocket server(parse_address("0.0.0.0:0").value());
  UdpSocket client(loopback_address(0));
  const Address asked = parse_address("127.0.0.2:" + std::to_string(server.local_address().port)).value();
  client.send(asked, Bytes{1});
  client.flush();
  server.send(receive(server, 1).from, Bytes{2});
  server.flush();
  EXPECT_EQ(receive(client, 1).from, asked);
}

// The route stands for what the kernel learns from one ICMP message, which anyone can send.
TEST(UdpSocket, BatchesIgnoreAClaimThatThePathIsNarrow) {
  // A network namespace belongs to a thread.
  std::thread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs root";
    // NOLINTNEXTLINE(cert-env33-c): a fixed command
    ASSERT_EQ(std::system("ip link set lo up && ip route add local 127.0.0.2 dev lo table local mtu 552"), 0);
    UdpSocket receiver(parse_address("127.0.0.2:0").value());
    for (const char* local : {"127.0.0.1:0", "[::]:0"}) {
      UdpSocket sender(parse_address(local).value());
      for (int i = 0; i < 8; ++i) sender.send(receiver.local_address(), Bytes(1232));
      sender.flush();
      ASSERT_EQ(sender.counters().unsent_packets, 0U) << local;
      EXPECT_EQ(receive(receiver, 8).packets.size(), 8U) << local;
    }
  }).join();
}

TEST(UdpSocket, ATakenPortIsNamed) {
  const UdpSocket first(loopback_address(0));
  EXPECT_THAT(
      [&] { const UdpSocket second(first.local_address()); },
      testing::ThrowsMessage<std::system_error>(testing::HasSubstr(format_address(first.local_address()))));
}

TEST(UdpSocket, AWildcardLeavesAnAddressThatItsHostHasLost) {
  std::thread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs root";
    const auto ip = [](const std::string& words) {
      return std::system(("ip " + words).c_str());  // NOLINT(cert-env33-c): fixed commands
    };
    ASSERT_EQ(ip("link set lo up"), 0);
    for (const auto& [wildcard, lost, peer] :
         {std::tuple("0.0.0.0:0", "192.0.2.1", "127.0.0.1:0"),
          std::tuple("[::]:0", "192.0.2.1", "127.0.0.1:0"), std::tuple("[::]:0", "2001:db8::1", "[::1]:0")}) {
      ASSERT_EQ(ip("address add dev lo nodad " + std::string(lost) + " 2>/dev/null"), 0);
      // The kernel adds an IPv6 address's route a little later.
      for (int tries = 0;
           tries < 500 && ip("route show table all | grep -q 'local " + std::string(lost) + "'") != 0;
           ++tries)
        std::this_thread::sleep_for(10ms);
      UdpSocket server(parse_address(wildcard).value());
      UdpSocket client(parse_address(peer).value());
      client.send(resolve_address(HostPort{lost, server.local_address().port}).value(), Bytes{1});
      client.flush();
      ASSERT_THAT(receive(server, 1).packets, testing::SizeIs(1));
      ASSERT_EQ(ip("address flush dev lo to " + std::string(lost)), 0);
      for (int tries = 0; tries < 2; ++tries) {
        server.send(client.local_address(), Bytes{2});
        server.flush();
      }
      EXPECT_THAT(receive(client, 1).packets, testing::Contains(Bytes{2})) << wildcard << ' ' << lost;
    }
  }).join();
}

TEST(UdpSocket, AWildcardForgetsOnlyThePeersThatAreSilent) {
  UdpSocket server(parse_address("0.0.0.0:0").value());
  UdpSocket client(loopback_address(0));
  const Address asked = parse_address("127.0.0.2:" + std::to_string(server.local_address().port)).value();
  client.send(asked, Bytes{1});
  client.flush();
  receive(server, 1);
  for (const Address& source : {asked, loopback_address(asked.port)}) {
    server.forget_silent_peers();
    server.send(client.local_address(), Bytes{2});
    server.flush();
    EXPECT_EQ(receive(client, 1).from, source);
  }
}

}  // namespace
}  // namespace holdfast
