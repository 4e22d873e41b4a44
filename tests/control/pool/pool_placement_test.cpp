#include "control/pool/pool_placement.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "core/base/random.h"

namespace holdfast {
namespace {

constexpr sys_seconds kNine{500'000h};

// Hosts that do at once what they are told. A leader stays one for as long as its encoder runs.
class Pool {
 public:
  explicit Pool(const std::vector<std::uint32_t>& leaders_of_each) {
    for (const std::uint32_t leaders : leaders_of_each) {
      const auto id = static_cast<std::uint8_t>(hosts.size() + 1);
      hosts.emplace_back().report.offer = {.id = {HostKind::kAgent, id},
                                           .address = {.ip = {id}, .port = 7500},
                                           .encoders = leaders,
                                           .ports = 200};
    }
  }

  // Gives the last of them.
  OpenLecture& add(std::size_t count, sys_seconds from = kNine, std::chrono::hours lasts = 1h) {
    for (; count > 0; --count) {
      const LectureId id{++made_ * 0x1'0000'0E10};
      lectures[id] = {.booking = {.id = id, .from = from, .until = from + lasts}, .plan = {.id = id}};
    }
    return lectures.rbegin()->second;
  }

  void place() { shortfalls = place_encoders(now, hosts, lectures); }

  void settle() {
    place();
    for (PoolHost& each : hosts) each.report.encoders.clear();
    for (const auto& [id, lecture] : lectures) {
      if (!lecture.agents.empty()) start_encoders(lecture);
    }
  }

  PoolHost& host(std::uint32_t id) { return hosts.at(id - 1); }

  // How many standbys on `survivor` the loss of `lost` promotes.
  std::uint32_t promoted(const PoolHost& survivor, const PoolHost& lost) {
    return static_cast<std::uint32_t>(std::ranges::count_if(survivor.report.encoders, [&](const auto& each) {
      return !each.leads && leaders_.at(each.lecture) == lost.report.offer.id.number;
    }));
  }

  void expect_sound(bool with_reserve) {
    ASSERT_EQ(shortfalls, (std::map<LectureId, std::string>{}));
    std::set<Address> addresses;
    for (const auto& [id, lecture] : lectures) {
      EXPECT_NE(lecture.agents[0], lecture.agents[1]);
      for (const std::uint32_t agent : lecture.agents) EXPECT_FALSE(host(agent).is_lost);
      for (const EncoderSlot& slot : lecture.plan.encoders) {
        EXPECT_TRUE(addresses.insert(slot.address).second);
        EXPECT_TRUE(slot.address.port >= 7500 && slot.address.port < 7700 && slot.address.port % 2 == 0);
      }
    }
    expect_room(with_reserve);
  }

  void expect_room(bool with_reserve) {
    for (const PoolHost& each : hosts) {
      std::uint32_t twelfths = 0;
      std::uint32_t thirds_of_memory = 0;
      for (const EncoderReport& encoder : each.report.encoders) {
        twelfths += encoder.leads ? 12 : 1;
        thirds_of_memory += encoder.leads ? 2 : 1;
      }
      ASSERT_TRUE(!with_reserve || thirds_of_memory <= 3 * each.report.offer.encoders);
      for (const PoolHost& lost : hosts)
        ASSERT_LE(twelfths + (with_reserve ? 11 * promoted(each, lost) : 0), 12 * each.report.offer.encoders);
    }
  }

  sys_seconds now = kNine;
  std::vector<PoolHost> hosts;
  std::map<LectureId, OpenLecture> lectures;
  std::map<LectureId, std::string> shortfalls;

 private:
  void start_encoders(const OpenLecture& lecture) {
    const std::vector<EncoderSlot>& slots = lecture.plan.encoders;
    std::uint32_t& leader = leaders_[lecture.plan.id];
    const auto runs = [&](std::size_t slot) {
      return lecture.agents[slot] != kNoAgent && !host(lecture.agents[slot]).is_lost;
    };
    const auto claim = [&](std::size_t slot) {
      return std::tuple(runs(slot), lecture.agents[slot] == leader, ~slots[slot].generation);
    };
    leader = lecture.agents[claim(1) > claim(0) ? 1 : 0];
    for (const std::uint32_t slot : {0, 1}) {
      if (!runs(slot)) continue;
      EncoderReport& report = host(lecture.agents[slot]).report.encoders.emplace_back();
      report = {.lecture = lecture.plan.id, .slot = slot, .generation = slots[slot].generation};
      report.port = slots[slot].address.port;
      if (now < lecture.booking.from) continue;
      report.is_wanted = report.holds_slot = report.has_source = true;
      report.leads = lecture.agents[slot] == leader;
      report.is_ready = !report.leads;
    }
  }

  std::uint64_t made_ = 0;
  std::map<LectureId, std::uint32_t> leaders_;
};

TEST(PoolPlacement, SpreadsTheStandbysOfEachHostOverTheOthers) {
  Pool pool(std::vector<std::uint32_t>(10, 16));
  pool.add(100);
  pool.settle();
  pool.expect_sound(true);
  for (const PoolHost& survivor : pool.hosts) {
    for (const PoolHost& lost : pool.hosts) EXPECT_LE(pool.promoted(survivor, lost), 2U);
  }
}

TEST(PoolPlacement, PutsAPairAtTwoSites) {
  Pool pool({8, 8, 8, 8});
  pool.host(1).report.offer.site = pool.host(2).report.offer.site = "north";
  pool.add(12);
  pool.settle();
  for (const auto& [id, lecture] : pool.lectures) EXPECT_NE(lecture.agents[0] <= 2, lecture.agents[1] <= 2);
}

TEST(PoolPlacement, CountsWhatOutlastsTheLossOfAnyHost) {
  EXPECT_EQ(lectures_that_fit({}), 0U);
  EXPECT_EQ(lectures_that_fit(Pool({8}).hosts), 8U);
  EXPECT_EQ(lectures_that_fit(Pool({8, 8}).hosts), 8U);
  EXPECT_EQ(lectures_that_fit(Pool({8, 2}).hosts), 2U);
  EXPECT_EQ(lectures_that_fit(Pool({8, 8, 8}).hosts), 13U);
  EXPECT_EQ(lectures_that_fit(Pool(std::vector<std::uint32_t>(10, 16)).hosts), 125U);
  EXPECT_EQ(lectures_that_fit(Pool({1000, 1000}).hosts), 25U) << "for want of ports";
}

TEST(PoolPlacement, RefusesTheLectureTooManyWithTheReasonAndMovesNoOther) {
  Pool pool({2, 2});
  pool.add(2);
  pool.settle();
  const LectureId third = pool.add(1).plan.id;
  const auto before = pool.lectures;
  pool.settle();
  EXPECT_EQ(pool.lectures, before);
  EXPECT_EQ(pool.shortfalls.at(third), "it has no encoder, since the pool is full");
  pool.lectures.erase(pool.lectures.begin());
  pool.settle();
  pool.expect_sound(true);
}

TEST(PoolPlacement, PlacesTheNextHourWhileThisOneFillsThePool) {
  Pool pool({4, 4, 4});
  const OpenLecture& both_hours = pool.add(1, kNine, 2h);
  pool.add(5);
  pool.settle();
  pool.now += 45min;
  pool.add(5, kNine + 1h);
  const LectureId too_many = pool.add(1, kNine + 1h).plan.id;
  pool.settle();
  EXPECT_EQ(pool.shortfalls.size(), 1U);
  EXPECT_TRUE(pool.shortfalls.contains(too_many));
  pool.host(both_hours.agents[1]).is_lost = true;
  pool.settle();
  EXPECT_FALSE(pool.shortfalls.contains(both_hours.plan.id));
}

TEST(PoolPlacement, ReplacesOnlyWhatALostHostRanAndAsANewGeneration) {
  Pool pool({8, 8, 8, 8});
  pool.add(lectures_that_fit(pool.hosts));
  pool.settle();
  const auto before = pool.lectures;
  pool.host(2).is_lost = true;
  pool.settle();
  pool.expect_sound(false);
  for (const auto& [id, lecture] : pool.lectures) {
    for (const std::size_t slot : {0, 1}) {
      const bool was_lost = before.at(id).agents[slot] == 2;
      EXPECT_EQ(lecture.plan.encoders[slot].generation, was_lost ? 1U : 0U);
      EXPECT_EQ(was_lost ? lecture.replaced[slot] : lecture.plan.encoders[slot].address,
                before.at(id).plan.encoders[slot].address);
    }
  }
}

TEST(PoolPlacement, ReplacesBothOfALectureThatLostBoth) {
  Pool pool({2, 2, 2, 2});
  const OpenLecture& lecture = pool.add(1);
  pool.settle();
  for (const std::uint32_t agent : lecture.agents) pool.host(agent).is_lost = true;
  pool.settle();
  pool.expect_sound(true);
}

TEST(PoolPlacement, StartsALectureOnTheOneHostLeftAndAddsItsStandbyLater) {
  Pool pool({2, 2});
  pool.host(1).is_lost = true;
  pool.add(2);
  pool.settle();
  for (const auto& [id, lecture] : pool.lectures) {
    EXPECT_EQ(lecture.agents, (std::vector{2U, kNoAgent}));
    EXPECT_EQ(pool.shortfalls.at(id), "it has no standby, since no second agent is in service");
  }
  pool.host(1).is_lost = false;
  pool.settle();
  pool.expect_sound(true);
}

// As when the control service is the one that is cut off.
TEST(PoolPlacement, ChangesNothingWhenEveryHostIsLost) {
  Pool pool({2, 2, 2});
  const OpenLecture& lecture = pool.add(1);
  pool.settle();
  const auto before = pool.lectures;
  for (PoolHost& host : pool.hosts) host.is_lost = true;
  pool.settle();
  EXPECT_EQ(pool.lectures, before);
  EXPECT_EQ(pool.shortfalls.at(lecture.plan.id), "it has no encoder, since no agent is in service");
}

TEST(PoolPlacement, GivesAnEncoderThatHasFailedAnotherPortAndAFaultyHostNoMore) {
  Pool pool({2, 2, 2});
  pool.host(3).report.fault = "no program";
  const OpenLecture& lecture = pool.add(1);
  pool.settle();
  const Address before = lecture.plan.encoders[1].address;
  pool.host(2).report.encoders.at(0).has_failed = true;
  pool.settle();
  EXPECT_EQ(lecture.agents[1], 2U);
  EXPECT_NE(lecture.plan.encoders[1].address, before);
  EXPECT_EQ(lecture.plan.encoders[1].generation, 1U);
}

TEST(PoolDrain, MovesTheStandbyFirstAndTheLeaderOnceThatHoldsItsSlot) {
  Pool pool({2, 2, 2, 2});
  const OpenLecture& lecture = pool.add(1);
  pool.settle();
  for (const std::uint32_t agent : lecture.agents) pool.host(agent).is_retired = true;
  pool.place();
  pool.settle();
  EXPECT_EQ(lecture.agents, (std::vector{1U, 3U}));
  pool.settle();
  EXPECT_EQ(lecture.agents, (std::vector{4U, 3U}));
  pool.expect_sound(true);
}

TEST(PoolDrain, TakesAlongLecturesWhoseEncodersWaitForTheirHour) {
  for (Pool pool : {Pool({4, 4}), Pool({4, 4, 4})}) {
    const OpenLecture& lecture = pool.add(1, kNine + 10min);
    pool.settle();
    pool.host(1).is_retired = true;
    pool.settle();
    EXPECT_EQ(lecture.agents, (std::vector{pool.hosts.size() == 2 ? kNoAgent : 3U, 2U}));
  }
}

TEST(PoolDrain, OfOneOfTwoHostsWaitsUntilTheOtherCanTakeOver) {
  Pool pool({2, 2});
  const OpenLecture& lecture = pool.add(1);
  pool.settle();
  pool.host(1).is_retired = true;
  pool.host(2).report.encoders.at(0).is_ready = false;
  pool.settle();
  EXPECT_EQ(lecture.agents, (std::vector{1U, 2U}));
  pool.settle();
  EXPECT_EQ(lecture.agents, (std::vector{kNoAgent, 2U}));
  pool.host(2).is_retired = true;
  pool.settle();
  EXPECT_EQ(lecture.agents, (std::vector{kNoAgent, 2U})) << "the last encoder stays";
}

TEST(PoolPlacement, KeepsItsPromisesAsLecturesComeAndGoOnUnevenHosts) {
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<std::uint32_t> sizes(3 + random.below(8));
    for (std::uint32_t& size : sizes) size = seed <= 100 ? 4U << random.below(3) : 3 + random.below(23);
    Pool pool(sizes);
    const std::size_t that_fit = lectures_that_fit(pool.hosts);
    for (int hour = 0; hour < 8; ++hour) {
      std::erase_if(pool.lectures, [&](const auto& /*each*/) { return random.below(2) == 0; });
      pool.add(that_fit - pool.lectures.size());
      pool.settle();
      pool.expect_sound(true);
    }
    pool.hosts[random.below(sizes.size())].is_lost = true;
    pool.settle();
    pool.expect_room(false);
    // What room is left may be on their leaders' own hosts.
    for (const auto& [id, shortfall] : pool.shortfalls)
      EXPECT_EQ(shortfall, "it has no standby, since the pool is full");
  }
}

}  // namespace
}  // namespace holdfast
