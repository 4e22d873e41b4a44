// Scenarios that the fault search made, each of which once broke a check.
#include <gmock/gmock.h>

#include "kits/known_kit/known_issue.h"
#include "run.h"

namespace holdfast {
namespace {

struct Finding {
  const char* name;
  Check broke;
};

void PrintTo(const Finding& finding, std::ostream* out) {
  *out << finding.name;
}

Scenario load_found(const std::string& name) {
  return load_scenario(HOLDFAST_SOURCE_DIR "/tests/lab/sim/found/" + name + ".json");
}

void expect_fixed(const Finding& finding) {
  const Scenario scenario = load_found(finding.name);
  const SimulatedRun run(scenario, scenario.seeds.front());
  EXPECT_EQ(run.report.violations(finding.broke), 0) << run.failures();
  EXPECT_EQ(describe_failures(run.report, true), "");
}

class Found : public testing::TestWithParam<Finding> {};

TEST_P(Found, StaysFixed) {
  expect_fixed(GetParam());
}

INSTANTIATE_TEST_SUITE_P(
    Search, Found,
    testing::Values(
        Finding{"only_the_way_up_is_cut", Check::kReturn}, Finding{"long_outage_upward", Check::kReturn},
        Finding{"far_uncovered_viewer", Check::kRecovery},
        Finding{"quiet_screen_after_a_dip", Check::kRecovery}, Finding{"long_encoder_pause", Check::kCommon},
        Finding{"two_encoder_pauses_and_a_stall", Check::kCommon},
        Finding{"seats_only_out_of_reach", Check::kJoin}, Finding{"slow_chase_for_seats", Check::kJoin},
        Finding{"watchers_wait_for_a_restarted_encoder", Check::kSeats},
        Finding{"request_to_a_paused_relay_is_closed", Check::kSeats},
        Finding{"tidying_beside_a_cut_site", Check::kMembership},
        Finding{"stall_on_a_stand_in", Check::kRecovery},
        Finding{"encoder_pause_on_a_stand_in", Check::kRecovery},
        Finding{"relay_dies_under_a_joiner", Check::kJoin}, Finding{"short_pauses_in_a_row", Check::kJoin},
        Finding{"replayed_packets_of_a_dead_relay", Check::kRecovery},
        Finding{"no_key_through_a_lossy_uplink", Check::kJoin}, Finding{"stall_while_joining", Check::kJoin},
        Finding{"late_refusal", Check::kReturn}, Finding{"tidying_under_viewers", Check::kRecovery},
        Finding{"ring_of_relays", Check::kRecovery}, Finding{"going_back_to_a_dead_relay", Check::kRecovery},
        Finding{"cut_off_while_waiting_for_a_key", Check::kReturn},
        Finding{"second_chase_after_a_refusal", Check::kJoin},
        Finding{"first_key_after_a_dip", Check::kReturn}, Finding{"turns_to_dial_are_lost", Check::kReturn},
        Finding{"relay_is_briefly_unavailable", Check::kReturn},
        Finding{"relay_restarts_under_a_joiner", Check::kJoin},
        Finding{"key_from_two_relays", Check::kMembership},
        Finding{"helper_dies_in_a_handover", Check::kMembership},
        Finding{"helper_that_is_not_counted", Check::kMembership},
        Finding{"relay_that_trickles", Check::kMasked}, Finding{"freed_seat", Check::kRecovery},
        Finding{"deaf_leader_claims_keys", Check::kJoin},
        Finding{"all_relays_lose_a_deaf_leader", Check::kMasked},
        Finding{"cut_just_after_a_takeover", Check::kMembership},
        Finding{"leader_dies_with_a_key", Check::kJoin},
        Finding{"joiner_across_a_lone_restart", Check::kJoin},
        Finding{"promoted_after_its_handover", Check::kMembership},
        Finding{"new_parent_in_a_handover", Check::kMembership},
        Finding{"helper_dies_before_it_counts", Check::kMembership},
        Finding{"helper_is_cut_off_in_a_handover", Check::kRecovery},
        Finding{"key_that_the_viewer_has_not_heard_of", Check::kRecovery},
        Finding{"only_the_restarted_relay_has_seats", Check::kSeats},
        Finding{"relay_misses_its_own_viewers", Check::kJoin},
        Finding{"refused_with_a_key_in_hand", Check::kRecovery},
        Finding{"encoder_blinks_under_a_young_relay", Check::kJoin},
        Finding{"chase_that_never_rests", Check::kJoin},
        Finding{"every_relay_restarts_with_room", Check::kJoin},
        Finding{"carried_over_and_never_reported", Check::kMembership},
        Finding{"far_helper_is_left_on_tcp", Check::kNoHiding},
        Finding{"newcomer_overtakes_a_redirect", Check::kSeats},
        Finding{"promoted_at_both_ends_of_a_handover", Check::kMembership},
        Finding{"guest_is_handed_to_a_dying_relay", Check::kMembership},
        Finding{"probes_carry_a_held_key", Check::kMembership},
        Finding{"goodbye_is_lost_in_a_full_fleet", Check::kSeats},
        Finding{"leaving_in_the_middle_of_a_key", Check::kRecovery},
        Finding{"silent_spare_is_dialed_first", Check::kRecovery},
        Finding{"killed_while_it_is_paused", Check::kRecovery},
        Finding{"far_viewers_lose_all_relays", Check::kRecovery},
        Finding{"joiner_at_a_relay_that_is_cut_off", Check::kRecovery},
        Finding{"outage_shuts_a_far_viewers_window", Check::kRecovery},
        Finding{"relay_is_cut_off_during_a_key", Check::kRecovery},
        Finding{"leader_is_paused_as_its_key_lands", Check::kKeyFrames},
        Finding{"standby_leads_in_mid_replay", Check::kChecksums},
        Finding{"former_counter_is_not_told", Check::kMembership},
        Finding{"promoted_where_it_was_handed_over", Check::kMembership},
        Finding{"carried_over_behind_a_dead_hub", Check::kMembership},
        Finding{"carried_over_from_an_unheard_hub", Check::kMembership},
        Finding{"common_frame_of_a_lost_term", Check::kCommon},
        Finding{"detached_relays_adopt_each_other", Check::kCommon},
        Finding{"old_term_keeps_the_slots", Check::kCommon},
        Finding{"former_counter_hears_late", Check::kMembership},
        Finding{"common_frame_ages_across_restarts", Check::kCommon},
        Finding{"member_that_owes_a_key", Check::kMembership},
        Finding{"relay_dies_in_its_drain", Check::kMembership},
        Finding{"let_go_unheard_in_a_drain", Check::kMembership},
        Finding{"carried_over_and_read_late", Check::kMembership},
        Finding{"cut_off_relay_dies_in_its_drain", Check::kMembership}));

TEST(FoundAgain, AReplayedNoticeOfAnOldEpochCostsNoGap) {
  expect_fixed({"replayed_notice_of_an_old_epoch", Check::kRecovery});
}

TEST(FoundAgain, AFarViewerOnTcpIsSentNoKey) {
  const KnownIssue issue("needless-key", "\n  0\n  recovery.key_sent \\([1-4]\\)[^\n]*\n$",
                         KnownIssue::kSometimes);
  expect_fixed({"far_viewer_is_left_on_tcp", Check::kRecovery});
}

TEST(FoundAgain, AViewerThatIsPartedFromItsCounterStaysAMember) {
  expect_fixed({"parted_from_its_primary_under_a_helper", Check::kMembership});
}

void expect_nobody_stuck(const char* name) {
  const Scenario scenario = load_found(name);
  const SimulatedRun run(scenario, scenario.seeds.front());
  EXPECT_THAT(run.failures(), testing::Not(testing::ContainsRegex("return.(stuck|unsettled)")));
  EXPECT_EQ(describe_failures(run.report, true), "");
}

class OnceStuck : public testing::TestWithParam<const char*> {};

TEST_P(OnceStuck, GetsAPictureOrARefusal) {
  expect_nobody_stuck(GetParam());
}

INSTANTIATE_TEST_SUITE_P(
    Search, OnceStuck,
    testing::Values("handshakes_crowd_out_live_links", "starved_side_offers_only_itself",
                    "joiner_knows_only_restarted_relays", "only_a_far_relay_has_the_stream",
                    "third_new_term_in_a_second", "detached_relay_has_a_spare",
                    "restarted_relay_waits_behind_dead_ones", "dead_requests_fill_the_table",
                    "silent_link_is_not_the_way_back", "dead_feeder_hides_a_blocked_fence",
                    "only_a_full_relay_has_the_stream", "dead_feeder_passes_for_working_udp",
                    "free_seats_are_owed_to_others", "third_site_is_never_dialed",
                    "dead_relays_are_tried_by_each_carrier", "young_viewer_knows_few_relays",
                    "joiner_makes_do_with_an_old_key", "dead_relays_spend_the_dial_budget",
                    "lossy_relay_in_a_full_fleet", "two_starved_relays_take_turns"));

// The viewer keeps a seat at a relay that fails again and again, and is told that there is no room.
class Stranded : public OnceStuck {};

TEST_P(Stranded, IsNotEvicted) {
  const Scenario scenario = load_found(GetParam());
  EXPECT_EQ(SimulatedRun(scenario, scenario.seeds.front()).report.violations(Rule::kEvicted), 0);
}

// A welcome by WebSocket comes late, when WebTransport has long had that seat.
TEST(AStrandedViewer, IsNotEvictedOnARareSeed) {
  const SimulatedRun run(load_found("replay_falls_ever_further_behind"), 70028);
  EXPECT_EQ(run.report.violations(Rule::kEvicted), 0);
}

// Its own link is down meanwhile, and newcomers ask for the last seats.
TEST(AWatcher, WhoseRelayIsCutOffFromItsStudentsFindsASeatElsewhere) {
  const Scenario scenario = load_found("slow_chase_for_seats");
  for (const std::uint64_t seed : {12672, 12675})
    EXPECT_EQ(SimulatedRun(scenario, seed).report.violations(Rule::kSeatLost), 0) << seed;
}

// Another has just given up a second seat, which the fleet's sums still count.
TEST(AWatcher, KeepsItsClaimWhenEveryServerRestarts) {
  const SimulatedRun run(load_found("watchers_wait_for_a_restarted_encoder"), 8000324);
  EXPECT_EQ(run.report.violations(Rule::kSeatLost), 0);
}

// The leader hears one relay of five, and the others get its stream through that one.
TEST(ALeaderWithNoVoters, IsRelievedThoughTheOthersAreBelowItsOnlyRelay) {
  const SimulatedRun run(load_found("dead_feeder_hides_a_blocked_fence"));
  EXPECT_GT(run.events(EventKind::kKeyAccepted).back().at, 20s);
}

TEST(AWatcher, FindsASeatThoughANewcomerAsksBeforeAnyRelayKnowsOfTheCut) {
  const SimulatedRun run(load_found("slow_chase_for_seats"), 70021);
  ASSERT_LE(run.report.violations(Rule::kSeatLost), 2);
  const KnownIssue issue("lost-seat", "kSeatLost", KnownIssue::kSometimes);
  EXPECT_EQ(run.report.violations(Rule::kSeatLost), 0);
}

TEST_P(Stranded, GetsAPictureOrARefusal) {
  const KnownIssue issue("stuck", "Expected: doesn't contain[^\n]*\n[^\n]*return.stuck \\([1-5]\\)",
                         KnownIssue::kSometimes);
  expect_nobody_stuck(GetParam());
}

INSTANTIATE_TEST_SUITE_P(Search, Stranded,
                         testing::Values("replay_falls_ever_further_behind", "far_joiner_at_a_flapping_relay",
                                         "flapping_relay_in_a_full_fleet",
                                         "redirected_back_to_a_flapping_relay"));

// The relay dies just before the viewer gives up its seat there.
TEST(AFarViewer, WhoseCounterIsKilledIsAMemberAgainWithinFiveSeconds) {
  const Scenario scenario = load_found("joiner_makes_do_with_an_old_key");
  for (const std::uint64_t seed : {13000589, 13000605, 13000610})
    EXPECT_EQ(SimulatedRun(scenario, seed).report.violations(Rule::kLeftOut), 0) << seed;
}

TEST(OwnCertificates, LeaveNoJoinerStuckWhoKnowsOnlyRestartedRelays) {
  Scenario scenario = load_found("joiner_knows_only_restarted_relays");
  scenario.own_certificates = true;
  EXPECT_THAT(SimulatedRun(scenario, scenario.seeds.front()).failures(),
              testing::Not(testing::HasSubstr("return.stuck")));
}

}  // namespace
}  // namespace holdfast
