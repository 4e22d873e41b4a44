#include "core/relay/admission/cpu_gauge.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "core/base/random.h"
#include "core/relay/admission/capacity.h"
#include "kits/known_kit/known_issue.h"

namespace holdfast {
namespace {

constexpr double kStill = 5e3;  // bytes a second
constexpr double kSlides = 250e3;
constexpr double kCap = 1e6;

// A relay's thread with known costs, which admits whom its gauge allows.
struct Machine {
  double waste = 0;  // the share of its spare time that goes on wake-ups
  double viewer_cost = 500e-6;
  double byte_cost = 1.2e-9;
  double handshake_cost = 900e-6;
  double trunk_cost = 0.006;
  double stream = kSlides;
  double handshakes_per_s = 0;
  std::uint32_t waiting = 0;  // 50 of them ask each quarter second

  [[nodiscard]] double demand(double stream_rate) const {
    return sample.viewers * (viewer_cost + byte_cost * stream_rate * 1.15);
  }

  void run(Duration span) {
    for (; span > 0s; span -= 250ms) {
      const std::uint32_t free_seats = std::max(gauge.seats(), sample.viewers) - sample.viewers;
      const std::uint32_t admitted = std::min({waiting, 50U, free_seats});
      waiting -= admitted;
      sample.viewers += admitted;
      const double work = (demand(stream) + handshakes_per_s * handshake_cost + sample.trunks * trunk_cost) *
                          (0.9 + 0.2 * noise.unit());
      const double busy = std::min(1.0, work + waste * std::max(0.0, 1 - work));
      sample.at += 250ms;
      sample.idle += from_seconds((1 - busy) / 4);
      sample.sent_bytes +=
          static_cast<std::uint64_t>(sample.viewers * stream * 1.15 / 4 / std::max(1.0, work));
      sample.handshakes += static_cast<std::uint64_t>(handshakes_per_s / 4);
      gauge.add(sample);
    }
  }

  Random noise{1};
  CpuSample sample{.stream_cap_mbps = 8};
  CpuGauge gauge{sample};
};

TEST(CpuGauge, TakesNoTrunksForSlownessAndLeavesThemTheThread) {
  Machine machine{.waiting = 100'000};
  machine.sample.trunks = 100;
  machine.sample.feeds_other_threads = true;
  machine.run(60s);
  EXPECT_LT(machine.gauge.planned_slowness(), 2) << "the other threads start from it";
  EXPECT_LT(machine.demand(kCap), 0.1);
  EXPECT_GT(machine.gauge.seats_lost_to_trunks(), 250U);
}

TEST(CpuGauge, GivesViewersWhatTheTrunksLeaveOfASlowHostsOnlyThread) {
  Machine machine{.viewer_cost = 750e-6, .byte_cost = 3e-9, .trunk_cost = 0.012, .waiting = 100'000};
  machine.sample.trunks = 22;
  machine.run(60s);
  machine.sample.viewers = machine.gauge.seats();
  const double busy = machine.demand(kCap) + machine.sample.trunks * machine.trunk_cost;
  EXPECT_GT(busy, kTargetBusy * 0.9);
  EXPECT_LT(busy, 1);
}

class CpuGaugeAtSpeed : public testing::TestWithParam<std::tuple<double, double>> {
 protected:
  double slowness = std::get<0>(GetParam());
  Machine machine{.waste = std::get<1>(GetParam()),
                  .viewer_cost = 500e-6 * slowness,
                  .byte_cost = 1.2e-9 * slowness,
                  .handshake_cost = 900e-6 * slowness,
                  .waiting = 100'000};
};

TEST_P(CpuGaugeAtSpeed, FillsMostOfTheCoreAndNoMore) {
  machine.run(60s);
  EXPECT_GT(machine.demand(kCap), kTargetBusy * 7 / 9);
  EXPECT_LT(machine.demand(kCap), 1);
}

TEST_P(CpuGaugeAtSpeed, LeavesRoomForTheCapThoughAllJoinWhileTheScreenIsStill) {
  machine.stream = kStill;
  machine.run(60s);
  EXPECT_GT(machine.demand(kCap), kTargetBusy * 5 / 9);
  EXPECT_LT(machine.demand(kCap), 1);
}

TEST_P(CpuGaugeAtSpeed, PlansForTheCapAfterAnIdleStart) {
  const std::uint32_t waiting = std::exchange(machine.waiting, 0);
  machine.stream = kCap;
  machine.run(20s);
  machine.stream = kSlides;
  machine.waiting = waiting;
  machine.run(30s);
  EXPECT_LT(machine.demand(kCap), 1);
}

// At the poorest gain that real relays have shown.
TEST_P(CpuGaugeAtSpeed, FillsMostOfTheBusiestOfFourThreads) {
  machine.gauge = CpuGauge(machine.sample, 4);
  machine.viewer_cost /= 3.4;
  machine.byte_cost /= 3.4;
  machine.run(60s);
  EXPECT_GT(machine.demand(kCap), kTargetBusy * 7 / 9);
  EXPECT_LT(machine.demand(kCap), 1);
}

INSTANTIATE_TEST_SUITE_P(SlownessAndWaste, CpuGaugeAtSpeed,
                         testing::Combine(testing::Values(0.3, 1, 3), testing::Values(0.02, 0.1)));

class CpuGaugeWithWaste : public testing::TestWithParam<double> {};

INSTANTIATE_TEST_SUITE_P(Share, CpuGaugeWithWaste, testing::Values(0.02, 0.1));

TEST_P(CpuGaugeWithWaste, AStormOfHandshakesTakesFewSeatsAway) {
  Machine machine{.waste = GetParam(), .waiting = 400};
  machine.run(20s);
  const std::uint32_t calm = machine.gauge.seats();
  machine.handshakes_per_s = 500;
  machine.run(60s);
  EXPECT_GT(machine.gauge.seats(), calm * 0.8);
}

// The costs are those of a real relay with sound.
TEST(CpuGauge, AStillScreenWithSoundTakesNoSeatsAway) {
  Machine machine{.waste = 0.02, .viewer_cost = 585e-6, .byte_cost = 1.4e-9, .waiting = 400};
  machine.sample.stream_cap_mbps = 3.2;
  machine.sample.has_sound = true;
  machine.run(20s);
  const std::uint32_t with_slides = machine.gauge.seats();
  machine.stream = kStill;
  machine.run(10s);
  EXPECT_GT(machine.gauge.seats(), with_slides * 0.95);
}

// The costs are those of a real, full relay whose frames leave in batches.
TEST(CpuGauge, AStillScreenTakesNoSeatsFromAHostWhoseBytesAreCheap) {
  Machine machine{.waste = 0.02, .viewer_cost = 300e-6, .byte_cost = 0.4e-9, .waiting = 100'000};
  machine.sample.stream_cap_mbps = 3.2;
  machine.run(120s);
  const std::uint32_t with_slides = machine.gauge.seats();
  for (int change = 0; change < 20; ++change) {
    machine.stream = change % 2 == 0 ? kStill : kSlides;
    machine.run(10s);
    EXPECT_GT(machine.gauge.seats(), with_slides * 0.95) << change;
  }
  EXPECT_LT(machine.demand(400e3), 0.9);
}

TEST(CpuGauge, AStillScreenLetsNoCrowdOntoAHostWhoseBytesAreDear) {
  Machine machine{.waste = 0.02, .viewer_cost = 340e-6, .byte_cost = 2.6e-9, .waiting = 100'000};
  machine.sample.stream_cap_mbps = 3.2;
  machine.run(30s);
  machine.stream = kStill;
  machine.run(120s);
  EXPECT_LT(machine.demand(400e3), 1);
}

TEST(CpuGauge, KeepsWithinAQuotaThatItsLoadHasYetToReach) {
  Machine machine{.waste = 0.01, .stream = kStill, .waiting = 100'000};
  machine.sample.core_share = 0.5;
  machine.gauge = CpuGauge(machine.sample, 1, 2);
  machine.viewer_cost = kViewerCost;
  machine.byte_cost = kByteCost;
  machine.run(120s);
  EXPECT_LT(machine.demand(kCap), 0.5);
  EXPECT_GT(machine.demand(kCap), 0.3);
}

TEST_P(CpuGaugeWithWaste, HasItsSeatsBackTenSecondsAfterASlowSpell) {
  Machine machine{.waste = GetParam(), .waiting = 100'000};
  machine.run(60s);
  const std::uint32_t before = machine.gauge.seats();
  machine.viewer_cost *= 1.6;
  machine.run(20s);
  ASSERT_LT(machine.gauge.seats(), before * 0.8);
  machine.viewer_cost /= 1.6;
  machine.run(10s);
  const std::uint32_t seats_back = machine.gauge.seats();
  EXPECT_GT(seats_back, before * 0.78);
  machine.run(90s);
  EXPECT_GT(machine.gauge.seats(), before * 0.9);
  const KnownIssue issue("seats-return-slowly", "seats_back");
  EXPECT_GT(seats_back, before * 0.95);
}

TEST(CpuGauge, HasSeatsReadyForItsSparesThoughItOnceSeemedSlower) {
  Machine machine{.waste = 0.02, .waiting = 200};
  machine.gauge = CpuGauge(machine.sample, 1, 2.2);
  machine.run(30s);
  EXPECT_LT(machine.gauge.seats(), 300U);
  machine.sample.connections = 600;
  machine.run(1s);
  EXPECT_GT(machine.gauge.seats(), 300U);
}

TEST(CpuGauge, ABusyHttpThreadCountsThoughTheRelaysOwnIsIdle) {
  CpuSample sample{.viewers = 300};
  CpuGauge gauge(sample);
  for (int quarter = 0; quarter < 40; ++quarter) {
    sample.at += 250ms;
    sample.idle += 200ms;
    sample.http_cpu += 250ms;
    gauge.add(sample);
  }
  EXPECT_LE(gauge.seats(), 300);
}

TEST_P(CpuGaugeWithWaste, ManyThreadsOnPartOfOneCoreAdmitNoMoreThanItCarries) {
  for (const std::uint32_t threads : {8, 16, 64}) {
    Machine machine{.waste = GetParam(), .viewer_cost = 5e-3};
    machine.gauge = CpuGauge(machine.sample, threads);
    for (int quarter = 0; quarter < 160; ++quarter) {
      machine.waiting += 3;
      machine.run(250ms);
    }
    EXPECT_LT(machine.demand(kSlides), 1) << threads;
    EXPECT_LE(machine.gauge.seats(), machine.sample.viewers) << threads;
  }
}

TEST(CpuGauge, SeatsNoMoreOfARushThanItsCoreCarries) {
  Machine machine{.waste = 0.02};
  machine.run(20s);
  for (int quarter = 0; quarter < 8; ++quarter) {
    const std::uint32_t open = std::min(machine.gauge.seats(), machine.gauge.seats_for_now());
    machine.sample.viewers = std::max(machine.sample.viewers, open);
    machine.run(250ms);
    EXPECT_LT(machine.demand(kCap), 1) << quarter;
  }
  EXPECT_GE(machine.gauge.seats_for_now(), machine.gauge.seats()) << "nobody still waits for a free seat";
}

TEST(CpuGauge, SeatsNoMoreOfARushThanAVerySlowCoreCarries) {
  Machine machine{.waste = 0.02, .viewer_cost = 2e-3, .byte_cost = 4.8e-9};
  // It is 5.4 times as slow as usual, and a rehearsal may miss a third of that.
  machine.gauge = CpuGauge(machine.sample, 1, 3.6);
  machine.run(20s);
  machine.sample.viewers = machine.gauge.seats_for_now();
  EXPECT_LT(machine.demand(kCap), 1);
}

TEST_P(CpuGaugeWithWaste, SeatsDoNotSwingWithTheLoadOnceTheHostIsKnown) {
  Machine machine{.waste = GetParam()};
  std::set<std::uint32_t> seats;
  for (int lecture = 0; lecture < 4; ++lecture) {
    machine.gauge = CpuGauge(machine.sample, 1, machine.gauge.usual_slowness());
    seats.clear();
    for (const std::uint32_t viewers : {0, 20, 200, 50, 150, 0}) {
      for (const double stream : {kStill, kCap, kSlides}) {
        machine.sample.viewers = viewers;
        machine.stream = stream;
        machine.run(10s);
        seats.insert(machine.gauge.seats());
      }
    }
  }
  EXPECT_EQ(*seats.rbegin(), *seats.begin());
  EXPECT_GT(*seats.begin(), 230);
}

TEST_P(CpuGaugeWithWaste, ARehearsalThatWasTooGloomyCostsNoSeatsForLong) {
  Machine machine{.waste = GetParam(), .waiting = 100'000};
  machine.gauge = CpuGauge(machine.sample, 1, 10);
  machine.run(90s);
  EXPECT_GT(machine.demand(kCap), kTargetBusy * 7 / 9);
}

TEST_P(CpuGaugeWithWaste, AFastMomentLetsFewOfAWaitingCrowdIn) {
  Machine machine{.waste = GetParam(), .waiting = 100'000};
  machine.run(60s);
  const std::uint32_t before = machine.sample.viewers;
  machine.viewer_cost *= 0.6;
  machine.run(3s);
  EXPECT_LT(machine.sample.viewers, before * 1.05);
  machine.run(60s);
  EXPECT_GT(machine.sample.viewers, before * 1.15);
}

TEST_P(CpuGaugeWithWaste, AShortStallOfTheHostTakesNoSeatsAway) {
  Machine machine{.waste = GetParam(), .waiting = 100};
  machine.run(20s);
  const std::uint32_t calm = machine.gauge.seats();
  machine.viewer_cost *= 100;
  machine.run(500ms);
  EXPECT_GT(machine.gauge.seats(), calm * 0.9);
}

TEST_P(CpuGaugeWithWaste, ABusyNeighbourTakesSeatsAwayWithinASecond) {
  Machine machine{.waste = GetParam(), .waiting = 100'000};
  machine.run(20s);
  machine.viewer_cost *= 2;
  machine.byte_cost *= 2;
  machine.run(1s);
  EXPECT_LT(machine.gauge.seats(), machine.sample.viewers * 0.65);
}

TEST_P(CpuGaugeWithWaste, AFewViewersDoNotMakeTheRelayLookSmall) {
  Machine machine{.waste = GetParam(), .waiting = 2};
  machine.run(600s);
  EXPECT_GT(machine.gauge.seats(), 400);
}

TEST_P(CpuGaugeWithWaste, GivesSeatsBackOnceAnotherProgramHasLetGoOfTheCore) {
  Machine machine{.waste = GetParam(), .waiting = 50};
  machine.run(5s);
  machine.viewer_cost *= 40;
  machine.run(10s);
  EXPECT_LE(machine.gauge.seats(), 50);
  machine.viewer_cost /= 40;
  machine.run(10s);
  EXPECT_GT(machine.gauge.seats(), 200);
}

}  // namespace
}  // namespace holdfast
