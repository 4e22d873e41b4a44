#include "service/campus/campus_report.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "control/timetable/times.h"
#include "core/base/terms.h"
#include "core/wire/lecture_id.h"
#include "service/admin/metric_sheet.h"
#include "service/campus/campus_verdict.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;
using State = LectureVerdict::State;

json describe(const Finding& finding) {
  return {{"area", finding.area}, {"level", kLevelNames.at(raw(finding.level))}, {"text", finding.text}};
}

json describe(const LectureVerdict& verdict) {
  const RosterLecture& lecture = *verdict.lecture;
  json row{{"lecture", format_lecture_id(lecture.id)},
           {"stream", lecture.stream},
           {"title", lecture.title},
           {"from", format_time(lecture.from)},
           {"until", format_time(lecture.until)},
           {"state", LectureVerdict::kStateNames.at(raw(verdict.state))},
           {"level", kLevelNames.at(raw(verdict.level()))},
           {"troubles", json::array()},
           {"viewers", verdict.viewers ? json(*verdict.viewers) : json()},
           {"class_size", lecture.class_size},
           {"relays", lecture.relays},
           {"agents", json::array()},
           {"recorders", lecture.recorders.value_or(std::vector<std::uint32_t>())}};
  for (const Finding& trouble : verdict.troubles) row["troubles"].push_back(describe(trouble));
  for (const RosterEncoder& encoder : lecture.encoders) row["agents"].push_back(encoder.agent);
  return row;
}

// What a host said before it fell silent is not shown as if it still held.
json describe(const HostVerdict& verdict) {
  const RosterHost& host = *verdict.host;
  const auto tenths = [](double value) { return std::round(value * 10) / 10; };
  return {
      {"name", name_of(host)},
      {"role", kRoleNames.at(raw(host.role))},
      {"site", host.site},
      {"address", host.address},
      {"page", host.page},
      {"fleet_address", host.fleet_address},
      {"tcp_ports", host.tcp_ports},
      {"present", verdict.is_present},
      {"state", verdict.state},
      {"level", kLevelNames.at(raw(verdict.level))},
      {"text", verdict.text},
      {"version", verdict.is_present ? json(host.version) : json()},
      {"lectures", host.role == RosterHost::Role::kRelay || host.role == RosterHost::Role::kAgent
                       ? json(verdict.lectures)
                       : json()},
      {"capacity", tenths(host.capacity)},
      {"booked", tenths(host.booked)},
      {"used", verdict.is_present ? json(tenths(host.used)) : json()},
      {"viewers", verdict.is_present && host.role == RosterHost::Role::kRelay ? json(host.viewers) : json()}};
}

json describe(const RoomVerdict& verdict) {
  json hosts = json::array();
  for (const RosterRoom::Call& call : verdict.room->calls)
    hosts.push_back("ingest-" + std::to_string(call.ingest));
  return {{"name", verdict.room->name},
          {"state", verdict.state},
          {"level", kLevelNames.at(raw(verdict.level))},
          {"text", verdict.text},
          {"picture", verdict.has_picture},
          {"sound", verdict.has_sound},
          {"hosts", hosts}};
}

// Only two are labelled by lecture, and only while it is open, so a term leaves few series behind.
void add_lecture(MetricSheet& sheet, const LectureVerdict& verdict) {
  const MetricSheet::Label stream{"stream", verdict.lecture->stream};
  if (verdict.viewers) sheet.add("lecture_viewers", "Viewers of an open lecture", *verdict.viewers, {stream});
  std::set<std::string_view> areas;
  for (const Finding& trouble : verdict.troubles) {
    if (!areas.insert(trouble.area).second) continue;
    sheet.add("lecture_trouble", "Each verdict on an open lecture that is not good", trouble.level,
              {stream, {"area", std::string(trouble.area)}});
  }
}

void add_host(MetricSheet& sheet, const HostVerdict& verdict) {
  const RosterHost& host = *verdict.host;
  const MetricSheet::Labels labels{
      {"host", name_of(host)}, {"role", std::string(kRoleNames.at(raw(host.role)))}, {"site", host.site}};
  sheet.add("host_missing", "1 if the campus should have the host, and it is not heard", verdict.is_missing(),
            labels);
  sheet.add("host_strained", "1 while it keeps reaching a limit of its host",
            verdict.is_present && host.strain != 0, labels);
  sheet.add("host_trouble", "The verdict on the host", verdict.level, labels);
  if (host.certificate_expires > host.certificate_starts && !host.is_retired) {
    sheet.add("host_certificate_start_timestamp_seconds",
              "When an ingest host's or a recorder's certificate began",
              host.certificate_starts.time_since_epoch().count(), labels);
    sheet.add("host_certificate_expiry_timestamp_seconds",
              "When an ingest host's or a recorder's certificate expires",
              host.certificate_expires.time_since_epoch().count(), labels);
  }
  if (host.capacity > 0) {
    sheet.add("host_booked_ratio",
              "The share of a relay's seats, or of an agent's encoders, that open lectures have booked",
              host.booked / host.capacity, labels);
  }
  if (verdict.is_present && host.role == RosterHost::Role::kRelay)
    sheet.add("host_viewers", "Viewers who are watching through the relay", host.viewers, labels);
}

}  // namespace

std::string campus_status_json(const CampusWatch& watch, Instant now) {
  const CampusVerdict campus = judge_campus(watch);
  const Duration age = std::max(now, watch.now()) - watch.now();
  json all{{"role", "control"},
           {"version", HOLDFAST_VERSION},
           {"protocol", kFleetProtocolVersion},
           {"public_key", watch.roster().public_key},
           {"database_fault", watch.roster().fault},
           {"well", campus.is_well},
           {"age_ms", age / 1ms},
           {"oldest_news_ms", (age + campus.oldest_news) / 1ms},
           {"viewers", campus.viewers},
           {"freezes", watch.freezes()},
           {"refusals", watch.refusals()},
           {"students", describe(campus.students)},
           {"findings", json::array()},
           {"lectures", json::array()},
           {"hosts", json::array()},
           {"rooms", json::array()},
           {"controls", json::array()}};
  for (const Finding& finding : campus.findings) all["findings"].push_back(describe(finding));
  for (const LectureVerdict& lecture : campus.lectures) all["lectures"].push_back(describe(lecture));
  for (const HostVerdict& host : campus.hosts) all["hosts"].push_back(describe(host));
  for (const RoomVerdict& room : campus.rooms) all["rooms"].push_back(describe(room));
  return all.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::string campus_metrics(const CampusWatch& watch) {
  const CampusVerdict campus = judge_campus(watch);
  MetricSheet sheet("control", "");
  sheet.add_verdict(campus.students, "campus_trouble");
  for (const Finding& finding : campus.findings) sheet.add_verdict(finding, "campus_trouble");
  sheet.add("campus_viewers", "Viewers of all lectures whose count is known", campus.viewers);
  sheet.add("campus_freezes_total", "Freezes that viewers told of", watch.freezes());
  sheet.add("campus_refusals_total", "Joins refused", watch.refusals());
  for (const State state : {State::kLive, State::kWaiting, State::kPlanned}) {
    sheet.add("campus_lectures", "Lectures that are live, wait for their presenter, or start within a day",
              std::ranges::count(campus.lectures, state, &LectureVerdict::state),
              {{"state", std::string(LectureVerdict::kStateNames.at(raw(state)))}});
  }
  sheet.add("campus_unheard_lectures", "Lectures whose encoders should run, and do not answer",
            std::ranges::count_if(campus.lectures, &LectureVerdict::is_unheard));
  for (const LectureVerdict& lecture : campus.lectures) {
    if (lecture.lecture->state == RosterLecture::State::kOpen) add_lecture(sheet, lecture);
  }
  for (const HostVerdict& host : campus.hosts) add_host(sheet, host);
  for (const RoomVerdict& room : campus.rooms)
    sheet.add("room_trouble", "The verdict on the room", room.level, {{"room", room.room->name}});
  return sheet.text();
}

}  // namespace holdfast::inline service
