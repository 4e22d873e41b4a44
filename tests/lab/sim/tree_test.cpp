// How servers feed each other in a fleet that is large, or full.
#include <fmt/format.h>

#include <map>
#include <ranges>
#include <set>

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
      "cohorts": [{{"name": "class", "link": "plain", "count": 100, "relays": [20, {0}], "zipf": 0,
                   "joins": [{{"from_s": 3, "to_s": 4, "count": 100}}]}}],
      "events": [{{"at_s": 7, "kind": "kill", "who": {{"role": "hub"}}, "for_s": null}}]}})",
                                                    kRelays - 1)));
  EXPECT_EQ(run.failures(), "");
  EXPECT_LT(*run.report.all.raw_gap_ms.max, 150);
  // Only the dead hub's own viewers need another seat.
  EXPECT_LE(run.events(EventKind::kAdmitted).size(), 102U);
  const Tree tree(run);
  EXPECT_EQ(tree.with_two_parents, kRelays);
  EXPECT_LE(tree.children.at(kRoot), 14U);
  for (const auto& [parent, children] : tree.children) EXPECT_LE(children, kStreamsInAGigabit) << raw(parent);
}

// A flip fills each relay's link, and its receipts then wait behind what it sends to its viewers.
TEST(FullFleet, DoesNotMakeTheEncoderHoldBackTheNextFlip) {
  const SimulatedRun run(small_scenario(R"({"duration_s": 10,
      "stream": {"max_mbps": 3.2, "phases": [{"kind": "still", "frames": 25}, {"kind": "flip", "frames": 1}]},
      "sites": [{"name": "all", "relays": [0, 15], "core_rtt_ms": 2, "core_loss_pct": 0, "max_viewers": 40, "egress_mbps": 86.3}],
      "cohorts": [{"name": "class", "link": "plain", "count": 280, "relays": [0, 15], "zipf": 0,
                   "joins": [{"from_s": 1, "to_s": 3, "count": 280}]}]})"));
  EXPECT_EQ(run.failures(), "");
  const std::vector<StampedEvent> made = run.events(EventKind::kMade);
  const auto flip = std::find_if(made.rbegin(), made.rend(), [](const StampedEvent& each) {
    return !is_key(each.event.frame_kind) && each.event.bytes > 40'000;
  });
  ASSERT_NE(flip, made.rend());
  std::map<ViewerId, TrueTime> first_sent;
  for (const auto& [at, event] : run.events(EventKind::kSent)) {
    if (event.frame == flip->event.frame) first_sent.try_emplace(event.viewer, at);
  }
  ASSERT_EQ(first_sent.size(), 280U);
  const auto latest = std::ranges::max(first_sent | std::views::values);
  EXPECT_LT(to_seconds(latest - flip->at), 0.08);
}

}  // namespace
}  // namespace holdfast
