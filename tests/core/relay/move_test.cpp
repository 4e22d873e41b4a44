// A new generation of an encoder takes its slot over, the whole fleet follows, and only one host serves.
#include <gtest/gtest.h>

#include "core/wire/slot_news.h"
#include "kits/core_kit/key_spacing.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

constexpr std::size_t kSecond = MiniFleet::kSecondEncoder;
constexpr std::size_t kThird = 2 * kSecond;

EncoderConfig in_place_of(std::size_t host, std::uint32_t generation = 1) {
  return {.seed = 10 + generation, .generation = generation, .replaces = MiniFleet::address_of(host)};
}

// A lone encoder, and three relays with a member each.
class MovedEncoder : public testing::Test {
 protected:
  MovedEncoder() {
    for (int count = 0; count < 3; ++count) fleet.add_viewer(fleet.add_relay());
    fleet.run(8s);
  }

  EncoderStatus status(std::size_t index) { return fleet.encoder(index).status(fleet.now()); }
  void start_new_host() { fleet.add_encoder_on_new_host(screen, in_place_of(0)); }
  void point_name_at(std::size_t host, std::initializer_list<std::size_t> relays = {1, 2, 3}) {
    for (const std::size_t relay : relays) fleet.relay(relay).set_encoders({MiniFleet::address_of(host)});
  }
  void cut(const std::function<bool(std::size_t, std::size_t)>& is_cut) {
    fleet.tamper = [=](Packet& packet) {
      return !is_between_servers(packet) ||
             !(is_cut(packet.from, packet.to) || is_cut(packet.to, packet.from));
    };
  }
  void heal() {
    fleet.tamper = [](Packet& /*packet*/) { return true; };
  }

  void expect_all_at(std::size_t index, std::uint32_t viewers = 3) {
    EXPECT_EQ(status(index).fleet.members, viewers);
    EXPECT_EQ(status(1 - index).fleet.relays, 0U);
    for (std::size_t viewer = 0; viewer < viewers; ++viewer)
      EXPECT_EQ(fleet.viewer(viewer).status(fleet.now()).state, ViewerState::kLive);
  }

  void expect_nobody_noticed() {
    for (std::size_t viewer = 0; viewer < 3; ++viewer) {
      EXPECT_EQ(fleet.viewer(viewer).status(fleet.now()).keys, 1U);
      EXPECT_EQ(fleet.viewer(viewer).status(fleet.now()).freezes, 0U);
    }
  }

  ScreenModel screen = steady_screen(4000);
  MiniFleet fleet{screen};
};

TEST_F(MovedEncoder, TakesTheWholeFleetFromTheOldOneThatStillRuns) {
  start_new_host();
  fleet.run(3s);
  expect_all_at(1);
  expect_nobody_noticed();
  EXPECT_EQ(status(0).successor, MiniFleet::address_of(kSecond));
  EXPECT_FALSE(status(0).leads);
}

// In its first second it dates all back by up to 30 s, and recorders drop what may be from a pause.
TEST_F(MovedEncoder, LeadsOnlyOnceItCanDateTheCallThatItHasJoined) {
  start_new_host();
  fleet.end_source(1);
  fleet.run(3s);
  fleet.end_source(1, false);
  fleet.join_call(1, /*is_captured=*/false);
  fleet.run(30ms);
  fleet.join_call(1);
  fleet.run(1s);
  EXPECT_TRUE(status(0).leads);
  EXPECT_EQ(status(1).frames, 0U);
  fleet.run(2s);
  expect_all_at(1);
  expect_nobody_noticed();
}

TEST_F(MovedEncoder, NeedsNoKeyThoughTheLastIsOld) {
  fleet.run(90s);
  start_new_host();
  fleet.run(8s);
  expect_all_at(1);
  expect_nobody_noticed();
}

// Only that relay's record names the new host, which has no source yet.
TEST_F(MovedEncoder, GivesNoSecondStreamToARelayThatStartsInTheMiddle) {
  start_new_host();
  fleet.end_source(1);
  fleet.add_viewer(fleet.add_relay(kSecond));
  fleet.run(15s);
  expect_all_at(0, 4);
  EXPECT_TRUE(status(1).awaits_slot);
  EXPECT_EQ(status(1).frames, 0U);

  fleet.end_source(1, false);
  fleet.run(3s);
  expect_all_at(1, 4);
  expect_nobody_noticed();
}

TEST_F(MovedEncoder, IsFoundByARelayThatStartsWithTheOldRecord) {
  start_new_host();
  fleet.run(3s);
  fleet.add_viewer(fleet.add_relay(0, {.max_viewers = 100}, 1));
  fleet.run(6s);
  expect_all_at(1, 4);
}

// As when a relay begins the next lecture.
TEST_F(MovedEncoder, IsRememberedByANewCoreThoughTheOldHostIsGone) {
  start_new_host();
  fleet.run(3s);
  fleet.suspend_encoder(1h, 0);
  fleet.add_viewer(fleet.add_relay(0, {.appointed = fleet.relay(1).appointed()}, 1));
  fleet.run(6s);
  EXPECT_EQ(status(1).fleet.members, 4U);
}

TEST_F(MovedEncoder, GoesOnFromThePictureOfAnOldHostThatIsDead) {
  fleet.suspend_encoder(1h, 0);
  start_new_host();
  fleet.run(4s);
  point_name_at(kSecond, {1});
  fleet.run(8s);
  EXPECT_EQ(status(1).fleet.members, 3U);
  EXPECT_EQ(status(1).epoch, status(0).epoch);
}

TEST_F(MovedEncoder, CanMoveBack) {
  start_new_host();
  fleet.run(5s);
  fleet.restart_encoder(screen, 0, in_place_of(kSecond, 2));
  fleet.run(5s);
  expect_all_at(0);
  expect_nobody_noticed();
}

TEST_F(MovedEncoder, CanMoveBackWhileTheRelaysAreStopped) {
  start_new_host();
  fleet.run(5s);
  cut([](std::size_t one, std::size_t /*other*/) { return one >= 1 && one <= 3; });
  fleet.run(5s);
  fleet.restart_encoder(screen, 0, in_place_of(kSecond, 2));
  fleet.run(5s);
  for (int count = 0; count < 3; ++count) fleet.add_relay(0, {.max_viewers = 100}, 1);
  fleet.run(5s);
  EXPECT_EQ(status(0).fleet.relays, 3U);
  EXPECT_TRUE(status(0).leads);
  EXPECT_TRUE(status(1).successor);
}

TEST_F(MovedEncoder, ThatIsLostIsReplacedForTheOneRelayThatIsLeft) {
  start_new_host();
  fleet.run(5s);
  fleet.suspend_encoder(1h, 1);
  cut([](std::size_t one, std::size_t /*other*/) { return one == 1 || one == 2; });
  fleet.run(10s);
  EXPECT_EQ(status(0).fleet.relays, 0U) << "it cannot tell that from a split";
  fleet.restart_encoder(screen, 0, in_place_of(kSecond, 2));
  fleet.run(8s);
  EXPECT_EQ(status(0).fleet.relays, 1U);
  EXPECT_EQ(fleet.viewer(2).status(fleet.now()).state, ViewerState::kLive);
}

TEST_F(MovedEncoder, ThatDiesIsReplacedByTheOldHostUnaided) {
  start_new_host();
  fleet.run(5s);
  expect_all_at(1);
  fleet.suspend_encoder(1h, 1);
  fleet.run(20s);
  const KnownIssue issue("no-way-back", "fleet.members");
  EXPECT_EQ(status(0).fleet.members, 3U);
}

TEST_F(MovedEncoder, KeepsTheFleetThroughALongCut) {
  start_new_host();
  fleet.run(5s);
  const std::uint64_t old_frames = status(0).frames;
  cut([](std::size_t one, std::size_t /*other*/) { return one == kSecond; });
  fleet.run(20s);
  heal();
  fleet.run(12s);
  expect_all_at(1);
  EXPECT_EQ(status(0).frames, old_frames);
}

TEST_F(MovedEncoder, NeedsNoPathToTheOldOne) {
  cut([](std::size_t one, std::size_t other) { return one == 0 && other == kSecond; });
  const Instant from = fleet.now();
  point_name_at(kSecond, {1});
  start_new_host();
  run_asking_for_keys(fleet, 10s);
  fleet.run(6s);
  expect_all_at(1);
  EXPECT_GE(least_key_spacing(fleet, from), 2s);
}

// It has taken the slot unopposed, and meets the fleet just after the old host's key.
TEST_F(MovedEncoder, ThatHasWaitedAloneKeepsItsKeysApartFromTheOldOnes) {
  cut([](std::size_t one, std::size_t other) { return one == 0 && other == kSecond; });
  start_new_host();
  fleet.run(8s);
  EXPECT_EQ(status(1).keys, 0U);
  const Instant from = fleet.now();
  fleet.resize_screen();
  fleet.run(500ms);
  point_name_at(kSecond, {1});
  run_asking_for_keys(fleet, 10s);
  fleet.run(6s);
  expect_all_at(1);
  EXPECT_GE(least_key_spacing(fleet, from), 2s);
}

TEST_F(MovedEncoder, TakesTheFleetThoughTheFirstRelayToKnowCannotReachTheOldOne) {
  cut([](std::size_t one, std::size_t other) { return one == 0 && (other == 1 || other == kSecond); });
  start_new_host();
  fleet.run(5s);
  const Instant from = fleet.now();
  fleet.resize_screen();
  fleet.run(500ms);
  point_name_at(kSecond, {1});
  run_asking_for_keys(fleet, 10s);
  fleet.run(6s);
  expect_all_at(1);
  EXPECT_GE(least_key_spacing(fleet, from), 2s);
}

TEST_F(MovedEncoder, TakesTheFleetFromAnOldOneThatRestartedWhileItWasAway) {
  cut([](std::size_t one, std::size_t /*other*/) { return one == kSecond; });
  start_new_host();
  fleet.restart_encoder(screen, 0, {});
  fleet.run(6s);
  const Instant from = fleet.now();
  fleet.resize_screen();
  fleet.run(500ms);
  heal();
  run_asking_for_keys(fleet, 10s);
  fleet.run(6s);
  expect_all_at(1);
  EXPECT_GE(least_key_spacing(fleet, from), 2s);
}

TEST_F(MovedEncoder, KeepsAnOldHostThatRestartedFromServingAFew) {
  start_new_host();
  fleet.run(5s);
  fleet.restart_encoder(screen, 0, {});
  fleet.run(5s);
  const auto is_cut_off = [](std::size_t server) { return server == 0 || server == 3; };
  cut([=](std::size_t one, std::size_t other) { return is_cut_off(one) != is_cut_off(other); });
  fleet.run(10s);
  EXPECT_EQ(status(0).fleet.relays, 0U);
  EXPECT_EQ(status(0).frames, 0U);
}

TEST_F(MovedEncoder, TakesARelayThatWasCutOffThen) {
  const Instant from = fleet.now();
  cut([](std::size_t one, std::size_t /*other*/) { return one == 1; });
  start_new_host();
  run_asking_for_keys(fleet, 5s);
  heal();
  run_asking_for_keys(fleet, 10s);
  fleet.run(6s);
  expect_all_at(1);
  EXPECT_GE(least_key_spacing(fleet, from), 2s);
}

TEST_F(MovedEncoder, ThatNoRelayReachesLeavesTheFleetWhereItIs) {
  cut([](std::size_t one, std::size_t other) { return one == kSecond && other != 0; });
  start_new_host();
  fleet.run(20s);
  expect_all_at(0);
  expect_nobody_noticed();
}

// The old host may have been given the new file too.
TEST_F(MovedEncoder, KeepsTheFleetWhenBothHostsRestart) {
  start_new_host();
  fleet.run(5s);
  for (const EncoderConfig& old_file : {EncoderConfig{}, in_place_of(0)}) {
    const Instant from = fleet.now();
    fleet.restart_encoder(screen, 0, old_file);
    fleet.run(3s);
    fleet.restart_encoder(screen, 1, in_place_of(0));
    run_asking_for_keys(fleet, 10s);
    fleet.run(6s);
    expect_all_at(1);
    EXPECT_GE(least_key_spacing(fleet, from), 2s);
    EXPECT_EQ(status(0).successor, MiniFleet::address_of(kSecond));
  }
}

// Nothing tells the old host, and only the relays' own memory keeps its frames out.
TEST_F(MovedEncoder, HasItsRelaysRefuseAnOldHostThatHearsNoNews) {
  start_new_host();
  fleet.run(5s);
  fleet.suspend_encoder(1h, 1);
  fleet.tamper = [](Packet& packet) {
    if (packet.hop != Hop::kToEncoder) return true;
    packet.to = 0;
    return packet.bytes.at(sizeof(SessionId)) != wire::SlotNews::kType;
  };
  fleet.restart_encoder(screen, 0, {});
  const Instant from = fleet.now();
  run_asking_for_keys(fleet, 10s);
  ASSERT_GT(status(0).frames, 0U);
  EXPECT_TRUE(fleet.events(EventKind::kKeyAccepted, from).empty());
  EXPECT_TRUE(fleet.events(EventKind::kDisplayed, from + 1s).empty());
}

TEST_F(MovedEncoder, IsReachedByEachRelayAtTheAddressOfItsOwnRecord) {
  start_new_host();
  fleet.run(3s);
  Address outside = MiniFleet::address_of(kSecond);
  outside.ip[1] = 1;
  fleet.relay(2).set_encoders({outside});
  fleet.run(5s);
  EXPECT_EQ(fleet.relay(1).encoders().front(), MiniFleet::address_of(kSecond));
  EXPECT_EQ(fleet.relay(2).encoders().front(), outside);
  expect_all_at(1);
}

TEST_F(MovedEncoder, MakesNoKeyWithinTwoSecondsOfTheOldOnesLast) {
  start_new_host();
  fleet.end_source(1);
  fleet.run(5s);
  const Instant from = fleet.now();
  fleet.resize_screen();
  fleet.run(500ms);
  fleet.end_source(1, false);
  fleet.run(500ms);
  fleet.resize_screen();
  fleet.run(5s);
  ASSERT_TRUE(status(1).leads);
  EXPECT_GE(least_key_spacing(fleet, from), 2s);
}

using ChangedName = MovedEncoder;

TEST_F(ChangedName, ThatLeadsNowhereLeavesTheFleetWhereItIs) {
  point_name_at(kSecond);
  fleet.run(5s);
  EXPECT_EQ(status(0).fleet.members, 3U);
  EXPECT_EQ(fleet.relay(1).encoders().front(), MiniFleet::address_of(0));
}

TEST_F(ChangedName, ThatLeadsToTheSameEncoderByAnotherWayIsTaken) {
  fleet.tamper = [](Packet& packet) {
    if (packet.hop == Hop::kToEncoder) packet.to = 0;
    return true;
  };
  point_name_at(kSecond, {1});
  fleet.run(5s);
  EXPECT_EQ(status(0).fleet.members, 3U);
  EXPECT_EQ(fleet.relay(1).encoders().front().port, kSecond);
  expect_nobody_noticed();
}

TEST_F(ChangedName, ThatLeadsToAHostOfTheSameGenerationIsTakenOnlyOnceTheFirstHasStopped) {
  fleet.add_encoder_on_new_host(screen);
  point_name_at(kSecond, {1});
  fleet.run(1s);
  fleet.add_viewer(fleet.add_relay(kSecond));
  fleet.run(10s);
  expect_all_at(0, 4);
  EXPECT_TRUE(status(1).is_twin);

  point_name_at(kSecond);
  fleet.suspend_encoder(1h, 0);
  fleet.run(12s);
  EXPECT_EQ(status(1).fleet.members, 4U);
}

// The operator has not raised the generation, and no running relay has seen the name change.
TEST_F(ChangedName, GivesNoSecondStreamFromAHostThatStartedUnderTheOldRecord) {
  fleet.encoder(0).set_namesake(MiniFleet::address_of(0));
  fleet.add_encoder_on_new_host(screen, {.seed = 2, .namesake = MiniFleet::address_of(0)});
  fleet.run(5s);
  fleet.add_viewer(fleet.add_relay(kSecond));
  fleet.run(10s);
  expect_all_at(0, 4);
  EXPECT_TRUE(status(1).is_twin);
  EXPECT_EQ(status(1).keys, 0U);
}

// The same, but the name was changed first. The file gives the new host the ports of some relays.
TEST_F(ChangedName, GivesNoSecondStreamFromAHostThatCanAskARelay) {
  const std::vector witnesses{MiniFleet::address_of(3), MiniFleet::address_of(4)};
  fleet.encoder(0).set_witnesses(witnesses);
  fleet.add_encoder_on_new_host(
      screen, {.seed = 2, .namesake = MiniFleet::address_of(kSecond), .witnesses = witnesses});
  fleet.add_viewer(fleet.add_relay(kSecond));
  fleet.run(10s);
  expect_all_at(0, 4);
  expect_nobody_noticed();
  EXPECT_TRUE(status(1).is_twin);
  EXPECT_EQ(status(1).keys, 0U);

  fleet.suspend_encoder(1h, 0);
  point_name_at(kSecond);
  fleet.run(12s);
  EXPECT_EQ(status(1).fleet.members, 4U);
}

// It can reach no running server, so none knows both hosts.
TEST_F(ChangedName, GivesNoSecondStreamFromAHostThatStartedUnderTheNewRecord) {
  fleet.add_encoder_on_new_host(screen, {.seed = 2, .namesake = MiniFleet::address_of(kSecond)});
  fleet.add_viewer(fleet.add_relay(kSecond));
  fleet.run(10s);
  ASSERT_EQ(status(0).fleet.relays + status(1).fleet.relays, 4U);
  const KnownIssue issue("unseen-twin", "fleet.members");
  EXPECT_EQ(status(1).fleet.members, 0U);
}

// Four relays with a member each, of which three vote.
class MovedOneOfAPair : public testing::Test {
 protected:
  explicit MovedOneOfAPair(bool is_replaceable = false) : is_replaceable_(is_replaceable) {
    for (const std::uint32_t index : {0, 1}) fleet.restart_encoder(screen, index, config_of(index));
    for (int count = 0; count < 4; ++count) fleet.add_viewer(fleet.add_relay());
    fleet.run(8s);
  }

  [[nodiscard]] EncoderConfig config_of(std::uint32_t index, EncoderConfig config = {}) const {
    config.index = index;
    config.is_replaceable = is_replaceable_;
    config.peer = MiniFleet::address_of((1 - index) * kSecond);
    config.voters = {RelayId{1}, RelayId{2}, RelayId{3}};
    return config;
  }
  EncoderStatus status(std::size_t index) { return fleet.encoder(index).status(fleet.now()); }
  void split_off(const std::set<std::size_t>& side, std::size_t but_for = SIZE_MAX) {
    fleet.tamper = [=](Packet& packet) {
      return !is_between_servers(packet) || packet.from == but_for || packet.to == but_for ||
             side.contains(packet.from) == side.contains(packet.to);
    };
  }
  void expect_no_freeze() {
    for (std::size_t viewer = 0; viewer < 4; ++viewer)
      EXPECT_EQ(fleet.viewer(viewer).status(fleet.now()).freezes, 0U);
  }

  ScreenModel screen = steady_screen(4000);
  MiniFleet fleet{screen, 2};

 private:
  bool is_replaceable_;
};

TEST_F(MovedOneOfAPair, ThatStandsByIsTheOnlyOneToLeadWhenTheLeaderDies) {
  fleet.add_encoder_on_new_host(screen, config_of(1, in_place_of(kSecond)));
  fleet.run(5s);
  EXPECT_EQ(fleet.encoder(0).peer(), MiniFleet::address_of(kThird));
  fleet.suspend_encoder(1h, 0);
  fleet.run(6s);
  EXPECT_FALSE(status(1).leads);
  EXPECT_EQ(status(2).fleet.members, 4U);
  expect_no_freeze();
}

TEST_F(MovedOneOfAPair, ThatLeadsLeavesOneLeaderAndAReadyStandby) {
  fleet.add_encoder_on_new_host(screen, config_of(0, in_place_of(0)));
  fleet.run(8s);
  EXPECT_TRUE(status(0).successor);
  EXPECT_EQ(status(1).fleet.members + status(2).fleet.members, 4U);
  EXPECT_NE(status(1).leads, status(2).leads);
  EXPECT_TRUE(status(1).ready || status(2).ready);
  expect_no_freeze();
}

// The one that no relay follows would go on with a line of its own, which the next short stall turns them to.
TEST_F(MovedOneOfAPair, ThatLeadsIsFollowedByOnlyOne) {
  const Instant from = fleet.now();
  fleet.add_encoder_on_new_host(screen, config_of(0, in_place_of(0)));
  fleet.run(8s);
  EXPECT_EQ(fleet.events(EventKind::kLed, from).size(), 1U);
}

TEST_F(MovedOneOfAPair, ThatLeadsFromTheSecondSlotIsFollowedByOnlyOne) {
  fleet.pause_encoder(1s, 0);
  fleet.run(8s);
  ASSERT_TRUE(status(1).leads);
  const Instant from = fleet.now();
  fleet.add_encoder_on_new_host(screen, config_of(1, in_place_of(kSecond)));
  fleet.run(8s);
  EXPECT_EQ(fleet.events(EventKind::kLed, from).size(), 1U);
}

using APair = MovedOneOfAPair;

TEST_F(APair, TellsOfNoEndWhileTheStandbysCopyGoesOn) {
  fleet.end_source(0);
  for (const Instant end = fleet.now() + 3s; fleet.now() < end; fleet.run(20ms))
    ASSERT_NE(fleet.viewer(0).status(fleet.now()).state, ViewerState::kEnded);
  EXPECT_TRUE(status(1).leads);
  fleet.end_source(1);
  fleet.run(1s);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).state, ViewerState::kEnded);
}

TEST_F(MovedOneOfAPair, SharesNoTermWithAnOldHostThatCannotBeTold) {
  split_off({1, 2, kThird}, 0);
  fleet.add_encoder_on_new_host(screen, config_of(1, in_place_of(kSecond)));
  fleet.tamper = [inner = fleet.tamper](Packet& packet) {
    const bool is_news =
        is_between_servers(packet) && packet.bytes.at(sizeof(SessionId)) == wire::SlotNews::kType;
    return inner(packet) && !(is_news && (packet.to == 3 || packet.to == 4 || packet.to == kSecond));
  };
  fleet.run(5s);
  fleet.suspend_encoder(1h, 0);
  fleet.run(4s);
  ASSERT_TRUE(status(1).leads);
  ASSERT_TRUE(status(2).leads);
  EXPECT_NE(raw(status(2).term) % kTermsPerTick, raw(status(1).term) % kTermsPerTick);
}

class ReplaceablePair : public MovedOneOfAPair {
 protected:
  ReplaceablePair() : MovedOneOfAPair(true) {}
};

// The two that are cut off would give each other their votes.
TEST_F(ReplaceablePair, KeepsKeysApartWhenBothAreCutOffWithARelayAndOneIsReplaced) {
  const Instant from = fleet.now();
  split_off({0, kSecond, 3});
  fleet.add_encoder_on_new_host(screen, config_of(0, in_place_of(0)));
  for (const std::size_t relay : {1, 2, 4})
    fleet.relay(relay).set_encoders({MiniFleet::address_of(kThird), MiniFleet::address_of(kSecond)});
  run_asking_for_keys(fleet, 20s);
  ASSERT_TRUE(status(2).leads);
  EXPECT_GE(least_key_spacing(fleet, from), 2s);
  EXPECT_TRUE(status(0).keys_blocked);
  EXPECT_FALSE(fleet.encoder(2).declare_peer_dead(fleet.now()));
  EXPECT_EQ(fleet.viewer(2).status(fleet.now()).state, ViewerState::kLive) << "frames need no votes";

  split_off({});
  fleet.run(10s);
  EXPECT_TRUE(status(0).successor);
  EXPECT_EQ(status(1).fleet.members + status(2).fleet.members, 4U);
  EXPECT_GE(least_key_spacing(fleet, from), 2s);
}

TEST(AReplaceableLoneEncoder, MakesKeysOnlyWithMostVoters) {
  const ScreenModel screen = steady_screen(4000);
  MiniFleet fleet(screen);
  fleet.restart_encoder(screen, 0, {.is_replaceable = true, .voters = {RelayId{1}, RelayId{2}, RelayId{3}}});
  fleet.add_viewer(fleet.add_relay());
  fleet.run(6s);
  EXPECT_EQ(fleet.encoder().status(fleet.now()).keys, 0U);
  fleet.add_relay();
  fleet.run(10s);
  EXPECT_EQ(fleet.viewer(0).status(fleet.now()).state, ViewerState::kLive);
}

// Five relays, and a lone encoder that is cut off with the first few and replaced.
class ReplacedInASplit : public testing::Test {
 protected:
  static EncoderConfig config_of(std::uint32_t generation, std::uint32_t voters) {
    EncoderConfig config{.seed = 2, .generation = generation, .is_replaceable = true};
    for (std::uint32_t id = 1; id <= voters; ++id) config.voters.push_back(RelayId{id});
    return config;
  }
  void start(std::uint32_t voters) {
    EncoderConfig config = config_of(0, voters);
    config.seed = 0;
    fleet.restart_encoder(screen, 0, config);
    for (int count = 0; count < 5; ++count) fleet.add_viewer(fleet.add_relay());
    fleet.run(6s);
  }
  void cut_off(std::size_t relays) {
    fleet.tamper = [=](Packet& packet) {
      return !is_between_servers(packet) || (packet.from <= relays) == (packet.to <= relays);
    };
  }
  void replace(std::size_t cut_off_relays, const EncoderConfig& successor) {
    cut_off(cut_off_relays);
    fleet.add_encoder_on_new_host(screen, successor);
    for (std::size_t relay = cut_off_relays + 1; relay <= 5; ++relay)
      fleet.relay(relay).set_encoders({MiniFleet::address_of(kSecond)});
    run_asking_for_keys(fleet, 20s);
  }
  EncoderStatus status(std::size_t index) { return fleet.encoder(index).status(fleet.now()); }

  ScreenModel screen = steady_screen(4000);
  MiniFleet fleet{screen};
};

TEST_F(ReplacedInASplit, KeepsKeysApart) {
  start(3);
  replace(2, config_of(1, 3));
  EXPECT_GE(least_key_spacing(fleet, kLongAgo), 2s);
}

TEST_F(ReplacedInASplit, KeepsKeysApartThoughItsSuccessorHasMoreVoters) {
  start(3);
  replace(2, config_of(1, 5));
  const Duration spacing = least_key_spacing(fleet, kLongAgo);
  const KnownIssue issue("successors-voters", "spacing");
  EXPECT_GE(spacing, 2s);
}

// Half of two voters would miss a majority of three.
TEST_F(ReplacedInASplit, MakesNoKeyWithHalfOfItsVoters) {
  start(2);
  const std::uint64_t keys = status(0).keys;
  replace(1, config_of(1, 3));
  EXPECT_EQ(status(0).keys, keys);
}

TEST_F(ReplacedInASplit, ByAHostOfItsOwnGenerationLeavesTheTieUnbroken) {
  start(2);
  const std::uint64_t keys = status(0).keys;
  replace(1, config_of(0, 2));
  EXPECT_EQ(status(0).keys + status(1).keys, keys);
}

}  // namespace
}  // namespace holdfast
