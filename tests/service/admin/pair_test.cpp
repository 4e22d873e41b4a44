// Two encoders: what each says of the other, and of the standby.
#include "kits/known_kit/known_issue.h"
#include "staged_fleet.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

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
  EXPECT_TRUE(watch->encoders().peer()->heartbeat.ready);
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

TEST_F(DiagnosisTest, TheFirstToLeadHasTakenOverFromNobody) {
  has_peer = true;
  status.leads = false;
  start_encoder();
  start_peer();
  pass(20s);
  status.leads = true;
  pass(2s);
  EXPECT_THAT(diagnose(*watch).findings[1].text, HasSubstr("Encoder 1 leads. The standby"));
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
  EXPECT_THAT(blamed(), ElementsAre(AllOf(HasSubstr("encoder bad"), Not(HasSubstr("declare-dead"))),
                                    HasSubstr("capacity bad")))
      << "the other is heard, so it is not dead";
  peer.reset();
  pass(3s);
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

TEST_F(PairTest, ALeaderThatWakesReplacedDoesNotGuessWhatItMissed) {
  now += 13s;
  swap_roles();
  pass(kRollTick);
  EXPECT_TRUE(status_json()["history"]["fps"].back().is_null());
  pass(3s);
  EXPECT_THAT(diagnose(*watch).findings[1].text, HasSubstr("Encoder 2 leads. The standby"));
}

TEST_F(PairTest, EachLinksToTheOthersPageWhereABrowserCouldReachIt) {
  const auto other_at = [&](const std::string& listen, const std::string& host) {
    peer->set_admin_address(listen);
    pass(1s);
    return status_json(host)["encoder"]["other"];
  };
  EXPECT_EQ(status_json()["encoder"]["leader"], 1);
  EXPECT_EQ(other_at("0.0.0.0:7401", "b.example.edu")["page"], "https://b.example.edu:7401/");
  EXPECT_EQ(other_at("127.0.0.1:7399", "127.0.0.1")["page"], "http://127.0.0.1:7399/");
  EXPECT_EQ(other_at("127.0.0.1:7401", "b.example.edu")["page"], nullptr);
}

TEST_F(PairTest, AStandbyThatLacksRelaysOrVotersIsNotReadyEvenBeforeTheLecture) {
  status.source = SourceState::kNotStarted;
  peer_status = {.leads = false, .lacks_relays = true};
  pass(8s);
  EXPECT_THAT(blamed().back(),
              HasSubstr("The standby, encoder 2, is not ready: it does not hear most relays"));
  EXPECT_FALSE(is_well());
  peer_status = {.leads = false, .lacks_voters = true};
  pass(8s);
  EXPECT_THAT(blamed().back(), HasSubstr("it does not hear most voters"));
  EXPECT_FALSE(is_well());
}

TEST_F(PairTest, TheLeaderIsTheOneThatRelaysFollowThoughTheOtherStillClaimsToLead) {
  status.fleet.relays = 4;
  peer_status = {.leads = true, .keys_blocked = true, .source = SourceState::kLive};
  pass(20s);
  EXPECT_THAT(ever_blamed, always("encoder warning: Encoder 1 leads. The standby, encoder 2, is not ready"));
  EXPECT_EQ(status_json()["encoder"]["other"]["leads"], false);
  EXPECT_FALSE(is_well());
}

TEST_F(PairTest, ALeaderThatRelaysHaveLeftNamesItsSuccessorAndPagesNobodyForKeys) {
  status.keys_blocked = true;
  peer_status = {.leads = true, .source = SourceState::kLive, .fleet = {.relays = 4}};
  pass(25s);
  EXPECT_THAT(blamed(), only("encoder warning: Encoder 2 leads. It took over 24 s ago"));
  EXPECT_THAT(metrics(),
              AllOf(HasSubstr("\nholdfast_keys_blocked 0\n"), HasSubstr("\nholdfast_encoder_leads 0\n")));
  EXPECT_EQ(status_json()["history"]["fps"].back(), 32);
}

TEST_F(PairTest, TwoLeadersThatBothHaveRelaysAreAFault) {
  status.fleet.relays = 2;
  peer_status = {.leads = true, .source = SourceState::kLive, .fleet = {.relays = 2}};
  pass(7s);
  EXPECT_THAT(blamed(), only("encoder bad: Both encoders say that they lead"));
}

TEST_F(PairTest, AKilledLeaderIsNoSecondLeader) {
  swap_roles();
  peer_status.fleet.relays = 4;
  pass(5500ms);
  peer.reset();
  swap_roles();
  for (int second = 0; second < 3; ++second) {
    pass(1s);
    EXPECT_EQ(watch->encoders().leader_id(), 1);
    EXPECT_EQ(status_json()["encoder"]["other"]["leads"], false);
  }
}

TEST_F(PairTest, AStandbyThatDiedAndIsBackStaysOnShowForAMinute) {
  peer.reset();
  pass(5s);
  start_peer();
  pass(50s);
  EXPECT_THAT(blamed(), only("is ready. Encoder 2 restarted, and was away for 6 s"));
  EXPECT_TRUE(is_well());
  pass(15s);
  EXPECT_THAT(blamed(), IsEmpty());
}

TEST_F(PairTest, SaysHowOldTheOldestHeartbeatIsThatItsVerdictRestsOn) {
  EXPECT_LE(status_json()["oldest_news_ms"], 500);
  peer.reset();
  pass(1s);
  EXPECT_TRUE(is_well());
  EXPECT_EQ(status_json()["oldest_news_ms"], 1000);
}

TEST_F(PairTest, AnEncoderThatHasLedIsReadyOnlyOnceItsLinkCarriesTheStream) {
  swap_roles();
  for (int second = 0; second < 10; ++second) {
    peer_status.frame_bytes += 250'000;
    pass(1s);
  }
  peers_packet_time = 5ms;
  swap_roles();
  for (int second = 0; second < 90; ++second) {
    status.frame_bytes += 250'000;
    pass(1s);
    ASSERT_FALSE(watch->encoders().can_take_over()) << second;
  }
  EXPECT_THAT(blamed(), only("encoder 2, is not ready: its own link has not been seen to carry the stream"));
  EXPECT_FALSE(is_well());
  peers_packet_time = 500us;
  pass(3s);
  EXPECT_TRUE(watch->encoders().can_take_over());
  EXPECT_TRUE(is_well());
}

TEST_F(PairTest, AStandbyThatStartsOnAThinLinkIsNotReady) {
  peers_packet_time = 5ms;
  start_peer();
  for (int second = 0; second < 30; ++second) {
    status.frame_bytes += second < 3 ? 0 : 250'000;
    pass(1s);
  }
  EXPECT_FALSE(watch->encoders().can_take_over());
}

// The leader makes 2 Mbit/s for each of four relays.
class TrialTest : public PairTest {
 protected:
  void lecture(Duration span) {
    for (const Instant end = now + span; now < end;) {
      status.frame_bytes += 250'000;
      pass(1s);
      was_always_ready = was_always_ready && watch->encoders().can_take_over();
    }
  }

  bool was_always_ready = true;
};

TEST_F(TrialTest, AShapersBucketDoesNotPassForAWideLink) {
  peers_packet_time = 5ms;
  peers_bucket = 110;
  lecture(10s);
  for (int second = 0; second < 30; ++second) {
    lecture(1s);
    ASSERT_FALSE(watch->encoders().can_take_over()) << second;
  }
}

TEST_F(TrialTest, AStandbyThatStartsOnAStillSlideMustCarryWhatCameBefore) {
  lecture(10s);
  pass(20s);
  peers_packet_time = 5ms;
  start_peer();
  pass(2s);
  for (int second = 0; second < 10; ++second) {
    pass(1s);
    ASSERT_FALSE(watch->encoders().can_take_over()) << second;
  }
}

TEST_F(TrialTest, AWayThatCarriesOneCopyIsEnoughForEachRelay) {
  for (StagedRelay& relay : relays) relay.packet_time = 2ms;
  lecture(30s);
  EXPECT_TRUE(was_always_ready);
  swap_roles();
  pass(2s);
  swap_roles();
  lecture(3s);
  EXPECT_TRUE(watch->encoders().can_take_over());
}

TEST_F(TrialTest, ARelayThatIsThinOrDiesSaysNothingOfTheStandby) {
  relays[0].packet_time = 10ms;
  lecture(2s);
  relays[1].runs = false;
  lecture(30s);
  EXPECT_TRUE(was_always_ready);
}

TEST_F(TrialTest, EndsOnceTheStreamHasStoppedGrowing) {
  lecture(20s);
  peers_large_datagrams = 0;
  lecture(60s);
  EXPECT_EQ(peers_large_datagrams, 0);
}

TEST_F(TrialTest, ThatKeepsFailingLeavesTheLinkToTheLeader) {
  peers_packet_time = 1ms;
  for (int second = 0; second < 8; ++second) {
    status.frame_bytes += 500'000;
    lecture(1s);
  }
  lecture(10s);
  peers_large_datagrams = 0;
  lecture(60s);
  EXPECT_LE(peers_large_datagrams, 60 * 100) << "about 1 Mbit/s";
  EXPECT_FALSE(watch->encoders().can_take_over());
}

TEST_F(TrialTest, APolicersBucketDoesNotPassForAWideLink) {
  peers_packet_time = 5ms;
  peers_bucket = 110;
  is_peer_policed = true;
  lecture(10s);
  for (int second = 0; second < 30; ++second) {
    lecture(1s);
    ASSERT_FALSE(watch->encoders().can_take_over()) << second;
  }
}

TEST_F(TrialTest, APolicerIsFoundFromFarAway) {
  peers_packet_time = 1350us;  // 7 Mbit/s
  peers_bucket = 110;
  is_peer_policed = true;
  for (const Duration round_trip : {100ms, 350ms}) {
    peers_round_trip = round_trip;
    start_peer();
    lecture(20s);
    for (int second = 0; second < 30; ++second) {
      lecture(1s);
      ASSERT_FALSE(watch->encoders().can_take_over()) << round_trip / 1ms << " ms, " << second;
    }
  }
}

TEST_F(TrialTest, ALinkThatTurnsThinAfterItsTrialIsFound) {
  lecture(30s);
  ASSERT_TRUE(watch->encoders().can_take_over());
  peers_packet_time = 5ms;
  lecture(6min);
  EXPECT_FALSE(watch->encoders().can_take_over());
}

TEST_F(TrialTest, AShaperWithABurstOfSecondsDoesNotPassForAWideLink) {
  peers_packet_time = 5ms;
  peers_bucket = 5000;
  lecture(60s);
  EXPECT_FALSE(watch->encoders().can_take_over());
}

TEST_F(TrialTest, ALargeBucketThatIsNearlyWideEnoughIsFoundUntilItIsMended) {
  for (const auto& [is_policed, round_trip] :
       {std::pair(false, 0ms), {true, 0ms}, {false, 100ms}, {true, 100ms}}) {
    peers_packet_time = 1350us;
    peers_bucket = 2200;  // 3 s
    is_peer_policed = is_policed;
    peers_round_trip = round_trip;
    lecture(3s);
    start_peer();
    lecture(25s);
    for (int second = 0; second < 60; ++second) {
      lecture(1s);
      ASSERT_FALSE(watch->encoders().can_take_over())
          << is_policed << ", " << round_trip / 1ms << " ms, " << second;
    }
    peers_packet_time = 100us;
    lecture(15s);
    ASSERT_TRUE(watch->encoders().can_take_over());
  }
}

TEST_F(TrialTest, APolicersBucketThatFillsBetweenTwoTrialsIsFound) {
  lecture(30s);
  peers_packet_time = 1350us;
  is_peer_policed = true;
  for (peers_bucket = 200; peers_bucket <= 800; peers_bucket += 100) {
    start_peer();
    lecture(20s);
    for (int second = 0; second < 40; ++second) {
      lecture(1s);
      ASSERT_FALSE(watch->encoders().can_take_over()) << peers_bucket << ", " << second;
    }
  }
}

TEST_F(TrialTest, StaysShortOnALinkWithNoRoomForItBesideTheLeader) {
  peers_packet_time = 700us;  // 14 Mbit/s
  lecture(40s);
  peers_large_datagrams = 0;
  lecture(5min);
  EXPECT_TRUE(was_always_ready);
  EXPECT_GT(peers_large_datagrams, 1000);
  EXPECT_LT(peers_large_datagrams, 1600);
}

TEST_F(TrialTest, AShaperWithABurstOfMinutesDoesNotPassForAWideLink) {
  peers_packet_time = 5ms;
  peers_bucket = 50'000;
  pass(4min);
  lecture(60s);
  const KnownIssue issue("standby-behind-a-large-bucket", "can_take_over");
  EXPECT_FALSE(watch->encoders().can_take_over());
}

TEST_F(TrialTest, AFarStandbyOnAWideLinkIsReady) {
  peers_packet_time = 500us;
  peers_round_trip = 350ms;
  start_peer();
  lecture(5s);
  was_always_ready = true;
  lecture(30s);
  EXPECT_TRUE(was_always_ready);
}

TEST_F(TrialTest, AWideLinkWithAShortQueueIsNoPolicer) {
  peers_packet_time = 100us;
  peers_queue = 20;
  lecture(30s);
  EXPECT_TRUE(was_always_ready);
}

TEST_F(PairTest, AHostThatWasMovedAwayDoesNotSpeakForTheStandby) {
  pass(5s);
  peer_status.successor = Address{.port = 1};
  pass(10s);
  EXPECT_FALSE(watch->encoders().peer()->is_present());
}

TEST_F(PairTest, AStandbyThatIsCutOffFromTheLeaderAloneKnowsOfItThroughTheRelays) {
  swap_roles();
  pass(5s);
  peer.reset();
  pass(20s);
  EXPECT_THAT(ever_blamed, always("encoder warning: Encoder 2 leads."));
  EXPECT_FALSE(is_well());
  for_all([](RelayStatus& relay) { relay.attached = false; });
  pass(8s);
  EXPECT_THAT(blamed(),
              testing::Contains(AllOf(HasSubstr("encoder bad"), HasSubstr("No encoder is known to lead"))));
}

TEST_F(PairTest, AStandbyGivesTheLeadersCommonAge) {
  swap_roles();
  peer_status.common_age = 250ms;
  pass(3s);
  EXPECT_EQ(status_json()["common_age_ms"], 250);
  EXPECT_THAT(metrics(), HasSubstr("\nholdfast_common_frame_age_seconds 0.25\n"));
}

TEST_F(PairTest, AnEncoderThatHearsItselfSaysThatItsIdIsWrong) {
  peer.reset();
  for (int second = 0; second < 8; ++second) {
    keeper->on_turn(now, status, Address{.port = kEncoder});
    pass(1s);
  }
  EXPECT_THAT(blamed(), only("encoder bad: Encoder 1 leads. This host is encoder 2 in fleet.encoder"));
  EXPECT_EQ(status_json()["encoder"]["other"]["present"], false);
}

}  // namespace
}  // namespace holdfast
