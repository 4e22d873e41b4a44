#include <gmock/gmock.h>
#include <gnutls/x509.h>
#include <unistd.h>

#include <fstream>

#include "transport/net/gnutls_support.h"
#include "transport/quic/terms.h"
#include "virtual_network.h"

namespace holdfast {
namespace {

using testing::ElementsAre;

bool is_handshake(const Bytes& packet) {
  return (packet[0] & quic::kLongHeaderBit) != 0;
}

VirtualNetwork::Filter lose_packet(int ordinal) {
  return [left = ordinal](const Bytes&) mutable { return left-- != 0; };
}

Duration time_to_open(VirtualNetwork& network) {
  const Instant start = network.now;
  network.open(network.connect());
  return network.now - start;
}

TEST(Handshake, NoSingleLossOnTheWayDownCostsTime) {
  for (int ordinal = 0; ordinal < 10; ++ordinal) {
    VirtualNetwork network({.round_trip = 100ms});
    network.downward = lose_packet(ordinal);
    EXPECT_EQ(time_to_open(network), 200ms) << ordinal;
  }
}

TEST(Handshake, AnySingleLossOnTheWayUpIsRepaired) {
  for (int ordinal = 0; ordinal < 8; ++ordinal) {
    VirtualNetwork network({.round_trip = 100ms});
    network.upward = lose_packet(ordinal);
    EXPECT_LE(time_to_open(network), 550ms) << ordinal;
    // Only the second half of a hello, with no first, needs one.
    EXPECT_EQ(network.server.counters().retries, ordinal == 0 ? 1U : 0U);
  }
}

TEST(Handshake, AnUnprovedAddressGetsAtMostThreeTimesWhatItSent) {
  VirtualNetwork network;
  auto& client = network.connect();
  client.session.poll(network.now);
  const std::uint64_t hello_bytes = network.bytes_up;
  network.link.loss = 1;
  network.run_for(11s);
  EXPECT_GT(network.bytes_down, hello_bytes);
  EXPECT_LE(network.bytes_down, 3 * hello_bytes);
  EXPECT_EQ(network.server.counters().pending, 0U);
}

TEST(Handshake, AStormIsSpreadOutAndAllGetIn) {
  VirtualNetwork network({}, {.handshakes_per_second = 100});
  auto& watching = network.connect();
  const ConnectionId id = network.open(watching);
  for (int i = 0; i < 300; ++i) network.connect();
  for (std::uint64_t tenth = 1; tenth <= 100; ++tenth) {
    network.server.send(network.now, id, Bytes{1});
    network.run_for(100ms);
    EXPECT_LE(network.server.counters().handshakes, 10 + 10 * tenth);
    EXPECT_EQ(watching.messages.size(), tenth);
  }
  EXPECT_GT(network.server.counters().retries, 0U);
  EXPECT_EQ(network.server.counters().sessions, 301U);
}

TEST(Handshake, CostlySignaturesComeOneAtATimeAndTakeAllIdleTime) {
  // Each reading of the clock finds 3 ms more, so a hello of two packets costs as much as RSA-4096.
  Duration used{};
  VirtualNetwork network({}, {.cpu_time = [&] { return used += 3ms; }});
  for (int i = 0; i < 100; ++i) network.connect();
  int turns = 0;
  for (int step = 1; step <= 300; ++step) {
    network.run_for(1ms);
    const Duration before = used;
    network.server.poll(network.now);
    EXPECT_LE(used - before, 2 * 3ms);
    turns += used > before ? 1 : 0;
  }
  EXPECT_GT(turns, 0);
  EXPECT_EQ(network.server.counters().sessions, 100U);
}

TEST(Handshake, ACrowdTakesAboutASixthOfAThreadThatHasFramesToSend) {
  Duration used{};
  VirtualNetwork network({}, {.cpu_time = [&] { return used += 400us; }});
  std::vector<Bytes> hellos;
  network.upward = [&](const Bytes& packet) {
    hellos.push_back(packet);
    return false;
  };
  for (int i = 0; i < 100; ++i) network.connect();
  network.run_for(1ms);
  for (const Bytes& packet : hellos) network.server.on_packet(network.now, {.ip = {0xfd}, .port = 1}, packet);
  Duration shaking{};
  for (int round = 0; round < 15; ++round) {
    network.now += 10ms;
    const Duration before = used += 10ms;
    network.server.poll(network.now);
    shaking += used - before;
  }
  EXPECT_TRUE(network.server.has_waiting_hellos());
  EXPECT_GT(shaking, used / 8);
  EXPECT_LT(shaking, used / 4);
}

TEST(Handshake, HellosThatAreNeverFollowedUpKeepNobodyOut) {
  VirtualNetwork network({}, {.max_pending = 20});
  network.downward = [](const Bytes&) { return false; };
  for (int i = 0; i < 100; ++i) {
    auto& client = network.connect();
    network.run_for(15ms);
    client.session.close(network.now);
    network.rebind(client);
    EXPECT_LE(network.server.counters().pending, 11U);
  }
  network.downward = nullptr;
  EXPECT_LE(time_to_open(network), 3 * network.link.round_trip);
}

TEST(Handshake, ConnectionsWithNoSessionAreCappedAndThenDropped) {
  VirtualNetwork network({}, {.max_pending = 20});
  // A request this long fills a packet of its own.
  WebTransportTarget target = network.target();
  target.path = std::string(3000, 'X');
  network.upward = [](const Bytes& packet) { return is_handshake(packet) || packet.size() < 1000; };
  for (int i = 0; i < 50; ++i) {
    network.connect(target);
    network.run_for(100ms);
    EXPECT_LE(network.server.counters().pending, 20U);
  }
  EXPECT_EQ(network.server.counters().pending, 20U);
  network.open(network.connect());
  network.run_for(10s);
  EXPECT_EQ(network.server.counters().pending, 0U);
  EXPECT_EQ(network.server.counters().sessions, 1U);
}

TEST(Handshake, SessionsPastTheCapAreRefused) {
  VirtualNetwork network({}, {.max_sessions = 1});
  network.open(network.connect());
  auto& second = network.connect();
  network.run_for(1s);
  EXPECT_EQ(second.session.failure(), "HTTP status 503");
}

TEST(Handshake, AnUnknownVersionIsOfferedOurs) {
  VirtualNetwork network;
  Bytes answer;
  network.upward = [](Bytes& packet) {
    packet[1] = 0x77;
    return true;
  };
  network.downward = [&](const Bytes& packet) { return !(answer = packet).empty(); };
  network.connect();
  network.run_for(15ms);
  ASSERT_GT(answer.size(), 9U);
  EXPECT_THAT(ByteView(answer).subspan(1, 4), ElementsAre(0, 0, 0, 0));
  EXPECT_THAT(ByteView(answer).last(4), ElementsAre(0, 0, 0, 1));
}

TEST(Handshake, DamagedPacketsAreOnlyLostPackets) {
  VirtualNetwork network;
  auto& watching = network.connect();
  const ConnectionId id = network.open(watching);
  Random random(1);
  network.upward = [&](const Bytes& packet) {
    Bytes damaged = packet;
    damaged[random.below(std::min<std::size_t>(damaged.size(), 40))] ^= 1 + random.below(255);
    if (random.below(2) == 0) damaged.resize(random.below(2000));
    network.server.on_packet(network.now, loopback_address(1), damaged);
    return true;
  };
  for (int i = 0; i < 200; ++i) {
    network.connect();
    watching.session.send(network.now, Bytes{1});
    network.server.send(network.now, id, Bytes{2});
    network.run_for(20ms);
  }
  EXPECT_EQ(network.sessions[id].messages, std::vector(200, Bytes{1}));
  EXPECT_EQ(watching.messages, std::vector(200, Bytes{2}));
}

// An RSA certificate for relay.test from an authority of its own, which together take three packets.
Certificate make_chain() {
  const auto make_key = [] {
    gnutls_x509_privkey_t key = nullptr;
    check_gnutls(gnutls_x509_privkey_init(&key));
    check_gnutls(gnutls_x509_privkey_generate(key, GNUTLS_PK_RSA, 2048, 0));
    return Owned<gnutls_x509_privkey_t, gnutls_x509_privkey_deinit>(key);
  };
  const auto key = make_key();
  Certificate chain;
  gnutls_datum_t pem{};
  Owned<gnutls_x509_crt_t, gnutls_x509_crt_deinit> issuer;
  for (const std::string name : {"root", "middle", "relay.test"}) {
    gnutls_x509_crt_t x509 = nullptr;
    check_gnutls(gnutls_x509_crt_init(&x509));
    check_gnutls(gnutls_x509_crt_set_version(x509, 3));
    check_gnutls(gnutls_x509_crt_set_serial(x509, name.data(), 1));
    check_gnutls(gnutls_x509_crt_set_dn(x509, ("CN=" + name).c_str(), nullptr));
    check_gnutls(gnutls_x509_crt_set_subject_alt_name(x509, GNUTLS_SAN_DNSNAME, name.data(), name.size(), 0));
    check_gnutls(gnutls_x509_crt_set_activation_time(x509, time(nullptr) - 1000));
    check_gnutls(gnutls_x509_crt_set_expiration_time(x509, time(nullptr) + 1000));
    check_gnutls(gnutls_x509_crt_set_ca_status(x509, name == "relay.test" ? 0 : 1));
    check_gnutls(gnutls_x509_crt_set_key(x509, key.get()));
    check_gnutls(gnutls_x509_crt_sign2(x509, issuer ? issuer.get() : x509, key.get(), GNUTLS_DIG_SHA256, 0));
    check_gnutls(gnutls_x509_crt_export2(x509, GNUTLS_X509_FMT_PEM, &pem));
    chain.chain_pem.insert(0, take_datum(pem));
    issuer.reset(x509);
  }
  check_gnutls(gnutls_x509_privkey_export2(key.get(), GNUTLS_X509_FMT_PEM, &pem));
  chain.key_pem = take_datum(pem);
  return chain;
}

class HandshakeWithAChain : public testing::Test {
 protected:
  HandshakeWithAChain() {
    // The client reads a file of authorities only once.
    static const Certificate chain = make_chain();
    std::ofstream(root_file) << chain.chain_pem.substr(chain.chain_pem.rfind("-----BEGIN"));
    network.server.set_certificate(chain);
  }

  void TearDown() override { std::filesystem::remove(root_file); }

  VirtualNetwork::Client& connect(const std::string& host, const std::string& ca_file) {
    return network.connect({.contact = {.place = {.host = host}}, .ca_file = ca_file});
  }

  std::string root_file = testing::TempDir() + "root-" + std::to_string(getpid()) + ".pem";
  VirtualNetwork network;
};

TEST_F(HandshakeWithAChain, AnUnprovedAddressGetsAtMostThreeTimesWhatItSent) {
  connect("relay.test", root_file).session.poll(network.now);
  const std::uint64_t hello_bytes = network.bytes_up;
  network.link.loss = 1;
  network.run_for(11s);
  EXPECT_GT(network.bytes_down, 2 * hello_bytes);
  EXPECT_LE(network.bytes_down, 3 * hello_bytes);
}

TEST_F(HandshakeWithAChain, AProvedAddressIsSentTheChainUntilItArrives) {
  const Instant outage_end = network.now + 1s;
  network.downward = [&](const Bytes&) { return network.packets_down == 1 || network.now >= outage_end; };
  const auto& client = connect("relay.test", root_file);
  network.run_for(4s);
  EXPECT_TRUE(client.opened);
}

TEST_F(HandshakeWithAChain, IsSignedWithEachKindOfKeyThatBrowsersTake) {
  const std::string key_file = root_file + ".key";
  for (const char* kind :
       {"rsa:2048", "ec -pkeyopt ec_paramgen_curve:P-256", "ec -pkeyopt ec_paramgen_curve:P-384"}) {
    const std::string make = "openssl req -x509 -nodes -subj /CN=relay.test -keyout " + key_file + " -out " +
                             root_file + " 2>/dev/null -newkey " + kind;
    ASSERT_EQ(std::system(make.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
    network.server.set_certificate(load_certificate(root_file, key_file).value());
    // A client reads each file of authorities only once.
    const std::string authority = root_file + std::to_string(network.packets_down);
    std::filesystem::copy_file(root_file, authority);
    const auto& client = connect("relay.test", authority);
    network.run_for(1s);
    EXPECT_TRUE(client.opened) << kind;
    std::filesystem::remove(authority);
  }
  std::filesystem::remove(key_file);
}

TEST_F(HandshakeWithAChain, WithNoPinTheClientNeedsAnAuthorityAndTheRightName) {
  const auto opens = [&](const std::string& host, const std::string& ca_file) {
    const auto& client = connect(host, ca_file);
    network.run_for(2 * network.link.round_trip);
    return client.opened.has_value();
  };
  EXPECT_TRUE(opens("relay.test", root_file));
  EXPECT_FALSE(opens("other.test", root_file));
  EXPECT_FALSE(opens("relay.test", ""));
}

}  // namespace
}  // namespace holdfast
