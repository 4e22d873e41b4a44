// The shape of a fleet that is too large for one level of hubs.
#include <fmt/format.h>

#include <map>

#include "run.h"

namespace holdfast {
namespace {

constexpr int kRelays = 480;
constexpr std::size_t kStreamsInAGigabit = 72;

// Who feeds whom when the run ends, by the children's records.
struct Tree {
  explicit Tree(const SimulatedRun& run) {
    for (const StoredLog& log : run.records.logs) {
      std::multiset<RelayId> parents;
      EventReader reader(log);
      for (StampedEvent stamped; reader.next(stamped);) {
        if (stamped.event.kind != EventKind::kFedBy) continue;
        if (stamped.event.count == 1) {
          parents.insert(stamped.event.relay);
        } else {
          parents.extract(stamped.event.relay);
        }
      }
      for (const RelayId parent : parents) ++children[parent];
      with_two_parents += std::set(parents.begin(), parents.end()).size() == 2 ? 1 : 0;
    }
  }

  std::map<RelayId, std::size_t> children;
  int with_two_parents = 0;
};

TEST(LargeFleet, BoundsWhatEachServerFeedsAndHidesAHubsDeath) {
  const SimulatedRun run(small_scenario(fmt::format(R"({{"duration_s": 13, "checks": {{"masked": true}},
      "stream": {{"key_bytes": 5000, "phases": [{{"kind": "still", "frames": 600}}]}},
      "sites": [
        {{"name": "near", "relays": [0, 299], "core_rtt_ms": 2, "core_loss_pct": 0, "max_viewers": 40, "egress_mbps": 4000}},
        {{"name": "far", "relays": [300, {0}], "core_rtt_ms": 90, "core_loss_pct": 0, "max_viewers": 40, "egress_mbps": 4000}}],
      "cohorts": [{{"name": "class", "link": "plain", "count": 100, "relays": [100, {0}], "zipf": 0,
                   "joins": [{{"from_s": 3, "to_s": 4, "count": 100}}]}}],
      "events": [{{"at_s": 7, "kind": "kill", "who": {{"role": "hub"}}, "for_s": null}}]}})",
                                                    kRelays - 1)));
  EXPECT_EQ(run.failures(), "");
  EXPECT_LT(*run.report.all.raw_gap_ms.max, 150);
  const Tree tree(run);
  EXPECT_EQ(tree.with_two_parents, kRelays);
  EXPECT_LE(tree.children.at(kRoot), 14U);
  for (const auto& [parent, children] : tree.children) EXPECT_LE(children, kStreamsInAGigabit) << raw(parent);
}

}  // namespace
}  // namespace holdfast
