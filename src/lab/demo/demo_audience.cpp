#include "lab/demo/demo_audience.h"

#include "lab/trial/lossy_link.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kLeaving = 2s;

Scenario write_scenario(std::uint32_t relays, const AudiencePlan& plan) {
  const RelaySpan everywhere{0, relays - 1};
  const double stay_s = to_seconds(plan.staying);
  const double end_s = stay_s + 2 * to_seconds(kLeaving);
  Scenario scenario{
      .duration_s = end_s,
      .seeds = {1},
      .sites = {{.relays = everywhere, .egress_mbps = 10000}},
      .links = {plain_link(5, 1, 50, 1500), plain_link(30, 3, 30, 1500), plain_link(70, 8, 20, 1280)},
      // A viewer's id is its place in the world, so those that are taken go to viewers who never come.
      .cohorts = {{.count = plan.taken_ids,
                   .relays = everywhere,
                   .joins = {{2 * end_s, 2 * end_s, plan.taken_ids}}}}};
  const auto classes = static_cast<std::uint32_t>(scenario.links.size());
  for (std::uint32_t link = 0; link < classes; ++link) {
    const std::uint32_t count = (plan.viewers + link) / classes;
    scenario.cohorts.push_back({.link = link,
                                .count = count,
                                .relays = everywhere,
                                .joins = {{0, to_seconds(plan.joining), count}},
                                .leaves = {{stay_s, stay_s + to_seconds(kLeaving), count}}});
  }
  return scenario;
}

}  // namespace

DemoAudience::DemoAudience(const std::vector<std::string>& relays, const std::string& ticket,
                           const AudiencePlan& plan)
    : world_(write_scenario(relays.size(), plan), 1),
      swarm_(world_, {.fleet = {.relays = relays, .ticket = ticket}, .students = {.answers = "/dev/null"}},
             nullptr) {}

bool DemoAudience::stall_one(Duration length) {
  for (std::size_t tried = 0; tried < world_.viewers().size(); ++tried) {
    const std::uint32_t viewer = next_stalled_++ % world_.viewers().size();
    if (swarm_.is_admitted(viewer)) {
      const TrueTime now = swarm_.clock().now();
      swarm_.apply(
          {.kind = Disruption::kStall, .target = Party::viewer(viewer), .from = now, .until = now + length});
      return true;
    }
  }
  return false;
}

}  // namespace holdfast::inline lab
