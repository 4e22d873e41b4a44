#include "lab/world/world.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/fleet/timing.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kRoundTripInsideSite = 500us;
constexpr std::size_t kContactsEach = 4;

double either(double chance, double other_chance) {
  return 1 - (1 - chance) * (1 - other_chance);
}

TrueTime draw_time(const WaveSpec& wave, Random& random) {
  return from_seconds(Range{wave.from_s, wave.to_s}.draw(random));
}

BreakPlan plan_break(const BreakSpec& spec, Random random) {
  const double every_s = spec.every_s.draw(random);
  return {from_seconds(every_s * random.unit()), from_seconds(every_s),
          from_milliseconds(spec.ms.draw(random)), spec.effect};
}

}  // namespace

World::World(Scenario scenario, std::uint64_t seed) : scenario_(std::move(scenario)), seed_(seed) {
  for (const LectureSpec& spec : lectures_of(scenario_)) {
    lectures_.push_back({spec, first_lecture_of(spec.name), from_seconds(spec.from_s),
                         spec.to_s ? from_seconds(*spec.to_s) : kForever});
  }
  plan_servers();
  for (std::uint32_t cohort = 0; cohort < scenario_.cohorts.size(); ++cohort) plan_cohort(cohort);
}

Random World::random(Stream stream, Party party) const {
  return Random(seed_).fork(raw(stream)).fork(raw(party.role)).fork(party.index);
}

std::uint64_t World::node_seed(Party party, std::uint32_t life) const {
  return random(Stream::kNode, party).fork(life).next();
}

std::vector<Party> World::servers() const {
  std::vector<Party> all;
  for (std::uint32_t lecture = 0; lecture < lectures_.size(); ++lecture) {
    for (std::uint32_t slot = 0; slot < encoder_count(lecture); ++slot)
      all.push_back(Party::encoder(slot, lecture));
  }
  for (const RelayPlan& relay : relays_) all.push_back(Party::relay(relay.id));
  if (names_lectures()) all.push_back(Party::control());
  return all;
}

void World::plan_servers() {
  Random draws = random(Stream::kPlan);
  for (std::uint32_t encoder = 0; encoder < 2 * lectures_.size(); ++encoder) {
    Random own = random(Stream::kPlan, {Party::Role::kEncoder, encoder});
    encoder_rtts_.push_back(
        from_milliseconds(scenario_.encoder_link.rtt_ms.draw(encoder == 0 ? draws : own)));
  }
  for (const SiteSpec& spec : scenario_.sites) {
    for (std::uint32_t id = spec.relays.first; id <= spec.relays.last; ++id) {
      relays_.push_back(
          {RelayId{id}, static_cast<std::uint32_t>(sites_.size()), spec.max_viewers, spec.egress_mbps});
    }
    sites_.push_back({from_milliseconds(spec.core_rtt_ms.draw(draws)), spec.core_loss_pct.draw(draws) / 100});
  }
  std::ranges::sort(relays_, {}, &RelayPlan::id);
  positions_.resize(raw(relays_.back().id) + 1);
  for (std::uint32_t position = 0; position < relays_.size(); ++position) {
    positions_[raw(relays_[position].id)] = position;
  }
}

void World::plan_cohort(std::uint32_t cohort) {
  const CohortSpec& spec = scenario_.cohorts[cohort];
  std::vector<double> home_weights(spec.relays.size());
  double total = 0;
  for (std::size_t rank = 0; rank < home_weights.size(); ++rank) {
    home_weights[rank] = total += std::pow(static_cast<double>(rank + 1), -spec.zipf);
  }
  const auto first = static_cast<std::uint32_t>(viewers_.size());
  for (const WaveSpec& wave : spec.joins) {
    for (std::uint32_t joined = 0; joined < wave.count; ++joined) {
      viewers_.push_back(plan_viewer(cohort, wave, home_weights));
    }
  }
  plan_leaves(cohort, first);
  if (!spec.shared) return;
  for (std::uint32_t grouped = 0; grouped < spec.count; grouped += spec.shared->size) {
    const auto group = static_cast<std::uint32_t>(groups_.size());
    Random draws = random(Stream::kPlan, {Party::Role::kGroup, group});
    groups_.push_back({cohort, first + grouped, std::min(spec.shared->size, spec.count - grouped),
                       spec.shared->mbps.draw(draws), from_milliseconds(spec.shared->queue_ms.draw(draws))});
    for (std::uint32_t member = 0; member < groups_.back().size; ++member) {
      viewers_[first + grouped + member].group = group;
    }
  }
}

ViewerPlan World::plan_viewer(std::uint32_t cohort, const WaveSpec& wave,
                              const std::vector<double>& home_weights) const {
  const CohortSpec& spec = scenario_.cohorts[cohort];
  const LinkSpec& link = scenario_.links[spec.link];
  ViewerPlan plan{.index = static_cast<std::uint32_t>(viewers_.size()),
                  .cohort = cohort,
                  .link = spec.link,
                  .lecture = spec.lecture};
  Random draws = random(Stream::kPlan, Party::viewer(plan.index));
  plan.join_at = draw_time(wave, draws);
  plan.rtt = from_milliseconds(link.rtt_ms.draw(draws));
  plan.down_mbps = link.down.mbps.draw(draws);
  plan.up_mbps = link.up.mbps.draw(draws);
  plan.mtu_bytes = static_cast<std::uint32_t>(link.mtu_bytes.draw(draws));
  plan.udp_blocked = link.udp_blocked;
  if (spec.decode_fps) plan.decode_fps = spec.decode_fps->draw(draws);
  // The viewer core reads a wait of zero as "take the relay's advice".
  plan.retry_min = std::max(from_milliseconds(spec.retry_ms.low), 1us);
  plan.retry_max = std::max(from_milliseconds(spec.retry_ms.high), 1us);
  const Random whole_class = random(Stream::kPlan).fork(spec.link);
  for (const BreakSpec& each : link.breaks) {
    plan.breaks.push_back(plan_break(each, (each.sync ? whole_class : draws).fork(plan.breaks.size())));
  }
  const auto home = std::ranges::lower_bound(home_weights, draws.unit() * home_weights.back());
  plan.contacts.push_back(
      RelayId{spec.relays.first + static_cast<std::uint32_t>(home - home_weights.begin())});
  plan.home_site = relay(plan.contacts.front()).site;
  add_contacts(plan, draws);
  return plan;
}

// As a relay's `/join` lists them: near ones first, and the last from another site.
void World::add_contacts(ViewerPlan& plan, Random& draws) const {
  const auto is_near = [&](std::uint32_t site) {
    return site == plan.home_site || sites_[site].core_rtt + sites_[plan.home_site].core_rtt <= kNearDetour;
  };
  std::size_t near = 0;
  for (std::uint32_t site = 0; site < sites_.size(); ++site)
    near += is_near(site) ? scenario_.sites[site].relays.size() : 0;
  while (plan.contacts.size() < std::min(kContactsEach, relays_.size())) {
    const RelayPlan& other = relays_[draws.below(relays_.size())];
    const bool wants_near = plan.contacts.size() < std::min(near, kContactsEach - 1);
    const bool is_last_of_many =
        near == relays_.size() && sites_.size() > 1 && plan.contacts.size() + 1 == kContactsEach;
    const bool lacks_other_site =
        is_last_of_many && other.site == plan.home_site &&
        std::ranges::all_of(plan.contacts, [&](RelayId each) { return relay(each).site == plan.home_site; });
    if (std::ranges::count(plan.contacts, other.id) == 0 && !lacks_other_site &&
        (near == relays_.size() || is_near(other.site) == wants_near))
      plan.contacts.push_back(other.id);
  }
}

// Each departure, in the order of time, takes one of those who are present by then.
void World::plan_leaves(std::uint32_t cohort, std::uint32_t first_viewer) {
  const CohortSpec& spec = scenario_.cohorts[cohort];
  Random draws = random(Stream::kEvents, {Party::Role::kGroup, cohort});
  std::vector<std::pair<TrueTime, bool>> departures;
  for (const WaveSpec& wave : spec.leaves) {
    for (std::uint32_t left = 0; left < wave.count; ++left) {
      const TrueTime at = draw_time(wave, draws);
      departures.emplace_back(at, draws.unit() * 100 < wave.silent_pct);
    }
  }
  std::ranges::sort(departures);
  std::vector<std::uint32_t> to_come(spec.count);
  std::iota(to_come.begin(), to_come.end(), first_viewer);
  std::ranges::stable_sort(to_come, std::greater{},
                           [&](std::uint32_t viewer) { return viewers_[viewer].join_at; });
  std::vector<std::uint32_t> present;
  for (const auto& [at, silently] : departures) {
    for (; !to_come.empty() && viewers_[to_come.back()].join_at < at; to_come.pop_back()) {
      present.push_back(to_come.back());
    }
    if (present.empty()) continue;
    std::swap(present[draws.below(present.size())], present.back());
    viewers_[present.back()].leave_at = at;
    viewers_[present.back()].leaves_silently = silently;
    present.pop_back();
  }
}

Duration World::propagation(const ViewerPlan& viewer, RelayId relay) const {
  const std::uint32_t site = this->relay(relay).site;
  if (site == viewer.home_site || !adds_core_delay_) return viewer.rtt / 2;
  return (viewer.rtt + sites_[viewer.home_site].core_rtt + sites_[site].core_rtt) / 2;
}

double World::core_loss(const ViewerPlan& viewer, RelayId relay) const {
  const std::uint32_t site = this->relay(relay).site;
  return site == viewer.home_site ? 0 : either(sites_[viewer.home_site].core_loss, sites_[site].core_loss);
}

Duration World::propagation(Party server, Party other_server) const {
  if (inside_one_site(server, other_server)) return kRoundTripInsideSite / 2;
  return (way_to_core(server).core_rtt + way_to_core(other_server).core_rtt) / 2;
}

double World::core_loss(Party server, Party other_server) const {
  if (inside_one_site(server, other_server)) return 0;
  return either(way_to_core(server).core_loss, way_to_core(other_server).core_loss);
}

bool World::inside_one_site(Party server, Party other_server) const {
  return server.role == Party::Role::kRelay && other_server.role == Party::Role::kRelay &&
         relay(RelayId{server.index}).site == relay(RelayId{other_server.index}).site;
}

SitePlan World::way_to_core(Party server) const {
  return server.is_encoder() ? SitePlan{encoder_rtts_.at(server.index), 0}
                             : sites_[relay(RelayId{server.index}).site];
}

}  // namespace holdfast::inline lab
