#include "service/control_server/helm.h"

#include <utility>

#include "control/steering/campus_time.h"
#include "control/steering/steering.h"
#include "core/wire/lecture_id.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kHelmPeriod = 1s;
constexpr Duration kHelmFreeAfter = 3s;

void log_changes(const Bulletin& before, const Bulletin& after) {
  const auto log_lecture = [](std::string_view event, const OpenLecture& lecture) {
    const LecturePlan& plan = lecture.plan;
    std::string hosts;
    for (const PlannedRelay& relay : plan.relays) hosts += ' ' + format_host_id(host_of(relay.id));
    for (const std::uint32_t agent : lecture.agents) {
      if (agent != kNoAgent) hosts += ' ' + format_host_id({HostKind::kAgent, agent});
    }
    log_event(LogLevel::kInfo, event,
              {{"stream", plan.stream},
               {"lecture", format_lecture_id(plan.id)},
               {"hosts", hosts.erase(0, 1)},
               {"voters", plan.voters.size()},
               {"max_kbps", plan.max_kbps}});
  };
  for (const auto& [id, lecture] : before.lectures) {
    if (!after.lectures.contains(id)) log_lecture("lecture ended", lecture);
  }
  for (const auto& [id, lecture] : after.lectures) {
    if (lecture.plan.revision == after.revision)
      log_lecture(before.lectures.contains(id) ? "plan changed" : "lecture opened", lecture);
  }
  for (const auto& [id, host] : after.hosts) {
    if (!before.hosts.contains(id)) log_event(LogLevel::kInfo, "host joined", {{"host", format_host_id(id)}});
  }
}

}  // namespace

Helm::Helm(const std::string& database, std::shared_ptr<Board> board, std::chrono::days keeps_attendance)
    : database_(database),
      catalogue_(database),
      is_shared_(is_postgresql_url(database)),
      board_(std::move(board)),
      keeps_attendance_(keeps_attendance) {
  turn();
}

void Helm::read(sys_seconds now, const Catalogue::Revisions& stored) {
  // The database has been restored, or has failed over to a replica that was behind.
  if (stored.bulletin < view_.bulletin->revision && catalogue_.catch_up(*view_.bulletin))
    bookings_read_at_ = kLongAgo;
  if (stored.bulletin != view_.bulletin->revision)
    view_.bulletin = std::make_shared<Bulletin>(catalogue_.bulletin());
  if (stored.revocations != revocations_revision_ || bookings_read_at_ == kLongAgo) {
    revocations_ = catalogue_.revocations().words();
    revocations_revision_ = stored.revocations;
  }
  if (stored.bookings == bookings_revision_ && bookings_read_at_ > monotonic_now() - 10s) return;
  view_.bookings = std::make_shared<std::vector<BookedLecture>>(
      catalogue_.during(now - 1h, now + kChangeOfLectures + kLongestLecture));
  bookings_revision_ = stored.bookings;
  bookings_read_at_ = monotonic_now();
}

void Helm::steer_students(sys_seconds now, const HeardHosts& hosts, Bulletin& next) {
  next.takes_attendance = keeps_attendance_.count() > 0;
  if (next.takes_attendance && now > stays_swept_at_ + 1min) {
    stays_swept_at_ = now;
    catalogue_.students().forget_stays_before(now - keeps_attendance_);
  }
  next.revocations.merge(revocations_);
  next.revocations.forget_lapsed(now);
  // After a restore, a host may have another bulletin of the same revision.
  const auto differs = [&, newest = next.revocations.newest_stamp()](const auto& host) {
    const HostReport& report = host.second.report;
    return report.revision == view_.bulletin->revision && report.revoked != newest;
  };
  if (next.takes_attendance == view_.bulletin->takes_attendance &&
      next.revocations == view_.bulletin->revocations && std::ranges::none_of(hosts, differs))
    return;
  next.revision = view_.bulletin->revision + 1;
  next.made_at = now;
}

bool Helm::take_helm(std::uint64_t stored) {
  if (!is_shared_) return true;
  const Instant now = monotonic_now();
  if (std::exchange(helm_, stored) != stored) {
    helm_raised_at_ = now;
    return false;
  }
  if (helm_raised_at_ > now - (view_.steers ? kHelmPeriod : kHelmFreeAfter)) return view_.steers;
  if (!catalogue_.raise_helm(stored)) return false;
  ++helm_;
  helm_raised_at_ = now;
  return true;
}

void Helm::turn() {
  try {
    // The server that comes back may be an empty one, which lacks the tables.
    if (is_shared_ && !view_.database_fault.empty()) catalogue_ = Catalogue(database_);
    const Catalogue::Revisions stored = catalogue_.revisions();
    const sys_seconds now =
        campus_time(std::chrono::floor<Duration>(std::chrono::system_clock::now()), board_->view().hosts);
    read(now, stored);
    if (const std::optional<HeardHosts> hosts = board_->hosts_to_steer(*view_.bulletin)) {
      view_.steers = take_helm(stored.helm);
      auto [next, faults] = steer(now, *view_.bulletin, *hosts, *view_.bookings);
      steer_students(now, *hosts, next);
      view_.faults = std::move(faults);
      const std::uint64_t last = view_.bulletin->revision;
      if (view_.steers && next.revision != last && catalogue_.publish(last, next)) {
        log_changes(*view_.bulletin, next);
        view_.bulletin = std::make_shared<Bulletin>(std::move(next));
      }
    }
    if (!std::exchange(view_.database_fault, "").empty()) log_event(LogLevel::kInfo, "catalogue is back");
  } catch (const std::runtime_error& error) {
    if (std::exchange(view_.database_fault, error.what()).empty())
      log_event(LogLevel::kError, "catalogue failed", {{"cause", error.what()}});
  }
  board_->post(view_);
}

}  // namespace holdfast::inline service
