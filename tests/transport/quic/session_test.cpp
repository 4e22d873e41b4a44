#include <gmock/gmock.h>

#include "core/base/terms.h"
#include "virtual_network.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Session, OpensInTwoRoundTrips) {
  VirtualNetwork network({.round_trip = 100ms});
  const Instant start = network.now;
  auto& client = network.connect();
  network.open(client);
  EXPECT_EQ(client.opened, start + 200ms);
  EXPECT_EQ(network.server.counters().retries, 0U);
}

TEST(Session, CarriesMessagesOfEverySizeBothWays) {
  VirtualNetwork network;
  auto& client = network.connect();
  const ConnectionId id = network.open(client);
  std::vector<Bytes> sent;
  for (std::size_t size = 0; size <= kMaxMessageBytes; ++size) {
    const ByteView message = sent.emplace_back(size, static_cast<std::uint8_t>(size));
    network.server.send(network.now, id, message.first(size / 3), message.subspan(size / 3));
    client.session.send(network.now, message);
    network.run_for(10ms);
  }
  EXPECT_EQ(client.messages, sent);
  EXPECT_EQ(network.sessions[id].messages, sent);
}

TEST(Session, DropsAMessagePastTheLimit) {
  VirtualNetwork network;
  auto& client = network.connect();
  const ConnectionId id = network.open(client);
  network.server.send(network.now, id, Bytes(kMaxMessageBytes + 1));
  client.session.send(network.now, Bytes(5000));
  network.server.send(network.now, id, Bytes{1});
  network.run_for(100ms);
  EXPECT_THAT(client.messages, ElementsAre(Bytes{1}));
  EXPECT_EQ(network.server.counters().unsent_messages, 1U);
  EXPECT_FALSE(client.closed);
}

TEST(Session, ShowsALongTicketToTheListener) {
  VirtualNetwork network;
  WebTransportTarget target = network.target();
  target.path = "/watch?ticket=" + std::string(5000, 'X');
  network.open(network.connect(target));
  EXPECT_THAT(network.paths, ElementsAre(target.path));
}

TEST(Session, TellsARefusedClientTheStatus) {
  VirtualNetwork network;
  network.status = 403;
  auto& client = network.connect();
  network.run_for(100ms);
  EXPECT_FALSE(client.opened);
  EXPECT_EQ(client.session.failure(), "HTTP status 403");
  EXPECT_TRUE(network.sessions.empty());
  EXPECT_EQ(network.server.counters().pending, 0U);
}

TEST(Session, LastMessageOutrunsTheClose) {
  VirtualNetwork network;
  auto& client = network.connect();
  const ConnectionId id = network.open(client);
  network.on_server_message = [&](ConnectionId from) {
    network.server.send(network.now, from, Bytes{2});
    network.server.close(network.now, from);
  };
  client.session.send(network.now, Bytes{1});
  network.run_for(20ms);
  EXPECT_THAT(client.messages, ElementsAre(Bytes{2}));
  EXPECT_TRUE(client.closed);
  EXPECT_FALSE(network.sessions[id].closed);
  EXPECT_EQ(network.server.counters().sessions, 0U);
}

TEST(Session, AClientThatMissedTheCloseIsToldWhenItNextSpeaks) {
  // First by the closing packet, and later by a stateless reset.
  for (const Duration quiet : {1s, 10s}) {
    VirtualNetwork network;
    auto& client = network.connect();
    const ConnectionId id = network.open(client);
    network.run_for(1s);
    network.link.loss = 1;
    network.server.close(network.now, id);
    network.link.loss = 0;
    network.run_for(quiet);
    EXPECT_FALSE(client.closed);
    client.session.send(network.now, Bytes{1});
    network.run_for(20ms);
    EXPECT_TRUE(client.closed);
  }
}

TEST(Session, AStrangersPacketDrawsFewerBytesThanItHas) {
  VirtualNetwork network;
  for (std::size_t size = 1; size < 100; ++size) {
    const std::uint64_t before = network.bytes_down;
    network.server.on_packet(network.now, loopback_address(1), Bytes(size, 0x40));
    EXPECT_LT(network.bytes_down - before, size);
  }
}

TEST(Session, ServerHearsAClientLeave) {
  VirtualNetwork network;
  auto& client = network.connect();
  const ConnectionId id = network.open(client);
  network.run_for(1s);
  client.session.send(network.now, Bytes{1});
  client.session.close(network.now);
  network.run_for(10ms);
  EXPECT_THAT(network.sessions[id].messages, ElementsAre(Bytes{1}));
  EXPECT_TRUE(network.sessions[id].closed);
  EXPECT_FALSE(client.closed);
  EXPECT_EQ(network.server.counters().failed_connections, 0U);
}

TEST(Session, OutlastsSilenceButNotADeadLink) {
  VirtualNetwork network;
  auto& client = network.connect();
  const ConnectionId id = network.open(client);
  network.run_for(300s);
  EXPECT_FALSE(client.closed || network.sessions[id].closed);
  network.link.loss = 1;
  network.run_for(60s);
  EXPECT_EQ(client.session.failure(), "no answer");
  EXPECT_TRUE(network.sessions[id].closed);
}

TEST(Session, ClientTrustsOnlyThePinnedCertificate) {
  VirtualNetwork network;
  network.server.set_certificate(make_self_signed_certificate());
  auto& client = network.connect();
  network.run_for(1s);
  EXPECT_FALSE(client.opened);
  EXPECT_THAT(client.session.failure(), HasSubstr("not trusted"));
  EXPECT_TRUE(network.paths.empty());
}

TEST(Session, ClientRefusesAnExpiredPin) {
  VirtualNetwork network;
  network.certificate =
      make_self_signed_certificate(std::chrono::system_clock::now() - std::chrono::days{13});
  network.server.set_certificate(network.certificate);
  auto& client = network.connect();
  network.run_for(1s);
  EXPECT_THAT(client.session.failure(), HasSubstr("not trusted"));
}

TEST(Session, RotationDropsNobodyAndKeepsOldContactsGood) {
  const WallTime today = std::chrono::system_clock::now();
  CertificateRotation rotation(today - CertificateRotation::kLongestTerm);
  VirtualNetwork network;
  network.server.set_certificate(rotation.current());
  WebTransportTarget target = network.target();
  target.contact.hashes = rotation.hashes();
  auto& watching = network.connect(target);
  const ConnectionId id = network.open(watching);
  auto& halfway = network.connect(target);
  network.run_for(15ms);

  ASSERT_TRUE(rotation.advance(today));
  network.server.set_certificate(rotation.current());

  network.open(halfway);
  network.open(network.connect(target));
  network.server.send(network.now, id, Bytes{1});
  network.run_for(20ms);
  EXPECT_THAT(watching.messages, ElementsAre(Bytes{1}));
}

}  // namespace
}  // namespace holdfast
