#include "service/control_server/campus_roster.h"

#include "control/placement/seats.h"
#include "control/pool/pool_ledger.h"
#include "service/control_server/room_routes.h"
#include "transport/net/addresses.h"
#include "transport/net/host_limits.h"

namespace holdfast::inline service {
namespace {

using Role = RosterHost::Role;
using State = RosterLecture::State;

// What the open lectures take of one host.
struct Taken {
  double amount = 0;  // seats, or leaders
  double part = 0;    // of a relay
};

double seats_of(const HostOffer& offer, Rate rate) {
  const RelayLimits limits{offer.max_viewers, offer.egress_mbps, offer.threads};
  return static_cast<double>(count_seats({&limits, 1}, rate).total);
}

// One that waits for its hour shares its room with those that end by then.
std::map<HostId, Taken> take_bookings(sys_seconds now, const CampusView& view) {
  std::map<HostId, Taken> taken;
  for (const auto& [id, lecture] : view.bulletin->lectures) {
    for (const PlannedRelay& relay : lecture.plan.relays) {
      const auto host = view.hosts.find(host_of(relay.id));
      if (host == view.hosts.end() || now < lecture.booking.from) continue;
      const double seats = lecture.plan.booked_seats / static_cast<double>(lecture.plan.relays.size());
      taken[host->first].amount += seats;
      taken[host->first].part +=
          seats / std::max(seats_of(host->second.report.offer, lecture.plan.rate()), 1.0);
    }
  }
  for (const auto& [id, host] : view.hosts) {
    for (const EncoderReport& encoder : host.report.encoders) {
      const auto lecture = view.bulletin->lectures.find(encoder.lecture);
      if (host.is_lost() || lecture == view.bulletin->lectures.end() || now < lecture->second.booking.from)
        continue;
      taken[id].amount += encoder.leads ? 1 : double{kStandbyShares} / kLeaderShares;
    }
  }
  return taken;
}

std::vector<std::string> tcp_ports_of(const HostOffer& offer) {
  if (offer.id.kind == HostKind::kRecorder) return {format_address(offer.address)};
  std::vector<std::string> ports;
  for (const std::string& url : {offer.entrances.rtmp, offer.entrances.rtmps, offer.entrances.whip}) {
    if (!url.empty()) ports.push_back(url.substr(url.rfind('/') + 1));
  }
  return ports;
}

// Against this host's own clock and not the campus's time, so that a wrong one here shows too.
Duration clock_error(const HeardHost& host) {
  const auto now = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  if (host.report.clock_ms == 0) return {};
  return abs(std::chrono::milliseconds(host.report.clock_ms) + host.silence - now.time_since_epoch());
}

RosterHost describe(const HeardHost& host, const Taken& taken) {
  const HostReport& report = host.report;
  const HostOffer& offer = report.offer;
  constexpr std::array kRoles{Role::kRelay, Role::kAgent, Role::kIngest, Role::kRecorder};
  const double seats = taken.part > 0 ? taken.amount / taken.part : seats_of(offer, {kLeastDefaultMbps});
  const bool has_fleet_port = offer.id.kind == HostKind::kRelay || offer.id.kind == HostKind::kRecorder;
  return {.role = kRoles.at(raw(offer.id.kind)),
          .id = offer.id.number,
          .site = offer.site,
          .address = offer.contact.empty() ? format_address(offer.address)
                                           : offer.contact.substr(0, offer.contact.find('#')),
          .page = offer.entrances.page,
          .fleet_address = has_fleet_port ? format_address(offer.address) : "",
          .tcp_ports = tcp_ports_of(offer),
          .is_retired = host.is_retired,
          .silence = host.has_reported ? std::optional(host.silence) : std::nullopt,
          .life = report.life,
          .version = report.version,
          .revision = report.revision,
          .is_draining = report.is_draining,
          .is_overloaded = report.is_overloaded,
          .fault = host.has_twin ? "Two processes run with its id." : host.fault(),
          .strain = report.strain,
          .capacity = offer.id.kind == HostKind::kRelay ? seats : offer.encoders,
          .booked = taken.amount,
          .used = report.used,
          .viewers = report.viewers,
          .lone_recordings = report.lone_recordings,
          .has_handed_over = report.has_handed_over,
          .presenters = offer.id.kind == HostKind::kIngest ? report.carried.size() : 0,
          .clock_error = clock_error(host),
          .certificate_starts = report.certificate_starts,
          .certificate_expires = report.certificate_expires};
}

void add_plan(RosterLecture& lecture, const OpenLecture& open, const CampusView& view) {
  lecture.state = State::kOpen;
  if (view.faults.contains(lecture.id)) lecture.fault = view.faults.at(lecture.id);
  for (const PlannedRelay& relay : open.plan.relays) lecture.relays.push_back(raw(relay.id));
  if (open.booking.record) lecture.recorders = open.recorders;
  lecture.is_unrecorded = open.is_unrecorded;
  if (!open.booking.room.empty() && open.booking.input.empty()) lecture.room = room_id(open.booking.room);
}

std::vector<RosterRoom> rooms_of(const CampusView& view) {
  const auto calls = calls_of_rooms(view);
  std::vector<RosterRoom> rooms;
  for (const auto& [id, room] : view.bulletin->rooms) {
    if (room.is_removed) continue;
    RosterRoom& listed = rooms.emplace_back(RosterRoom{id, room.name});
    for (auto [each, end] = calls.equal_range(id); each != end; ++each) {
      const auto& [ingest, call] = each->second;
      listed.calls.push_back({ingest, call.has_picture, call.has_sound, call.late_s});
    }
  }
  return rooms;
}

void add_calls(std::map<LectureId, RosterLecture>& lectures, const CampusView& view) {
  for (const auto& [id, host] : view.hosts) {
    if (id.kind != HostKind::kIngest) continue;
    for (const LectureId lecture : host.report.carried) {
      const auto open = view.bulletin->lectures.find(lecture);
      if (open != view.bulletin->lectures.end() && view.now < open->second.booking.shown_from()) continue;
      if (const auto found = lectures.find(lecture); found != lectures.end())
        (host.is_lost() ? found->second.lost_ingest : found->second.called_ingest) = id.number;
    }
  }
}

// With those that have been replaced and have yet to hand over, since such a one may still lead.
void add_encoders(std::map<LectureId, RosterLecture>& lectures, const CampusView& view) {
  for (const auto& [id, host] : view.hosts) {
    for (const EncoderReport& encoder : host.report.encoders) {
      const auto lecture = lectures.find(encoder.lecture);
      if (!encoder.is_wanted || lecture == lectures.end() || lecture->second.state != State::kOpen) continue;
      if (host.is_lost() &&
          std::ranges::count(view.bulletin->lectures.at(encoder.lecture).agents, id.number) == 0)
        continue;
      lecture->second.encoders.push_back(
          {id.number, format_address({host.report.offer.address.ip, encoder.port}), encoder.fault});
    }
  }
}

}  // namespace

Roster roster_of(sys_seconds now, const ControlSettings& settings, const CampusView& view) {
  Roster roster{.revision = view.bulletin->revision,
                .public_key = ControlKey(settings.signing_keys.at(0)).public_key()};
  roster.fault = view.copy_fault;
  if (view.are_standbys_behind)
    roster.fault = "Its database's standby is behind, so no change is confirmed. Mend or stop that server.";
  if (!view.database_fault.empty())
    roster.fault = "Its database fails, so no lecture opens or ends: " + view.database_fault;
  for (const auto& [index, fault] : view.feed_faults) {
    roster.warnings.push_back("Calendar " + std::to_string(index + 1) + " is not booked whole: " + fault +
                              '.');
  }
  for (const std::string& address : settings.server.control) {
    roster.hosts.push_back({.role = Role::kControl,
                            .id = static_cast<std::uint32_t>(roster.hosts.size() + 1),
                            .address = address,
                            .version = HOLDFAST_VERSION});
  }
  // Of several it does not know which it is.
  if (roster.hosts.size() == 1) {
    roster.hosts.front().silence = 0s;
    roster.hosts.front().strain = strain_number();
  }
  std::map<HostId, Taken> taken = take_bookings(now, view);
  for (const auto& [id, host] : view.hosts) roster.hosts.push_back(describe(host, taken[id]));

  std::map<LectureId, RosterLecture> lectures;
  const auto add = [&](const BookedLecture& booking) -> RosterLecture& {
    const bool has_ended = booking.is_over(now) || view.bulletin->ended.contains(booking.id);
    return lectures[booking.id] = {booking.id,        booking.stream,
                                   booking.title,     booking.from,
                                   booking.until,     has_ended ? State::kEnded : State::kPlanned,
                                   booking.class_size};
  };
  for (const BookedLecture& booking : *view.bookings) {
    if (booking.state != BookedLecture::State::kRemoved) add(booking);
  }
  for (const auto& [id, open] : view.bulletin->lectures) add_plan(add(open.booking), open, view);
  add_encoders(lectures, view);
  add_calls(lectures, view);
  for (auto& [id, lecture] : lectures) roster.lectures.push_back(std::move(lecture));
  roster.rooms = rooms_of(view);
  return roster;
}

}  // namespace holdfast::inline service
