#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>
#include <system_error>

#include "lab/check/check.h"

namespace holdfast::inline lab {
namespace {

using Json = nlohmann::ordered_json;

Json to_json(const Figure& figure) {
  return figure ? Json(std::round(*figure * 1e6) / 1e6) : Json(nullptr);
}

Json to_json(const Spread& spread) {
  return {{"samples", spread.samples},  {"mean", to_json(spread.mean)}, {"p50", to_json(spread.p50)},
          {"p90", to_json(spread.p90)}, {"p99", to_json(spread.p99)},   {"p999", to_json(spread.p999)},
          {"max", to_json(spread.max)}};
}

Json to_json(const std::vector<WorstCase>& cases) {
  Json list = Json::array();
  for (const WorstCase& worst : cases) {
    list.push_back({{"ms", to_json(worst.ms)}, {"at_s", worst.at_s}, {"who", worst.who}});
  }
  return list;
}

Json to_json(const SoundFigures& sound) {
  return {{"holes_per_min", to_json(sound.holes_per_min)},
          {"missing_ms_per_min", to_json(sound.missing_ms_per_min)},
          {"skew_ms", to_json(sound.skew_ms)},
          {"worst_holes", to_json(sound.worst_holes)}};
}

Json to_json(const Figures& figures) {
  return {{"viewers", figures.viewers},
          {"frames_displayed", figures.frames_displayed},
          {"fps_min", to_json(figures.fps_min)},
          {"fps_mean", to_json(figures.fps_mean)},
          {"bytes_ratio", to_json(figures.bytes_ratio)},
          {"share_over_250ms", to_json(figures.share_over_250ms)},
          {"net_gap_ms", to_json(figures.net_gap_ms)},
          {"recovery_gap_ms", to_json(figures.recovery_gap_ms)},
          {"raw_gap_ms", to_json(figures.raw_gap_ms)},
          {"share_raw_over_150ms", to_json(figures.share_raw_over_150ms)},
          {"share_raw_over_250ms", to_json(figures.share_raw_over_250ms)},
          {"share_raw_over_400ms", to_json(figures.share_raw_over_400ms)},
          {"age_ms", to_json(figures.age_ms)},
          {"uneven_share", to_json(figures.uneven_share)},
          {"delay_ms", to_json(figures.delay_ms)},
          {"join_ms", to_json(figures.join_ms)},
          {"failover_ms", to_json(figures.failover_ms)},
          {"rejoin_ms", to_json(figures.rejoin_ms)},
          {"catch_up_ms", to_json(figures.catch_up_ms)},
          {"sound", to_json(figures.sound)},
          {"freezes", figures.freezes},
          {"viewer_seconds", figures.viewer_seconds},
          {"sent_bytes", figures.sent_bytes},
          {"chain_bytes", figures.chain_bytes},
          {"key_piece_bytes", figures.key_piece_bytes},
          {"other_piece_bytes", figures.other_piece_bytes},
          {"worst_gaps", to_json(figures.worst_gaps)},
          {"worst_raw_gaps", to_json(figures.worst_raw_gaps)},
          {"worst_joins", to_json(figures.worst_joins)},
          {"worst_failovers", to_json(figures.worst_failovers)}};
}

Json to_json(const std::map<std::string, Figures>& groups) {
  Json object = Json::object();
  for (const auto& [name, figures] : groups) {
    object[name] = to_json(figures);
  }
  return object;
}

Json to_json(const RealTimeFigures& figures) {
  return {{"all", to_json(figures.all)}, {"links", to_json(figures.links)}};
}

Json to_json(const Journey& journey) {
  Json phases;
  for (const Phase& phase : journey.phases) {
    phases[phase.name] = {{"ended_ms", to_json(phase.ended)},
                          {"limit_ms", to_json(phase.limit)},
                          {"took_ms", to_json(phase.took)},
                          {"took_in_tail_ms", to_json(phase.took_in_tail)}};
  }
  return {{"goal", journey.goal},
          {"phases", phases},
          {"tail_by_link", journey.tail_by_link},
          {"in_a_fault_ms", to_json(journey.in_a_fault)}};
}

Json to_json(const TimeTable& table) {
  Json time{{"journeys", Json::object()}, {"relays", Json::object()}, {"hosts", Json::object()}};
  for (const Journey& journey : table.journeys) time["journeys"][journey.name] = to_json(journey);
  for (const RelayTail& relay : table.relays) {
    time["relays"][relay.name] = {{"last_viewer_held_ms", to_json(relay.last_viewer_held)},
                                  {"frames_per_s", relay.frames_per_s},
                                  {"faults", relay.faults}};
  }
  for (const HostTime& host : table.hosts) {
    time["hosts"][host.name] = {{"computing", host.computing},
                                {"in_kernel", host.in_kernel},
                                {"kept_from_a_core", host.kept_from_a_core},
                                {"on_disk", host.on_disk},
                                {"stolen_share", host.stolen_share},
                                {"wakeups_per_s", host.wakeups_per_s}};
  }
  return time;
}

Json to_json(const Report& report) {
  Json violations;
  Json judged;
  Json first = Json::object();
  for (std::size_t index = 0; index < kCheckCount; ++index) {
    const std::string name(kCheckNames.at(index));
    const Verdict& verdict = report.verdicts.at(index);
    violations[name] = report.is_judged(static_cast<Check>(index)) ? Json(verdict.violations) : Json(nullptr);
    judged[name] = report.judged.at(index);
    for (const Violation& violation : verdict.first) {
      first[name].push_back({{"at_s", violation.at_s},
                             {"rule", kRules.at(raw(violation.rule)).name},
                             {"what", violation.what}});
    }
  }
  Json rules;
  for (const RuleName& entry : kRules) {
    rules[entry.name] = report.is_judged(entry.check) ? Json(report.violations(entry.rule)) : Json(nullptr);
  }
  return {{"scenario", report.is_described ? Json(report.scenario) : Json(nullptr)},
          {"seed", report.is_described ? Json(report.seed) : Json(nullptr)},
          {"duration_s", report.duration_s},
          {"clock_error_ms", report.clock_error_ms},
          {"clock_step_ms", report.clock_step_ms},
          {"events", report.events},
          {"relays", report.relays},
          {"viewers",
           {{"asked", report.viewers.asked},
            {"admitted", report.viewers.admitted},
            {"refused", report.viewers.refused},
            {"unrecorded", report.viewers.unrecorded}}},
          {"violations", violations},
          {"judged", judged},
          {"rules", rules},
          {"first_violations", first},
          {"server_sent_bytes", report.server_sent_bytes ? Json(*report.server_sent_bytes) : Json(nullptr)},
          {"key_frames", report.key_frames},
          {"join_keys", report.join_keys},
          {"key_frames_at_s", report.key_frames_at_s},
          {"anchors", report.anchors},
          {"anchor_bytes", to_json(report.anchor_bytes)},
          {"common_age_ms", to_json(report.common_age_ms)},
          {"made_bytes_ratio", to_json(report.made_bytes_ratio)},
          {"picture_share", to_json(report.picture_share)},
          {"key_bytes_to_members", report.key_bytes_to_members},
          {"encoder_reports_per_s", to_json(report.encoder_reports_per_s)},
          {"encoder_reports_peak", report.encoder_reports_peak},
          {"confirmations_peak", report.confirmations_peak},
          {"relay_cpu_s", to_json(report.relay_cpu_s)},
          {"relay_sent_bytes", report.all.sent_bytes == 0 ? Json(nullptr) : Json(report.all.sent_bytes)},
          {"viewer_seconds", report.all.viewer_seconds},
          {"seats_taken", report.seats_taken},
          {"handshakes", report.handshakes == 0 ? Json(nullptr) : Json(report.handshakes)},
          {"all", to_json(report.all)},
          {"links", to_json(report.links)},
          {"real_time", report.real_time ? to_json(*report.real_time) : Json(nullptr)},
          {"lectures", to_json(report.lectures)}};
}

}  // namespace

void make_report_folder(const std::filesystem::path& file) {
  if (file.has_parent_path()) {
    std::filesystem::create_directories(file.parent_path());
  }
}

void write_report_json(const Report& report, const std::filesystem::path& file) {
  Json json = to_json(report);
  if (report.time) json["time"] = to_json(*report.time);
  std::ofstream out(file);
  out << json.dump(2, ' ', false, Json::error_handler_t::replace) << '\n' << std::flush;
  if (!out) {
    throw std::system_error(errno, std::generic_category(), file.string());
  }
}

}  // namespace holdfast::inline lab
