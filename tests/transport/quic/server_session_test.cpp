#include "transport/quic/server_session.h"

#include <gmock/gmock.h>

#include "core/base/terms.h"
#include "transport/net/addresses.h"
#include "transport/quic/varint.h"

namespace holdfast::inline transport::quic {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Secret kClientSecret = {1};
constexpr Secret kServerSecret = {2};
constexpr std::array<std::uint8_t, kServerIdBytes> kId{};
constexpr Address kHome = loopback_address(1);
constexpr Address kNewPort = loopback_address(2);
constexpr Address kElsewhere = {.ip = {0xfd}, .port = 1};
// On stream 2: a control stream, and SETTINGS that allow datagrams.
constexpr const char* kSettings = "0a02050004023301";

Bytes from_hex(std::string_view text) {
  Bytes bytes;
  for (; !text.empty(); text.remove_prefix(2))
    bytes.push_back(std::stoi(std::string(text.substr(0, 2)), {}, 16));
  return bytes;
}

Bytes stream_frame(std::uint64_t offset, ByteView data, std::uint8_t flags = 0) {
  Bytes frame = {static_cast<std::uint8_t>(kStreamFrame | kStreamOffsetBit | flags), kRequestStream};
  append_varint(frame, offset);
  frame.insert(frame.end(), data.begin(), data.end());
  return frame;
}

// Plays a client that holds the keys, and so can say anything.
class ServerSessionTest : public testing::Test, PacketSink {
 protected:
  struct Sent {
    Address to;
    Bytes frames;
    Bytes packet;
  };

  ServerSessionTest() { restart(); }

  void restart(std::uint64_t packets_per_client_key = 1000, const PeerLimits& limits = {}) {
    start_without_settings(packets_per_client_key, limits);
    say(from_hex(kSettings));
    session->service(now);
    sent.clear();
  }

  void start_without_settings(std::uint64_t packets_per_client_key = 1000, const PeerLimits& limits = {}) {
    client.emplace(kClientSecret, kServerSecret, kId, packets_per_client_key);
    session.emplace(now, static_cast<PacketSink&>(*this), kHome, kId,
                    TrafficSecrets{kClientSecret, kServerSecret}, 1000, limits);
    heard = {};
    sent.clear();
  }

  Address stream_goes_to() {
    session->send_datagram(now, Bytes{1}, {});
    return sent.back().to;
  }

  void answer(Sent challenge) {
    challenge.frames.resize(1 + kPathTokenBytes);
    challenge.frames[0] = kPathResponseFrame;
    say(challenge.frames, challenge.to);
  }

  Bytes seal(const Bytes& frames) {
    PacketBuffer buffer;
    const ByteView packet = client->seal(frames, buffer);
    return {packet.begin(), packet.end()};
  }

  void say(const Bytes& frames, const Address& from = kHome) {
    session->read(now, from, seal(frames), inbox);
  }

  void open() {
    say(stream_frame(0, connect_request("a", "/watch")));
    ASSERT_TRUE(session->take_request());
    session->respond(now, kStatusOk);
  }

  Instant now;
  std::optional<PacketCodec> client;
  std::optional<ServerSession> session;
  ReceivedPackets heard;
  ByteList inbox;
  std::vector<Sent> sent;

 private:
  void send_packet(const Address& to, ByteView packet) override {
    // The closing packet goes twice.
    if (!sent.empty() && std::ranges::equal(packet, sent.back().packet)) return;
    ReceiveBuffer buffer;
    const auto opened = client->open(packet, heard, buffer);
    ASSERT_TRUE(opened);
    heard.add(now, opened->number);
    sent.push_back(
        {to, Bytes(opened->payload.begin(), opened->payload.end()), Bytes(packet.begin(), packet.end())});
  }
};

TEST_F(ServerSessionTest, MalformedFramesEndIt) {
  for (const char* frames :
       {"3105000000", "1e00", "070100", "2000", "0205000006", "0200003f00", "1a0102", "180000140000",
        "0a003f00", "0209000000", "08000000", "080001020100", "1900", "0a0401aa", "0a2201aa", "04020000",
        "180102010100112233445566778899aabbccddeeff"}) {
    restart();
    say(from_hex(frames));
    EXPECT_TRUE(session->failed()) << frames;
    session->close();
    EXPECT_THAT(sent.back().frames, ElementsAre(kApplicationCloseFrame, 0x41, 0x01, 0));
  }
}

TEST_F(ServerSessionTest, FramesThatDoNotMatterAreSkipped) {
  say(
      from_hex("000000"
               "01"
               "100511030512051305140515030516051705"
               "18010001aa00112233445566778899aabbccddeeff"
               "060001aa"
               "0a0601aa"
               "040a000005060031020107"
               "300042"));
  EXPECT_FALSE(session->ended());
  ASSERT_EQ(inbox.size(), 1U);
  EXPECT_THAT(inbox[0], ElementsAre(0x42));
}

TEST_F(ServerSessionTest, EndsWithItsStream) {
  for (const Bytes& ending :
       {stream_frame(500, {}, kStreamFinBit), from_hex("04000000"), from_hex("050000")}) {
    restart();
    open();
    say(ending);
    EXPECT_TRUE(session->ended());
    EXPECT_FALSE(session->failed());
  }
}

TEST_F(ServerSessionTest, EndsWithTheCapsuleThatClosesIt) {
  open();
  const std::size_t start = connect_request("a", "/watch").size();
  // A reserved capsule, and then that one, cut across two DATA frames.
  say(stream_frame(start, from_hex("00041701aa68")));
  EXPECT_FALSE(session->ended());
  say(stream_frame(start + 6, from_hex("0006430400000000")));
  EXPECT_TRUE(session->ended());
  EXPECT_FALSE(session->failed());
}

TEST_F(ServerSessionTest, ReadsARequestThatComesOutOfOrder) {
  const Bytes request = connect_request("a", "/watch?ticket=b");
  say(stream_frame(10, ByteView(request).subspan(10)));
  EXPECT_FALSE(session->take_request());
  say(stream_frame(0, ByteView(request).first(15)));
  EXPECT_EQ(session->take_request().value().path, "/watch?ticket=b");
}

TEST_F(ServerSessionTest, HoldsOnlySoMuchBehindAGap) {
  for (int i = 0; i < 20; ++i) say(stream_frame(1 + (1000 * i), Bytes(1000)));
  EXPECT_TRUE(session->failed());
}

TEST_F(ServerSessionTest, SendsNoDatagramBeforeTheClientsSettings) {
  start_without_settings();
  open();
  session->send_datagram(now, Bytes{1}, {});
  EXPECT_THAT(sent, IsEmpty());
  say(from_hex(kSettings));
  session->send_datagram(now, Bytes{1}, {});
  EXPECT_EQ(sent.size(), 1U);
}

TEST_F(ServerSessionTest, SettingsWithNoDatagramsEndIt) {
  start_without_settings();
  open();
  say(from_hex("0a02050004023300"));
  EXPECT_FALSE(session->can_carry_messages());
  EXPECT_TRUE(session->ended());
}

TEST_F(ServerSessionTest, AControlStreamMustStartWithSettings) {
  start_without_settings();
  say(from_hex("0a0203002100"));
  EXPECT_TRUE(session->failed());
}

TEST_F(ServerSessionTest, KeepsToTheClientsLimits) {
  restart(1000, {.packet_bytes = 1200});
  EXPECT_FALSE(session->can_carry_messages());
  restart(1000, {.datagram_frame_bytes = 1000});
  EXPECT_FALSE(session->can_carry_messages());

  restart(1000, {.packet_bytes = 1212, .idle_timeout = 5s});
  EXPECT_TRUE(session->can_carry_messages());
  say(from_hex("0100"));
  session->send_datagram(now, Bytes(kMaxMessageBytes), {});
  EXPECT_LE(sent.at(0).packet.size(), 1212U);
  session->service(now + 5s);
  EXPECT_TRUE(session->ended());
}

TEST_F(ServerSessionTest, RetiresAnIdWhenAskedUntilThatIsAcknowledged) {
  say(
      from_hex("180101080102030405060708"
               "00112233445566778899aabbccddeeff"));
  session->service(now);
  session->service(session->deadline());
  ASSERT_EQ(sent.size(), 3U);
  EXPECT_THAT(ByteView(sent[2].packet).subspan(1, 8), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
  EXPECT_THAT(ByteView(sent[2].frames).last(2), ElementsAre(kRetireConnectionIdFrame, 0));
  say(from_hex("0202000000"));
  EXPECT_EQ(session->deadline(), now + kIdleTimeout);
}

TEST_F(ServerSessionTest, AReplayedPacketIsReadOnce) {
  const Bytes packet = seal(from_hex("300042"));
  for (int i = 0; i < 200; ++i) {
    session->read(now, kElsewhere, packet, inbox);
    say(from_hex("0100"));
  }
  EXPECT_EQ(inbox.size(), 1U);
}

TEST_F(ServerSessionTest, AReplayedPacketIsReadOnceWhateverElseItHolds) {
  open();
  Bytes frames = from_hex("31020042");
  std::ranges::copy(stream_frame(500, Bytes{1}), std::back_inserter(frames));
  const Bytes packet = seal(frames);
  session->read(now, kHome, packet, inbox);
  session->read(now, kHome, packet, inbox);
  EXPECT_EQ(inbox.size(), 1U);
}

TEST_F(ServerSessionTest, EndsWithItsStreamBeforeTheAnswerToo) {
  const Bytes request = connect_request("a", "/watch");
  say(stream_frame(0, request));
  ASSERT_TRUE(session->take_request());
  say(stream_frame(request.size(), {}, kStreamFinBit));
  session->respond(now, kStatusOk);
  EXPECT_TRUE(session->ended());
}

TEST_F(ServerSessionTest, TheStreamMovesOnlyToAHostThatAnswers) {
  say(from_hex("0100"), kElsewhere);
  const Sent challenge = sent.at(0);
  EXPECT_EQ(challenge.to, kElsewhere);
  ASSERT_GE(challenge.frames.size(), 1 + kPathTokenBytes);
  EXPECT_EQ(challenge.frames[0], kPathChallengeFrame);
  // With its envelope, it is under three times the smallest packet that can draw it.
  EXPECT_LE(challenge.frames.size(), 1 + kPathTokenBytes + 32);
  say(from_hex("1b0000000000000000"), kElsewhere);
  EXPECT_EQ(stream_goes_to(), kHome);
  answer(challenge);
  EXPECT_EQ(stream_goes_to(), kElsewhere);
}

TEST_F(ServerSessionTest, TestsANewHostsPathWithAFullPacketAndChallengesTheOldOne) {
  say(from_hex("0100"), kElsewhere);
  ASSERT_EQ(sent.size(), 2U);
  EXPECT_EQ(sent[1].to, kHome);
  EXPECT_EQ(sent[1].frames[0], kPathChallengeFrame);
  answer(sent[0]);
  now += 500ms;
  say(from_hex("0100"), kElsewhere);
  ASSERT_EQ(sent.size(), 3U);
  EXPECT_EQ(sent[2].packet.size(), kMinPathBytes);
  answer(sent[2]);
  now += 500ms;
  say(from_hex("0100"), kElsewhere);
  EXPECT_EQ(sent.size(), 3U);
}

TEST_F(ServerSessionTest, TheStreamMovesToANewPortAtOnceAndBackIfThatNeverAnswers) {
  say(from_hex("0100"), kNewPort);
  EXPECT_EQ(sent.at(0).packet.size(), kMinPathBytes);
  EXPECT_EQ(stream_goes_to(), kNewPort);
  say(from_hex("0100"), kHome);
  EXPECT_EQ(stream_goes_to(), kHome);
  say(from_hex("0100"), kNewPort);
  session->service(now += 3s);
  EXPECT_EQ(stream_goes_to(), kHome);
}

TEST_F(ServerSessionTest, SpacesItsChallengesAndAcknowledgesWithThem) {
  for (int packet = 0; packet < 5; ++packet) say(from_hex("0100"), kElsewhere);
  EXPECT_EQ(std::ranges::count(sent, kElsewhere, &Sent::to), 1);
  now += 60ms;
  say(from_hex("0100"), kElsewhere);
  ASSERT_EQ(std::ranges::count(sent, kElsewhere, &Sent::to), 2);
  EXPECT_EQ(sent.back().frames.at(1 + kPathTokenBytes), kAckFrame);
}

TEST_F(ServerSessionTest, AnswersOneChallengeAPacket) {
  say(from_hex("1a01020304050607081a0102030405060709"), kElsewhere);
  ASSERT_EQ(sent.size(), 1U);
  EXPECT_EQ(sent[0].frames, from_hex("1b0102030405060708000000000000000000"));
}

TEST_F(ServerSessionTest, AcknowledgesABareAckWithTheNextDatagram) {
  session->send_datagram(now, Bytes{1}, {});
  say(from_hex("0200000000"));
  EXPECT_GT(session->deadline(), now + 1s);
  session->send_datagram(now + 80us, Bytes{2}, {});
  EXPECT_EQ(sent.back().frames, from_hex("02010a0001300002"));
}

TEST_F(ServerSessionTest, RepeatsItsGreetingUntilItIsAcknowledged) {
  session->confirm_handshake(now);
  for (int i = 0; i < 4; ++i) session->service(now = session->deadline());
  EXPECT_EQ(sent.size(), 5U);
  say(from_hex("0203000000"));
  EXPECT_EQ(session->deadline(), now + kIdleTimeout);
}

TEST_F(ServerSessionTest, FindsItsGreetingInAnOlderRunOfAnAck) {
  session->confirm_handshake(now);
  session->service(now);
  for (int i = 0; i < 5; ++i) session->send_datagram(now, Bytes{1}, {});
  // The greetings are packets 1 and 2. This names 7, 5 and 0, and the next 7, 5 and 2.
  say(from_hex("020700020000000300"));
  EXPECT_LT(session->deadline(), now + 1s);
  say(from_hex("020700020000000100"));
  EXPECT_EQ(session->deadline(), now + kIdleTimeout);
}

TEST_F(ServerSessionTest, ReadsAStragglerFromBeforeAKeyUpdate) {
  restart(2);
  const Bytes straggler = seal(from_hex("300041"));
  client->on_acked(0);
  say(from_hex("300042"));
  session->read(now, kHome, straggler, inbox);
  say(from_hex("300043"));
  EXPECT_EQ(inbox.size(), 3U);
}

TEST_F(ServerSessionTest, FollowsTheClientsKeyUpdates) {
  restart(10);
  for (std::uint64_t i = 0; i < 100; ++i) {
    say(from_hex("300042"));
    session->send_datagram(now, Bytes{1}, {});
    client->on_acked(i);
  }
  EXPECT_EQ(inbox.size(), 100U);
  EXPECT_EQ(sent.size(), 100U);
}

TEST(Http3, OffersNoDraftThatNeedsResetStreamAtAndTakesEitherProtocolName) {
  const Bytes opening = control_stream_opening();
  EXPECT_TRUE(std::ranges::search(opening, from_hex("ac7cf000")).empty());
  EXPECT_FALSE(std::ranges::search(opening, from_hex("ab603742")).empty());
  EXPECT_TRUE(asks_for_webtransport({.method = "CONNECT", .protocol = "webtransport"}));
  EXPECT_TRUE(asks_for_webtransport({.method = "CONNECT", .protocol = "webtransport-h3"}));
  EXPECT_FALSE(asks_for_webtransport({.method = "CONNECT", .protocol = "websocket"}));
}

TEST(ReceivedPackets, AcksNameTheNewestRunsThatFit) {
  ReceivedPackets received;
  for (const std::uint64_t number : {1, 3, 4, 9, 7, 10, 11}) received.add({}, number);
  const auto ack = [&](std::size_t room) {
    Bytes frames;
    received.append_ack({}, room, frames);
    return frames;
  };
  EXPECT_EQ(ack(30), from_hex("020b00020200000101"));
  EXPECT_EQ(ack(8), from_hex("020b0001020000"));
  EXPECT_THAT(ack(4), IsEmpty());
}

TEST(ReceivedPackets, ExpandsNumbersAcrossAWrap) {
  ReceivedPackets received;
  received.add({}, 0x1fffe);
  EXPECT_EQ(received.expand(0x01, 1), 0x20001U);
  EXPECT_EQ(received.expand(0xfff0, 2), 0x1fff0U);
  received.add({}, 0x20001);
  EXPECT_EQ(received.expand(0xff, 1), 0x1ffffU);
}

}  // namespace
}  // namespace holdfast::inline transport::quic
