#include "control/steering/campus_time.h"

#include <gtest/gtest.h>

#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

using namespace std::chrono;

constexpr sys_seconds kTrue = sys_days(2027y / 2 / 1);

sys_seconds time_by(Duration own_error, const std::vector<std::pair<std::string, Duration>>& errors) {
  HeardHosts hosts;
  for (const auto& [machine, error] : errors) {
    const HostId id{HostKind::kRelay, static_cast<std::uint32_t>(hosts.size())};
    hosts[id].report = {.offer = {.id = id, .machine = machine},
                        .clock_ms = static_cast<std::uint64_t>((kTrue + error).time_since_epoch() / 1ms)};
  }
  return campus_time(kTrue + own_error, hosts, "own");
}

TEST(CampusTime, IsNotMovedByOneMachineHoweverManyProcessesItRuns) {
  for (const Duration error : {24h, -24h}) {
    EXPECT_EQ(time_by(error, {{"own", error}, {"own", error}, {"own", error}, {"a", 0s}, {"b", 0s}}), kTrue);
    EXPECT_EQ(time_by(0s, {{"a", error}, {"a", error}, {"a", error}, {"b", 0s}}), kTrue);
    EXPECT_EQ(time_by(error, {{"", error}, {"", 0s}, {"", 0s}, {"", 0s}}), kTrue) << "hosts of 0.6.0";
  }
}

TEST(CampusTime, ErrsOnTheEarlySideIfMostDoNotAgree) {
  EXPECT_EQ(time_by(24h, {{"own", 24h}, {"a", 0s}}), kTrue);
  EXPECT_EQ(time_by(0s, {{"a", 24h}}), kTrue);
  EXPECT_EQ(time_by(0s, {{"a", 1h}, {"b", 2h}}), kTrue);
}

// Each clock is given with the address that it calls from, and the machine that it names.
sys_seconds time_heard(Duration own_error,
                       const std::vector<std::tuple<std::string, std::string, Duration>>& clocks,
                       std::optional<sys_seconds> expected = {}, bool have_run_on = false) {
  const Instant now{1h};
  HostRoll roll(now, "own");
  if (expected) roll.expect_time(now, *expected);
  std::uint32_t number = 0;
  for (const auto& [origin, machine, error] : clocks) {
    roll.hear(now,
              {.offer = {.id = {HostKind::kRelay, ++number}, .machine = machine},
               .clock_ms = static_cast<std::uint64_t>((kTrue + error).time_since_epoch() / 1ms),
               .has_campus_time = have_run_on && error == 0s},
              origin);
  }
  return campus_time(kTrue + own_error, roll.hosts(now, {}), "own");
}

TEST(CampusTime, IsNotMovedByOneMachineInTheMiddleOfAnUpgrade) {
  for (const Duration error : {24h, -24h}) {
    EXPECT_EQ(time_heard(0s, {{"a", "", error}, {"a", "", error}, {"a", "", error}, {"b", "", 0s}}), kTrue);
    EXPECT_EQ(time_heard(0s, {{"a", "pool", error}, {"a", "", error}, {"b", "", 0s}}), kTrue);
  }
  EXPECT_EQ(time_heard(0s, {{"a", "pool", 24h}, {"a", "", 24h}}), kTrue);
  EXPECT_EQ(time_heard(24h, {{"own", "", 24h}, {"own", "", 24h}, {"a", "", 0s}}), kTrue);
}

TEST(CampusTime, FollowsNoClocksThatLeaptWhileControlWasDown) {
  EXPECT_EQ(time_heard(0s, {{"a", "a", 3h}, {"b", "b", 3h}}, kTrue), kTrue);
  EXPECT_EQ(time_heard(-3h, {{"a", "a", 0s}, {"b", "b", 0s}}, kTrue), kTrue) << "it was behind before";
  EXPECT_EQ(time_heard(3h, {{"a", "a", 0s}, {"b", "b", 0s}}, kTrue + 3h), kTrue) << "its own has leapt";
}

TEST(CampusTime, IsKeptByTheHostsWhileControlIsDown) {
  EXPECT_EQ(time_heard(-1h, {{"a", "a", 0s}, {"b", "b", 0s}}, kTrue - 1h, true), kTrue);
  EXPECT_EQ(time_heard(0s, {{"a", "a", 3h}, {"b", "b", 3h}}, kTrue, true), kTrue);
}

TEST(CampusTime, IsNotSetBackByReportsThatHaveWaited) {
  const Instant start{1h};
  HostRoll roll(start, "own");
  const auto time_at = [&](Duration since, Duration sent) {
    for (const std::uint32_t number : {1U, 2U}) {
      roll.hear(start + since,
                {.offer = {.id = {HostKind::kRelay, number}, .machine = std::to_string(number)},
                 .clock_ms = static_cast<std::uint64_t>((kTrue + sent).time_since_epoch() / 1ms)});
    }
    return campus_time(kTrue + since, roll.hosts(start + since, {}), "own");
  };
  time_at(0s, 0s);
  for (const Duration sent : {500ms, 4000ms, 7500ms, 14'000ms}) EXPECT_EQ(time_at(14s, sent), kTrue + 14s);
  for (Duration since = 15s; since < 18s; since += kHostReportPeriod) time_at(since, since - 1h);
  EXPECT_EQ(time_at(18s, 18s - 1h), kTrue + 18s - 1h) << "clocks that stay behind count";
}

TEST(CampusTime, DoesNotLagWhileEveryReportIsALittleLate) {
  const Instant start{1h};
  HostRoll roll(start, "own");
  for (Duration since = 0s; since < 1min; since += kHostReportPeriod) {
    const auto sent = kTrue + since - std::min<Duration>(since / 10, 1500ms);
    for (const std::uint32_t number : {1U, 2U}) {
      roll.hear(start + since, {.offer = {.id = {HostKind::kRelay, number}, .machine = "own"},
                                .clock_ms = static_cast<std::uint64_t>(sent.time_since_epoch() / 1ms)});
    }
    ASSERT_EQ(campus_clock(kTrue + since, roll.hosts(start + since, {}), "own"), kTrue + since);
  }
}

TEST(CampusTime, CountsAClockAgainOnceItIsPutRight) {
  const Instant now{1h};
  HostRoll roll(now, "own");
  const auto hear = [&](std::uint32_t number, sys_seconds clock) {
    roll.hear(now, {.offer = {.id = {HostKind::kRelay, number}, .machine = std::to_string(number)},
                    .clock_ms = static_cast<std::uint64_t>(clock.time_since_epoch() / 1ms),
                    .has_campus_time = clock == kTrue});
  };
  hear(1, kTrue - 1h);
  hear(1, kTrue);
  hear(2, kTrue);
  EXPECT_EQ(campus_time(kTrue - 2h, roll.hosts(now, {}), "own"), kTrue);
}

TEST(CampusTime, IsRightThoughControlComesBackWithASlowClock) {
  const auto delay = kTrue - time_heard(-1h, {{"a", "a", 0s}, {"b", "b", 0s}}, kTrue - 1h);
  ASSERT_GE(delay, 0s);
  ASSERT_LE(delay, 1h);
  const KnownIssue issue("slow-clock", "delay");
  EXPECT_EQ(delay, 0s);
}

TEST(CampusTime, TakesNoClocksThatLeaptApartForAgreeing) {
  EXPECT_EQ(time_heard(1h, {{"a", "a", 2h}, {"b", "b", 3h}, {"c", "c", 0s}, {"d", "d", 0s}}, kTrue), kTrue);
}

TEST(CampusTime, IsAgreedOnlyAmongMostOfAllMachines) {
  HeardHosts hosts;
  const auto list = [&](std::uint32_t number, sys_seconds clock) {
    hosts[{HostKind::kRelay, number}].report = {
        .offer = {.machine = std::to_string(number)},
        .clock_ms = static_cast<std::uint64_t>(clock.time_since_epoch() / 1ms)};
    return do_most_machines_have(kTrue, kTrue, hosts, "own");
  };
  EXPECT_FALSE(list(1, {}));
  EXPECT_TRUE(list(2, kTrue));
  EXPECT_FALSE(list(3, kTrue + 1h));
  EXPECT_TRUE(list(1, kTrue));
}

TEST(AnEnd, IsSafeOnlyOnAnotherMachineIfTheCampusHasOne) {
  HeardHosts hosts{{{HostKind::kIngest, 1}, {{.offer = {.machine = "own"}, .kept = 7}}}};
  EXPECT_TRUE(is_kept_beyond("own", 7, hosts));
  EXPECT_FALSE(is_kept_beyond("own", 8, hosts));
  HeardHost& relay = hosts[{HostKind::kRelay, 1}] = {{.offer = {.machine = "a"}, .kept = 6}, 1min};
  EXPECT_FALSE(is_kept_beyond("own", 7, hosts));
  relay.report.kept = 8;
  EXPECT_TRUE(is_kept_beyond("own", 8, hosts));
}

TEST(ACutOffControlHost, TakesNobodyForLostBecauseItHearsItsOwnMachine) {
  const auto steers = [](const HostOffer& heard, const std::vector<std::string>& silent_machines) {
    Bulletin bulletin{.hosts = {{heard.id, {heard}}}};
    for (const std::string& machine : silent_machines) {
      bulletin.hosts[{HostKind::kRelay, static_cast<std::uint32_t>(bulletin.hosts.size())}].offer.machine =
          machine;
    }
    Instant now{};
    HostRoll roll(now, "own");
    for (; now < Instant{1min}; now += kHostReportPeriod) roll.hear(now, {heard});
    return roll.knows_enough(now, bulletin);
  };
  EXPECT_FALSE(steers({.id = {HostKind::kIngest}}, {"", ""}));
  EXPECT_FALSE(steers({.machine = "own"}, {"a", "b"}));
  EXPECT_TRUE(steers({.machine = "own"}, {"a", "a"}));
  EXPECT_TRUE(steers({.machine = "c"}, {"a", "b"}));
}

}  // namespace
}  // namespace holdfast
