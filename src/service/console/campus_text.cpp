#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "service/console/status_text.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr std::size_t kFirstRows = 12;

std::string lecture_line(json lecture) {
  const json& troubles = lecture.at("troubles");
  const std::string trouble = troubles.empty() ? "" : fill("    {area} {level}: {text}\n", troubles.front());
  // Of 2027-02-01T08:00:00Z.
  for (const char* time : {"from", "until"}) lecture[time] = text(lecture.at(time)).substr(11, 5);
  const auto is_of_recording = [](const json& each) { return each.at("area") == "recording"; };
  if (!lecture["recorders"].empty() && std::ranges::none_of(troubles, is_of_recording))
    lecture["title"] = "(recorded) " + text(lecture.at("title"));
  return fill("{stream:<24} {state:<8} {from}-{until}  {viewers:>7}  {class_size:>6}  {title}\n", lecture) +
         trouble;
}

std::string host_line(json host) {
  const bool is_relay = host.at("role") == "relay";
  host["booked"] =
      !is_relay && host["role"] != "agent"
          ? "-"
          : fmt::format("{:.{}f} of {:.0f} {}", host.at("booked").get<double>(), is_relay ? 0 : 1,
                        host.at("capacity").get<double>(), is_relay ? "seats" : "leaders");
  return fill(
             "{name:<11} {state:<11} {site:<12} {lectures:>8}  {booked:>22}  {viewers:>7}  {version:<8} "
             "{address}\n",
             host) +
         (text(host.at("text")).empty() ? "" : fill("    {text}\n", host));
}

void print_list(std::string_view heads, const std::vector<json>& rows,
                const std::function<std::string(json)>& line, bool is_whole, std::ostream& out) {
  if (!rows.empty()) out << '\n' << heads << '\n';
  std::size_t shown = 0;
  for (const json& row : rows) {
    if (!is_whole && shown >= kFirstRows && row.at("level") == "good" &&
        (row.contains("picture") || row.value("text", "").empty()))
      continue;
    out << line(row);
    ++shown;
  }
  if (shown < rows.size())
    out << fmt::format("and {} more, none in trouble; --all lists them\n", rows.size() - shown);
}

}  // namespace

void print_campus(const json& status, bool is_whole, std::ostream& out) {
  out << "Campus, version " << text(status.at("version")) << "\n\n";
  print_verdicts(status, out);
  std::vector<json> open;
  std::vector<json> planned;
  for (const json& lecture : status.at("lectures")) {
    if (lecture.at("state") != "ended") (lecture["state"] == "planned" ? planned : open).push_back(lecture);
  }
  print_list("now                      state    time, UTC    viewers  booked  title", open, lecture_line,
             is_whole, out);
  print_list("next                     state    time, UTC    viewers  booked  title", planned, lecture_line,
             is_whole, out);
  const auto room_line = [](const json& room) { return fill("{name:<24} {state:<11} {text}\n", room); };
  print_list("room                     state", status.value("rooms", json::array()), room_line, is_whole,
             out);
  print_list(
      "host        state       site         lectures                  booked  viewers  version  address",
      status.at("hosts"), host_line, is_whole, out);
  if (!open.empty()) out << "\n`holdfast status --stream NAME` shows one lecture.\n";
}

}  // namespace holdfast::inline service
