#include "lab/world/campus.h"

#include <cmath>
#include <set>

#include "control/steering/steering.h"
#include "core/wire/lecture_id.h"
#include "lab/scenario/rates.h"

namespace holdfast::inline lab {
namespace {

using std::chrono::seconds;

constexpr Duration kLongestWay = 1s;

std::vector<BookedLecture> bookings_of(const World& world, Duration start) {
  std::vector<BookedLecture> bookings;
  for (const Lecture& lecture : world.lectures()) {
    const TrueTime until = std::min<TrueTime>(lecture.until, world.end() + 1h);
    bookings.push_back({.id = lecture.id,
                        .stream = lecture.name,
                        .from = sys_seconds(std::chrono::floor<seconds>(start + lecture.from)),
                        .until = sys_seconds(std::chrono::ceil<seconds>(start + until)),
                        .input = std::string(kTestInput)});
    if (lecture.states_cap)
      bookings.back().max_kbps = static_cast<std::uint32_t>(std::lround(lecture.max_mbps * 1000));
  }
  std::map<std::uint32_t, std::set<std::uint32_t>> sites;
  for (const CohortSpec& cohort : world.scenario().cohorts) {
    bookings[cohort.lecture].class_size += cohort.count;
    for (std::uint32_t id = cohort.relays.first; id <= cohort.relays.last; ++id)
      sites[cohort.lecture].insert(world.relay(RelayId{id}).site);
  }
  for (const auto& [lecture, its_sites] : sites) {
    if (its_sites.size() == 1) bookings[lecture].site = world.scenario().sites[*its_sites.begin()].name;
  }
  return bookings;
}

HeardHosts relays_of(const World& world, const CampusAddresses& addresses) {
  HeardHosts hosts;
  for (const RelayPlan& relay : world.relays()) {
    const SiteSpec& site = world.scenario().sites[relay.site];
    hosts[host_of(relay.id)].report.offer = {.id = host_of(relay.id),
                                             .site = site.name,
                                             .address = addresses.of_server(Party::relay(relay.id)),
                                             .contact = addresses.of_door(relay.id),
                                             .least_kbps = to_kbps(kLowestAllowedMbps),
                                             .max_viewers = relay.max_viewers,
                                             .egress_mbps = relay.egress_mbps,
                                             .threads = site.threads.value_or(1)};
  }
  return hosts;
}

}  // namespace

Bulletin first_bulletin(const World& world, Duration start, const CampusAddresses& addresses) {
  const sys_seconds now(std::chrono::floor<seconds>(start));
  const std::vector<BookedLecture> bookings = bookings_of(world, start);
  std::vector<BookedLecture> all_due = bookings;
  for (BookedLecture& booking : all_due)
    booking.from = std::min<sys_seconds>(booking.from, now + kChangeOfLectures);
  LeastRates least;
  for (const Lecture& lecture : world.lectures()) {
    if (const std::optional<double> mbps = least_mbps_of(lecture, world.scenario().least_mbps))
      least[lecture.id] = *mbps;
  }
  Bulletin bulletin = steer(now, {}, relays_of(world, addresses), all_due, least).bulletin;
  for (std::uint32_t index = 0; index < bookings.size(); ++index) {
    OpenLecture& lecture = bulletin.lectures.at(bookings[index].id);
    lecture.booking = bookings[index];
    lecture.plan.encoders.resize(2);
    lecture.agents.resize(2);
    lecture.replaced.resize(2);
    for (std::uint32_t slot = 0; slot < world.encoder_count(index); ++slot) {
      lecture.agents[slot] = agent_of(Party::encoder(slot, index)).number;
      lecture.plan.encoders[slot].address = addresses.of_server(Party::encoder(slot, index));
    }
  }
  return bulletin;
}

void add_front_door(const World& world, Bulletin& bulletin) {
  const LectureId id = first_lecture_of(kFrontDoorStream);
  OpenLecture& door = bulletin.lectures[id];
  door = {.booking = {.id = id,
                      .stream = kFrontDoorStream,
                      .from = bulletin.made_at,
                      .until = bulletin.made_at + 24h},
          .plan = {.encoders = {{}, {}}},
          .agents = {0, 0}};
  for (const RelayPlan& relay : world.relays()) door.plan.relays.push_back({relay.id});
}

void BulletinDisk::apply(const Fault& fault) {
  if (fault.kind != Disruption::kKill || fault.state == DiskState::kKept) return;
  const TrueTime as_of =
      fault.state == DiskState::kStale ? std::max(fault.from - fault.stale, TrueTime{}) : -1s;
  copies_.erase(copies_.upper_bound(as_of), copies_.end());
}

void ControlPaths::apply(const Fault& fault) {
  const Random draws = world_.random(World::Stream::kLink, Party::control()).fork(faults_.size());
  faults_.try_emplace(fault.target, draws).first->second.apply(fault);
}

bool ControlPaths::connects(TrueTime now, Party host) {
  const auto passes = [&](Party self, Party other) {
    const auto found = faults_.find(self);
    return found == faults_.end() ||
           std::ranges::all_of(std::array{Direction::kOut, Direction::kIn}, [&](Direction way) {
             const Arrivals arrivals = found->second.filter(now, way, other, Arrivals(now));
             return !arrivals.empty() && *arrivals.begin() < now + kLongestWay;
           });
  };
  return passes(host, Party::control()) && passes(Party::control(), host);
}

}  // namespace holdfast::inline lab
