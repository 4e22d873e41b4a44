#include "control/steering/steering.h"

#include "control/steering/kept_seats.h"
#include "control/steering/recorder_steering.h"
#include "control/steering/recording_pauses.h"
#include "control/steering/relay_steering.h"
#include "control/steering/room_steering.h"
#include "control/steering/voter_steering.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

void end_lectures(sys_seconds now, Bulletin& next, std::span<const BookedLecture> bookings) {
  for (const BookedLecture& booking : bookings) {
    if (const auto open = next.lectures.find(booking.id); open != next.lectures.end())
      open->second.booking = booking;
  }
  std::erase_if(next.ended, [&](const auto& each) { return each.second <= now; });
  for (auto each = next.lectures.begin(); each != next.lectures.end();) {
    const auto& [id, lecture] = *each++;
    if (lecture.booking.is_over(now)) next.end(now, id);
  }
}

// A change that made it longer was never confirmed.
void take_relays_ends(sys_seconds now, Bulletin& next, const HeardHosts& hosts) {
  std::set<LectureId> ended;
  for (const auto& [id, host] : hosts) {
    if (!host.is_lost()) ended.insert(host.report.run_out.begin(), host.report.run_out.end());
  }
  for (const auto& [id, host] : hosts) {
    if (ended.empty() || id.kind != HostKind::kRelay || host.is_lost()) continue;
    for (const LectureId lecture : host.report.carried) {
      if (std::ranges::count(host.report.voted_out, lecture) == 0) ended.erase(lecture);
    }
  }
  for (const LectureId id : ended) {
    if (next.lectures.contains(id)) next.end(now, id);
  }
}

void list_closed(sys_seconds now, Bulletin& next, std::span<const BookedLecture> bookings) {
  std::vector<const BookedLecture*> closed;
  for (const BookedLecture& booking : bookings) {
    if (booking.is_over(now) && now < booking.until + (next.ended.contains(booking.id) ? 0h : kEndListedFor))
      closed.push_back(&booking);
  }
  if (closed.size() > kMaxClosedLectures) {
    std::ranges::sort(closed, {}, [now](const BookedLecture* each) {
      return std::tuple(each->until <= now, each->from, each->id);
    });
    closed.resize(kMaxClosedLectures);
  }
  next.closed.clear();
  for (const BookedLecture* booking : closed) next.closed[booking->id] = *booking;
}

// A relay takes any lecture as the end of those of its stream that have a lower id.
bool may_open(sys_seconds now, const Bulletin& next, const BookedLecture& booking) {
  const auto has_one_from = [&](const auto& by_id, LectureId lowest) {
    const auto found = by_id.lower_bound(lowest);
    return found != by_id.end() && are_of_one_stream(found->first, booking.id);
  };
  return now >= booking.from - kChangeOfLectures && !booking.is_over(now) &&
         next.lectures.size() < kMaxOpenLectures &&
         !has_one_from(next.lectures, first_of_its_stream(booking.id)) &&
         !has_one_from(next.ended, booking.id);
}

void open_lectures(sys_seconds now, Bulletin& next, const HeardHosts& hosts,
                   std::span<const BookedLecture> bookings, const LeastRates& least) {
  std::map<LectureId, const BookedLecture*> due;
  for (const BookedLecture& booking : bookings) {
    if (may_open(now, next, booking)) due[booking.id] = &booking;
  }
  if (due.empty()) return;
  Room room(hosts, bookings, next, least);
  for (const auto& [id, booking] : due) {
    if (!may_open(now, next, *booking)) continue;
    const auto [rate, playout] = room.fix_terms(now, *booking);
    next.lectures[id] = {.booking = *booking,
                         .plan = {.id = id,
                                  .stream = booking->stream,
                                  .max_kbps = to_kbps(rate.max_mbps),
                                  .guaranteed_kbps = to_kbps(rate.guaranteed_mbps),
                                  .is_replaceable = true},
                         .playout_ms = static_cast<std::uint32_t>(playout.value_or(Duration{}) / 1ms)};
  }
}

bool lacks_its_site(const HeardHosts& hosts, const OpenLecture& lecture) {
  return !lecture.booking.site.empty() &&
         std::ranges::none_of(lecture.plan.relays, [&](const PlannedRelay& relay) {
           return heard_of(hosts, host_of(relay.id)).report.offer.site == lecture.booking.site;
         });
}

void list_hosts(const HeardHosts& hosts, Bulletin& next) {
  for (const auto& [id, host] : hosts) {
    ListedHost& listed = next.hosts.try_emplace(id, ListedHost{.is_retired = host.is_retired}).first->second;
    listed.offer = host.report.offer;
    if (!listed.is_retired) next.retired_lives.erase(id);
    if (listed.is_retired && host.report.life != 0) next.retired_lives[id] = host.report.life;
  }
}

void forget_retired_hosts(const HeardHosts& hosts, Bulletin& next) {
  for (const auto& [id, host] : hosts) {
    if (!host.is_retired || host.silence < kHostGoneAfter || next.lectures_on(id) > 0) continue;
    next.hosts.erase(id);
    if (next.retired_lives.size() > kMaxHosts) next.retired_lives.erase(next.retired_lives.begin());
  }
}

void note_changes(std::uint64_t revision, const Bulletin& last, Bulletin& next) {
  for (auto& [id, lecture] : next.lectures) {
    const auto before = last.lectures.find(id);
    if (before == last.lectures.end()) continue;
    if (before->second.booking.input != lecture.booking.input) lecture.input_changed_at = revision;
    if (before->second.booking.until < lecture.booking.until) lecture.made_longer_at = revision;
  }
}

}  // namespace

Steered steer(sys_seconds now, const Bulletin& last, const HeardHosts& hosts,
              std::span<const BookedLecture> bookings, const LeastRates& least) {
  Steered steered{last};
  Bulletin& next = steered.bulletin;
  const std::uint64_t revision = last.revision + 1;
  list_hosts(hosts, next);
  end_lectures(now, next, bookings);
  take_relays_ends(now, next, hosts);
  list_closed(now, next, bookings);
  open_lectures(now, next, hosts, bookings, least);
  steer_relays(revision, hosts, next.lectures);
  note_pauses(now, last, next);
  steer_recorders(hosts, next.lectures);
  note_changes(revision, last, next);
  note_room_queues(now, hosts, next);
  note_presenters_pauses(hosts, next.lectures);
  steered.faults = place_encoders(now, pool_of(hosts), next.lectures);
  keep_seats(now, Room(hosts, bookings, next, least), bookings, next);
  for (auto& [id, lecture] : next.lectures) {
    if (lacks_its_site(hosts, lecture))
      steered.faults.try_emplace(id, "No relay of its site is in service and has room for it.");
    if (lecture.plan.relays.empty()) steered.faults[id] = "The campus has no relay for it.";
    const auto before = last.lectures.find(id);
    note_agents(hosts, before == last.lectures.end() ? lecture : before->second, lecture);
    if (before == last.lectures.end() || before->second != lecture) lecture.plan.revision = revision;
  }
  forget_retired_hosts(hosts, next);
  // One that was made while every clock was ahead calls lectures ended that are yet to come. One that a
  // control host of release 0.6.0 made has gone out with no pauses.
  if (next != last || last.horizon() > now ||
      (last.ends_listed_from == sys_seconds{} && !last.pauses.empty())) {
    next.revision = revision;
    next.made_at = now;
    next.ends_listed_from = std::clamp<sys_seconds>(last.horizon(), now - kLongestLecture, now);
  }
  return steered;
}

}  // namespace holdfast::inline control
