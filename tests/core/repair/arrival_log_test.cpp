#include "core/repair/arrival_log.h"

#include <set>

#include "kits/core_kit/property.h"

namespace holdfast {
namespace {

using Sequences = std::set<std::uint64_t>;

Sequences told_by(const wire::Arrivals& arrivals) {
  Sequences told;
  std::uint64_t next = arrivals.newest;
  for (const wire::Arrivals::Run& run : arrivals.runs) {
    for (std::uint32_t count = 0; count < run.arrived; ++count) told.insert(next--);
    next -= run.missing;
  }
  return told;
}

TEST(ArrivalLog, TellsExactlyWhatArrivedInAnyOrderAndWithRepeats) {
  expect_always([] {
    ArrivalLog log(Instant{});
    Sequences arrived;
    for (std::size_t count = any_between(0, 100); count > 0; --count) {
      const std::uint64_t sequence = any_between(1, 2 * wire::Arrivals::kMaxRuns);
      log.add(Instant{}, sequence);
      arrived.insert(sequence);
      RC_ASSERT(told_by(log.describe(Instant{})) == arrived);
    }
  });
}

TEST(ArrivalLog, AsItForgetsItStaysSmallAndClaimsNothingThatDidNotArrive) {
  expect_always([] {
    Instant now;
    ArrivalLog log(now);
    Sequences arrived;
    for (std::size_t count = 1; count <= 150; ++count) {
      now += any_between(0, 4) * 1ms;
      const std::uint64_t sequence = 3 * count + any_between(0, 30);
      log.add(now, sequence);
      arrived.insert(sequence);
      const wire::Arrivals arrivals = log.describe(now);
      RC_ASSERT(arrivals.runs.size() <= std::size_t{wire::Arrivals::kMaxRuns});
      RC_ASSERT(*told_by(arrivals).rbegin() == *arrived.rbegin());
      RC_ASSERT(std::ranges::includes(arrived, told_by(arrivals)));
    }
  });
}

TEST(ArrivalLog, CountsAsLostOnlyWhatNeverComes) {
  for (const bool loses : {false, true}) {
    ArrivalLog log(Instant{});
    // Every other packet is overtaken by the next three.
    for (std::uint64_t sequence = 4; sequence < 4000; sequence += 2) {
      if (!loses || sequence % 10 != 0) log.add(Instant{}, sequence);
      log.add(Instant{}, sequence - 3);
    }
    EXPECT_NEAR(log.loss(), loses ? 0.1 : 0, 0.01);
  }
}

TEST(ArrivalLog, ALateOrRepeatedPacketDoesNotMoveTheNewestArrival) {
  ArrivalLog log(Instant{1s});
  log.add(Instant{1010ms}, 5);
  log.add(Instant{1020ms}, 4);
  log.add(Instant{1030ms}, 5);
  const wire::Arrivals arrivals = log.describe(Instant{1040ms});
  EXPECT_EQ(arrivals.newest_at, 10ms);
  EXPECT_EQ(arrivals.waited, 30ms);
}

TEST(ArrivalLog, ReadsAnEchoAcrossItsWrap) {
  ArrivalLog log(Instant{});
  log.on_echo(Instant{260 * wire::kEchoTick}, wire::Echo{254});
  EXPECT_EQ(log.answered_at(), Instant{254 * wire::kEchoTick});
  log.on_echo(Instant{262 * wire::kEchoTick}, wire::Echo{1});
  EXPECT_EQ(log.answered_at(), Instant{257 * wire::kEchoTick});
}

}  // namespace
}  // namespace holdfast
