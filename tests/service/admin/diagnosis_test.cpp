#include "service/admin/diagnosis.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "core/fleet/envelope.h"
#include "service/admin/metrics.h"
#include "service/admin/status_json.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Relays whose state the test sets, and whose real heartbeats reach a real watch.
class DiagnosisTest : public testing::Test {
 protected:
  // A relay's port is its place in `relays`.
  static constexpr std::uint16_t kEncoder = 7400;
  static constexpr std::uint16_t kPeer = 7401;

  struct StagedRelay {
    RelayStatus status{.attached = true,
                       .capacity = {100},
                       .own = {.free_seats = 50},
                       .census = {.viewers = 50, .members = 50}};
    std::unique_ptr<HeartbeatSender> sender;
    bool runs = true;
    PathQueues queues;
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
    relays[place].sender = std::make_unique<HeartbeatSender>(
        now, ++lives, RelayId{id.value_or(place)}, place < 2 ? "north" : "south",
        "host" + std::to_string(place) + "#pins", port_of(static_cast<std::uint16_t>(place)), recorder);
  }

  void start_encoder() {
    keeper = std::make_unique<HeartbeatCollector>(now, ++lives, has_peer, port_of(kEncoder));
    watch = std::make_unique<FleetWatch>(now, listed);
    status.frames = 0;
  }

  void start_peer() { peer = std::make_unique<HeartbeatCollector>(now, ++lives, true, port_of(kPeer)); }

  // Notes in `ever_blamed` what any sample blamed.
  void pass(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += kRollTick;
      for (StagedRelay& relay : relays) {
        if (!relay.runs) continue;
        relay.sender->on_wake(now);
        relay.sender->on_turn(now, relay.status, std::array{Address{.port = kEncoder}});
      }
      if (peer_status.leads) peer_status.frames += 8;
      if (peer) peer->on_turn(now, peer_status, Address{.port = kEncoder}, peers_sound);
      if (encoder_runs) {
        status.frames += fps / 4;
        keeper->on_wake(now);
        keeper->on_turn(now, status, std::nullopt, sound);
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

  void replay_heartbeats() {
    for (const Bytes& heartbeat : std::vector(heartbeats))
      keeper->on_datagram(now, {.port = 9999}, heartbeat);
  }
  [[nodiscard]] nlohmann::json status_json(const std::string& peer_host = "second.example.edu") const {
    return nlohmann::json::parse(encoder_status_json("lecture", *watch, {.peer_host = peer_host}, ""));
  }
  [[nodiscard]] std::string metrics() const { return encoder_metrics("lecture", *watch, {}); }

  NullRecorder recorder;
  Instant now;
  std::uint64_t lives = 0;
  std::vector<ListedRelay> listed;
  std::vector<StagedRelay> relays;
  EncoderStatus status{.leads = true, .source = SourceState::kLive};
  SoundReading sound;
  SoundReading peers_sound;
  std::uint64_t fps = 32;
  bool encoder_runs = true;
  bool has_peer = false;
  EncoderStatus peer_status{.leads = false, .ready = true, .source = SourceState::kLive};
  std::unique_ptr<HeartbeatCollector> peer;
  std::unique_ptr<HeartbeatCollector> keeper;
  std::unique_ptr<FleetWatch> watch;
  std::set<std::string> ever_blamed;
  std::vector<Bytes> heartbeats;

 private:
  struct StagedPort final : ServerPort {
    StagedPort(DiagnosisTest& fleet, std::uint16_t port) : fleet(fleet), port(port) {}
    void send_to_server(const Address& to, ByteView head, ByteView /*body*/) override {
      fleet.deliver(port, to.port, head);
    }
    DiagnosisTest& fleet;
    std::uint16_t port;
  };

  ServerPort& port_of(std::uint16_t port) { return ports_.try_emplace(port, *this, port).first->second; }

  void deliver(std::uint16_t from, std::uint16_t to, ByteView datagram) {
    const std::uint16_t place = to == kEncoder ? from : to;
    const PathQueues queues = place < relays.size() ? relays[place].queues : PathQueues{};
    if (to == kEncoder) {
      heartbeats.emplace_back(datagram.begin(), datagram.end());
      if (encoder_runs) keeper->on_datagram(now + queues.outward, {.port = from}, datagram);
    } else if (to == kPeer) {
      peer->on_datagram(now, {.port = from}, datagram);
    } else if (to < relays.size()) {
      relays[to].sender->on_datagram(now + queues.outward + queues.inward, datagram);
    }
  }

  std::map<std::uint16_t, StagedPort> ports_;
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

TEST_F(DiagnosisTest, LossThatAllShareIsTheEncodersThoughItComesAndGoesUnevenly) {
  relays[1].status.uplink_loss = 0.7;
  pass(1s);
  for_all([](RelayStatus& relay) { relay.uplink_loss = 0.7; });
  pass(10s);
  for_all([](RelayStatus& relay) { relay.uplink_loss = 0.07; });
  relays[2].status.uplink_loss = 0.04;
  pass(2s);
  EXPECT_THAT(ever_blamed, always("encoder bad: Every relay loses packets"));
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
  relays[1].status.census = {};
  pass(1s);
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

TEST_F(DiagnosisTest, AThousandRelaysReportSlowlyAndARestartOfTheEncoderRaisesNoAlarm) {
  start_fleet(1000);
  heartbeats.clear();
  pass(10s);
  EXPECT_LE(heartbeats.size(), 5000);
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

TEST_F(DiagnosisTest, HeartbeatsThatArePlayedAgainBringNoRelayBackToLife) {
  start_relay(3);
  pass(2s);
  relays[3].runs = false;
  pass(5s);
  replay_heartbeats();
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

TEST_F(DiagnosisTest, TheLargestHeartbeatIsWithinTheLimitOnUpwardMessages) {
  constexpr std::uint32_t kMost = UINT32_MAX;
  constexpr Duration kYears = 10 * 365 * 86400s;
  const wire::RelayHeartbeat heartbeat{.stamp = {1, kYears},
                                       .echo = {{1, kYears}, kYears},
                                       .interval = 5s,
                                       .relay = RelayId{kMost},
                                       .site = std::string(kMaxNameBytes, 'x'),
                                       .address = std::string(wire::RelayHeartbeat::kMaxAddressBytes, 'x'),
                                       .pause = {kYears, kYears},
                                       .starved = {kYears, kYears},
                                       .census = {kMost, kMost, kMost, kMost, kMost, kMost},
                                       .capacity = {kMost},
                                       .free_seats = kMost,
                                       .freezes = kMost,
                                       .refusals = kMost};
  EXPECT_LE(sizeof(SessionId) + wire::write(heartbeat).view().size(), 240);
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
  EXPECT_THAT(blamed(), only("encoder warning: Encoder 1 leads. Encoder 2 has not been heard"));
  EXPECT_FALSE(is_well());
  start_peer();
  pass(2s);
  EXPECT_THAT(blamed(), IsEmpty());
  EXPECT_TRUE(is_well());
  peer_status.ready = false;
  pass(500ms);
  EXPECT_TRUE(watch->peer()->heartbeat.ready);
  pass(8s);
  EXPECT_THAT(blamed(), only("encoder warning: Encoder 1 leads. The standby, encoder 2, is not ready"));
}

TEST_F(DiagnosisTest, AStandbySeesNoFaultInMakingNoFramesAndTellsOfItsTakeover) {
  has_peer = true;
  std::swap(status, peer_status);
  fps = 0;
  start_encoder();
  start_peer();
  pass(30s);
  EXPECT_THAT(ever_blamed, IsEmpty());
  EXPECT_THAT(diagnose(*watch).findings[1].text,
              HasSubstr("Encoder 2 leads. The standby, encoder 1, is ready."));
  peer.reset();
  status.leads = true;
  fps = 32;
  pass(20s);
  EXPECT_THAT(ever_blamed, always("encoder warning: Encoder 1 leads. It took over"));
}

TEST_F(DiagnosisTest, HeartbeatsOfAnyEarlierLifeAreRefusedEvenByAnEncoderThatHasRestarted) {
  for (int life = 0; life < 4; ++life) {
    start_relay(3);
    pass(2s);
  }
  relays[3].runs = false;
  pass(5s);
  replay_heartbeats();
  pass(1s);
  EXPECT_EQ(state_of(3), "down");
  start_encoder();
  pass(6s);
  replay_heartbeats();
  pass(1s);
  EXPECT_EQ(state_of(3), "down");
  EXPECT_EQ(state_of(2), "good");
}

TEST_F(DiagnosisTest, HeartbeatsThatArePlayedAgainBringNoEncoderBackToLife) {
  has_peer = true;
  start_encoder();
  for (int life = 0; life < 4; ++life) {
    start_peer();
    pass(2s);
  }
  EXPECT_TRUE(watch->peer()->is_present());
  peer.reset();
  pass(5s);
  replay_heartbeats();
  pass(1s);
  EXPECT_FALSE(watch->peer()->is_present());
}

TEST_F(DiagnosisTest, NamesTheLinksOfViewersWhoAreFarOrOnThinLinks) {
  relays[1].status.census = {.viewers = 4, .on_poor_links = 4, .on_slow_links = 4};
  pass(30s);
  EXPECT_THAT(ever_blamed, always("links warning: 4 of 154 viewers on poor links"));
  EXPECT_THAT(blamed(), only("4 have a round trip over 300 ms, or under 1 Mbit/s"));
}

TEST_F(DiagnosisTest, NamesARelaysFullLinkAndNotItsStudents) {
  relays[1].queues.outward = 80ms;
  relays[1].status.census = {.viewers = 50, .on_poor_links = 50, .frozen = 50, .on_slow_links = 50};
  pass(40s);
  EXPECT_THAT(blamed(), only("relays bad: 4 relays attached. Relay 1 (congested): Its own link is full"));
  relays[1].queues = {};
  relays[1].status.census = {.viewers = 5, .members = 5};
  pass(20s);
  EXPECT_THAT(blamed(),
              only("relays warning: 4 relays attached. Relay 1 (congested): Its own link was full"));
  EXPECT_THAT(ever_blamed, always("Relay 1 (congested)"));
}

TEST_F(DiagnosisTest, AShortQueueIsTheRelaysFaultIfItsViewersLinksTurnPoorJustThen) {
  relays[1].queues.outward = 100ms;
  relays[1].status.census = {.viewers = 50, .members = 50, .on_poor_links = 50, .frozen = 50};
  pass(1s);
  relays[1].queues = {};
  pass(30s);
  EXPECT_THAT(ever_blamed, always("relays warning: 4 relays attached. Relay 1 (congested)"));
  pass(kFaultMemory);
  relays[1].queues.outward = 100ms;
  pass(500ms);
  relays[1].queues = {};
  pass(5s);
  EXPECT_THAT(blamed(), only("links bad")) << "links that were poor long before are not its fault";
}

TEST_F(DiagnosisTest, HeartbeatsThatWaitedForAPausedEncoderAreNoQueue) {
  heartbeats.clear();
  encoder_runs = false;
  pass(9s);
  replay_heartbeats();
  encoder_runs = true;
  freeze_everyone();
  thaw();
  EXPECT_THAT(ever_blamed, always("This encoder"));
}

TEST_F(DiagnosisTest, ALongerRouteThatHarmsNobodyIsNoFault) {
  relays[1].queues = {40ms, 40ms};
  pass(30s);
  EXPECT_THAT(ever_blamed, IsEmpty());
}

TEST_F(DiagnosisTest, TellsAFullLinkToOneRelayFromTheLeadersOwn) {
  relays[1].queues.inward = 100ms;
  relays[1].status.uplink_loss = 0.5;
  pass(10s);
  EXPECT_THAT(ever_blamed, always("Relay 1 (congested): The link from the encoder to it is full"));
  start_fleet(4);
  ever_blamed.clear();
  relays[0].queues.inward = 100ms;
  relays[0].status.uplink_loss = 0.8;
  pass(1s);
  for (StagedRelay& relay : relays) relay.queues.inward = 100ms;
  relays[1].status.attached = false;
  freeze_everyone();
  pass(30s);
  EXPECT_THAT(ever_blamed, always("The leader's own link is full"));
  EXPECT_THAT(blamed(), only("encoder bad"));
}

TEST_F(DiagnosisTest, SaysHowManyViewersADrainThatWasCutShortDropped) {
  relays[1].status.draining = true;
  relays[1].status.census = {.viewers = 12, .members = 12};
  pass(2s);
  relays[1].runs = false;
  pass(5s);
  EXPECT_THAT(blamed(), only("Relay 1 (stopped): It stopped in mid-drain 5 s ago, and dropped 12 viewers."));
  relays[1].status.draining = false;
  start_relay(1);
  pass(5s);
  EXPECT_THAT(blamed(), only("Relay 1 (restarted): It dropped 12 viewers in mid-drain"));
}

TEST_F(DiagnosisTest, NamesTheVersionOfARelayThatSpeaksAnotherProtocol) {
  for (StagedRelay& relay : relays) relay.runs = false;
  start_encoder();
  wire::Writer datagram;
  datagram.fixed(SessionId{});
  // As protocols 1 and 2 have it: a nonce, the stream "a", relay 2, no site, and a role.
  datagram.rest(Bytes{wire::Attach::kType, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 'a', 2, 0, 0});
  for (int second = 0; second < 8; ++second) {
    EXPECT_FALSE(keeper->on_datagram(now, {}, datagram.view())) << "the core must refuse it";
    pass(1s);
  }
  EXPECT_EQ(state_of(2), "rejected");
  EXPECT_THAT(blamed(), ElementsAre(AllOf(HasSubstr("relays bad: Refused for its version: relay 2"),
                                          HasSubstr("protocol 1"), testing::Not(HasSubstr("secret")))));
}

TEST_F(DiagnosisTest, SoundThatIsSilentOrAbsentIsAWarningAndAMetric) {
  sound = {SoundState::kHeard, 500, -20};
  pass(2s);
  EXPECT_THAT(ever_blamed, IsEmpty());
  EXPECT_THAT(metrics(), AllOf(HasSubstr("\nholdfast_sound_packets_total 500\n"),
                               HasSubstr("\nholdfast_sound_level_dbfs -20\n")));
  sound.state = SoundState::kSilent;
  pass(1s);
  EXPECT_THAT(blamed(), only("source warning: Live, at 32 frames a second. Its sound is silent"));
  EXPECT_THAT(metrics(), HasSubstr("\nholdfast_sound_silent 1\n"));
  sound.state = SoundState::kAbsent;
  pass(1s);
  EXPECT_THAT(blamed(), only("It has no sound track"));
  EXPECT_THAT(metrics(), HasSubstr("\nholdfast_sound_absent 1\n"));
}

TEST_F(DiagnosisTest, AVoterWithNoViewersIsNoFaultAndNoLimitToRaise) {
  start_fleet(2);
  relays[0].status = {.attached = true, .capacity = {0}};
  relays[1].status.capacity.limit = RefusalReason::kEgress;
  pass(20s);
  EXPECT_THAT(ever_blamed, IsEmpty());
  EXPECT_TRUE(is_well());
  relays[1].status.own.free_seats = 0;
  pass(2s);
  EXPECT_THAT(blamed(), only("The limit on 1 relay is \"egress\""));
}

// This encoder leads, and the other stands by.
class PairTest : public DiagnosisTest {
 protected:
  PairTest() {
    has_peer = true;
    start_encoder();
    start_peer();
    pass(10s);
  }

  void swap_roles() {
    std::swap(status.leads, peer_status.leads);
    std::swap(status.ready, peer_status.ready);
    fps = status.leads ? 32 : 0;
  }
};

TEST_F(PairTest, AStandbyWithNoSourceIsAWarningOnBothPages) {
  EXPECT_THAT(metrics(), HasSubstr("\nholdfast_standby_ready 1\n"));
  peer_status.source = SourceState::kNotStarted;
  pass(7s);
  EXPECT_THAT(blamed(), only("encoder warning: Encoder 1 leads. The standby, encoder 2, has no source"));
  EXPECT_FALSE(is_well());
  EXPECT_THAT(metrics(), HasSubstr("\nholdfast_standby_ready 0\n"));
  swap_roles();
  peer_status.source = SourceState::kLive;
  status.source = SourceState::kDisconnected;
  pass(7s);
  EXPECT_THAT(blamed(), only("The standby, encoder 1, has no source"));
  EXPECT_FALSE(is_well());
  EXPECT_THAT(metrics(), HasSubstr("\nholdfast_standby_ready 0\n"));
}

TEST_F(PairTest, BlockedKeysAreAFaultOfTheEncoderAndLeaveNoCapacity) {
  status.keys_blocked = true;
  pass(1s);
  EXPECT_THAT(blamed(), ElementsAre(AllOf(HasSubstr("encoder bad"), HasSubstr("`holdfast declare-dead 2`")),
                                    HasSubstr("capacity bad: 200 free seats. Nobody can take one")));
  EXPECT_THAT(metrics(), HasSubstr("\nholdfast_keys_blocked 1\n"));
  EXPECT_FALSE(is_well());
}

TEST_F(PairTest, VotersThatDifferAreAFaultOnEitherEncodersWord) {
  peer_status.voters_differ = true;
  pass(1s);
  EXPECT_THAT(blamed(), ElementsAre(AllOf(HasSubstr("encoder bad"), HasSubstr("different voters"))));
  EXPECT_THAT(metrics(), HasSubstr("\nholdfast_voters_differ 1\n"));
}

TEST_F(PairTest, AWrongPictureIsOnBothPagesForAMinute) {
  status.wrong_pictures = 2;
  pass(50s);
  EXPECT_THAT(blamed(), only("found 2 wrong pictures"));
  pass(15s);
  EXPECT_THAT(blamed(), IsEmpty());
  EXPECT_THAT(metrics(), HasSubstr("\nholdfast_wrong_pictures_total 2\n"));
  swap_roles();
  peer_status.wrong_pictures = 1;
  pass(2s);
  EXPECT_THAT(blamed(), only("found 1 wrong picture,"));
}

TEST_F(PairTest, AStandbyWhoseSourceAloneLacksSoundIsAWarning) {
  sound.state = SoundState::kHeard;
  peers_sound.state = SoundState::kAbsent;
  pass(2s);
  EXPECT_THAT(
      blamed(),
      only("encoder warning: Encoder 1 leads. The standby, encoder 2, is ready. Its source has no sound"));
}

TEST_F(PairTest, AStandbysChartsShowTheLeadersStreamAndAGapForWhatItDidNotKnow) {
  swap_roles();
  pass(5s);
  peer.reset();
  pass(2s);
  const nlohmann::json shown = status_json()["history"]["fps"];
  EXPECT_EQ(shown.size(), 17);
  EXPECT_THAT(std::vector(shown.begin(), shown.end() - 2), Each(32));
  EXPECT_THAT(std::vector(shown.end() - 2, shown.end()), Each(nlohmann::json()));
}

TEST_F(PairTest, EachLinksToTheOthersPageWhereABrowserCouldReachIt) {
  const auto other_at = [&](const std::string& listen, const std::string& host) {
    peer->set_admin_address(listen);
    pass(1s);
    return status_json(host)["encoder"]["other"];
  };
  EXPECT_EQ(status_json()["encoder"]["leader"], 1);
  EXPECT_EQ(other_at("0.0.0.0:7401", "b.example.edu")["page"], "http://b.example.edu:7401/");
  EXPECT_EQ(other_at("127.0.0.1:7399", "127.0.0.1")["page"], "http://127.0.0.1:7399/");
  EXPECT_EQ(other_at("127.0.0.1:7401", "b.example.edu")["page"], nullptr);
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
