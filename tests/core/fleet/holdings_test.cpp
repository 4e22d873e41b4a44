#include "core/fleet/holdings.h"

#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/property.h"

namespace holdfast {
namespace {

constexpr std::uint64_t kFrames = 8;

wire::Holdings any_holdings() {
  wire::Holdings holdings{.abstains = any_between(0, 3) == 0,
                          .slowest = FrameId{any_between(0, kFrames)},
                          .staleness = any_between(0, 9) * 1ms};
  for (std::uint64_t id = 1; id <= kFrames && !holdings.abstains; ++id) {
    if (any_between(0, 3) != 0) holdings.frames.push_back(FrameId{id});
  }
  return holdings;
}

Bytes on_wire(const wire::Holdings& holdings) {
  return bytes_of(wire::Report{.holdings = holdings});
}

TEST(HoldingsMerge, OrderGroupingAndRepeatsDoNotMatter) {
  expect_always([] {
    const wire::Holdings first = any_holdings();
    const wire::Holdings second = any_holdings();
    const wire::Holdings third = any_holdings();
    RC_ASSERT(on_wire(merge(first, second)) == on_wire(merge(second, first)));
    RC_ASSERT(on_wire(merge(merge(first, second), third)) == on_wire(merge(first, merge(second, third))));
    RC_ASSERT(on_wire(merge(first, first)) == on_wire(first));
    RC_ASSERT(on_wire(merge({}, first)) == on_wire(first));
  });
}

TEST(HoldingsMerge, KeepsExactlyTheFramesThatAllWithASayHoldAndTheWorstLag) {
  expect_always([] {
    std::vector<wire::Holdings> reports(any_between(0, 5));
    wire::Holdings merged;
    for (wire::Holdings& report : reports) merged = merge(merged, report = any_holdings());

    wire::Holdings expected{.abstains = std::ranges::all_of(reports, &wire::Holdings::abstains)};
    for (std::uint64_t number = 1; number <= kFrames; ++number) {
      const FrameId id{number};
      const auto allows = [&](const auto& each) {
        return each.abstains || std::ranges::count(each.frames, id);
      };
      if (!expected.abstains && std::ranges::all_of(reports, allows)) expected.frames.push_back(id);
      if (expected.slowest == FrameId{} && std::ranges::count(reports, id, &wire::Holdings::slowest) > 0) {
        expected.slowest = id;
      }
    }
    for (const auto& report : reports) expected.staleness = std::max(expected.staleness, report.staleness);
    RC_ASSERT(on_wire(merged) == on_wire(expected));
  });
}

}  // namespace
}  // namespace holdfast
