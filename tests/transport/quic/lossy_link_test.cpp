#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "core/base/terms.h"
#include "virtual_network.h"

namespace holdfast {
namespace {

constexpr Duration kFramePeriod = 33333us;
constexpr int kPiecesPerFrame = 18;  // 5.1 Mbit/s

// One viewer, who is sent pieces and answers each frame with feedback.
struct Lecture {
  explicit Lecture(const LinkTerms& link, const WebTransportLimits& limits = {}) : network(link, limits) {}

  void play(Duration span) {
    for (const Instant end = network.now + span; network.now < end; network.run_for(kFramePeriod)) {
      for (int i = 0; i < kPiecesPerFrame; ++i) network.server.send(network.now, id, piece);
      if (++frames % frames_per_feedback == 0) client.session.send(network.now, feedback);
    }
  }

  // Plays until a message has arrived at `heard`.
  Duration time_until(const Instant& heard) {
    const Instant start = network.now;
    while (heard <= start + network.link.round_trip / 2 - 1us && network.now < start + 20s) play(1us);
    return heard - start;
  }

  VirtualNetwork network;
  VirtualNetwork::Client& client = network.connect();
  ConnectionId id = network.open(client);
  Bytes piece = Bytes(kMaxMessageBytes, 7);
  Bytes feedback = Bytes(60, 9);
  int frames = 0;
  int frames_per_feedback = 1;
};

TEST(LossyLink, LosesOnlyWhatTheLinkLoses) {
  Lecture lecture({.round_trip = 100ms, .loss = 0.08});
  lecture.play(60s);
  EXPECT_GT(lecture.client.messages.size(), 0.91 * kPiecesPerFrame * lecture.frames);
  EXPECT_GT(lecture.network.sessions[lecture.id].messages.size(), 0.89 * lecture.frames);
}

TEST(LossyLink, SendsAJoinKeyWithNoSlowStart) {
  Lecture lecture({.round_trip = 140ms});
  for (int i = 0; i < 700; ++i) lecture.network.server.send(lecture.network.now, lecture.id, lecture.piece);
  lecture.network.run_for(70ms);
  EXPECT_EQ(lecture.client.messages.size(), 700U);
}

TEST(LossyLink, PiecesResumeAtOnceAfterAnOutage) {
  for (const Duration outage : {1s, 2s, 3s}) {
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
      Lecture lecture({.round_trip = 100ms, .loss = 0.08, .seed = seed});
      lecture.play(5s);
      lecture.network.link.loss = 1;
      lecture.play(outage);
      lecture.network.link.loss = 0.08;
      EXPECT_EQ(lecture.time_until(lecture.client.last_message), 50ms);
    }
  }
}

TEST(LossyLink, FeedbackResumesAtOnceIfTheViewerWentQuiet) {
  for (const Duration outage : {1s, 2s, 3s}) {
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
      Lecture lecture({.round_trip = 100ms, .loss = 0.08, .seed = seed});
      lecture.play(5s);
      lecture.network.link.loss = 1;
      lecture.frames_per_feedback = 10;
      lecture.play(outage);
      lecture.network.link.loss = 0;
      lecture.frames_per_feedback = 1;
      EXPECT_EQ(lecture.time_until(lecture.network.sessions[lecture.id].last_message), 50ms);
    }
  }
}

// The client has an ordinary window, which such an outage fills. Only a probe can open it again, and the
// probes' timer doubles.
TEST(LossyLink, FeedbackResumesAfterItsWholeWindowIsLost) {
  for (const Duration outage : {1s, 2s, 3s}) {
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
      Lecture lecture({.round_trip = 100ms, .loss = 0.08, .seed = seed});
      lecture.play(5s);
      lecture.network.link.loss = 1;
      lecture.play(outage);
      lecture.network.link.loss = 0;
      EXPECT_LT(lecture.time_until(lecture.network.sessions[lecture.id].last_message), outage);
    }
  }
}

TEST(LossyLink, KeysAreUpdatedUnnoticed) {
  Lecture lecture({.round_trip = 100ms, .loss = 0.08}, {.packets_per_key = 1000});
  lecture.play(60s);
  EXPECT_GT(lecture.client.messages.size(), 0.91 * kPiecesPerFrame * lecture.frames);
  EXPECT_GT(lecture.network.sessions[lecture.id].messages.size(), 0.89 * lecture.frames);
}

// Numbers are sent as 2 bytes, or as 4 once the peer is far behind.
TEST(LossyLink, PacketNumbersOutlastAWrapAndAGapLongerThanTwoBytes) {
  Lecture lecture({});
  lecture.piece.resize(1);
  lecture.play(130s);
  ASSERT_GT(lecture.client.messages.size(), 1U << 16);
  lecture.network.link.loss = 1;
  for (int i = 0; i < 100'000; ++i)
    lecture.network.server.send(lecture.network.now, lecture.id, lecture.piece);
  lecture.network.link.loss = 0;
  lecture.play(1s);
  EXPECT_EQ(std::ssize(lecture.client.messages), kPiecesPerFrame * lecture.frames);
}

TEST(LossyLink, PiecesOfABurstHaveOneSize) {
  Lecture lecture({.round_trip = 100ms, .loss = 0.08});
  lecture.play(1s);
  std::map<Instant, std::set<std::size_t>> sizes;
  lecture.network.downward = [&](const Bytes& packet) {
    if (packet.size() > kMaxMessageBytes) sizes[lecture.network.now].insert(packet.size());
    return true;
  };
  lecture.play(100 * kFramePeriod);
  EXPECT_EQ(sizes.size(), 100U);
  for (const auto& [at, burst] : sizes) EXPECT_EQ(burst.size(), 1U);
}

TEST(LossyLink, FollowsAViewerToANewPort) {
  Lecture lecture({.round_trip = 100ms});
  for (int move = 0; move < 10; ++move) {
    lecture.play(4s);
    lecture.network.rebind(lecture.client);
    lecture.play(200ms);
    const std::size_t before = lecture.client.messages.size();
    lecture.play(10 * kFramePeriod);
    EXPECT_GE(lecture.client.messages.size() - before, 9U * kPiecesPerFrame);
  }
  EXPECT_EQ(lecture.network.server.counters().handshakes, 1U);
}

TEST(LossyLink, ANewPortGetsPiecesWithoutWaitingForItsAnswer) {
  Lecture lecture({.round_trip = 100ms});
  lecture.play(1s);
  lecture.network.rebind(lecture.client);
  EXPECT_LT(lecture.time_until(lecture.client.last_message), 100ms + 2 * kFramePeriod);
}

TEST(LossyLink, SurvivesAViewerThatMovesAndMovesBack) {
  for (Duration away = 10ms; away < 500ms; away += 30ms) {
    Lecture lecture({.round_trip = 100ms});
    lecture.play(1s);
    const Address home = lecture.client.address;
    lecture.network.rebind(lecture.client);
    lecture.play(away);
    lecture.network.rebind(lecture.client, home);
    lecture.play(1s);
    EXPECT_LT(lecture.time_until(lecture.client.last_message), 100ms);
  }
}

TEST(LossyLink, AcksRideOnPieces) {
  Lecture lecture({.round_trip = 40ms});
  lecture.play(1s);
  const std::uint64_t before = lecture.network.packets_down;
  lecture.play(300 * kFramePeriod);
  EXPECT_LE(lecture.network.packets_down - before, 300U * kPiecesPerFrame + 3);
}

TEST(LossyLink, FarJoinsAreQuick) {
  constexpr std::size_t kJoins = 500;
  VirtualNetwork network({.round_trip = 140ms, .loss = 0.08});
  std::vector<Duration> times;
  for (std::size_t i = 0; i < kJoins; ++i) {
    const Instant start = network.now;
    auto& client = network.connect();
    network.open(client);
    times.push_back(client.opened.value_or(kNever) - start);
    client.session.close(network.now);
  }
  std::ranges::sort(times);
  EXPECT_EQ(times[kJoins / 2], 280ms);
  EXPECT_LT(times[kJoins * 9 / 10], 750ms);
  EXPECT_LT(times[kJoins * 99 / 100], 2s);
}

}  // namespace
}  // namespace holdfast
