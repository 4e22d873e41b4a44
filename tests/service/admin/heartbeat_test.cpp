// Which heartbeats are believed, and how large they are.
#include "staged_fleet.h"

namespace holdfast {
namespace {

using testing::IsEmpty;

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

TEST_F(DiagnosisTest, AClassThatComesWhileNoEncoderRunsHasSeenNoLecture) {
  for_all([](RelayStatus& relay) { relay = {.attached = true, .source = SourceState::kLive}; });
  pass(2s);
  encoder_runs = false;
  for_all([](RelayStatus& relay) {
    relay = {.starved = true, .source = SourceState::kLive, .census = {.viewers = 5}, .connections = 5};
  });
  pass(10s);
  status.source = SourceState::kNotStarted;
  fps = 0;
  start_encoder();
  encoder_runs = true;
  // The new encoder's word of its source comes after the relay is attached.
  for_all([](RelayStatus& relay) { relay.attached = true; });
  pass(kRollTick);
  for_all([](RelayStatus& relay) {
    relay.starved = false;
    relay.source = SourceState::kNotStarted;
  });
  pass(20s);
  EXPECT_THAT(blamed(), testing::Contains(testing::HasSubstr("source warning: Waiting")));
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
  EXPECT_EQ(state_of(3), "unheard");
  EXPECT_EQ(state_of(2), "good");
}

TEST_F(DiagnosisTest, HeartbeatsThatArePlayedAgainBringNoEncoderBackToLife) {
  has_peer = true;
  start_encoder();
  for (int life = 0; life < 4; ++life) {
    start_peer();
    pass(2s);
  }
  EXPECT_TRUE(watch->encoders().peer()->is_present());
  peer.reset();
  pass(5s);
  replay_heartbeats();
  pass(1s);
  EXPECT_FALSE(watch->encoders().peer()->is_present());
}

}  // namespace
}  // namespace holdfast
