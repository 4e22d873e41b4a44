// A lecture whose encoders and voters are replaced with no person's word.
#include "core/base/random.h"
#include "core/fleet/key_vote.h"
#include "kits/core_kit/key_spacing.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

constexpr std::size_t host_of(std::size_t encoder) {
  return encoder * MiniFleet::kSecondEncoder;
}

// Two encoders, and relays with a member each. News of the plan does not reach the servers that are
// `cut_off`.
class PooledLecture {
 public:
  PooledLecture(std::size_t relays, std::initializer_list<std::uint32_t> voters) : relays_(relays) {
    for (const std::uint32_t slot : {0, 1}) fleet.restart_encoder(screen_, slot, config_of(slot));
    for (std::size_t count = 0; count < relays; ++count) fleet.add_viewer(fleet.add_relay());
    fleet.tamper = [this](Packet& packet) {
      return !is_between_servers(packet) || (!dead.contains(packet.from) && !dead.contains(packet.to) &&
                                             cut_off.contains(packet.from) == cut_off.contains(packet.to));
    };
    name_voters(voters);
    fleet.run(8s);
  }

  void replace(std::uint32_t slot) {
    const Address old = MiniFleet::address_of(host_of(std::exchange(holders_.at(slot), encoders_++)));
    ++generations_.at(slot);
    EncoderConfig config = config_of(slot);
    config.replaces = old;
    fleet.add_encoder_on_new_host(screen_, config);
    fleet.encoder(holders_.at(slot)).set_voters(round);
  }

  void name_voters(std::initializer_list<std::uint32_t> voters) {
    if (round.former.empty()) round.former = round.voters;
    round.voters.clear();
    for (const std::uint32_t voter : voters) round.voters.push_back(RelayId{voter});
    ++round.number;
    publish();
  }

  void drop_former_voters() {
    round.former.clear();
    ++round.number;
    publish();
  }

  void start_from_disk(std::size_t relay, wire::VoterRound stored) {
    fleet.restart_relay(relay);
    stored.is_recalled = true;
    fleet.relay(relay).set_voters(stored);
  }

  void start_encoder_from_disk(std::uint32_t slot, wire::VoterRound stored) {
    fleet.restart_encoder(screen_, slot, config_of(slot));
    stored.is_recalled = true;
    fleet.encoder(slot).set_voters(stored);
  }

  void publish() {
    for (std::size_t relay = 1; relay <= relays_; ++relay) {
      if (cut_off.contains(relay)) continue;
      fleet.relay(relay).set_encoders({*config_of(1).peer, *config_of(0).peer});
      fleet.relay(relay).set_voters(round);
    }
    for (const std::uint32_t slot : {0, 1}) {
      if (cut_off.contains(host(slot))) continue;
      fleet.encoder(holders_.at(slot)).set_peer(*config_of(slot).peer);
      fleet.encoder(holders_.at(slot)).set_voters(round);
    }
  }

  [[nodiscard]] std::size_t host(std::uint32_t slot) const { return host_of(holders_.at(slot)); }
  EncoderStatus status(std::uint32_t slot) { return fleet.encoder(holders_.at(slot)).status(fleet.now()); }
  ViewerStatus viewer_at(std::size_t relay) { return fleet.viewer(relay - 1).status(fleet.now()); }

  bool makes_keys() {
    const Instant from = fleet.now();
    fleet.resize_screen();
    fleet.run(4s);
    return !fleet.events(EventKind::kKeyAccepted, from).empty();
  }

  void expect_a_leader_and_a_ready_standby(std::uint32_t members) {
    EXPECT_EQ(status(0).fleet.members + status(1).fleet.members, members);
    EXPECT_NE(status(0).leads, status(1).leads);
    EXPECT_TRUE(status(0).ready || status(1).ready);
  }

 private:
  [[nodiscard]] EncoderConfig config_of(std::uint32_t slot) const {
    return {.seed = holders_.at(slot) + 1,
            .index = slot,
            .generation = generations_.at(slot),
            .is_replaceable = true,
            .peer = MiniFleet::address_of(host(1 - slot))};
  }

  ScreenModel screen_ = steady_screen(4000);
  std::size_t relays_;
  std::size_t encoders_ = 2;
  std::array<std::size_t, 2> holders_{0, 1};
  std::array<std::uint32_t, 2> generations_{};

 public:
  MiniFleet fleet{screen_, 2};
  wire::VoterRound round;
  std::set<std::size_t> dead;
  std::set<std::size_t> cut_off;
};

TEST(PooledLectures, MakeTheirFirstKeyAsSoonAsFreshVotersMayConsent) {
  const PooledLecture lecture(3, {1, 2, 3});
  const Duration took = lecture.fleet.events(EventKind::kKeyAccepted).at(0).at - (lecture.fleet.now() - 8s);
  EXPECT_GE(took, 2360ms);
  EXPECT_LE(took, 2500ms);
}

TEST(PooledLectures, FillARelayThatAttachesInTheMiddleWithNoKey) {
  PooledLecture lecture(3, {1, 2, 3});
  const std::uint64_t keys = lecture.status(0).keys;
  const std::size_t relay = lecture.fleet.add_relay();
  lecture.fleet.run(400ms);
  const RelayStatus status = lecture.fleet.relay(relay).status(lecture.fleet.now());
  EXPECT_TRUE(status.attached && !status.starved);
  EXPECT_GT(status.stream_bytes, 30U * 4000) << "more than was made since it came";
  EXPECT_EQ(lecture.status(0).keys, keys);
}

TEST(PooledLectures, OutliveOneLeaderAfterAnotherWithOneOfThreeRelaysDead) {
  PooledLecture lecture(3, {1, 2, 3});
  lecture.dead = {3};
  for (const std::uint32_t slot : {0, 1, 0, 1, 0, 1, 0, 1, 0}) {
    ASSERT_TRUE(lecture.status(slot).leads);
    lecture.dead.insert(lecture.host(slot));
    lecture.fleet.run(200ms);
    EXPECT_TRUE(lecture.status(1 - slot).leads);
    lecture.fleet.run(3s);
    lecture.replace(slot);
    lecture.publish();
    lecture.fleet.run(3s);
    lecture.expect_a_leader_and_a_ready_standby(3);
  }
  EXPECT_EQ(lecture.viewer_at(1).freezes + lecture.viewer_at(2).freezes, 0U);
  EXPECT_EQ(lecture.viewer_at(1).keys, 1U);
  EXPECT_TRUE(lecture.makes_keys());
}

// A relay then has four links and the news of two slots to fit into what it may send upward.
TEST(PooledLectures, HandTheLeadOverFromALivingHostAsFastAsFromADeadOne) {
  PooledLecture lecture(3, {1, 2, 3});
  for (int move = 0; move < 20; ++move) {
    const Instant from = lecture.fleet.now();
    lecture.replace(lecture.status(0).leads ? 0 : 1);
    lecture.publish();
    lecture.fleet.run(3s + move * 17ms);
    const Instant left_at = lecture.fleet.events(EventKind::kSteppedDown, from).at(0).at;
    EXPECT_LE((lecture.fleet.events(EventKind::kLed, from).at(0).at - left_at) / 1ms, 200) << move;
  }
  EXPECT_EQ(lecture.viewer_at(1).freezes, 0U);
  for (const std::size_t relay : {1, 2, 3})
    EXPECT_TRUE(lecture.fleet.relay(relay).status(lecture.fleet.now()).has_spare_parent);
}

TEST(PooledLectures, GoOnFromTheirPictureWhenBothEncodersAreReplaced) {
  PooledLecture lecture(3, {1, 2, 3});
  const Epoch epoch = lecture.status(0).epoch;
  lecture.dead = {lecture.host(0), lecture.host(1)};
  lecture.fleet.run(3s);
  for (const std::uint32_t slot : {0, 1}) lecture.replace(slot);
  lecture.publish();
  lecture.fleet.run(10s);
  lecture.expect_a_leader_and_a_ready_standby(3);
  EXPECT_EQ(lecture.status(0).epoch, epoch);
}

TEST(PooledLectures, OfTwoRelaysThatLoseOneWithTheLeaderMakeNoKeyUntilTheVotersChange) {
  PooledLecture lecture(2, {1, 2});
  lecture.dead = {lecture.host(0), 2};
  lecture.fleet.run(3s);
  EXPECT_TRUE(lecture.status(1).leads);
  EXPECT_FALSE(lecture.makes_keys());
  EXPECT_TRUE(lecture.status(1).keys_blocked);
  lecture.name_voters({1});
  lecture.drop_former_voters();
  EXPECT_TRUE(lecture.makes_keys());
}

TEST(PooledLectures, WhoseVotersDoNotCarryThemMakeNoKeyUntilTheVotersChange) {
  PooledLecture lecture(3, {7, 8, 9});
  EXPECT_FALSE(lecture.makes_keys()) << "the standby's vote does not count";
  lecture.dead = {lecture.host(1)};
  lecture.name_voters({1, 2, 3});
  EXPECT_FALSE(lecture.makes_keys()) << "it needs most of the former ones too";
  lecture.drop_former_voters();
  EXPECT_TRUE(lecture.makes_keys());
}

TEST(PooledLectures, ChangeTheirVotersUnseenThoughTheLeaderIsToldFirstOrLast) {
  for (const std::uint32_t late : {0, 1}) {
    PooledLecture lecture(4, {1, 2, 3});
    for (const bool is_first_step : {true, false}) {
      lecture.cut_off = {lecture.host(late)};
      is_first_step ? lecture.name_voters({1, 2, 4}) : lecture.drop_former_voters();
      lecture.cut_off = {};
      lecture.fleet.run(600ms);
      lecture.publish();
      lecture.fleet.run(1s);
    }
    lecture.fleet.run(3s);
    lecture.expect_a_leader_and_a_ready_standby(4);
    EXPECT_EQ(lecture.fleet.events(EventKind::kLed).size(), 1U);
    EXPECT_EQ(lecture.viewer_at(1).freezes, 0U);
    EXPECT_EQ(lecture.viewer_at(1).keys, 1U);
    EXPECT_TRUE(lecture.makes_keys());
  }
}

TEST(PooledLectures, KeepTheirLeaderThoughAVoterComesBackToTheStandbyFirst) {
  PooledLecture lecture(3, {1, 2, 3});
  const Instant back_at = lecture.fleet.now() + 1s;
  lecture.fleet.tamper = [&](const Packet& packet) {
    const auto touches = [&](std::size_t server) { return packet.from == server || packet.to == server; };
    return !is_between_servers(packet) ||
           (!touches(3) && (!touches(2) || lecture.fleet.now() > back_at + (touches(0) ? 100ms : 0ms)));
  };
  lecture.fleet.run(4s);
  EXPECT_EQ(lecture.fleet.events(EventKind::kLed).size(), 1U);
}

// Control stops when it has told only some servers of a step.
TEST(PooledLectures, MakeKeysWhereverAChangeOfVotersStops) {
  const std::size_t standby = host_of(1);
  for (const std::set<std::size_t>& untold : {std::set<std::size_t>{}, {0, standby}, {1, 2, 4}, {0, 2, 4}}) {
    PooledLecture lecture(4, {1, 2, 3});
    lecture.dead = {3};
    for (const bool is_first_step : {true, false}) {
      lecture.cut_off = untold;
      is_first_step ? lecture.name_voters({1, 2, 4}) : lecture.drop_former_voters();
      lecture.cut_off = {};
      const Instant from = lecture.fleet.now();
      ASSERT_TRUE(lecture.makes_keys());
      EXPECT_LT(lecture.fleet.events(EventKind::kKeyAccepted, from).front().at - from, kKeyLead);
    }
  }
}

// The leader and voter 3 are cut off, and the others go on with voters 1, 2 and 4.
class LeftBehind : public testing::Test {
 protected:
  LeftBehind() {
    lecture.cut_off = {lecture.host(0), 3};
    lecture.name_voters({1, 2, 4});
    lecture.fleet.run(kVoterTrustedFor);
    lecture.drop_former_voters();
  }

  PooledLecture lecture{4, {1, 2, 3}};
  const wire::VoterRound first_round = lecture.round;
};

TEST_F(LeftBehind, AnEncoderGetsNoKeyFromAVoterOfALaterRound) {
  lecture.cut_off.insert(2);
  const std::uint64_t keys = lecture.status(0).keys;
  run_asking_for_keys(lecture.fleet, 10s);
  EXPECT_EQ(lecture.status(0).keys, keys);
  EXPECT_GE(least_key_spacing(lecture.fleet, kLongAgo), 2s);
}

TEST_F(LeftBehind, AnEncoderGetsNoKeyFromAVoterThatIsRestoredFromAnOldDisk) {
  lecture.cut_off.insert(2);
  lecture.start_from_disk(2, first_round);
  const std::uint64_t keys = lecture.status(0).keys;
  run_asking_for_keys(lecture.fleet, 15s);
  EXPECT_EQ(lecture.status(0).keys, keys);
  EXPECT_GE(least_key_spacing(lecture.fleet, kLongAgo), 2s);
}

// Both encoders knew of the change, so it did not wait for voters 1 and 2.
TEST(PooledLectures, GiveNoKeyToAnEncoderThatIsRestoredBesideTheVotersThatWereGivenUp) {
  PooledLecture lecture(5, {1, 2, 3});
  const wire::VoterRound first_round = lecture.round;
  lecture.cut_off = {1, 2};
  lecture.name_voters({3, 4, 5});
  lecture.fleet.run(3s);
  lecture.drop_former_voters();
  lecture.cut_off.insert(lecture.host(0));
  lecture.start_encoder_from_disk(0, first_round);
  run_asking_for_keys(lecture.fleet, 15s);
  EXPECT_EQ(lecture.status(0).keys, 0U);
  EXPECT_GE(least_key_spacing(lecture.fleet, kLongAgo), 2s);
}

TEST(PooledLectures, KeepKeysApartWhenAnEncoderIsRestoredBesideAllItsFormerVoters) {
  PooledLecture lecture(6, {1, 2, 3});
  const wire::VoterRound first_round = lecture.round;
  lecture.cut_off = {1, 2, 3};
  lecture.name_voters({4, 5, 6});
  lecture.fleet.run(3s);
  lecture.drop_former_voters();
  lecture.cut_off.insert(lecture.host(0));
  lecture.start_encoder_from_disk(0, first_round);
  run_asking_for_keys(lecture.fleet, 15s);
  EXPECT_EQ(lecture.status(0).keys, 0U);
  EXPECT_GE(least_key_spacing(lecture.fleet, kLongAgo), 2s);
}

TEST(PooledLectures, KeepKeysApartWhenTheirOnlyVoterIsRestoredBesideALeaderThatWasLeftBehind) {
  PooledLecture lecture(3, {1});
  const wire::VoterRound first_round = lecture.round;
  lecture.cut_off = {lecture.host(0)};
  lecture.name_voters({1, 2, 3});
  lecture.fleet.run(kVoterTrustedFor);
  lecture.drop_former_voters();
  lecture.cut_off.insert(1);
  lecture.start_from_disk(1, first_round);
  const std::uint64_t keys = lecture.status(0).keys;
  run_asking_for_keys(lecture.fleet, 15s);
  EXPECT_EQ(lecture.status(0).keys, keys);
  EXPECT_GE(least_key_spacing(lecture.fleet, kLongAgo), 2s);
}

TEST(PooledLectures, MakeKeysWithNoControlWhenOneVoterIsDeadAndTheOthersRestart) {
  PooledLecture lecture(3, {1, 2, 3});
  lecture.dead = {3};
  lecture.fleet.run(kVoterTrustedFor);
  for (const std::size_t relay : {1, 2}) lecture.start_from_disk(relay, lecture.round);
  lecture.fleet.run(kVoterTrustedFor);
  EXPECT_TRUE(lecture.makes_keys());
  lecture.dead.insert(lecture.host(0));
  EXPECT_TRUE(lecture.makes_keys());
}

TEST(PooledLectures, ComeBackFromAPowerCutWithNoControlOnceEveryVoterHas) {
  PooledLecture lecture(3, {1, 2, 3});
  for (const std::uint32_t slot : {0, 1}) lecture.start_encoder_from_disk(slot, lecture.round);
  for (const std::size_t relay : {1, 2, 3}) lecture.start_from_disk(relay, lecture.round);
  lecture.dead = {3};
  lecture.fleet.run(4s);
  EXPECT_FALSE(lecture.makes_keys());
  lecture.dead = {};
  EXPECT_TRUE(lecture.makes_keys());
}

TEST(PooledLectures, ComeBackFromAPowerCutWithNoControlThoughAVoterStaysAway) {
  PooledLecture lecture(3, {1, 2, 3});
  lecture.dead = {3};
  for (const std::uint32_t slot : {0, 1}) lecture.start_encoder_from_disk(slot, lecture.round);
  for (const std::size_t relay : {1, 2}) lecture.start_from_disk(relay, lecture.round);
  lecture.fleet.run(4s);
  const bool makes_keys_unaided = lecture.makes_keys();
  lecture.publish();
  ASSERT_TRUE(lecture.makes_keys());
  const KnownIssue issue("waits-for-the-dead", "makes_keys_unaided");
  EXPECT_TRUE(makes_keys_unaided);
}

// Voter 3 was told of the change, and starts again like both encoders. Their successors run on.
Duration spacing_after_restarts(bool from_old_disks) {
  PooledLecture lecture(5, {1, 2, 3});
  const wire::VoterRound first_round = lecture.round;
  lecture.cut_off = {1, 2};
  lecture.name_voters({3, 4, 5});
  lecture.fleet.run(3s);
  lecture.drop_former_voters();
  lecture.cut_off.insert({3, lecture.host(0), lecture.host(1)});
  const wire::VoterRound on_disk = from_old_disks ? first_round : lecture.round;
  lecture.start_from_disk(3, on_disk);
  for (const std::uint32_t slot : {0, 1}) lecture.start_encoder_from_disk(slot, on_disk);
  for (const std::uint32_t slot : {0, 1}) lecture.replace(slot);
  lecture.publish();
  run_asking_for_keys(lecture.fleet, 20s);
  return least_key_spacing(lecture.fleet, kLongAgo);
}

TEST(PooledLectures, KeepKeysApartWhenAllWhoKnewOfAChangeOfVotersAreRestored) {
  ASSERT_GE(spacing_after_restarts(false), 2s);
  const Duration spacing = spacing_after_restarts(true);
  const KnownIssue issue("forgotten-voters", "spacing");
  EXPECT_GE(spacing, 2s);
}

// Each cut-off encoder is replaced on the other side, and runs on.
TEST(PooledLectures, KeepKeysApartThroughRandomSplitsWithReplacements) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    PooledLecture lecture(4, {1, 2, 3});
    for (int split = 0; split < 3; ++split) {
      lecture.cut_off = {1 + random.below(4), 1 + random.below(4)};
      const std::uint64_t which = 1 + random.below(5);
      for (const std::uint32_t slot : {0, 1}) {
        if (which > 2 || which == slot + 1) lecture.cut_off.insert(lecture.host(slot));
      }
      run_asking_for_keys(lecture.fleet, random.below(4) * 1s);
      for (const std::uint32_t slot : {0, 1}) {
        if (lecture.cut_off.contains(lecture.host(slot))) lecture.replace(slot);
      }
      lecture.publish();
      run_asking_for_keys(lecture.fleet, (1 + random.below(10)) * 1s);
      lecture.cut_off = {};
      lecture.publish();
      run_asking_for_keys(lecture.fleet, random.below(4) * 1s);
    }
    lecture.fleet.run(15s);
    EXPECT_GE(least_key_spacing(lecture.fleet, kLongAgo), 2s);
    lecture.expect_a_leader_and_a_ready_standby(4);
  }
}

}  // namespace
}  // namespace holdfast
