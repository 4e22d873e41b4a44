#include "service/campus/campus_verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <span>

namespace holdfast::inline service {
namespace {

using enum Level;
using Role = RosterHost::Role;
using State = LectureVerdict::State;
using Lectures = std::span<const LectureVerdict>;
using Hosts = std::span<const HostVerdict>;

constexpr std::size_t kMostNamed = 3;

// "algebra, optics, law and 4 more".
std::string name_some(std::vector<std::string> names) {
  const std::size_t count = names.size();
  names.resize(std::min(count, kMostNamed));
  return fmt::format("{}{}", fmt::join(names, ", "),
                     count > kMostNamed ? fmt::format(" and {} more", count - kMostNamed) : "");
}

// Adds "WHAT: algebra, optics." if the test holds for any.
void name_lectures(Finding& finding, Lectures lectures, Level level, std::string_view what, auto test) {
  std::vector<std::string> names;
  for (const LectureVerdict& each : lectures) {
    if (test(each)) names.push_back(each.lecture->stream);
  }
  if (!names.empty()) add(finding, level, fmt::format("{}: {}.", what, name_some(names)));
}

auto is_at(std::string_view area, Level level) {
  return [=](const LectureVerdict& each) { return each.level(area) == level; };
}

std::size_t count_in(Lectures lectures, State state) {
  return std::ranges::count(lectures, state, &LectureVerdict::state);
}

Finding judge_students(const CampusVerdict& campus) {
  const auto is_unknown = [](const LectureVerdict& each) {
    return each.is_unheard() || (each.state == State::kLive && !each.viewers);
  };
  Finding finding{"students", kGood,
                  campus.viewers == 0 ? "Nobody is watching." : count_of(campus.viewers, "viewer") + '.'};
  if (std::ranges::any_of(campus.lectures, is_unknown))
    finding.text = campus.viewers == 0 ? "" : "At least " + finding.text;
  name_lectures(finding, campus.lectures, kBad, "They keep freezing, or are cut off, in",
                is_at("students", kBad));
  name_lectures(finding, campus.lectures, kWarning, "Some froze or have no live picture in",
                is_at("students", kWarning));
  name_lectures(
      finding, campus.lectures, kUnknown, "Nothing is known of those in",
      [&](const LectureVerdict& each) { return is_unknown(each) || each.level("students") == kUnknown; });
  if (finding.level == kGood && campus.viewers > 0) add(finding, kGood, "No freeze in the last minute.");
  return finding;
}

// On a campus some presenter is always in trouble, so only what the servers fail at is red.
Finding judge_lectures(Lectures lectures, std::span<const RoomVerdict> rooms) {
  const auto cannot_begin = [](const LectureVerdict& each) {
    return each.state == State::kWaiting && (each.level("encoder") == kBad || each.level("source") == kBad);
  };
  Finding finding{
      "lectures", kGood,
      fmt::format("{} live, {} waiting for a presenter, and {} more within a day.",
                  count_in(lectures, State::kLive),
                  count_in(lectures, State::kWaiting) - std::ranges::count_if(lectures, cannot_begin),
                  count_in(lectures, State::kPlanned))};
  name_lectures(finding, lectures, kWarning, "Cannot begin", cannot_begin);
  if (const auto first = std::ranges::find_if(lectures, cannot_begin); first != lectures.end()) {
    const std::string& cause = first->troubles.front().text;
    add(finding, kWarning,
        fmt::format("In {}: {}{}", first->lecture->stream, cause, cause.ends_with('.') ? "" : "."));
  }
  name_lectures(finding, lectures, kWarning, "The source is lost in", is_at("source", kBad));
  name_lectures(finding, lectures, kWarning, "The source needs a look in", is_at("source", kWarning));
  name_lectures(finding, lectures, kUnknown, "Not heard",
                [&](const LectureVerdict& each) { return each.is_unheard() && !cannot_begin(each); });
  std::vector<std::string> troubled;
  for (const RoomVerdict& each : rooms) {
    if (each.level != kGood) troubled.push_back(fmt::format("{} ({})", each.room->name, each.state));
  }
  if (!troubled.empty())
    add(finding, rooms.front().level, "Rooms that need a look: " + name_some(troubled) + '.');
  return finding;
}

bool has_one_present(Hosts hosts, Role role) {
  return std::ranges::any_of(
      hosts, [role](const HostVerdict& each) { return each.host->role == role && each.is_present; });
}

Finding judge_role(std::string_view area, Hosts hosts, Role role, std::string_view noun) {
  std::size_t all = 0;
  std::size_t serving = 0;
  std::size_t missing = 0;
  std::size_t awaited = 0;
  Finding finding{area};
  std::vector<std::string> troubled;
  for (const HostVerdict& each : hosts) {
    if (each.host->role != role || each.host->is_retired) continue;
    ++all;
    // A lecture misses a relay a moment before control does.
    serving += each.serves() && each.state != "down" && each.state != "stopped" ? 1 : 0;
    awaited += each.is_missing() && each.level == kUnknown ? 1 : 0;
    missing += each.is_missing() && each.level >= kWarning ? 1 : 0;
    finding.level = std::max(finding.level, each.level);
    if (each.state != "good") troubled.push_back(fmt::format("{} is {}", name_of(*each.host), each.state));
  }
  if (all == 0 && has_one_present(hosts, role))
    return {area, kWarning, fmt::format("Every {} is retired. `holdfast host admit` takes that back.", noun)};
  if (all == 0) return {area, kWarning, fmt::format("No {} has reported yet.", noun)};
  if (awaited == all) return {area, kUnknown, fmt::format("Waiting for {}.", count_of(all, noun))};
  add(finding, missing * 2 > all ? kBad : kGood,
      fmt::format("{}{} in service{}{}.", serving == all ? "" : fmt::format("{} of ", serving),
                  count_of(all, noun), troubled.empty() ? "" : ": ", name_some(troubled)));
  return finding;
}

void judge_recorders(Finding& finding, const CampusVerdict& campus) {
  const auto is_recorder = [](const HostVerdict& each) {
    return each.host->role == Role::kRecorder && !each.host->is_retired;
  };
  if (std::ranges::any_of(campus.hosts, is_recorder)) {
    const Finding hosts = judge_role("", campus.hosts, Role::kRecorder, "recorder");
    add(finding, hosts.level, hosts.text);
  }
  std::size_t lone = 0;
  for (const HostVerdict& each : campus.hosts) lone += each.is_present ? each.host->lone_recordings : 0;
  // With one recorder, that is the operator's choice.
  if (lone > 0) {
    add(finding, std::ranges::count_if(campus.hosts, is_recorder) > 1 ? kWarning : kGood,
        fmt::format("There is only one copy of {}.", count_of(lone, "recording")));
  }
  name_lectures(finding, campus.lectures, kBad, "No recorder keeps", is_at("recording", kBad));
}

Finding judge_encoders(const CampusVerdict& campus) {
  Finding finding = judge_role("encoders", campus.hosts, Role::kAgent, "agent");
  // A campus of cameras needs none.
  if (std::ranges::any_of(campus.hosts,
                          [](const HostVerdict& each) { return each.host->role == Role::kIngest; })) {
    const Finding ingest = judge_role("", campus.hosts, Role::kIngest, "ingest host");
    add(finding, ingest.level, ingest.text);
  }
  judge_recorders(finding, campus);
  name_lectures(finding, campus.lectures, kBad, "Encoders fail in", is_at("encoder", kBad));
  name_lectures(finding, campus.lectures, kWarning, "An encoder needs a look in", is_at("encoder", kWarning));
  name_lectures(finding, campus.lectures, kUnknown, "Not known to be sound in", is_at("encoder", kUnknown));
  return finding;
}

Finding judge_relays(const CampusVerdict& campus) {
  Finding finding = judge_role("relays", campus.hosts, Role::kRelay, "relay");
  name_lectures(finding, campus.lectures, kBad, "Relays fail in", is_at("relays", kBad));
  return finding;
}

Finding judge_control(const CampusWatch& watch, Hosts hosts) {
  Finding finding = judge_role("control", hosts, Role::kControl, "control host");
  if (!watch.roster().fault.empty()) add(finding, kBad, watch.roster().fault);
  for (const std::string& warning : watch.roster().warnings) add(finding, kWarning, warning);
  std::map<std::string, std::size_t> versions;
  for (const HostVerdict& each : hosts) {
    if (each.is_present && !each.host->version.empty()) ++versions[each.host->version];
  }
  if (versions.size() < 2) return finding;
  for (const auto& [version, count] : versions)
    add(finding, kGood, fmt::format("Version {} is on {}.", version, count_of(count, "host")));
  return finding;
}

// What is booked on a host that is gone must fit on the others.
void judge_bookings(Finding& finding, Hosts hosts, Role role, std::string_view what) {
  double booked = 0;
  double capacity = 0;
  double largest = 0;
  int listed = 0;
  for (const HostVerdict& each : hosts) {
    if (each.host->role != role) continue;
    ++listed;
    booked += each.host->booked;
    if (!each.serves()) continue;
    capacity += each.host->capacity;
    largest = std::max(largest, each.host->capacity);
  }
  if (capacity <= 0) return add(finding, kUnknown, fmt::format("Nothing is known of {}.", what));
  // As for bookings, a lone host counts whole.
  const bool is_tight = booked > capacity - (listed > 1 ? largest : 0);
  add(finding, is_tight ? kWarning : kGood,
      fmt::format("{:.0f}% of {} is booked{}.", 100 * booked / capacity, what,
                  is_tight ? ", which leaves no room for the loss of a host" : ""));
}

Finding judge_capacity(const CampusVerdict& campus) {
  Finding finding{"capacity"};
  judge_bookings(finding, campus.hosts, Role::kRelay, "the relays' room");
  judge_bookings(finding, campus.hosts, Role::kAgent, "the encoder pool");
  name_lectures(finding, campus.lectures, kBad, "Students cannot join", is_at("capacity", kBad));
  name_lectures(finding, campus.lectures, kWarning, "Room is short in", is_at("capacity", kWarning));
  return finding;
}

void sort_lectures(std::vector<LectureVerdict>& lectures) {
  std::ranges::stable_sort(lectures, {}, [](const LectureVerdict& each) {
    const RosterLecture& lecture = *each.lecture;
    const auto time =
        each.state == State::kEnded ? -lecture.until.time_since_epoch() : lecture.from.time_since_epoch();
    return std::tuple(std::max(each.state, State::kWaiting), -int{raw(each.level())}, each.state,
                      each.state == State::kLive ? 0s : time, each.viewers == 0U,
                      -std::int64_t{lecture.class_size}, std::string_view(lecture.stream));
  });
}

}  // namespace

CampusVerdict judge_campus(const CampusWatch& watch) {
  CampusVerdict campus;
  for (const RosterLecture& lecture : watch.roster().lectures) {
    const LectureVerdict& verdict = campus.lectures.emplace_back(judge_lecture(watch, lecture));
    campus.viewers += verdict.viewers.value_or(0);
    if (verdict.summary == nullptr) continue;
    const Duration age = watch.now() - watch.speaker(lecture.id)->second.heard_at;
    campus.oldest_news = std::max(campus.oldest_news, age + verdict.summary->oldest_news);
  }
  sort_lectures(campus.lectures);
  campus.hosts = judge_hosts(watch, campus.lectures);
  for (const HostVerdict& each : campus.hosts) {
    if (each.is_present)
      campus.oldest_news = std::max(campus.oldest_news, each.host->silence.value_or(Duration{}));
  }
  campus.rooms = judge_rooms(watch, campus.lectures);
  campus.students = judge_students(campus);
  campus.findings = {judge_lectures(campus.lectures, campus.rooms), judge_encoders(campus),
                     judge_relays(campus), judge_control(watch, campus.hosts), judge_capacity(campus)};
  const auto has_any = [&](Role role) {
    return std::ranges::any_of(
        campus.hosts, [&](const HostVerdict& each) { return each.host->role == role && each.serves(); });
  };
  const bool lacks_ingest = has_one_present(campus.hosts, Role::kIngest) && !has_any(Role::kIngest);
  campus.is_well = !lacks_ingest && has_any(Role::kRelay) && has_any(Role::kAgent) &&
                   campus.students.level != kBad &&
                   std::ranges::count(campus.findings, kBad, &Finding::level) == 0 &&
                   std::ranges::none_of(campus.hosts, &HostVerdict::is_ailing) &&
                   std::ranges::all_of(campus.lectures, &LectureVerdict::are_servers_well);
  return campus;
}

}  // namespace holdfast::inline service
