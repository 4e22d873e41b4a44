#include "control/steering/steering.h"

#include <gmock/gmock.h>

#include "control/bulletin/control_key.h"
#include "control/steering/booking_desk.h"
#include "core/fleet/key_vote.h"
#include "core/wire/lecture_id.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

using namespace std::chrono;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;
using testing::Not;
using testing::SizeIs;

constexpr sys_seconds kNine = sys_days(2027y / 2 / 1) + 9h;

HostReport relay_report(std::uint32_t number) {
  return {{.id = {HostKind::kRelay, number}, .max_viewers = 5000, .egress_mbps = 1000}};
}

class Campus : public testing::Test {
 protected:
  Campus() {
    for (std::uint32_t number = 1; number <= 5; ++number) {
      hosts[{HostKind::kRelay, number}] = {relay_report(number)};
      const HostId agent{HostKind::kAgent, number};
      hosts[agent] = {{{.id = agent, .address = {.port = 8000}, .encoders = 10, .ports = 200}}};
    }
  }

  BookingOutcome book(const std::string& stream, minutes from, minutes until, std::uint32_t class_size = 10) {
    BookingOutcome outcome =
        BookingDesk(now, hosts, bulletin, bookings, {})
            .book({.stream = stream, .from = kNine + from, .until = kNine + until, .class_size = class_size});
    if (outcome.is_change) {
      std::erase_if(bookings, [&](const BookedLecture& each) { return each.id == outcome.booking.id; });
      bookings.push_back(outcome.booking);
    }
    return outcome;
  }

  // Each host that is heard first keeps the last bulletin.
  void turn() {
    for (auto& [id, host] : hosts) {
      if (host.silence == Duration{}) host.report.kept = host.report.revision = bulletin.revision;
    }
    bulletin = steer(now, bulletin, hosts, bookings).bulletin;
    EXPECT_EQ(read_bulletin(write_bulletin(bulletin)), bulletin);
  }

  // As control does. Each host reports, unless it is `silent`, and encoders learn of no plan if they are
  // `deaf`.
  void run(Duration span) {
    for (const Instant end = clock + span; clock < end; clock += kHostReportPeriod) {
      for (auto& [id, host] : hosts) {
        if (silent.contains(id)) continue;
        host.report.kept = host.report.revision = bulletin.revision;
        if (!deaf.contains(id)) host.report.encoders = encoders_on(id);
        roll.hear(clock, host.report);
      }
      bulletin = steer(now, bulletin, roll.hosts(clock, bulletin), bookings).bulletin;
      ASSERT_EQ(read_bulletin(write_bulletin(bulletin)), bulletin);
      ASSERT_THAT(plan().voters, SizeIs(3)) << "control may stop after any bulletin";
    }
  }

  [[nodiscard]] std::vector<EncoderReport> encoders_on(HostId host) const {
    std::vector<EncoderReport> encoders;
    for (const auto& [id, lecture] : bulletin.lectures) {
      for (std::uint32_t slot = 0; slot < lecture.agents.size(); ++slot) {
        if (host != HostId{HostKind::kAgent, lecture.agents[slot]}) continue;
        const auto& [address, generation] = lecture.plan.encoders[slot];
        encoders.push_back({id, slot, generation, address.port, true, true});
        encoders.back().revision = lecture.plan.revision;
      }
    }
    return encoders;
  }

  wire::Voters open_hall() {
    book("hall", 0h, 1h);
    run(1s);
    return plan().voters;
  }

  HostId agent(std::size_t slot) {
    return {HostKind::kAgent, bulletin.lectures.begin()->second.agents.at(slot)};
  }
  const LecturePlan& plan() { return bulletin.lectures.at(bookings.front().id).plan; }

  std::set<RelayId> relays() {
    std::set<RelayId> ids;
    for (const PlannedRelay& relay : plan().relays) ids.insert(relay.id);
    return ids;
  }

  sys_seconds now = kNine;
  HeardHosts hosts;
  std::vector<BookedLecture> bookings;
  Bulletin bulletin;
  Instant clock{1h};
  HostRoll roll{clock};
  std::set<HostId> silent;
  std::set<HostId> deaf;
};

TEST_F(Campus, TakesTheEndThatItsRelaysHaveAgreedOn) {
  const LectureId id = book("hall", 0h, 1h).booking.id;
  turn();
  book("hall", 0h, 2h);
  turn();
  EXPECT_EQ(bulletin.lectures.at(id).made_longer_at, bulletin.revision);
  hosts[{HostKind::kRelay, 1}].report.run_out = {id};
  hosts[{HostKind::kRelay, 2}].report.carried = {id};
  turn();
  ASSERT_FALSE(bulletin.has_ended(id)) << "one that was not asked goes on with it";
  hosts[{HostKind::kRelay, 2}].report.voted_out = {id};
  turn();
  EXPECT_TRUE(bulletin.has_ended(id));
}

TEST_F(Campus, ALectureOpensEarlyAndTheNextOfItsStreamAtItsEnd) {
  now = kNine - 16min;
  const LectureId first = book("hall", 0h, 1h).booking.id;
  const LectureId second = book("hall", 1h, 2h).booking.id;
  turn();
  EXPECT_THAT(bulletin.lectures, IsEmpty());
  now += 1min;
  turn();
  EXPECT_TRUE(bulletin.lectures.at(first).is_placed());
  EXPECT_EQ(plan().booked_seats, 10U);
  now = kNine + 1h - 1s;
  turn();
  EXPECT_THAT(bulletin.lectures, ElementsAre(Key(first)));
  EXPECT_EQ(plan().booked_seats, 10U);
  const std::uint64_t revision = bulletin.revision;
  turn();
  EXPECT_EQ(bulletin.revision, revision);
  EXPECT_FALSE(bulletin.has_ended(second));
  for (const seconds later : {1s, 600s}) {
    now += later;
    turn();
    EXPECT_THAT(bulletin.lectures, ElementsAre(Key(second)));
    EXPECT_TRUE(bulletin.has_ended(first));
  }
}

TEST_F(Campus, ALecturesRelaysKeepRoomOnlyForClassesThatBeginBeforeItsEnd) {
  now = kNine;
  book("early", 0h, 2h);
  const auto kept = [&] {
    turn();
    return bulletin.hosts.at(host_of(plan().relays.at(0).id)).kept_percent;
  };
  ASSERT_EQ(book("after", 2h, 3h, 600).refusal, "");
  EXPECT_EQ(kept(), 0U);
  ASSERT_EQ(book("during", 1h, 2h, 600).refusal, "");
  EXPECT_GE(kept(), 70U);
  EXPECT_LT(kept(), 100U);
}

TEST_F(Campus, ARecordedLectureBooksTheSeatsOfItsRecordersToo) {
  const auto seats_left = [&] {
    const std::string refusal = book("huge", 0h, 1h, 100'000).refusal;
    return std::stoi(refusal.substr(refusal.find("have ") + 5));
  };
  book("hall", 0h, 1h);
  const int unrecorded = seats_left();
  bookings.front().record = true;
  EXPECT_EQ(seats_left(), unrecorded - 6);
}

TEST_F(Campus, OnlyALectureThatAsksGetsRecordersOnTwoHostsAndAReliefForOneThatFails) {
  const auto recorder = [&](std::uint32_t number) -> HeardHost& {
    return hosts[{HostKind::kRecorder, number}];
  };
  for (std::uint8_t number = 1; number <= 4; ++number) {
    recorder(number) = {
        {{.id = {HostKind::kRecorder, number}, .address = {{std::max<std::uint8_t>(number, 2)}, 1}}}};
  }
  const LectureId id = book("hall", 0h, 1h).booking.id;
  const auto after_a_turn = [&] {
    turn();
    return bulletin.lectures.at(id).recorders;
  };
  EXPECT_THAT(after_a_turn(), IsEmpty());
  bookings.front().record = true;
  EXPECT_THAT(after_a_turn(), ElementsAre(1, 3));
  recorder(3).silence = kHostLostAfter;
  EXPECT_THAT(after_a_turn(), ElementsAre(1, 3, 4));
  recorder(1).report.fault = "Its disk is full.";
  EXPECT_THAT(after_a_turn(), ElementsAre(1, 3, 4, 2));
  recorder(3).is_retired = true;
  EXPECT_THAT(after_a_turn(), ElementsAre(1, 4, 2));
  bookings.front().record = false;
  EXPECT_THAT(after_a_turn(), ElementsAre(1, 4, 2)) << "until the encoders' hosts have that";
  EXPECT_THAT(after_a_turn(), IsEmpty());
}

TEST_F(Campus, ADeadRelaysLectureGetsAnotherWhichVotesOnceItKnowsOfTheLecture) {
  const wire::Voters old = open_hall();
  EXPECT_THAT(plan().reserves, SizeIs(2));
  silent = {host_of(old[0])};
  run(kHostLostAfter);
  EXPECT_THAT(relays(), SizeIs(4));
  EXPECT_EQ(plan().voters, old);
  run(kHostReportPeriod);
  EXPECT_THAT(plan().voters, Not(Contains(old[0])));
  run(2 * kConsentLife + kKeySpacing);
  EXPECT_EQ(plan().former_voters, old) << "they may just have consented to a key";
  run(1500ms);
  EXPECT_THAT(plan().former_voters, IsEmpty());
  EXPECT_EQ(plan().voter_round, 3U);
  run(kHostGoneAfter);
  EXPECT_THAT(relays(), testing::UnorderedElementsAreArray(plan().voters));
}

TEST_F(Campus, BesideALostEncoderMostFormerVotersMustKeepTheChangeUntilItTrustsThemNoLonger) {
  const wire::Voters old = open_hall();
  silent = {host_of(old[0]), agent(0)};
  run(kHostLostAfter + kVoterTrustedFor);
  ++hosts[host_of(old[1])].report.life;
  run(kVoterTrustedFor + kKeySpacing);
  EXPECT_EQ(plan().former_voters, old);
  run(4s);
  EXPECT_THAT(plan().former_voters, IsEmpty());
}

TEST_F(Campus, MostVotersAreGivenUpOnceEveryEncoderKnowsOfIt) {
  const wire::Voters old = open_hall();
  silent = {host_of(old[0]), host_of(old[1])};
  deaf = {agent(1)};
  run(1min);
  EXPECT_EQ(plan().former_voters, old);
  deaf = {};
  run(2 * kConsentLife + kKeySpacing);
  EXPECT_EQ(plan().former_voters, old);
  run(1500ms);
  EXPECT_THAT(plan().former_voters, IsEmpty());
  EXPECT_THAT(relays(), testing::AllOf(SizeIs(3), Not(Contains(old[0])), Not(Contains(old[1]))));
}

TEST_F(Campus, AllVotersAreGivenUpOnceBothEncodersKnowOfIt) {
  hosts[{HostKind::kRelay, 6}] = {relay_report(6)};
  for (const RelayId voter : open_hall()) silent.insert(host_of(voter));
  run(1min);
  EXPECT_EQ(plan().voter_round, 3U);
  EXPECT_THAT(plan().former_voters, IsEmpty());
}

TEST_F(Campus, ALoneEncodersVotersStayUntilOneOfThemKnowsOfTheChange) {
  hosts[{HostKind::kRelay, 6}] = {relay_report(6)};
  for (std::uint32_t number = 2; number <= 5; ++number) hosts.erase({HostKind::kAgent, number});
  const wire::Voters old = open_hall();
  for (const RelayId voter : old) silent.insert(host_of(voter));
  run(1min);
  EXPECT_EQ(plan().former_voters, old);
  silent.erase(host_of(old[0]));
  run(6s);
  EXPECT_THAT(plan().former_voters, IsEmpty());
}

TEST_F(Campus, VotersStayWhileMostOfThemAreOutOfReachWithAnEncoder) {
  const wire::Voters old = open_hall();
  const HostId lost = agent(0);
  silent = {host_of(old[0]), host_of(old[1]), lost};
  run(5min);
  EXPECT_NE(agent(0), lost);
  EXPECT_EQ(plan().former_voters, old);
  EXPECT_THAT(relays(), SizeIs(5));
  silent.erase(lost);
  run(6s);
  EXPECT_THAT(plan().former_voters, IsEmpty());
}

TEST_F(Campus, GivesUpMostVotersThatHaveDiedWithAnEncoder) {
  const wire::Voters old = open_hall();
  silent = {host_of(old[0]), host_of(old[1]), agent(0)};
  run(1min);
  ASSERT_THAT(plan().voters, testing::AllOf(Not(Contains(old[0])), Not(Contains(old[1]))));
  const KnownIssue issue("waits-for-the-dead", "former_voters");
  EXPECT_THAT(plan().former_voters, IsEmpty());
}

TEST_F(Campus, ARetiredRelayIsGivenUpLastAndThenForgotten) {
  const RelayId retired = open_hall()[0];
  bulletin.hosts[host_of(retired)].is_retired = true;
  run(3s);
  EXPECT_THAT(relays(), testing::AllOf(SizeIs(4), Contains(retired)));
  run(2s);
  EXPECT_THAT(relays(), testing::AllOf(SizeIs(3), Not(Contains(retired))));
  EXPECT_THAT(plan().reserves, Not(Contains(retired)));
  silent = {host_of(retired)};
  run(1min);
  EXPECT_FALSE(bulletin.hosts.contains(host_of(retired)));
}

TEST_F(Campus, ARetiredHostJoinsAnewOnlyIfItIsStartedAgain) {
  const HostId retired = host_of(open_hall()[0]);
  hosts[retired].report.life = 1;
  bulletin.hosts[retired].is_retired = true;
  for (const std::uint64_t life : {1, 2}) {
    run(10s);
    silent = {retired};
    roll = HostRoll(clock);
    run(1min);
    ASSERT_FALSE(bulletin.hosts.contains(retired));
    silent = {};
    hosts[retired].report.life = life;
    run(1s);
    EXPECT_EQ(bulletin.hosts.at(retired).is_retired, life == 1);
  }
}

TEST_F(Campus, AnEncoderThatCannotLearnOfANewInputLosesItsSlot) {
  for (const std::uint32_t number : {3, 4, 5}) hosts.erase({HostKind::kAgent, number});
  open_hall();
  const HostId dead = agent(0);
  silent = {dead};
  run(3s);
  bookings.front().input = "rtsp://camera";
  run(5s);
  EXPECT_THAT(bulletin.lectures.begin()->second.agents,
              testing::UnorderedElementsAre(3 - dead.number, kNoAgent));
  EXPECT_EQ(plan().encoders[0].generation, 1U);
  silent = {};
  run(2s);
  EXPECT_THAT(bulletin.lectures.begin()->second.agents, Contains(dead.number));
  silent = {dead};
  run(10s);
  EXPECT_THAT(bulletin.lectures.begin()->second.agents, Contains(dead.number))
      << "one that has the new input may be left to itself";
}

TEST_F(Campus, ThreeRelaysKeepTheirVotersWhileOneIsDown) {
  hosts.erase({HostKind::kRelay, 4});
  hosts.erase({HostKind::kRelay, 5});
  book("hall", 0h, 1h);
  turn();
  hosts[{HostKind::kRelay, 1}].silence = 1h;
  turn();
  EXPECT_THAT(plan().voters, SizeIs(3));
}

TEST_F(Campus, TheCapHeedsEveryBookingThatOverlapsAndIsThenFixed) {
  book("hall", 0h, 2h, 100);
  const LectureId alone = book("lab", 0h, 1h, 100).booking.id;
  const LectureId late = book("late", 90min, 3h, 500).booking.id;
  turn();
  const std::uint32_t cap = plan().max_kbps;
  EXPECT_EQ(bulletin.lectures.at(alone).plan.max_kbps, 8000U);
  EXPECT_GT(cap, 3200U);
  EXPECT_LE(600 * 1.15 * kSeatToCap * cap, 4e6) << "four links carry both classes";
  EXPECT_EQ(book("more", 0h, 2h, 150).refusal, "");
  now += 90min;
  turn();
  EXPECT_EQ(plan().max_kbps, cap);
  EXPECT_LT(bulletin.lectures.at(late).plan.max_kbps, cap);
}

TEST_F(Campus, OnlyABookingThatLeavesNoSeatsToSpareHasTheLongerPlayout) {
  const LectureId tight = book("large", 0h, 10min, 880).booking.id;
  const LectureId easy = book("hall", 10min, 1h, 700).booking.id;
  turn();
  EXPECT_EQ(bulletin.lectures.at(tight).plan.max_kbps, 3200U);
  EXPECT_EQ(bulletin.lectures.at(tight).playout_ms, 320U);
  EXPECT_EQ(bulletin.lectures.at(easy).playout_ms, 0U);
}

TEST_F(Campus, OnlyALectureThatCanShrinkAndMeetsTooManyOthersIsGuaranteedLess) {
  const auto add = [&](const std::string& stream, minutes from, minutes until, std::uint32_t class_size) {
    bookings.push_back({.id = first_lecture_of(stream),
                        .stream = stream,
                        .from = kNine + from,
                        .until = kNine + until,
                        .class_size = class_size});
    return bookings.back().id;
  };
  const LectureId early = add("early", 0min, 10min, 200);
  const LectureId large = add("large", 10min, 2h, 1200);
  const LectureId rigid = add("rigid", 10min, 2h, 100);
  const LectureId late = add("late", 1h, 2h, 600);
  for (auto& [id, host] : hosts) host.report.offer.least_kbps = id.kind == HostKind::kRelay ? 850 : 0;
  bulletin = steer(now, bulletin, hosts, bookings, {{early, 0.85}, {large, 0.85}, {late, 0.85}}).bulletin;
  EXPECT_FALSE(bulletin.lectures.at(early).plan.rate().is_dense());
  EXPECT_EQ(bulletin.lectures.at(rigid).plan.rate(), Rate{3.2});
  const OpenLecture& dense = bulletin.lectures.at(large);
  EXPECT_EQ(dense.playout_ms, 500U);
  const double mbps = 1800 * 1.1 * kSeatToCap * dense.plan.rate().counted_mbps() + 100 * 4;
  EXPECT_LE(mbps, 4000) << "four links carry the late class too";
  EXPECT_GE(mbps, 3600);
  EXPECT_EQ(read_bulletin(write_bulletin(bulletin)), bulletin);
}

class DenseCampus : public Campus {
 protected:
  DenseCampus() {
    hosts[kRecorder] = {{{.id = kRecorder}}};
    for (auto& [id, host] : hosts) host.report.offer.least_kbps = 850;
  }

  const LecturePlan& open(std::uint32_t class_size) {
    const BookingOutcome outcome = book("large", 0min, 1h, class_size);
    EXPECT_EQ(outcome.refusal, "");
    turn();
    return bulletin.lectures.at(outcome.booking.id).plan;
  }

  static constexpr HostId kRecorder{HostKind::kRecorder, 1};
};

TEST_F(DenseCampus, FiveGigabitsTakeThreeThousandAtTheRateThatWasForetold) {
  const BookedLecture booking = book("large", 0min, 1h, 3000).booking;
  const Terms foretold = Room(hosts, bookings).terms_for(now, booking);
  EXPECT_EQ(foretold.rate, (Rate{3.2, 0.85}));
  EXPECT_EQ(open(3000).rate(), foretold.rate);
  EXPECT_THAT(book("more", 0min, 1h, 200).refusal, HasSubstr("seats left at a guaranteed 0.85 Mbit/s"));
}

TEST_F(DenseCampus, AClassThatFitsAtItsCapKeepsIt) {
  EXPECT_EQ(open(900).rate(), Rate{3.2});
}

TEST_F(DenseCampus, NoLectureIsDenseWhileAnAgentOrARecorderCannotTakeIt) {
  for (const HostId old : {HostId{HostKind::kAgent, 2}, kRecorder}) {
    hosts[old].report.offer.least_kbps = 0;
    EXPECT_THAT(book("large", 0min, 1h, 2000).refusal, HasSubstr("or upgrade " + format_host_id(old)));
    hosts[old].is_retired = true;
  }
  EXPECT_TRUE(open(2000).rate().is_dense());
}

TEST_F(DenseCampus, ARelayWhoseLinkIsAssumedCarriesNoDenseLecture) {
  hosts[{HostKind::kRelay, 2}].report.offer.least_kbps = 0;
  EXPECT_THAT(book("large", 0min, 1h, 3000).refusal, HasSubstr("or state relay.egress_mbps on relay-2"));
  const LecturePlan& plan = open(2000);
  EXPECT_LT(plan.rate().guaranteed_mbps, 1) << "three links must carry it";
  EXPECT_THAT(plan.relays, SizeIs(4));
  EXPECT_EQ(std::ranges::count(plan.relays, RelayId{2}, &PlannedRelay::id), 0);
  EXPECT_THAT(plan.reserves, IsEmpty());
}

TEST_F(DenseCampus, TooFewStatedLinksTakeNoSeatAway) {
  for (const std::uint32_t number : {1, 2, 3}) hosts[{HostKind::kRelay, number}].report.offer.least_kbps = 0;
  EXPECT_EQ(open(900).rate(), Rate{3.2});
}

TEST_F(DenseCampus, TheHighestLeastRateOfAnyAgentHolds) {
  hosts[{HostKind::kAgent, 3}].report.offer.least_kbps = 1500;
  EXPECT_THAT(book("large", 0min, 1h, 2000).refusal, HasSubstr("at a guaranteed 1.5 Mbit/s"));
  EXPECT_EQ(open(1800).rate().guaranteed_mbps, 1.5);
}

TEST_F(Campus, ALectureThatDoesNotFitIsRefusedWithTheTimeAndTheReason) {
  EXPECT_EQ(book("large", 1h, 2h, 800).refusal, "");
  EXPECT_THAT(book("hall", 0h, 61min, 300).refusal, HasSubstr("at 2027-02-01T10:00:00Z the relays have"));
  EXPECT_EQ(book("hall", 0h, 1h, 300).refusal, "");
  EXPECT_THAT(book("hall", 0h, 2h, 300).refusal, HasSubstr("its class needs 300"));
  EXPECT_THAT(Room(hosts, {}).refusal(now, {.site = "North"}), HasSubstr("no relay has the site"));
  std::string refusal;
  for (int count = 0; count <= 50 && refusal.empty(); ++count)
    refusal = book("s" + std::to_string(count), 3h, 4h, 1).refusal;
  EXPECT_THAT(refusal, HasSubstr("the encoder pool is full"));
}

TEST_F(Campus, AStreamsIdsRiseInTheOrderOfOpening) {
  const LectureId opened = book("hall", 10min, 1h).booking.id;
  turn();
  EXPECT_THAT(book("hall", 0min, 5min).refusal, HasSubstr("has opened already"));
  bookings[0].state = BookedLecture::State::kRemoved;
  const LectureId earlier = book("hall", 0min, 5min).booking.id;
  EXPECT_GT(earlier, opened);
  turn();
  EXPECT_THAT(bulletin.lectures, ElementsAre(Key(earlier)));
}

TEST_F(Campus, OnlyControlsKeyOpensABulletin) {
  book("hall", 0h, 1h);
  turn();
  const std::vector keys{ControlKey("old").public_key(), ControlKey("new").public_key()};
  std::string text = sign_bulletin(bulletin, ControlKey("new"));
  EXPECT_EQ(open_bulletin(text, keys), bulletin);
  EXPECT_THROW(open_bulletin(sign_bulletin(bulletin, ControlKey("other")), keys), std::invalid_argument);
  EXPECT_THROW(open_bulletin(text.replace(text.rfind("8000"), 1, "9"), keys), std::invalid_argument);
}

TEST(HostRoll, TakesNoHostForLostUntilItHasListenedLongEnough) {
  const Bulletin bulletin{.hosts = {{{HostKind::kRelay, 1}, {}}, {{HostKind::kRelay, 2}, {}}}};
  Instant now{};
  HostRoll roll(now);
  const auto listen = [&](Duration time, const std::vector<std::uint32_t>& relays) {
    for (const Instant end = now + time; now < end; now += kHostReportPeriod) {
      for (const std::uint32_t relay : relays) roll.hear(now, relay_report(relay));
    }
    return roll.knows_enough(now, bulletin);
  };
  EXPECT_TRUE(listen(2s, {1, 2}));
  EXPECT_FALSE(listen(1min, {}));
  EXPECT_FALSE(listen(4s, {1}));
  EXPECT_TRUE(listen(1s, {1}));
  EXPECT_TRUE(roll.hosts(now, bulletin).at({HostKind::kRelay, 2}).is_lost());
}

}  // namespace
}  // namespace holdfast
