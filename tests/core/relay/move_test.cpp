// When an encoder's name is pointed at a new host, the whole fleet follows, and only one host serves.
#include <gtest/gtest.h>

#include "kits/core_kit/mini_fleet.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

// Three relays with a member each. Only the first has heard that the encoder's name means a new host.
class MovedEncoder : public testing::Test {
 protected:
  explicit MovedEncoder(bool has_source = true) {
    for (int count = 0; count < 3; ++count) fleet.add_viewer(fleet.add_relay());
    fleet.run(3s);
    fleet.add_encoder_on_new_host(screen);
    fleet.end_source(1, !has_source);
    fleet.run(5s);
  }

  void point_name_at(std::uint16_t encoder) { fleet.relay(1).set_encoders({MiniFleet::address_of(encoder)}); }

  void cut_off_new_encoder(Duration span) {
    fleet.tamper = [](Packet& packet) {
      return packet.from != MiniFleet::kSecondEncoder && packet.to != MiniFleet::kSecondEncoder;
    };
    fleet.run(span);
    fleet.tamper = [](Packet& /*packet*/) { return true; };
  }

  void expect_all_at(std::size_t index) {
    EXPECT_EQ(fleet.encoder(index).status(fleet.now()).fleet.members, 3U);
    EXPECT_EQ(fleet.encoder(1 - index).status(fleet.now()).fleet.relays, 0U);
    for (std::size_t viewer = 0; viewer < 3; ++viewer)
      EXPECT_EQ(fleet.viewer(viewer).status(fleet.now()).state, ViewerState::kLive);
  }

  void expect_keys_apart(Instant from) {
    std::map<FrameId, Instant> keys;
    for (const auto& [at, accepted] : fleet.events(EventKind::kKeyAccepted, from))
      keys.try_emplace(accepted.frame, at);
    std::vector<Instant> times;
    for (const auto& [frame, at] : keys) times.push_back(at);
    std::ranges::sort(times);
    ASSERT_GE(times.size(), 2U);
    for (std::size_t next = 1; next < times.size(); ++next) EXPECT_GE(times[next] - times[next - 1], 2s);
  }

  // A change of size makes each encoder that serves anyone send a key as soon as it may.
  void run_asking_for_keys(Duration span) {
    for (const Instant end = fleet.now() + span; fleet.now() < end; fleet.run(700ms)) fleet.resize_screen();
  }

  ScreenModel screen = steady_screen(4000);
  MiniFleet fleet{screen};
};

TEST_F(MovedEncoder, TakesTheWholeFleetFromTheOldOneThatStillRuns) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(500ms);
  EXPECT_EQ(fleet.encoder(1).status(fleet.now()).fleet.relays, 3U);
  fleet.run(5s);
  expect_all_at(1);
  for (std::size_t viewer = 0; viewer < 3; ++viewer)
    EXPECT_EQ(fleet.viewer(viewer).status(fleet.now()).keys, 1U);
}

TEST_F(MovedEncoder, CanMoveBack) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  expect_all_at(1);
  point_name_at(0);
  fleet.run(8s);
  expect_all_at(0);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).keys, 1U);
}

TEST_F(MovedEncoder, NeedsNoKeyThoughTheLastIsOld) {
  fleet.run(90s);
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(8s);
  expect_all_at(1);
  const KnownIssue issue("key-at-a-move", "keys");
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).keys, 1U);
}

TEST_F(MovedEncoder, SendsNoKeyThatItMadeWhileItWaited) {
  fleet.suspend_encoder(1h, 0);
  fleet.run(2s);
  const Instant from = fleet.now();
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(8s);
  for (const auto& [at, accepted] : fleet.events(EventKind::kKeyAccepted, from)) EXPECT_GE(at - from, 2s);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).state, ViewerState::kLive);
}

TEST_F(MovedEncoder, ThatIsLostGivesTheFleetBackToTheOneThatMostNamesMean) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  expect_all_at(1);
  fleet.suspend_encoder(1h, 1);
  fleet.run(15s);
  EXPECT_GE(fleet.encoder(0).status(fleet.now()).fleet.members, 2U);
  for (const std::size_t viewer : {1, 2})
    EXPECT_EQ(fleet.viewer(viewer).status(fleet.now()).state, ViewerState::kLive);
}

TEST_F(MovedEncoder, ThatIsBrieflyCutOffKeepsTheFleet) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  cut_off_new_encoder(3s);
  fleet.run(12s);
  expect_all_at(1);
}

TEST_F(MovedEncoder, ThatSeemedLostGetsTheWholeFleetAgain) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  const Instant from = fleet.now();
  cut_off_new_encoder(8s);
  EXPECT_GE(fleet.encoder(0).status(fleet.now()).fleet.relays, 2U);
  // A move needs no key by itself, so a page that keeps reloading asks for them.
  for (int count = 0; count < 8; ++count) {
    fleet.reload_viewer(1, 2);
    fleet.run(1s);
  }
  fleet.run(12s);
  expect_all_at(1);
  expect_keys_apart(from);
}

TEST_F(MovedEncoder, ThatSeemedLostNeedsNoPathToTheOldOne) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  cut_off_new_encoder(10s);
  const Instant from = fleet.now();
  fleet.tamper = [](Packet& packet) {
    return packet.hop != Hop::kToEncoder || packet.from % MiniFleet::kSecondEncoder != 0;
  };
  run_asking_for_keys(10s);
  fleet.run(6s);
  expect_all_at(1);
  expect_keys_apart(from);
}

TEST_F(MovedEncoder, TakesTheFleetThoughTheFirstRelayToKnowIsCutOffThen) {
  const Instant from = fleet.now();
  fleet.tamper = [](Packet& packet) { return packet.from != 1 && packet.to != 1; };
  point_name_at(MiniFleet::kSecondEncoder);
  run_asking_for_keys(3s);
  fleet.tamper = [](Packet& /*packet*/) { return true; };
  run_asking_for_keys(10s);
  fleet.run(6s);
  expect_all_at(1);
  expect_keys_apart(from);
}

TEST_F(MovedEncoder, TakesTheFleetFromAnOldOneThatRestartedWhileItWasAway) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.restart_lone_encoder(screen, 0);
  const Instant from = fleet.now();
  cut_off_new_encoder(6s);
  run_asking_for_keys(10s);
  fleet.run(6s);
  expect_all_at(1);
  expect_keys_apart(from);
}

TEST_F(MovedEncoder, TakesTheFleetThoughTheFirstRelayToKnowCannotReachTheOldOne) {
  fleet.tamper = [](Packet& packet) {
    return packet.hop != Hop::kToEncoder || packet.from != 1 || packet.to != 0;
  };
  fleet.run(5s);
  const Instant from = fleet.now();
  point_name_at(MiniFleet::kSecondEncoder);
  run_asking_for_keys(10s);
  fleet.run(6s);
  expect_all_at(1);
  expect_keys_apart(from);
}

TEST_F(MovedEncoder, KeepsTheFleetWhenBothHostsRestart) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  const Instant from = fleet.now();
  fleet.restart_lone_encoder(screen, 0);
  fleet.run(3s);
  fleet.restart_lone_encoder(screen, 1);
  run_asking_for_keys(10s);
  fleet.run(6s);
  expect_all_at(1);
  expect_keys_apart(from);
  EXPECT_EQ(fleet.encoder(0).status(fleet.now()).successor, MiniFleet::address_of(MiniFleet::kSecondEncoder));
}

TEST(AMovedStandby, IsTheOnlyOneToLeadWhenTheLeaderDies) {
  const ScreenModel screen = steady_screen(4000);
  const std::vector voters{RelayId{1}, RelayId{2}, RelayId{3}};
  MiniFleet fleet(screen, {voters, voters});
  for (int count = 0; count < 4; ++count) fleet.add_viewer(fleet.add_relay());
  fleet.run(5s);
  fleet.add_encoder_on_new_host(screen,
                                {.seed = 3, .index = 1, .peer = MiniFleet::address_of(0), .voters = voters});
  for (const std::size_t relay : {1, 2}) {
    fleet.relay(relay).set_encoders(
        {MiniFleet::address_of(0), MiniFleet::address_of(2 * MiniFleet::kSecondEncoder)});
  }
  fleet.run(5s);
  fleet.suspend_encoder(1h, 0);
  fleet.run(6s);
  EXPECT_FALSE(fleet.encoder(1).status(fleet.now()).leads);
  EXPECT_EQ(fleet.encoder(2).status(fleet.now()).fleet.members, 4U);
  for (std::size_t viewer = 0; viewer < 4; ++viewer)
    EXPECT_EQ(fleet.viewer(viewer).status(fleet.now()).freezes, 0U);
}

TEST(AMovedStandby, SharesNoTermWithAnOldHostThatCannotBeTold) {
  const ScreenModel screen = steady_screen(4000);
  const std::vector voters{RelayId{1}, RelayId{2}, RelayId{3}};
  MiniFleet fleet(screen, {voters, voters});
  for (int count = 0; count < 4; ++count) fleet.add_viewer(fleet.add_relay());
  fleet.run(5s);
  constexpr std::size_t kNewHost = 2 * MiniFleet::kSecondEncoder;
  fleet.add_encoder_on_new_host(screen,
                                {.seed = 3, .index = 1, .peer = MiniFleet::address_of(0), .voters = voters});
  fleet.tamper = [](Packet& packet) {
    const auto is_north = [](std::size_t server) { return server == 1 || server == 2 || server == kNewHost; };
    return packet.hop == Hop::kToViewer || packet.hop == Hop::kViewerToRelay || packet.from == 0 ||
           packet.to == 0 || is_north(packet.from) == is_north(packet.to);
  };
  for (const std::size_t relay : {1, 2})
    fleet.relay(relay).set_encoders({MiniFleet::address_of(0), MiniFleet::address_of(kNewHost)});
  fleet.run(5s);
  fleet.suspend_encoder(1h, 0);
  fleet.run(4s);
  ASSERT_TRUE(fleet.encoder(1).status(fleet.now()).leads);
  EXPECT_GT(fleet.encoder(2).status(fleet.now()).term, fleet.encoder(1).status(fleet.now()).term);
}

TEST_F(MovedEncoder, IsNotTakenBackByOneOldAnswer) {
  for (const std::size_t relay : {1, 2, 3})
    fleet.relay(relay).set_encoders({MiniFleet::address_of(MiniFleet::kSecondEncoder)});
  fleet.run(5s);
  point_name_at(0);
  fleet.run(5s);
  expect_all_at(1);
}

TEST_F(MovedEncoder, IsNotTakenBackByOneOldAnswerWhileItHearsNoRelay) {
  for (const std::size_t relay : {1, 2, 3})
    fleet.relay(relay).set_encoders({MiniFleet::address_of(MiniFleet::kSecondEncoder)});
  fleet.run(5s);
  point_name_at(0);
  fleet.tamper = [](Packet& packet) { return packet.to != MiniFleet::kSecondEncoder; };
  fleet.run(3s);
  fleet.tamper = [](Packet& /*packet*/) { return true; };
  fleet.run(8s);
  expect_all_at(1);
}

TEST_F(MovedEncoder, CanMoveBackWhileTheRelaysAreStopped) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  fleet.tamper = [](Packet& packet) { return packet.from == 0 || packet.from > 3; };
  fleet.run(5s);
  for (int count = 0; count < 3; ++count) fleet.add_relay();
  fleet.run(30s);
  const auto returned = fleet.encoder(0).status(fleet.now()).fleet.relays;
  fleet.suspend_encoder(1h, 1);
  fleet.run(6s);
  EXPECT_EQ(fleet.encoder(0).status(fleet.now()).fleet.relays, 3U);
  const KnownIssue issue("move-undone-unseen", "returned");
  EXPECT_EQ(returned, 3U);
}

TEST_F(MovedEncoder, CanMoveBackThoughMostRelaysAreOff) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  fleet.tamper = [](Packet& packet) { return packet.from != 2 && packet.from != 3; };
  fleet.run(5s);
  point_name_at(0);
  fleet.run(5s);
  EXPECT_EQ(fleet.encoder(0).status(fleet.now()).fleet.relays, 1U);
}

TEST_F(MovedEncoder, KeepsAnOldHostThatRestartedFromServingAFew) {
  for (const std::size_t relay : {1, 2})
    fleet.relay(relay).set_encoders({MiniFleet::address_of(MiniFleet::kSecondEncoder)});
  fleet.run(5s);
  fleet.restart_lone_encoder(screen, 0);
  fleet.run(5s);
  fleet.tamper = [](Packet& packet) {
    const auto is_cut_off = [](std::size_t server) { return server == 0 || server == 3; };
    return is_cut_off(packet.from) == is_cut_off(packet.to);
  };
  fleet.run(10s);
  EXPECT_EQ(fleet.encoder(0).status(fleet.now()).fleet.relays, 0U);
}

TEST_F(MovedEncoder, IsReachedByEachRelayAtTheAddressOfItsOwnRecord) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5ms);
  fleet.wall_clock_ahead = 1s;
  Address outside = MiniFleet::address_of(MiniFleet::kSecondEncoder);
  outside.ip[1] = 1;
  fleet.relay(2).set_encoders({outside});
  fleet.run(5s);
  EXPECT_EQ(fleet.relay(1).encoders().front(), MiniFleet::address_of(MiniFleet::kSecondEncoder));
  EXPECT_EQ(fleet.relay(2).encoders().front(), outside);
  expect_all_at(1);
}

TEST_F(MovedEncoder, RetiresTheOldHostThoughAFailedMoveWasDatedLater) {
  fleet.wall_clock_ahead = 2min;
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  fleet.suspend_encoder(1h, 1);
  fleet.run(10s);
  fleet.wall_clock_ahead = 1min;
  fleet.add_encoder_on_new_host(screen, {.seed = 3});
  fleet.relay(2).set_encoders({MiniFleet::address_of(2 * MiniFleet::kSecondEncoder)});
  fleet.run(10s);
  EXPECT_TRUE(fleet.encoder(0).status(fleet.now()).successor);
  EXPECT_EQ(fleet.encoder(2).status(fleet.now()).fleet.members, 3U);
}

TEST_F(MovedEncoder, ThatIsLostLeavesNoLoneRelayDark) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  fleet.suspend_encoder(1h, 1);
  fleet.tamper = [](Packet& packet) { return packet.hop != Hop::kToEncoder || packet.from == 3; };
  fleet.run(30s);
  const KnownIssue issue("retired-with-few-relays", "fleet.relays");
  EXPECT_GE(fleet.encoder(0).status(fleet.now()).fleet.relays, 1U);
}

TEST_F(MovedEncoder, ThatMostNamesMeanKeepsTheFleetThroughALongCut) {
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.relay(2).set_encoders({Address{.port = MiniFleet::kSecondEncoder}});
  fleet.run(5s);
  cut_off_new_encoder(20s);
  fleet.run(12s);
  expect_all_at(1);
}

TEST_F(MovedEncoder, ThatDoesNotAnswerLeavesTheFleetWhereItIs) {
  fleet.suspend_encoder(1h, 1);
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  expect_all_at(0);
  EXPECT_EQ(fleet.relay(1).encoders().front(), MiniFleet::address_of(0));
}

TEST_F(MovedEncoder, ThatIsTheOldOneAtASecondAddressGoesOn) {
  fleet.suspend_encoder(1h, 1);
  fleet.tamper = [](Packet& packet) {
    if (packet.hop == Hop::kToEncoder) packet.to = 0;
    return true;
  };
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(5s);
  expect_all_at(0);
  EXPECT_EQ(fleet.relay(1).encoders().front().port, MiniFleet::kSecondEncoder);
}

// It has so made no key of its own that it would have to wait after.
class MovedEncoderThatWaitedForItsSource : public MovedEncoder {
 protected:
  MovedEncoderThatWaitedForItsSource() : MovedEncoder(false) {}
};

TEST_F(MovedEncoderThatWaitedForItsSource, MakesNoKeyWithinTwoSecondsOfTheOldOnesLast) {
  const Instant from = fleet.now();
  fleet.resize_screen();
  fleet.run(300ms);
  point_name_at(MiniFleet::kSecondEncoder);
  fleet.run(500ms);
  fleet.end_source(1, false);
  fleet.run(300ms);
  fleet.resize_screen();
  fleet.run(5s);
  std::vector<Instant> keys;
  for (const auto& [at, made] : fleet.events(EventKind::kMade, from)) {
    const auto is_it = [&, id = made.frame](const auto& accepted) { return accepted.event.frame == id; };
    if (is_key(made.frame_kind) && std::ranges::any_of(fleet.events(EventKind::kKeyAccepted, from), is_it))
      keys.push_back(at);
  }
  ASSERT_GE(keys.size(), 2U);
  EXPECT_GE(keys[1] - keys[0], 2s);
}

}  // namespace
}  // namespace holdfast
