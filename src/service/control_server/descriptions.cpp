#include "service/control_server/descriptions.h"

#include <nlohmann/json.hpp>

#include "control/timetable/times.h"
#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/control_server/lent_secret.h"
#include "transport/net/addresses.h"

namespace holdfast::inline service {

using nlohmann::ordered_json;

namespace {

ordered_json describe_encoder(std::uint32_t agent, const EncoderReport& encoder) {
  const char* state = encoder.is_wanted ? "starting" : "waits";
  if (encoder.is_ready) state = "ready";
  if (encoder.leads) state = "leads";
  if (encoder.has_failed) state = "failed";
  ordered_json json{{"agent", agent},
                    {"slot", encoder.slot},
                    {"generation", encoder.generation},
                    {"state", state},
                    {"source", encoder.has_source}};
  if (!encoder.fault.empty()) json["fault"] = encoder.fault;
  return json;
}

std::vector<std::string> ways_in(const CampusView& view, const std::string& name, const std::string& key) {
  std::vector<std::string> urls;
  for (const auto& [id, host] : view.hosts) {
    if (id.kind == HostKind::kIngest && !host.is_retired)
      std::ranges::move(service::ways_in(host.report.offer, name, key), std::back_inserter(urls));
  }
  return urls;
}

}  // namespace

std::vector<std::string> ways_in(const HostOffer& ingest, const std::string& name, const std::string& key) {
  const Entrances& entrances = ingest.entrances;
  const std::string rtmp = '/' + name + "?key=" + key;
  std::vector<std::string> urls{"srt://" + ingest.contact + "?streamid=" + name + "&passphrase=" + key};
  if (!entrances.rtmps.empty()) urls.push_back(entrances.rtmps + rtmp);
  if (!entrances.rtmp.empty()) urls.push_back(entrances.rtmp + rtmp);
  if (!entrances.whip.empty()) urls.push_back(entrances.whip + '/' + name + "/whip");
  return urls;
}

Descriptions::Descriptions(sys_seconds now, const CampusView& view) : now_(now), view_(view) {
  for (const auto& [id, host] : view.hosts) {
    if (host.is_lost()) continue;
    if (id.kind == HostKind::kRelay) carried_.insert(host.report.carried.begin(), host.report.carried.end());
    for (const EncoderReport& encoder : host.report.encoders) {
      if (encoder.has_source) with_source_.insert(encoder.lecture);
      encoders_.insert({encoder.lecture, {id.number, &encoder}});
    }
  }
}

const char* Descriptions::state_of(const BookedLecture& booking) const {
  const bool is_open = view_.bulletin->lectures.contains(booking.id);
  if (booking.is_over(now_) || view_.bulletin->ended.contains(booking.id)) {
    if (is_open || carried_.contains(booking.id)) return "ending";
    return booking.state == BookedLecture::State::kRemoved ? "removed" : "ended";
  }
  if (!is_open) return "planned";
  return with_source_.contains(booking.id) ? "live" : "open";
}

ordered_json Descriptions::lecture(const BookedLecture& booking) const {
  ordered_json json;
  json["lecture"] = format_lecture_id(booking.id);
  json["stream"] = booking.stream;
  json["title"] = booking.title;
  json["from"] = format_time(booking.from);
  json["until"] = format_time(booking.until);
  json["class_size"] = booking.class_size;
  json["state"] = state_of(booking);
  if (booking.max_kbps != 0) json["max_mbps"] = booking.max_kbps / 1000.0;
  if (!booking.site.empty()) json["site"] = booking.site;
  if (!booking.room.empty()) json["room"] = booking.room;
  if (booking.record) json["record"] = true;
  const auto open = view_.bulletin->lectures.find(booking.id);
  if (open == view_.bulletin->lectures.end()) return json;
  const LecturePlan& plan = open->second.plan;
  std::vector<RelayId> relays(plan.relays.size());
  std::ranges::transform(plan.relays, relays.begin(), &PlannedRelay::id);
  json["plan"] = {{"max_mbps", plan.max_kbps / 1000.0},  {"relays", relays},
                  {"reserves", plan.reserves},           {"voters", plan.voters},
                  {"former_voters", plan.former_voters}, {"agents", open->second.agents}};
  if (plan.rate().is_dense()) json["plan"]["guaranteed_mbps"] = plan.rate().guaranteed_mbps;
  if (booking.record) json["plan"]["recorders"] = open->second.recorders;
  json["encoders"] = ordered_json::array();
  for (auto [each, end] = encoders_.equal_range(booking.id); each != end; ++each)
    json["encoders"].push_back(describe_encoder(each->second.first, *each->second.second));
  if (open->second.is_unrecorded) json["fault"] = "no recorder keeps it";
  if (view_.faults.contains(booking.id)) json["fault"] = view_.faults.at(booking.id);
  return json;
}

ordered_json Descriptions::keys(const BookedLecture& booking, const ControlSettings& settings) const {
  const std::string secret = presenters_secret_of(settings, *view_.bulletin, booking.id);
  const std::string id = format_lecture_id(booking.id);
  const std::string key = presenter_key(secret, booking.id);
  return {{"lecture", id},
          {"stream", booking.stream},
          {"input", booking.input},
          {"presenter_key", key},
          {"presenter_page", presenter_link(settings.page_url, secret, booking.id)},
          {"presenter_urls", ways_in(view_, id, key)},
          {"backup_urls", ways_in(view_, id + "-backup", key)},
          {"caption_token", caption_key(settings.server.fleet_secret, booking.id)}};
}

ordered_json Descriptions::host(const HeardHost& host) const {
  const HostOffer& offer = host.report.offer;
  const char* state = host.report.is_draining ? "draining" : "up";
  if (!host.has_reported) state = "awaited";
  if (host.is_lost()) state = "lost";
  // One that the plan has moved away serves until its successor is ready. No plan names an ingest host.
  const std::size_t at_work =
      offer.id.kind == HostKind::kIngest ? host.report.carried.size() : host.report.encoders.size();
  ordered_json json{
      {"host", format_host_id(offer.id)},
      {"state", state},
      {"retired", host.is_retired},
      {"site", offer.site},
      {"address", format_address(offer.address)},
      {"version", host.report.version},
      {"lectures", std::max(view_.bulletin->lectures_on(offer.id), host.is_lost() ? 0 : at_work)},
      {"viewers", host.report.viewers}};
  if (host.is_retired && offer.id.kind == HostKind::kRecorder)
    json["handed_over"] = host.report.has_handed_over;
  if (host.is_retired && offer.id.kind == HostKind::kRelay && view_.bulletin->takes_attendance)
    json["has_attendance"] = !host.has_reported || host.report.has_untold_stays;
  if (host.has_twin) json["fault"] = "Two hosts report under this id. Give each its own --id.";
  if (!host.fault().empty()) json["fault"] = host.fault();
  return json;
}

}  // namespace holdfast::inline service
