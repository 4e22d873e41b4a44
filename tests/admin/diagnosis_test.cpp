#include "admin/diagnosis.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <set>

namespace holdfast {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Relays whose state the test sets, and whose real calls reach a real watch.
class DiagnosisTest : public testing::Test, private ServerPort {
 protected:
  struct StagedRelay {
    RelayStatus status{.attached = true,
                       .capacity = {100},
                       .own = {.free_seats = 50},
                       .census = {.viewers = 50, .members = 50}};
    std::unique_ptr<RollCaller> caller;
    bool runs = true;
  };

  // Four relays of 50 viewers on two sites, healthy for 20 s.
  DiagnosisTest() { start_fleet(4); }

  void start_fleet(std::uint32_t count) {
    relays = std::vector<StagedRelay>(count);
    listed.clear();
    for (std::uint32_t id = 0; id < count; ++id) {
      listed.push_back({.id = id});
      relays[id].status.fleet.relays = count;
      start_relay(id);
    }
    start_encoder();
    pass(20s);
  }

  void start_relay(std::uint32_t place, std::optional<std::uint32_t> id = {}) {
    relays[place].runs = true;
    relays[place].caller =
        std::make_unique<RollCaller>(now, ++lives, RelayId{id.value_or(place)}, place < 2 ? "north" : "south",
                                     "host" + std::to_string(place) + "#pins", port(), recorder);
  }

  void start_encoder() {
    keeper = std::make_unique<RollKeeper>(now, ++lives, has_peer, nowhere);
    watch = std::make_unique<FleetWatch>(now, listed);
    status.frames = 0;
  }

  void start_peer() { peer = std::make_unique<RollKeeper>(now, ++lives, true, port()); }

  // Notes in `ever_blamed` what any sample blamed.
  void pass(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += kRollTick;
      for (StagedRelay& relay : relays) {
        if (!relay.runs) continue;
        relay.caller->on_wake(now);
        relay.caller->on_turn(now, relay.status, std::array{Address{}});
      }
      if (peer) peer->on_turn(now, peer_status, Address{});
      if (encoder_runs) {
        status.frames += fps / 4;
        keeper->on_wake(now);
        keeper->on_turn(now, status, std::nullopt);
      }
      if (now - watch->now() < kWatchPeriod) continue;
      watch->observe(now, status, keeper->take_news());
      for (const std::string& line : blamed()) ever_blamed.insert(line);
    }
  }

  void for_all(const std::function<void(RelayStatus&)>& change) {
    for (StagedRelay& relay : relays) change(relay.status);
  }

  void freeze_everyone() {
    for_all([](RelayStatus& relay) { relay.census.frozen = relay.census.viewers; });
  }

  // Viewers tell of a freeze for 10 s.
  void thaw() {
    pass(Census::kLately);
    for_all([](RelayStatus& relay) { relay.census.frozen = 0; });
    pass(10s);
  }

  // Every finding that is not good, as "area level: text".
  [[nodiscard]] std::vector<std::string> blamed() const {
    std::vector<std::string> lines;
    for (const Finding& finding : diagnose(*watch).findings) {
      if (finding.level == Level::kGood) continue;
      lines.push_back(std::string(finding.area) + (finding.level == Level::kBad ? " bad: " : " warning: ") +
                      finding.text);
    }
    return lines;
  }

  [[nodiscard]] std::string_view state_of(std::uint32_t id) const {
    return judge_relay(*watch, watch->relays().at(RelayId{id})).state;
  }
  [[nodiscard]] bool is_well() const { return diagnose(*watch).is_well; }
  static auto only(const std::string& text) { return ElementsAre(HasSubstr(text)); }
  static auto always(const std::string& text) {
    return AllOf(testing::Not(IsEmpty()), Each(HasSubstr(text)));
  }

  struct : ServerPort {
    void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) override {}
  } nowhere;
  NullRecorder recorder;
  Instant now;
  std::uint64_t lives = 0;
  std::vector<ListedRelay> listed;
  std::vector<StagedRelay> relays;
  EncoderStatus status{.leads = true, .source = SourceState::kLive};
  std::uint64_t fps = 32;
  bool encoder_runs = true;
  bool has_peer = false;
  EncoderStatus peer_status{.leads = false, .ready = true, .source = SourceState::kLive};
  std::unique_ptr<RollKeeper> peer;
  std::unique_ptr<RollKeeper> keeper;
  std::unique_ptr<FleetWatch> watch;
  std::set<std::string> ever_blamed;
  std::vector<Bytes> calls;

 private:
  ServerPort& port() { return *this; }
  void send_to_server(const Address& /*to*/, ByteView head, ByteView /*body*/) override {
    calls.emplace_back(head.begin(), head.end());
    if (encoder_runs) keeper->on_datagram(now, head);
  }
};

TEST_F(DiagnosisTest, BlamesNothingInAHealthyFleet) {
  relays[0].status.census.on_poor_links = 10;
  relays[0].status.census.frozen = 1;
  pass(10s);
  EXPECT_THAT(ever_blamed, IsEmpty());
  EXPECT_TRUE(is_well());
}

TEST_F(DiagnosisTest, BlamesOnlyTheSourceThoughEveryoneFreezes) {
  fps = 0;
  status.common_age = 5s;
  pass(5s);
  EXPECT_THAT(blamed(), only("source bad"));
  fps = 32;
  status.common_age = 300ms;
  freeze_everyone();
  thaw();
  EXPECT_THAT(ever_blamed, always("source bad"));
  EXPECT_THAT(blamed(), IsEmpty());
}

TEST_F(DiagnosisTest, BlamesAnEncoderThatCannotKeepUp) {
  fps = 12;
  for (int second = 0; second < 4; ++second) {
    status.skipped_captures += 18;
    pass(1s);
  }
  EXPECT_THAT(blamed(), only("source warning: The encoder skips 60%"));
}

TEST_F(DiagnosisTest, BlamesOnlyTheEncoderForItsPause) {
  encoder_runs = false;
  for_all([](RelayStatus& relay) {
    relay.starved = true;
    relay.attached = false;
  });
  pass(9s);
  EXPECT_THAT(blamed(), only("encoder bad: This encoder has stood still for 9 s"));
  encoder_runs = true;
  status.skipped_captures += 270;
  pass(2s);
  for_all([](RelayStatus& relay) {
    relay.starved = false;
    relay.attached = true;
  });
  freeze_everyone();
  thaw();
  EXPECT_THAT(blamed(), only("encoder warning: This encoder stood still for 9 s"));
  EXPECT_THAT(ever_blamed, always("This encoder"));
}

TEST_F(DiagnosisTest, BlamesOnlyTheRelayThatPaused) {
  relays[2].runs = false;
  pass(1s);
  relays[2].runs = true;
  relays[2].status.census.frozen = 50;
  relays[1].status.census.frozen = 30;
  thaw();
  EXPECT_THAT(ever_blamed,
              always("relays warning: 4 relays attached. Relay 2 (paused): Its process stood still for 1 s"));
  pass(kFaultMemory);
  EXPECT_THAT(blamed(), IsEmpty());
}

TEST_F(DiagnosisTest, BlamesOnlyTheDeadRelayThoughItsViewersTellOfTheirFreezesFirst) {
  relays[3].runs = false;
  relays[0].status.census = {.viewers = 100, .members = 50, .on_poor_links = 40, .frozen = 50};
  thaw();
  EXPECT_THAT(ever_blamed, always("relays warning: 3 of 4 relays attached. Relay 3 (down)"));
  EXPECT_EQ(watch->census().viewers, 200);
}

TEST_F(DiagnosisTest, BlamesARelayWhoseViewersSufferOnCleanLinks) {
  relays[2].status.census.frozen = 30;
  pass(6s);
  EXPECT_THAT(ever_blamed, always("relays warning: 4 relays attached. Relay 2 (slow)"));
  relays[2].status.census.members = 0;
  pass(9s);
  EXPECT_THAT(blamed(), only("relays bad: 4 relays attached. Relay 2 (slow): Most of its viewers trail"));
}

TEST_F(DiagnosisTest, BlamesTheWiFiWhenTheSameViewersLosePackets) {
  relays[2].status.census.on_poor_links = 40;
  relays[2].status.census.frozen = 50;
  pass(6s);
  EXPECT_THAT(blamed(), only("links bad"));
  EXPECT_THAT(blamed(), only("Most are at south"));
}

TEST_F(DiagnosisTest, BlamesLinksThatLookCleanOnlyForFreezesThatGoOn) {
  freeze_everyone();
  thaw();
  EXPECT_THAT(ever_blamed, IsEmpty());
  freeze_everyone();
  pass(20s);
  EXPECT_THAT(ever_blamed, always("links warning"));
}

TEST_F(DiagnosisTest, OneViewerWhoKeepsFreezingIsNoEvidenceAgainstItsRelay) {
  for_all([](RelayStatus& relay) { relay.census = {.viewers = 4, .members = 4}; });
  relays[1].status.census = {.viewers = 4, .members = 4, .on_websocket = 1, .on_poor_links = 1, .frozen = 1};
  for (int second = 0; second < 20; ++second) {
    relays[1].status.own.freezes += 2;
    pass(1s);
  }
  EXPECT_THAT(ever_blamed, always("links warning: 1 of 16 viewers on poor links"));
}

TEST_F(DiagnosisTest, TellsOneRelaysLinkFromTheEncoders) {
  relays[1].status.uplink_loss = 0.2;
  pass(5s);
  EXPECT_THAT(blamed(), only("Relay 1 (lossy): Its link from the encoder loses 20%"));
  for_all([](RelayStatus& relay) { relay.uplink_loss = 0.2; });
  pass(5s);
  EXPECT_THAT(blamed(), only("encoder bad: Every relay loses packets"));
}

TEST_F(DiagnosisTest, BlamesARelayWhoseUplinkFlaps) {
  for (int round = 0; round < 5; ++round) {
    relays[1].status.starved = true;
    pass(1s);
    relays[1].status.starved = false;
    relays[1].status.census.frozen = 50;
    pass(2s);
  }
  EXPECT_THAT(ever_blamed, always("Relay 1 (interrupted): It was cut off"));
}

TEST_F(DiagnosisTest, BlamesARelayThatHadToLeaveAParentWhichRuns) {
  ++relays[1].status.failed_parents;
  pass(5s);
  EXPECT_THAT(ever_blamed, always("Relay 1 (interrupted)"));
}

TEST_F(DiagnosisTest, BlamesADeadHubAndNotTheRelaysThatItStarved) {
  relays[0].runs = false;
  relays[1].status.starved = true;
  pass(2s);
  relays[1].status.starved = false;
  pass(20s);
  start_relay(0);
  pass(10s);
  EXPECT_THAT(ever_blamed, always("Relay 0 ("));
  EXPECT_EQ(state_of(0), "restarted");
  EXPECT_EQ(state_of(1), "good");
}

TEST_F(DiagnosisTest, AListedRelayIsMissingUntilItIsBack) {
  relays[3].runs = false;
  pass(7200s);
  EXPECT_THAT(blamed(), only("Relay 3 (down): Not heard for 2 h, and last seen with 50 viewers"));
  start_encoder();
  pass(10s);
  EXPECT_THAT(blamed(), only("Relay 3 (down): Not heard since the encoder started"));
  EXPECT_FALSE(is_well());
  start_relay(3);
  pass(2s);
  EXPECT_THAT(blamed(), IsEmpty());
  EXPECT_TRUE(is_well());
}

TEST_F(DiagnosisTest, AnUnlistedRelayIsKnownAgainByItsAddressAndForgottenOnceDrained) {
  listed.clear();
  start_encoder();
  pass(10s);
  relays[3].runs = false;
  pass(5s);
  start_relay(3, 777);
  pass(2s);
  EXPECT_EQ(watch->relays().size(), 4);
  EXPECT_EQ(state_of(777), "restarted");
  relays[3].status.draining = true;
  pass(1s);
  relays[3].runs = false;
  pass(70s);
  EXPECT_EQ(watch->relays().size(), 3);
  EXPECT_TRUE(is_well());
}

TEST_F(DiagnosisTest, ADrainIsNoFaultAndTheNewestFaultComesFirst) {
  relays[1].status.draining = true;
  pass(2s);
  EXPECT_EQ(state_of(1), "draining");
  relays[1].status.draining = false;
  start_relay(1);
  pass(5s);
  EXPECT_THAT(ever_blamed, IsEmpty());
  for (const std::uint32_t id : {0, 3}) {
    relays[id].runs = false;
    pass(5s);
  }
  EXPECT_THAT(blamed(), ElementsAre(AllOf(HasSubstr("Relay 3 (down)"), HasSubstr("trouble: relay 0."))));
}

TEST_F(DiagnosisTest, AThousandRelaysCallSlowlyAndARestartOfTheEncoderRaisesNoAlarm) {
  start_fleet(1000);
  calls.clear();
  pass(10s);
  EXPECT_LE(calls.size(), 5000);
  encoder_runs = false;
  for_all([](RelayStatus& relay) {
    relay.starved = true;
    relay.attached = false;
  });
  pass(500ms);
  start_encoder();
  encoder_runs = true;
  pass(3s);
  for_all([](RelayStatus& relay) {
    relay.starved = false;
    relay.attached = true;
  });
  freeze_everyone();
  thaw();
  EXPECT_THAT(ever_blamed, IsEmpty());
  relays[617].runs = false;
  pass(10s);
  EXPECT_THAT(blamed(), only("Relay 617 (down)"));
}

TEST_F(DiagnosisTest, CallsThatArePlayedAgainBringNoRelayBackToLife) {
  start_relay(3);
  pass(2s);
  relays[3].runs = false;
  pass(5s);
  for (const Bytes& call : calls) keeper->on_datagram(now, call);
  pass(1s);
  EXPECT_EQ(state_of(3), "down");
}

TEST_F(DiagnosisTest, ARelayIsHeardAgainWhenAnotherWithItsIdHasGone) {
  relays.emplace_back();
  start_relay(4, 3);
  pass(2s);
  relays.pop_back();
  pass(kFaultMemory + 5s);
  EXPECT_EQ(state_of(3), "good");
}

TEST_F(DiagnosisTest, TheLargestCallIsWithinTheLimitOnUpwardMessages) {
  constexpr std::uint32_t kMost = UINT32_MAX;
  constexpr Duration kYears = 10 * 365 * 86400s;
  const wire::RelayCall call{.stamp = {1, kYears},
                             .interval = 5s,
                             .relay = RelayId{kMost},
                             .site = std::string(kMaxNameBytes, 'x'),
                             .address = std::string(wire::RelayCall::kMaxAddressBytes, 'x'),
                             .pause = {kYears, kYears},
                             .starved = {kYears, kYears},
                             .census = {kMost, kMost, kMost, kMost, kMost},
                             .capacity = {kMost},
                             .free_seats = kMost,
                             .freezes = kMost,
                             .refusals = kMost};
  EXPECT_LE(sizeof(SessionId) + wire::write(call).view().size(), 240);
}

TEST_F(DiagnosisTest, BlamesCapacityForRefusalsAndNamesTheSetting) {
  for_all([](RelayStatus& relay) {
    relay.own.free_seats = 0;
    relay.capacity.limit = RefusalReason::kEgress;
  });
  relays[0].status.own.refusals += 6;
  pass(2s);
  EXPECT_THAT(blamed(), only("capacity bad: 0 free seats. 6 joins refused"));
  EXPECT_THAT(blamed(), only("relay.egress_mbps"));
}

TEST_F(DiagnosisTest, AStandbyThatIsMissingOrUnreadyIsAWarning) {
  has_peer = true;
  start_encoder();
  pass(6s);
  EXPECT_THAT(blamed(), only("encoder warning: This encoder leads. The other has not been heard"));
  EXPECT_FALSE(is_well());
  start_peer();
  pass(2s);
  EXPECT_THAT(blamed(), IsEmpty());
  EXPECT_TRUE(is_well());
  peer_status.ready = false;
  pass(500ms);
  EXPECT_TRUE(watch->peer()->call.ready);
  pass(8s);
  EXPECT_THAT(blamed(), only("encoder warning: This encoder leads. The standby is not ready"));
}

TEST_F(DiagnosisTest, AStandbySeesNoFaultInMakingNoFramesAndTellsOfItsTakeover) {
  has_peer = true;
  std::swap(status, peer_status);
  fps = 0;
  start_encoder();
  start_peer();
  pass(30s);
  EXPECT_THAT(ever_blamed, IsEmpty());
  EXPECT_THAT(diagnose(*watch).findings[1].text, HasSubstr("This encoder is the standby"));
  peer.reset();
  status.leads = true;
  fps = 32;
  pass(20s);
  EXPECT_THAT(ever_blamed, always("encoder warning: This encoder leads. It took over"));
}

TEST_F(DiagnosisTest, TotalsSurviveARelaysRestart) {
  relays[0].status.own.freezes = 9;
  pass(2s);
  relays[0].status.own.freezes = 0;
  start_relay(0);
  pass(2s);
  relays[0].status.own.freezes = 2;
  pass(400s);
  EXPECT_EQ(watch->freezes(), 11);
  EXPECT_EQ(watch->history().size(), 300);
}

}  // namespace
}  // namespace holdfast
