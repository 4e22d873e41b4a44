#include <gmock/gmock.h>

#include "core/base/terms.h"
#include "virtual_network.h"

namespace holdfast {
namespace {

// A client whose first datagram has come, so that the library has handed over.
struct OpenSession {
  explicit OpenSession(bool is_lean = true, const LinkTerms& link = {}, const WebTransportLimits& limits = {})
      : network(link, limits), client(network.connect({network.target().contact, "/watch", "", is_lean})) {
    while (client.messages.empty()) {
      network.server.send(network.now, id, Bytes{0});
      network.run_for(500ms);
    }
    client.messages.clear();
  }

  // Whether a message gets through each way.
  bool works() {
    const auto count = [&] {
      return std::pair(client.messages.size(), network.sessions[id].messages.size());
    };
    const auto [down, up] = count();
    client.session.send(network.now, Bytes{1});
    network.run_for(100ms);
    network.server.send(network.now, id, Bytes{2});
    network.run_for(100ms);
    return count() == std::pair(down + 1, up + 1);
  }

  VirtualNetwork network;
  VirtualNetwork::Client& client;
  ConnectionId id = network.open(client);
};

TEST(LeanClient, CarriesMessagesOfEverySizeThroughKeyUpdates) {
  OpenSession open(true, {}, {.packets_per_key = 100});
  std::vector<Bytes> sent;
  for (std::size_t size = 0; size <= kMaxMessageBytes; ++size) {
    const ByteView message = sent.emplace_back(size, static_cast<std::uint8_t>(size));
    open.network.server.send(open.network.now, open.id, message);
    open.client.session.send(open.network.now, message);
    open.network.run_for(10ms);
  }
  EXPECT_EQ(open.client.messages, sent);
  EXPECT_EQ(open.network.sessions[open.id].messages, sent);
}

TEST(LeanClient, SendsAsManyPacketsAsTheLibrary) {
  for (const LinkTerms& link : {LinkTerms{4ms, 0}, LinkTerms{20ms, 0.01}, LinkTerms{120ms, 0.08}}) {
    const auto packets_up = [&](bool is_lean) {
      OpenSession open(is_lean, link);
      for (int batch = 0; batch < 1000; ++batch) {
        for (int piece = 0; piece < 1 + batch % 20; ++piece) {
          open.network.server.send(open.network.now, open.id, Bytes(1000));
          open.network.run_for(200us);
        }
        open.network.run_for(link.round_trip / 2);
        open.client.session.send(open.network.now, Bytes(60));
        open.network.run_for(30ms);
      }
      return static_cast<double>(open.network.packets_up);
    };
    EXPECT_NEAR(packets_up(true) / packets_up(false), 1, 0.05) << link.round_trip.count();
  }
}

TEST(LeanClient, HasNoWindow) {
  OpenSession open;
  for (int message = 0; message < 200; ++message) open.client.session.send(open.network.now, Bytes(1000));
  open.network.run_for(100ms);
  EXPECT_EQ(open.network.sessions[open.id].messages.size(), 200U);
}

TEST(LeanClient, ProvesANewAddress) {
  OpenSession open;
  open.network.rebind(open.client, parse_address("192.0.2.1:5").value());
  EXPECT_TRUE(open.works());
  open.network.run_for(5s);
  EXPECT_TRUE(open.works());
}

TEST(LeanClient, HearsOfACloseThatItMissed) {
  // First by the closing packet, and later by a stateless reset.
  for (const Duration quiet : {1s, 10s}) {
    OpenSession open;
    open.network.link.loss = 1;
    open.network.server.close(open.network.now, open.id);
    open.network.link.loss = 0;
    open.network.run_for(quiet);
    EXPECT_FALSE(open.client.closed);
    EXPECT_FALSE(open.works());
    EXPECT_EQ(open.client.session.failure(), "closed by the server");
  }
}

TEST(LeanClient, TellsTheServerThatItLeaves) {
  OpenSession open;
  open.client.session.close(open.network.now);
  open.network.run_for(20ms);
  EXPECT_TRUE(open.network.sessions[open.id].closed);
}

TEST(LeanClient, OutlastsSilenceButNotADeadLink) {
  OpenSession open;
  open.network.run_for(100s);
  EXPECT_TRUE(open.works());
  open.network.link.loss = 1;
  open.network.run_for(31s);
  EXPECT_EQ(open.client.session.failure(), "no answer");
}

}  // namespace
}  // namespace holdfast
