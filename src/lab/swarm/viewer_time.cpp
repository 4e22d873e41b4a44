#include "lab/swarm/viewer_time.h"

#include <algorithm>

namespace holdfast::inline lab {
namespace {

constexpr std::uint64_t kDrawLabel = 0x7469'6d65;

}  // namespace

std::uint32_t group_leader(const World& world, std::uint32_t viewer) {
  const std::optional<std::uint32_t> group = world.viewers()[viewer].group;
  return group ? world.groups()[*group].first_viewer : viewer;
}

std::vector<ViewerTime> draw_viewer_times(const World& world, ViewerTime of_most) {
  using Lot = std::pair<std::uint64_t, std::uint32_t>;  // a draw, and whose it is
  std::vector<std::vector<Lot>> lots(world.scenario().links.size());
  for (const ViewerPlan& plan : world.viewers()) {
    const Party leader = Party::viewer(group_leader(world, plan.index));
    lots[plan.link].emplace_back(world.random(World::Stream::kPlan, leader).fork(kDrawLabel).next(),
                                 plan.index);
  }
  std::vector<ViewerTime> times(world.viewers().size(), of_most);
  for (std::vector<Lot>& of_link : lots) {
    if (of_link.empty()) continue;
    std::ranges::sort(of_link);
    const std::uint64_t last_drawn = of_link[(of_link.size() * kRealTimePct - 1) / 100].first;
    for (const auto& [draw, viewer] : of_link) {
      if (draw <= last_drawn) times[viewer] = ViewerTime::kReal;
    }
  }
  return times;
}

}  // namespace holdfast::inline lab
