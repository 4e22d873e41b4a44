#include "service/control_server/helm.h"

#include <utility>

#include "control/steering/steering.h"
#include "core/wire/lecture_id.h"
#include "service/control_server/lent_secret.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kHelmPeriod = 1s;
constexpr Duration kHelmFreeAfter = 3s;
// The helm passes to a host that hears more before its holder takes any for lost.
constexpr Duration kUnheardAfter = 1500ms;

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
    bookings_read_for_ = {};
  if (stored.bulletin != view_.bulletin->revision)
    view_.bulletin = std::make_shared<Bulletin>(catalogue_.bulletin());
  if (stored.revocations != revocations_revision_ || bookings_read_for_ == sys_seconds{}) {
    revocations_ = catalogue_.revocations().words();
    revocations_revision_ = stored.revocations;
  }
  if (stored.bookings == bookings_revision_ && abs(now - bookings_read_for_) < 10s) return;
  bookings_ = catalogue_.to_steer(now);
  rooms_ = catalogue_.rooms();
  const auto shown = std::make_shared<std::vector<BookedLecture>>(bookings_);
  std::erase_if(*shown, [now](const BookedLecture& each) {
    return each.until <= now - 1h || each.from >= now + kChangeOfLectures + kLongestLecture;
  });
  view_.bookings = shown;
  bookings_read_for_ = now;
  bookings_revision_ = stored.bookings;
}

Bulletin Helm::decide(sys_seconds now, const HeardHosts& hosts) {
  Steered steered = steer(now, *view_.bulletin, hosts, bookings_);
  steer_students(now, hosts, steered.bulletin);
  lend_secret(now, hosts, steered.bulletin);
  if (take_rooms(steered.bulletin.rooms, rooms_)) {
    steered.bulletin.revision = view_.bulletin->revision + 1;
    steered.bulletin.made_at = now;
  }
  view_.faults = std::move(steered.faults);
  return std::move(steered.bulletin);
}

void Helm::publish(sys_seconds now, const HeardHosts& hosts, Bulletin next) {
  const std::uint64_t last = view_.bulletin->revision;
  bool is_stored = false;
  catalogue_.transact([&] {
    const Catalogue::Revisions stored = catalogue_.revisions();
    if (stored.bulletin != last) return;
    // A change that has been confirmed meanwhile must hold, such as one that makes a lecture longer.
    if (stored.bookings != bookings_revision_) {
      read(now, stored);
      next = decide(now, hosts);
    }
    is_stored = next.revision != last && catalogue_.publish(last, next);
  });
  if (!is_stored) return;
  log_changes(*view_.bulletin, next);
  view_.bulletin = std::make_shared<Bulletin>(std::move(next));
}

void Helm::steer_students(sys_seconds now, const HeardHosts& hosts, Bulletin& next) {
  next.takes_attendance = keeps_attendance_.count() > 0;
  next.revocations.merge(revocations_);
  next.revocations.forget_lapsed(now);
  // After a restore, a host may have another bulletin of the same revision.
  const auto differs = [&, newest = next.revocations.newest_stamp()](const auto& host) {
    const HostReport& report = host.second.report;
    return report.revision == view_.bulletin->revision &&
           (report.revoked != newest ||
            (report.made_at != sys_seconds{} && report.made_at != view_.bulletin->made_at));
  };
  if (next.takes_attendance == view_.bulletin->takes_attendance &&
      next.revocations == view_.bulletin->revocations && std::ranges::none_of(hosts, differs))
    return;
  next.revision = view_.bulletin->revision + 1;
  next.made_at = now;
}

void Helm::lend_secret(sys_seconds now, const HeardHosts& hosts, Bulletin& next) {
  const bool was_lent = next.secret_lent_from != sys_seconds{};
  if (!board_->lends_secret() || hosts.empty() || do_all_borrow(hosts).value_or(was_lent) == was_lent) return;
  // A new campus has handed out no other key.
  const sys_seconds first = view_.bulletin->revision == 0 ? sys_seconds(1s) : catalogue_.first_unused_start();
  next.secret_lent_from = was_lent ? sys_seconds{} : first;
  next.revision = view_.bulletin->revision + 1;
  next.made_at = now;
}

bool Helm::take_helm(const Catalogue::Revisions& stored, const HeardHosts& hosts) {
  const Instant now = monotonic_now();
  const auto heard = static_cast<std::size_t>(std::ranges::count_if(hosts, [](const auto& each) {
    return each.second.has_reported && each.second.silence < kUnheardAfter;
  }));
  hears_more_since_ = !view_.steers && heard > stored.helm_hears ? std::min(hears_more_since_, now) : kNever;
  if (std::exchange(helm_, stored.helm) != stored.helm && is_shared_) {
    helm_raised_at_ = now;
    return false;
  }
  // A lone host raises it too, since only a write shows that the database takes any.
  const bool is_due = helm_raised_at_ <= now - (view_.steers && is_shared_ ? kHelmPeriod : kHelmFreeAfter);
  if (!is_due && hears_more_since_ > now - kUnheardAfter) return view_.steers;
  if (!catalogue_.raise_helm(stored.helm, heard)) return false;
  ++helm_;
  // SQLite has one lock, which a slow disk would otherwise keep this thread from ever letting go.
  helm_raised_at_ = is_shared_ ? now : monotonic_now();
  return true;
}

void Helm::turn() {
  try {
    // The server that comes back may be an empty one, which lacks the tables.
    if (is_shared_ && !view_.database_fault.empty()) catalogue_ = Catalogue(database_);
    const Catalogue::Revisions stored = catalogue_.revisions();
    const sys_seconds now = board_->view().now;
    read(now, stored);
    if (const std::optional<HeardHosts> hosts = board_->hosts_to_steer(*view_.bulletin)) {
      view_.steers = take_helm(stored, *hosts);
      Bulletin next = decide(now, *hosts);
      if (view_.steers && next.revision != view_.bulletin->revision) publish(now, *hosts, std::move(next));
    }
    if (!std::exchange(view_.database_fault, "").empty()) log_event(LogLevel::kInfo, "catalogue is back");
  } catch (const std::exception& error) {
    if (std::exchange(view_.database_fault, error.what()).empty())
      log_event(LogLevel::kError, "catalogue failed", {{"cause", error.what()}});
  }
  board_->post(view_);
}

}  // namespace holdfast::inline service
