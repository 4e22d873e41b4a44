#include <gtest/gtest.h>

#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/mini_fleet.h"

namespace holdfast {
namespace {

constexpr Duration kWarmUp = 5s;
constexpr Duration kSpell = 20s;
// The most that a seat is ever paced at, and what a seat starts with.
constexpr double kSeatCeilingMbps = 64;
constexpr double kSeatInitialMbps = 20;
constexpr std::uint64_t kHuge = FieldSetter::kLargestNumber;

// Nothing arrives and its clock stands still, so the rate controller has no measure to back off from.
void ask_for_keys_without_end(wire::Feedback& feedback) {
  feedback.report.confirmed.bits = {};
  feedback.report.newest_spine = {};
  feedback.arrivals.runs.clear();
  feedback.arrivals.waited += std::exchange(feedback.arrivals.newest_at, {});
}

// Two honest members, one of them beside a third member that then turns bad.
class BadViewer : public testing::Test {
 protected:
  BadViewer() {
    fleet.add_viewer(fleet.add_relay());
    fleet.add_viewer(fleet.add_relay());
    bad = fleet.add_viewer(1);
    fleet.run(kWarmUp);
    began = fleet.now();
    for (std::size_t viewer = 0; viewer <= bad; ++viewer) {
      displayed_before.push_back(fleet.viewer(viewer).status(began).frames_displayed);
      bytes_before.push_back(fleet.bytes_sent_to(viewer));
    }
  }

  // From here on the test speaks for it, on connections that its core does not know.
  void silence_its_core() {
    fleet.tamper = [this](Packet& packet) {
      return packet.hop != Hop::kViewerToRelay || packet.viewer != bad;
    };
  }

  ConnectionId connect() {
    const ConnectionId connection{++connections};
    fleet.open(bad, connection, 1, Carrier::kWebTransport);
    return connection;
  }

  template <typename Message>
  void say(ConnectionId connection, const Message& message) {
    fleet.send(
        {.hop = Hop::kViewerToRelay, .viewer = bad, .connection = connection, .bytes = bytes_of(message)});
  }

  wire::Hello hello() {
    return {.stream = "lecture",
            .viewer = ViewerId{bad},
            .report = {.number = ++reports, .tenure = 1, .settled = true}};
  }

  [[nodiscard]] FrameId captured_ago(Duration age) const {
    return FrameId{static_cast<std::uint64_t>((fleet.now() - began + kWarmUp - age) * 30 / 1s)};
  }

  [[nodiscard]] double mbps_to(std::size_t viewer) const {
    return static_cast<double>(fleet.bytes_sent_to(viewer) - bytes_before[viewer]) * 8e-6 /
           to_seconds(fleet.now() - began);
  }

  void expect_others_unharmed() {
    fleet.run(began + kSpell - fleet.now());
    for (std::size_t viewer = 0; viewer < bad; ++viewer) {
      const ViewerStatus status = fleet.viewer(viewer).status(fleet.now());
      EXPECT_GE(status.frames_displayed - displayed_before[viewer], 29 * kSpell / 1s);
      EXPECT_EQ(status.freezes, 0U);
      EXPECT_EQ(status.keys, 1U);
      EXPECT_TRUE(status.member);
      EXPECT_LT(mbps_to(viewer), 1.1 * honest_mbps());
    }
    for (const auto& [at, event] : fleet.events(EventKind::kDemoted)) EXPECT_EQ(raw(event.viewer), bad);
    expect_common_frame_recent();
    EXPECT_LT(mbps_to(bad), kSeatCeilingMbps);
  }

  void expect_common_frame_recent() {
    std::map<FrameId, Instant> captured;
    for (const auto& [at, event] : fleet.events(EventKind::kCaptured)) captured[event.frame] = at;
    Instant common = captured.rbegin()->second;
    for (const auto& [at, event] : fleet.events(EventKind::kCommonDeclared)) {
      EXPECT_LT(at - common, 4s);
      common = captured.at(event.frame);
    }
    EXPECT_LT(fleet.encoder().status(fleet.now()).common_age, 4s);
  }

  static double honest_mbps() {
    MiniFleet calm(steady_screen(kChangeBytes));
    calm.add_viewer(calm.add_relay());
    calm.run(kWarmUp);
    const std::uint64_t before = calm.bytes_sent_to(0);
    calm.run(kSpell);
    return static_cast<double>(calm.bytes_sent_to(0) - before) * 8e-6 / to_seconds(kSpell);
  }

  static constexpr std::uint32_t kChangeBytes = 4000;
  MiniFleet fleet{steady_screen(kChangeBytes)};
  std::size_t bad = 0;
  Instant began;
  std::vector<std::uint64_t> displayed_before;
  std::vector<std::uint64_t> bytes_before;
  std::uint64_t connections = 1'000'000;
  std::uint64_t reports = 1'000'000;
};

// A viewer that lies in its feedback. The parameter says whether it may also turn to its spare, and lie
// there.
class Liar : public BadViewer, public testing::WithParamInterface<bool> {
 protected:
  void lie(const std::function<void(wire::Feedback&)>& edit) {
    fleet.tamper = [this, edit](Packet& packet) {
      if (packet.hop == Hop::kToViewer && packet.viewer == bad)
        bytes_from[packet.from] += packet.bytes.size();
      if (packet.hop != Hop::kViewerToRelay || packet.viewer != bad) return true;
      return rewrite<wire::Feedback>(packet.bytes, edit) || GetParam();
    };
  }

  std::map<std::size_t, std::uint64_t> bytes_from;  // by relay
};

INSTANTIATE_TEST_SUITE_P(WithASpare, Liar, testing::Bool());

TEST_P(Liar, ThatConfirmsWhatItLacksHarmsOnlyItself) {
  lie([&](wire::Feedback& feedback) {
    feedback.report.confirmed.newest = captured_ago({});
    feedback.report.confirmed.bits = {~0ULL, ~0ULL};
  });
  expect_others_unharmed();
}

TEST_P(Liar, ThatConfirmsFutureFramesIsDemoted) {
  lie([](wire::Feedback& feedback) {
    feedback.report.confirmed.newest = feedback.report.newest_spine = FrameId{kHuge};
    feedback.report.confirmed.bits = {~0ULL, ~0ULL};
  });
  expect_others_unharmed();
  EXPECT_EQ(fleet.relay(1).status(fleet.now()).own.members, 1U);
}

TEST_P(Liar, ThatDeniesItsSpineFramesDoesNotHoldUpTheCommonFrame) {
  lie([&](wire::Feedback& feedback) {
    feedback.report.confirmed.newest = feedback.report.newest_spine = captured_ago({});
    feedback.report.confirmed.bits = {};
  });
  expect_others_unharmed();
  EXPECT_FALSE(fleet.events(EventKind::kDemoted).empty());
}

TEST_P(Liar, ThatTrailsJustInsideTheLimitDoesNotHoldUpTheCommonFrame) {
  lie([&](wire::Feedback& feedback) {
    feedback.report.confirmed.newest = feedback.report.newest_spine = captured_ago(1200ms);
    feedback.report.confirmed.bits = {~0ULL, ~0ULL};
  });
  expect_others_unharmed();
}

TEST_P(Liar, ThatSendsExtremeNumbersHarmsOnlyItself) {
  Random random(1);
  FieldSetter setter([&](std::uint64_t honest) {
    const std::array<std::uint64_t, 5> choices{0, ~0ULL, random.next(), honest + 1, honest - 1};
    return random.below(4) == 0 ? choices[random.below(choices.size())] : honest;
  });
  lie([&](wire::Feedback& feedback) {
    wire::Feedback::fields(setter, feedback);
    feedback.report.number = ++reports;
  });
  expect_others_unharmed();
}

TEST_P(Liar, ThatClaimsLossForEverIsSlowedDown) {
  std::optional<wire::ViewerReport> stuck;
  lie([&](wire::Feedback& feedback) {
    feedback.report = *(stuck = stuck.value_or(feedback.report));
    feedback.report.number = ++reports;
    feedback.arrivals.runs.clear();
  });
  expect_others_unharmed();
  // Each relay paces it alone, so the bound is each one's.
  const double bound = 2 * honest_mbps();
  for (const auto& [relay, bytes] : bytes_from) {
    EXPECT_LT(static_cast<double>(bytes) * 8e-6 / to_seconds(kSpell), bound) << relay;
  }
  EXPECT_LT(mbps_to(bad), GetParam() ? 1.5 * bound : bound);
}

TEST_P(Liar, ThatClaimsLossAndHidesItsRateGetsNoMoreThanANewSeat) {
  lie(ask_for_keys_without_end);
  expect_others_unharmed();
  EXPECT_LT(mbps_to(bad), kSeatInitialMbps);
}

TEST(BadViewers, ThatHideTheirRateDrawNoMoreThanASeatReserves) {
  MiniFleet fleet(steady_screen(22'000));
  fleet.add_viewer(fleet.add_relay());
  fleet.run(kWarmUp);
  fleet.tamper = [](Packet& packet) {
    if (packet.hop == Hop::kViewerToRelay) rewrite<wire::Feedback>(packet.bytes, ask_for_keys_without_end);
    return true;
  };
  const std::uint64_t before = fleet.bytes_sent_to(0);
  fleet.run(kSpell);
  const double drawn_mbps = static_cast<double>(fleet.bytes_sent_to(0) - before) * 8e-6 / to_seconds(kSpell);
  EXPECT_LE(drawn_mbps, kDefaultMaxMbps * kSeatToCap);
}

TEST_F(BadViewer, ThatWithdrawsWithoutEndGetsAKeyEveryTwoSecondsAtMost) {
  while (fleet.now() < began + kSpell) {
    fleet.viewer(bad).on_decoder_lost(fleet.now());
    fleet.run(50ms);
  }
  expect_others_unharmed();
  EXPECT_LE(fleet.viewer(bad).status(fleet.now()).keys, 2 + kSpell / 2s);
}

TEST_F(BadViewer, ThatRejoinsWithoutEndHoldsOneSeat) {
  silence_its_core();
  while (fleet.now() < began + kSpell) {
    say(connect(), hello());
    fleet.run(20ms);
    ASSERT_LE(fleet.relay(1).status(fleet.now()).own.guests, 1U);
  }
  expect_others_unharmed();
  EXPECT_LE(fleet.encoder().status(fleet.now()).keys, 2 + kSpell / 2s);
}

TEST_F(BadViewer, ThatInflatesItsRoundTripCostsOthersNoPicture) {
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop != Hop::kViewerToRelay || packet.viewer != bad) return true;
    fleet.send(packet, 370ms);
    return false;
  };
  expect_others_unharmed();
}

TEST_F(BadViewer, ThatFloodsIsCutOff) {
  silence_its_core();
  const ConnectionId connection = connect();
  for (int count = 0; count < 5000; ++count) say(connection, hello());
  expect_others_unharmed();
  EXPECT_EQ(fleet.relay(1).status(fleet.now()).dropped_connections, 1U);
}

TEST_F(BadViewer, ThatSpreadsAFloodOverConnectionsWithNoSeatIsCutOff) {
  silence_its_core();
  std::vector<ConnectionId> flooding(100);
  std::ranges::generate(flooding, [&] { return connect(); });
  const ConnectionId at_a_players_pace = connect();
  const wire::Hello waiting{.stream = "lecture", .viewer = ViewerId{77}, .waits = true};
  for (int round = 0; round < 600; ++round) {
    for (const ConnectionId connection : flooding) say(connection, waiting);
    if (round % 12 == 0) say(at_a_players_pace, waiting);
    fleet.run(2500us);
  }
  const std::uint64_t dropped = fleet.relay(1).status(fleet.now()).dropped_connections;
  EXPECT_GE(dropped, 90U);
  for (int round = 0; round < 4000; ++round) {
    for (const ConnectionId connection : flooding) say(connection, waiting);
    if (round % 12 == 0) say(at_a_players_pace, waiting);
    fleet.run(2500us);
  }
  EXPECT_EQ(fleet.relay(1).status(fleet.now()).dropped_connections, dropped);
  expect_others_unharmed();
}

TEST_F(BadViewer, ThatTalksAndNeverReadsIsSentAlmostNothing) {
  silence_its_core();
  const ConnectionId connection = connect();
  say(connection, hello());
  while (fleet.now() < began + kSpell) {
    say(connection, wire::Feedback{.report = hello().report, .arrivals = {.waited = 1s}});
    fleet.run(10ms);
  }
  expect_others_unharmed();
  EXPECT_LT(mbps_to(bad), honest_mbps());
}

TEST_F(BadViewer, ThatAsksForAnotherStreamReservesNoSeats) {
  for (std::uint64_t id = 100; id < 400; ++id) {
    say(connect(), wire::Hello{.stream = "other", .viewer = ViewerId{id}, .pass = fleet.viewer(bad).pass()});
  }
  fleet.run(1s);
  const std::size_t newcomer = fleet.add_viewer(2);
  fleet.run(500ms);
  EXPECT_TRUE(fleet.viewer(newcomer).status(fleet.now()).seated);
}

TEST(BadViewers, ThatNeverWatchedCannotReserveSeatsAsIfTheyHad) {
  MiniFleet fleet(steady_screen(4000));
  const std::size_t full = fleet.add_relay(0, {.max_viewers = 1});
  const std::size_t roomy = fleet.add_relay(0, {.max_viewers = 3});
  const std::size_t bad = fleet.add_viewer(full);
  fleet.run(kWarmUp);
  for (std::uint64_t id = 100; id < 200; ++id)
    fleet.open(bad, ConnectionId{id}, full, Carrier::kWebTransport);
  fleet.run(50ms);
  for (std::uint64_t id = 100; id < 200; ++id) {
    for (const bool waits : {false, true}) {
      const wire::Hello hello{
          .stream = "lecture", .viewer = ViewerId{id}, .pass = {ViewerId{id}, id}, .waits = waits};
      fleet.send({.hop = Hop::kViewerToRelay,
                  .viewer = bad,
                  .connection = ConnectionId{id},
                  .bytes = bytes_of(hello)});
    }
  }
  fleet.run(1s);
  ASSERT_EQ(fleet.events(EventKind::kRedirected).size(), 100U);
  const std::size_t newcomer = fleet.add_viewer(roomy);
  fleet.run(500ms);
  EXPECT_TRUE(fleet.viewer(newcomer).status(fleet.now()).seated);
}

TEST(BadViewers, OnHalfTheSeatsOfAFullLinkCostTheRestNoPicture) {
  MiniFleet fleet(steady_screen(22'000));
  fleet.add_relay(0, {.egress_mbps = 80.2});
  for (int count = 0; count < 10; ++count) fleet.add_viewer(1);
  fleet.run(8s);
  ASSERT_EQ(fleet.relay(1).status(fleet.now()).own.free_seats, 0U);
  const ViewerStatus before = fleet.viewer(0).status(fleet.now());
  fleet.tamper = [](Packet& packet) {
    if (packet.hop == Hop::kViewerToRelay && packet.viewer >= 5) {
      rewrite<wire::Feedback>(packet.bytes, ask_for_keys_without_end);
    }
    return true;
  };
  fleet.run(10s);
  const ViewerStatus after = fleet.viewer(0).status(fleet.now());
  EXPECT_GE(after.frames_displayed - before.frames_displayed, 290U);
  EXPECT_EQ(after.freezes, before.freezes);
}

// No lie is needed for this: a hello can be held up on one connection while the viewer uses another.
TEST_F(BadViewer, OpensNoGateWithAHelloFromBeforeItsWithdrawal) {
  wire::Hello held = hello();
  fleet.tamper = [&](Packet& packet) {
    if (packet.hop == Hop::kViewerToRelay && packet.viewer == bad)
      rewrite<wire::Feedback>(packet.bytes, [&](wire::Feedback& each) { held.report = each.report; });
    return true;
  };
  fleet.run(200ms);
  ASSERT_NE(held.report.newest_spine, FrameId{});
  silence_its_core();
  held.viewer = ViewerId{77};
  wire::Hello later = held;
  later.report = {.number = held.report.number + 1, .confirmed = {.withdrawals = 1}};
  const ConnectionId quick = connect();
  say(quick, later);
  say(quick, wire::Goodbye{});
  fleet.run(50ms);
  const Instant from = fleet.now();
  say(connect(), held);
  fleet.run(500ms);
  for (const auto& [at, sent] : fleet.events(EventKind::kSent, from)) EXPECT_NE(sent.viewer, held.viewer);
  EXPECT_TRUE(fleet.events(EventKind::kAdmitted, from).empty());
}

// The bad viewer's newest state, which has lost every picture, comes by another way than its seat's feedback.
class WithdrawalAside : public BadViewer {
 protected:
  WithdrawalAside() {
    fleet.tamper = [this](Packet& packet) {
      if (packet.hop == Hop::kViewerToRelay && packet.viewer == bad)
        rewrite<wire::Feedback>(packet.bytes, [&](wire::Feedback& each) { request.report = each.report; });
      return true;
    };
    fleet.run(200ms);
    silence_its_core();
    request.report.number = ++reports;
    say(seated, request);
    fleet.run(20ms);
    request.report = {.number = ++reports, .confirmed = {.withdrawals = 1}, .tenure = request.report.tenure};
  }

  void expect_the_gate_shut_by(ConnectionId connection, const auto& message) {
    const Instant heard_at = fleet.now() + MiniFleet::kOneWay;
    say(connection, message);
    fleet.run(MiniFleet::kOneWay + 1ms);
    EXPECT_EQ(fleet.events(EventKind::kHeardWithdrawal, heard_at).size(), 1U);
    EXPECT_EQ(fleet.events(EventKind::kDemoted, heard_at).size(), 1U);
    fleet.run(500ms);
    for (const auto& [at, sent] : fleet.events(EventKind::kSent, heard_at))
      EXPECT_TRUE(raw(sent.viewer) != bad || is_key(sent.frame_kind));
  }

  wire::Hello request = hello();
  ConnectionId seated = connect();
  ConnectionId other = connect();
};

TEST_F(WithdrawalAside, InARepeatedRequestShutsTheGate) {
  expect_the_gate_shut_by(seated, request);
}

TEST_F(WithdrawalAside, InAHelloThatWaitsOnAnotherConnectionShutsTheGate) {
  request.waits = true;
  expect_the_gate_shut_by(other, request);
}

TEST_F(WithdrawalAside, InFeedbackOnAConnectionWithNoSeatShutsTheGate) {
  say(other, wire::Hello{.stream = "lecture", .viewer = ViewerId{bad}, .waits = true});
  expect_the_gate_shut_by(other, wire::Feedback{.report = request.report});
}

// It says that it can follow only the term after the leader's, whichever that is.
class TermLiar : public BadViewer {
 protected:
  std::size_t new_terms_if(const std::function<void(wire::ViewerReport&)>& edit) {
    fleet.tamper = [&](Packet& packet) {
      if (packet.hop != Hop::kViewerToRelay || packet.viewer != bad) return true;
      return rewrite<wire::Feedback>(packet.bytes, [&](wire::Feedback& feedback) {
        feedback.report.least_term = Term{raw(fleet.encoder().status(fleet.now()).term) + 1};
        edit(feedback.report);
      });
    };
    fleet.run(kSpell);
    return fleet.events(EventKind::kLed, began).size();
  }
};

TEST_F(TermLiar, WhoseOwnPictureShowsTheLieIsIgnored) {
  EXPECT_EQ(new_terms_if([](wire::ViewerReport& /*report*/) {}), 0U);
}

TEST_F(TermLiar, ThatCannotBeFoundOutIsBelievedOnce) {
  EXPECT_EQ(new_terms_if([](wire::ViewerReport& report) { report.newest_spine = {}; }), 1U);
}

}  // namespace
}  // namespace holdfast
