// An overloaded fleet: its relays' seats waver, a crowd waits for them, and one hall's link is jammed.
#include <map>

#include "run.h"

namespace holdfast {
namespace {

constexpr TrueTime kCrowdHasCome = 12s;

struct Overload {
  explicit Overload(std::uint64_t seed) : run(scenario(), seed, {.threads = 1, .gauge_cpu = gauge()}) {}

  static Scenario scenario() {
    return small_scenario(R"({"duration_s": 32,
      "stream": {"key_bytes": 24000, "kinds": {"steady": {"change_bytes": 1200}}},
      "links": {"plain": {"down": {"loss": {"pct": 1}}, "up": {"loss": {"pct": 1}}}},
      "sites": [{"name": "near", "relays": [0, 11], "core_rtt_ms": 1, "core_loss_pct": 0, "max_viewers": 30, "egress_mbps": 2000}],
      "cohorts": [
        {"name": "class", "link": "plain", "count": 100, "relays": [0, 11], "joins": [{"from_s": 3, "to_s": 6, "count": 100}]},
        {"name": "hall", "link": "plain", "count": 20, "relays": [0, 11], "shared": {"size": 10, "mbps": 10, "queue_ms": 4000},
         "joins": [{"from_s": 3, "to_s": 6, "count": 20}]},
        {"name": "crowd", "link": "plain", "count": 200, "relays": [0, 11], "joins": [{"from_s": 10, "to_s": 12, "count": 200}]}],
      "events": [{"at_s": 14, "kind": "rate", "who": {"cohort": "hall", "pick_groups": 2}, "mbps": 1, "for_s": 15}],
      "checks": {"refusals": "required"}})");
  }

  // From 10 s on, each relay finds that it has 6 to 16 seats, twice a second. Well past that it thins the
  // stream.
  decltype(SimulationOptions::gauge_cpu) gauge() {
    return [this](RelayId relay, TrueTime at, const RelayStatus& status) {
      most_owed = std::max(most_owed, status.fleet.displaced);
      const auto seats =
          static_cast<std::uint32_t>(at < 10s ? 16 : 6 + Random(raw(relay) * 1000 + at / 500ms).below(11));
      const bool is_behind = status.own.members + status.own.guests > seats * 1.2;
      return CpuBudget{.seats = seats,
                       .deepest_level = static_cast<std::uint8_t>(kDeepestLevel - (is_behind ? 1 : 0))};
    };
  }

  // Each second, to the viewers that have no seat, and to all viewers for each of those.
  [[nodiscard]] std::pair<double, double> answers() const {
    std::vector<StampedEvent> all;
    for (const EventKind kind :
         {EventKind::kAdmitted, EventKind::kReleased, EventKind::kTurnedAway, EventKind::kRedirected})
      std::ranges::copy(run.events(kind), std::back_inserter(all));
    std::ranges::stable_sort(all, {}, &StampedEvent::at);
    std::map<ViewerId, int> seats;
    double seatless_s = 0;
    double to_seatless = 0;
    double to_all = 0;
    TrueTime last = kCrowdHasCome;
    for (const auto& [at, event] : all) {
      if (at > last) {
        const auto seatless = std::ranges::count_if(seats, [](const auto& each) { return each.second == 0; });
        seatless_s += static_cast<double>(seatless) * to_seconds(at - std::exchange(last, at));
      }
      int& held = seats[event.viewer];
      if (event.kind == EventKind::kAdmitted) {
        ++held;
      } else if (event.kind == EventKind::kReleased) {
        --held;
      } else if (at > kCrowdHasCome) {
        ++to_all;
        if (held == 0) ++to_seatless;
      }
    }
    return {to_seatless / seatless_s, to_all / seatless_s};
  }

  std::uint32_t most_owed = 0;
  SimulatedRun run;
};

class WaveringSeats : public testing::TestWithParam<std::uint64_t> {};

TEST_P(WaveringSeats, EvictNobodyAndDrawFewAnswers) {
  const Overload fleet(GetParam());
  EXPECT_THAT(fleet.run.failures(), testing::Not(testing::HasSubstr("join.evicted")));
  // The hall's 20 may each wait for a seat. Of about 150 who are let in, some 4 a relay are too many at a
  // time.
  EXPECT_LE(fleet.most_owed, 20 + 12 * 4U);
  const auto [to_seatless, to_all] = fleet.answers();
  EXPECT_LE(to_seatless, 0.5);
  EXPECT_LE(to_all, 0.5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, WaveringSeats, testing::Values(1, 2, 3));

}  // namespace
}  // namespace holdfast
