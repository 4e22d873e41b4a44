#include "service/admin/status_json.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "service/admin/diagnosis.h"
#include "service/admin/students_verdict.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr std::array kSourceNames{"not_started", "live", "disconnected", "ended"};
constexpr std::array kSoundNames{"unknown", "heard", "silent", "absent"};

double to_tenths(double value) {
  return std::round(value * 10) / 10;
}

json describe(const Finding& finding) {
  return {{"area", finding.area}, {"level", kLevelNames.at(raw(finding.level))}, {"text", finding.text}};
}

json describe(const Load& load) {
  return {{"relays", load.relays},
          {"members", load.members},
          {"guests", load.guests},
          {"lossy", load.lossy},
          {"free_seats", load.free_seats}};
}

json describe(const Census& census, std::uint32_t relays, std::uint64_t free_seats) {
  return {{"relays", relays},          {"viewers", census.viewers},     {"members", census.members},
          {"guests", census.guests()}, {"lossy", census.on_poor_links}, {"on_websocket", census.on_websocket},
          {"free_seats", free_seats}};
}

json describe(const Capacity& capacity) {
  return {{"seats", capacity.seats},
          {"limit", limit_name(capacity.limit)},
          {"how_to_raise", how_to_raise(capacity.limit)}};
}

json describe(const RelayVerdict& verdict, const std::vector<ChildStatus>& children) {
  const WatchedRelay& relay = *verdict.relay;
  const wire::RelayHeartbeat& heartbeat = relay.heartbeat;
  const bool is_present = relay.is_present();
  const auto child = std::ranges::find(children, heartbeat.relay, &ChildStatus::relay);
  const bool has_parent = is_present && heartbeat.attached;
  return {{"id", raw(heartbeat.relay)},
          {"site", heartbeat.site},
          {"address", heartbeat.address},
          {"listed", relay.is_listed},
          {"present", has_parent},
          {"state", verdict.state},
          {"has_spare_parent", is_present && heartbeat.has_spare_parent},
          {"parent", !has_parent                 ? json()
                     : heartbeat.parent == kRoot ? json("encoder")
                                                 : json(raw(heartbeat.parent))},
          {"load", is_present ? describe(heartbeat.census, 1, heartbeat.free_seats) : describe({}, 1, 0)},
          {"capacity", is_present ? describe(heartbeat.capacity) : json()},
          {"takes_viewers", !is_present || !relay.takes_no_viewers()},
          {"round_trip_ms",
           child != children.end() ? json(to_tenths(to_seconds(child->round_trip) * 1000)) : json()},
          {"queue_ms",
           is_present ? json{{"outward", relay.queues.outward / 1ms}, {"inward", relay.queues.inward / 1ms}}
                      : json()},
          {"loss_pct", has_parent ? json(heartbeat.uplink_loss_percent) : json()},
          {"recent_freezes", relay.timeline.sum(&RelaySample::freezes)},
          {"finding", describe(verdict.finding)}};
}

// Where a browser finds the other's page. One that listens on another host's loopback has no such address.
json describe_other(const FleetWatch& watch, const std::string& peer_host) {
  const auto& peer = *watch.encoders().peer();
  const bool is_present = peer.is_present();
  json other{{"id", watch.encoders().peer_id()},
             {"host", peer_host},
             {"present", is_present},
             {"leads", is_present && peer.heartbeat.leads},
             {"ready", is_present && peer.heartbeat.ready},
             {"lacks_relays",
              watch.encoders().status().leads &&
                  watch.timeline()
                      .spell([](const LectureSample& each) { return each.shortfall == Shortfall::kRelays; },
                             kSettling)
                      .is_fault},
             {"admin", nullptr},
             {"page", nullptr}};
  auto admin = parse_host_port(peer.heartbeat.admin);
  if (!admin) return other;
  if (is_wildcard(*admin)) admin->host = peer_host;
  other["admin"] = format_host_port(*admin);
  if (!is_loopback(*admin) || is_loopback(HostPort{peer_host}))
    other["page"] = (is_loopback(*admin) ? "http://" : "https://") + format_host_port(*admin) + '/';
  return other;
}

json describe_encoders(const FleetWatch& watch, const EncoderHooks& hooks) {
  const EncoderStatus& status = watch.encoders().status();
  return {{"id", watch.encoders().id()},
          {"leads", watch.encoders().leads()},
          {"is_lead_in_doubt", watch.encoders().is_lead_in_doubt()},
          {"leader", watch.encoders().leader_id() ? json(*watch.encoders().leader_id()) : json()},
          {"ready", status.ready},
          {"lacks_relays", status.lacks_relays},
          {"lacks_voters", status.lacks_voters},
          {"lacks_link", watch.encoders().lacks_link()},
          {"hears_itself", watch.encoders().hears_itself()},
          {"term", raw(status.term)},
          {"voters", watch.encoders().peer() ? json(hooks.voters) : json::array()},
          {"voters_differ", watch.encoders().do_voters_differ()},
          {"keys_blocked", status.keys_blocked},
          {"peer_declared_dead", status.peer_declared_dead},
          {"wrong_pictures", status.wrong_pictures},
          {"other", watch.encoders().peer() ? describe_other(watch, hooks.peer_host) : json()}};
}

json describe(const SoundReading& sound) {
  return {{"state", kSoundNames.at(raw(sound.state))}, {"level_db", to_tenths(sound.level_db)}};
}

// What was not known is null, and not zero.
json describe(const std::deque<LectureSample>& history) {
  json columns = json::object();
  for (const LectureSample& sample : history) {
    const json stream{{"fps", to_tenths(sample.output.fps)},
                      {"mbps", std::round(sample.output.mbps * 100) / 100},
                      {"common_age_ms", sample.output.common_age / 1ms},
                      {"anchors", sample.output.made.anchors},
                      {"keys", sample.output.made.keys}};
    const json viewers{{"members", sample.audience.members},
                       {"guests", sample.audience.guests()},
                       {"lossy", sample.audience.on_poor_links},
                       {"freezes", sample.relays.freezes},
                       {"refusals", sample.relays.refusals}};
    for (const auto& [name, value] : stream.items())
      columns[name].push_back(sample.output.is_known ? value : json());
    for (const auto& [name, value] : viewers.items())
      columns[name].push_back(sample.knows_viewers ? value : json());
  }
  return columns;
}

std::string finish(json status, const std::string& stream, SourceState source, Duration common_age) {
  status.update({{"version", HOLDFAST_VERSION},
                 {"protocol", kFleetProtocolVersion},
                 {"stream", stream},
                 {"source", kSourceNames.at(raw(source))},
                 {"common_age_ms", common_age / 1ms}});
  return status.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace

std::string encoder_status_json(const std::string& stream, const FleetWatch& watch, const EncoderHooks& hooks,
                                const std::string& challenge, Instant now) {
  const EncoderStatus& status = watch.encoders().status();
  const Diagnosis diagnosis = diagnose(watch);
  json all{{"role", "encoder"},
           {"well", diagnosis.is_well},
           {"age_ms", std::max(watch.now() - watch.watcher().awake_at(), Duration{}) / 1ms},
           {"oldest_news_ms", (std::max(now, watch.now()) - watch.all_heard_since()) / 1ms},
           {"encoder", describe_encoders(watch, hooks)},
           {"challenge", challenge},
           {"sound", describe(watch.encoders().sound())},
           {"fleet",
            describe(watch.latest().audience, watch.hosts().totals().attached, watch.latest().free_seats)},
           {"anchors", watch.totals().anchors},
           {"keys", watch.totals().keys},
           {"freezes", watch.totals().freezes},
           {"refusals", watch.totals().refusals},
           {"history", describe(watch.timeline().samples())},
           {"students", describe(diagnosis.students)},
           {"knows_viewers", why_viewers_are_unknown(watch).empty()},
           {"findings", json::array()},
           {"relays", json::array()},
           {"controls", json::array()}};
  for (const Finding& finding : diagnosis.findings) all["findings"].push_back(describe(finding));
  for (const RelayVerdict& verdict : diagnosis.relays)
    all["relays"].push_back(describe(verdict, status.children));
  return finish(std::move(all), stream, status.source, watch.latest().output.common_age);
}

std::string lecture_summary_json(const std::string& stream, const FleetWatch& watch, Instant now) {
  const EncoderStatus& status = watch.encoders().status();
  const Diagnosis diagnosis = diagnose(watch);
  json all{
      {"leads", watch.encoders().leads()},
      {"term", raw(status.term)},
      {"servers_well", diagnosis.are_servers_well},
      {"well_alone", diagnosis.is_well_alone},
      {"has_begun", status.has_begun || watch.latest().source > SourceState::kNotStarted},
      {"oldest_news_ms", (std::max(now, watch.now()) - watch.all_heard_since()) / 1ms},
      {"viewers", why_viewers_are_unknown(watch).empty() ? json(watch.latest().audience.viewers) : json()},
      {"freezes", watch.totals().freezes},
      {"refusals", watch.totals().refusals},
      {"findings", json::array({describe(diagnosis.students)})},
      {"ailing_relays", json::array()}};
  for (const Finding& finding : diagnosis.findings) all["findings"].push_back(describe(finding));
  for (const RelayVerdict& verdict : diagnosis.relays) {
    if (!verdict.goes_on() || verdict.finding.level < Level::kWarning) continue;
    all["ailing_relays"].push_back({{"id", raw(verdict.relay->heartbeat.relay)},
                                    {"state", verdict.state},
                                    {"finding", describe(verdict.finding)}});
  }
  return finish(std::move(all), stream, status.source, watch.latest().output.common_age);
}

std::string_view why_unready(const RelayHooks& relay) {
  if (relay.is_hung()) return "its main thread is stuck";
  const RelayStatus status = relay.status();
  if (status.draining) return "draining";
  if (relay.has_lapsed_certificate()) return "its certificate has expired, or has not begun";
  if (status.attached || relay.is_of_campus) return "";
  if (status.rejection == RefusalReason::kVersion)
    return "refused by the encoder, which speaks another protocol version";
  if (status.rejection == RefusalReason::kUnknownStream)
    return "refused by the encoder, which has another fleet.stream";
  return "not attached to the encoder";
}

std::string relay_status_json(const std::string& stream, const RelayHooks& relay, const std::string& life) {
  const RelayStatus status = relay.status();
  return finish({{"role", "relay"},
                 {"id", raw(relay.id)},
                 {"life", life},
                 {"of_campus", relay.is_of_campus},
                 {"why_unready", why_unready(relay)},
                 {"attached", status.attached},
                 {"draining", status.draining},
                 {"drained", status.drained},
                 {"drain_left_s", to_tenths(to_seconds(relay.drain_left()))},
                 {"children", status.children},
                 {"only_counted", status.only_counted},
                 {"connections", status.connections},
                 {"freezes", status.own.freezes},
                 {"refusals", status.own.refusals},
                 {"load", describe(status.own)},
                 {"watching", describe(status.census, 1, status.own.free_seats)},
                 {"capacity", describe(status.capacity)},
                 {"fleet", describe(status.fleet)}},
                stream, status.source, status.common_age);
}

}  // namespace holdfast::inline service
