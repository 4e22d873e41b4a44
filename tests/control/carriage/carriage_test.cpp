#include "control/carriage/carriage.h"

#include <gtest/gtest.h>

#include <deque>
#include <utility>

#include "control/carriage/end_vote.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

constexpr sys_seconds kUntil(500'000h);

TEST(Carriage, EndsALectureAloneOnlyIfItsInputHasEnded) {
  Carriage carriage(RelayId{1});
  carriage.follow({.booking = {.until = kUntil}}, {});
  EXPECT_TRUE(carriage.has_run_out(kUntil, SourceState::kEnded, 1h));
  EXPECT_FALSE(carriage.has_run_out(kUntil + 10s, SourceState::kDisconnected, 1h));
}

// Of three relays the first carries the lecture, whose time is over in a minute.
class EndVoteTest : public testing::Test {
 protected:
  struct Voter final : ServerPort {
    explicit Voter(std::uint16_t number) : address{.port = number}, vote(RelayId{number}) {}
    void send_to_server(const Address& to, ByteView head, ByteView /*body*/) override {
      sent.emplace_back(to, Bytes(head.begin(), head.end()));
    }

    Address address;
    EndVote vote;
    EndVote::Time time{kUntil - 1min, true, 1h};
    bool is_cut_off = false;
    std::vector<std::pair<Address, Bytes>> sent;
  };

  EndVoteTest() {
    for (std::uint16_t number = 0; number < 3; ++number)
      bulletin.hosts[host_of(RelayId{number})].offer.address = voters.emplace_back(number).address;
    for (Voter& voter : voters) voter.vote.follow({.booking = {.until = kUntil}}, bulletin);
  }

  bool ends_within(std::chrono::seconds span) {
    for (const Instant end = now + span; now < end && !voters[0].vote.end(); now += 1s) {
      for (Voter& voter : voters) {
        voter.time.wall += 1s;
        voter.vote.keep_house(now, voter.time, is_deserted && voter.address.port == 0, voter);
        for (const auto& [to, datagram] : std::exchange(voter.sent, {})) {
          Voter& other = voters[to.port];
          if (!other.is_cut_off) other.vote.on_message(voter.address, datagram, other);
        }
      }
    }
    return voters[0].vote.end().has_value();
  }

  void restart(std::uint16_t number, sys_seconds until = kUntil) {
    voters[number].vote = EndVote(RelayId{number});
    voters[number].vote.follow({.booking = {.until = until}, .plan = {.is_recalled = true}}, bulletin);
  }

  Instant now{1h};
  Bulletin bulletin{.ends_listed_from = kUntil - 1h};
  std::deque<Voter> voters;
  bool is_deserted = true;
};

TEST_F(EndVoteTest, EndsALectureAfterItsTimeThoughThePresenterOnlyHungUp) {
  EXPECT_FALSE(ends_within(59s));
  EXPECT_FALSE(voters[1].vote.has_voted());
  EXPECT_TRUE(ends_within(3s));
  EXPECT_TRUE(voters[1].vote.has_voted());
}

TEST_F(EndVoteTest, TellsItsEndToRelaysThatDoNotCarryTheLectureOrHaveRestarted) {
  ASSERT_TRUE(ends_within(2min));
  EXPECT_EQ(voters[1].vote.end(), kUntil);
  EXPECT_EQ(voters[2].vote.end(), kUntil);
  is_deserted = false;
  restart(0);
  restart(1);
  voters[0].time = {kUntil - 24h, false, 1h};
  EXPECT_TRUE(ends_within(3s));
}

TEST_F(EndVoteTest, DoesNotBindARelayThatKnowsOfALaterEnd) {
  ASSERT_TRUE(ends_within(2min));
  restart(0, kUntil + 3h);
  EXPECT_FALSE(ends_within(1h));
}

TEST_F(EndVoteTest, CountsARelayThatRestartsAfterTheTimeAsHavingVoted) {
  is_deserted = false;
  restart(1);
  ASSERT_FALSE(ends_within(59s));
  EXPECT_FALSE(voters[1].vote.has_voted());
  ASSERT_FALSE(ends_within(2s));
  EXPECT_TRUE(voters[1].vote.has_voted());
  EXPECT_FALSE(voters[2].vote.has_voted());
}

TEST_F(EndVoteTest, LetsOneOverrunThroughADropout) {
  for (int round = 0; round < 3; ++round) {
    is_deserted = false;
    EXPECT_FALSE(ends_within(2min));
    is_deserted = true;
    EXPECT_FALSE(ends_within(9s));
  }
  EXPECT_TRUE(ends_within(2s));
}

TEST_F(EndVoteTest, IsNotWonInASplitByTheConsentsOfADropout) {
  is_deserted = false;
  ASSERT_FALSE(ends_within(2min));
  is_deserted = true;
  ASSERT_FALSE(ends_within(4s));
  voters[1].is_cut_off = voters[2].is_cut_off = true;
  EXPECT_FALSE(ends_within(1min));
}

TEST_F(EndVoteTest, IsNotWonWhileAnotherRelayHasThePresenter) {
  voters[1].vote.set_live(true);
  EXPECT_FALSE(ends_within(1h));
  voters[1].vote.set_live(false);
  EXPECT_FALSE(ends_within(11s));
  EXPECT_TRUE(ends_within(2s));
}

TEST_F(EndVoteTest, IsNotWonInADropoutAsASplitHeals) {
  const auto set_live = [&](bool is_live) {
    for (const int number : {1, 2}) voters[number].vote.set_live(is_live);
  };
  set_live(true);
  voters[1].is_cut_off = voters[2].is_cut_off = true;
  ASSERT_FALSE(ends_within(2min));
  set_live(false);
  ASSERT_FALSE(ends_within(2s));
  voters[1].is_cut_off = voters[2].is_cut_off = false;
  EXPECT_FALSE(ends_within(2s)) << "a dropout of 4 s has ended it";
}

TEST_F(EndVoteTest, IsNotWonAtOnceByTheRestartOfTheRelayThatHadThePresenter) {
  voters[1].vote.set_live(true);
  ASSERT_FALSE(ends_within(2min));
  restart(1);
  EXPECT_FALSE(ends_within(11s));
  EXPECT_TRUE(ends_within(2s));
}

TEST_F(EndVoteTest, WaitsForARelayThatMayKnowOfALaterEnd) {
  voters[2].is_cut_off = true;
  EXPECT_FALSE(ends_within(1h));
  voters[2].vote.follow({.booking = {.until = kUntil + 3h}}, bulletin);
  voters[2].is_cut_off = false;
  EXPECT_FALSE(ends_within(1h));
}

TEST_F(EndVoteTest, IsNotWonByWrongClocks) {
  voters[0].time.wall += 24h;
  EXPECT_FALSE(ends_within(20s));
  for (Voter& voter : voters) voter.time = {kUntil + 24h, false, 1h};
  EXPECT_FALSE(ends_within(20s));
}

TEST_F(EndVoteTest, GivesAControlHostThatAnswersTimeToReachItsDatabase) {
  voters[1].time.control_silence = {};
  EXPECT_FALSE(ends_within(85s));
  EXPECT_TRUE(ends_within(10s));
}

TEST_F(EndVoteTest, IsNotHeldUnderAControlHostOfTheLastRelease) {
  bulletin.ends_listed_from = {};
  voters[0].vote.follow({.booking = {.until = kUntil}}, bulletin);
  EXPECT_FALSE(ends_within(1h));
}

TEST_F(EndVoteTest, EndsALectureThoughAllRelaysHaveRestartedSinceTheyHeardControl) {
  for (Voter& voter : voters) {
    restart(voter.address.port);
    voter.time.is_controls = false;
  }
  const bool has_ended = ends_within(1h);
  voters[2].time.is_controls = true;
  ends_within(1s);
  restart(0);
  ASSERT_TRUE(ends_within(12s));
  const KnownIssue issue("no-end-without-control", "its class still waits");
  EXPECT_TRUE(has_ended) << "its class still waits";
}

TEST_F(EndVoteTest, WaitsForARelayThatJoinedBeyondASplitAndKeepsALaterEnd) {
  Bulletin later = bulletin;
  Voter& newcomer = voters.emplace_back(3);
  later.hosts[host_of(RelayId{3})].offer.address = newcomer.address;
  newcomer.vote.follow({.booking = {.until = kUntil + 3h}}, later);
  newcomer.is_cut_off = true;
  ASSERT_FALSE(ends_within(59s));
  const KnownIssue issue("end-beyond-a-split", "at the former time");
  EXPECT_FALSE(ends_within(1h)) << "it has ended at the former time";
}

TEST_F(EndVoteTest, EndsALectureThoughARelayIsDownWithControl) {
  voters[2].is_cut_off = true;
  ASSERT_FALSE(ends_within(59s));
  const bool has_ended = ends_within(1h);
  voters[2].is_cut_off = false;
  ASSERT_TRUE(ends_within(2s));
  const KnownIssue issue("no-end-without-control", "its class still waits");
  EXPECT_TRUE(has_ended) << "its class still waits";
}

}  // namespace
}  // namespace holdfast
