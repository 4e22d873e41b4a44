#include "lab/sim/control_service.h"

#include "control/steering/campus_time.h"
#include "control/steering/steering.h"

namespace holdfast::inline lab::sim {
namespace {

constexpr Duration kTick = 50ms;

}  // namespace

ControlService::ControlService(const Setting& setting, Network& network)
    : world_(setting.world), network_(network), paths_(world_) {
  database_.store({}, setting.first_bulletin);
}

void ControlService::enlist(ServerStation& host) {
  callers_.push_back({&host, kTick * std::ssize(callers_) % kHostReportPeriod});
}

void ControlService::apply(const Fault& fault) {
  paths_.apply(fault);
  if (fault.target != Party::control()) return;
  database_.apply(fault);
  if (fault.kind == Disruption::kClock) clock_.apply(fault);
  if (fault.kind == Disruption::kKill || fault.kind == Disruption::kDrain) roll_.reset();
  if (halts_server(fault)) halted_until_ = std::max(halted_until_, fault.until);
}

void ControlService::run(TrueTime now) {
  due_ = now + kTick;
  const bool runs = now >= halted_until_;
  if (runs && !roll_) roll_.emplace(clock_.read(now));
  for (auto& [host, calls_at] : callers_) {
    if (now < calls_at) continue;
    std::optional<HostReport> report = host->report(now);
    if (!report) continue;
    const bool has_news =
        runs && paths_.connects(now, host->self()) && answer(now, *host, *std::move(report));
    calls_at = now + (has_news ? kTick : kHostReportPeriod);
  }
  if (runs && now >= turns_at_) turn(now);
}

bool ControlService::answer(TrueTime now, ServerStation& host, HostReport report) {
  // Or the agents of a very large scenario would leave a relay no place on the roll.
  if (host.self().is_relay() || callers_.size() <= kMaxHosts)
    roll_->hear(clock_.read(now), std::move(report));
  if (host.bulletin()->revision > bulletin().revision) {
    const auto handed_in = std::make_shared<Bulletin>(*host.bulletin());
    handed_in->set_recalled(false);
    database_.store(now, handed_in);
  }
  const bool is_news = host.bulletin()->revision < bulletin().revision;
  host.hear_control(now, database_.read());
  network_.touch(host.self());
  return is_news;
}

void ControlService::turn(TrueTime now) {
  turns_at_ = now + kSteeringRound;
  if (!roll_->knows_enough(clock_.read(now), bulletin())) return;
  std::vector<BookedLecture> bookings;
  for (const Lecture& lecture : world_.lectures()) {
    const auto open = bulletin().lectures.find(lecture.id);
    if (open == bulletin().lectures.end()) continue;
    bookings.push_back(open->second.booking);
    // As by `holdfast lecture end`, since a booking has only whole seconds.
    if (now >= lecture.until) bookings.back().state = BookedLecture::State::kEnded;
  }
  const HeardHosts hosts = roll_->hosts(clock_.read(now), bulletin());
  Bulletin next = steer(campus_time(clock_.wall(now), hosts), bulletin(), hosts, bookings).bulletin;
  if (next.revision != bulletin().revision) database_.store(now, std::make_shared<Bulletin>(std::move(next)));
}

}  // namespace holdfast::inline lab::sim
