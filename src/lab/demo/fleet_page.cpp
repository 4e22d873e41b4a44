#include "lab/demo/fleet_page.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "service/admin/guard.h"
#include "service/fetch/http_client.h"

namespace holdfast::inline lab {
namespace {

struct Button {
  std::string_view name;
  std::string_view label;
  std::string (Stage::*act)(const std::string& stream);
  bool hits_one_lecture = false;
};

constexpr std::array<Button, 7> kButtons{
    {{"add-loss", "Add loss", &Stage::add_loss},
     {"stall-viewer", "Stall a viewer", &Stage::stall_viewer, true},
     {"join-storm", "Start a join storm", &Stage::start_join_storm, true},
     {"kill-relay", "Kill a relay", &Stage::kill_relay},
     {"drain-relay", "Drain a relay", &Stage::drain_relay},
     {"kill-encoder", "Kill the encoder", &Stage::kill_encoder, true},
     {"kill-standby", "Kill the standby", &Stage::kill_standby, true}}};

HttpResponse press(Stage& stage, const Button& button, const std::string& named) {
  const std::vector<DemoLecture>& lectures = stage.lectures();
  const bool is_named = std::ranges::count(lectures, named, &DemoLecture::stream) > 0;
  const std::string& stream = is_named ? named : lectures.front().stream;
  const std::string outcome = (stage.*button.act)(stream) + '\n';
  if (is_named || lectures.size() == 1) return {.body = outcome};
  // A campus's page shows only what harms a class.
  return {.body = (button.hits_one_lecture ? "In the lecture \"" + stream + "\": " : "") + outcome,
          .headers = {{"Location", "lecture?stream=" + stream}}};
}

}  // namespace

DemoFleetPage::DemoFleetPage(Stage& stage)
    : stage_(stage),
      server_({.listen = loopback_address(0),
               .handler = guarded("", [this](const HttpRequest& request) { return handle(request); })}) {}

std::string DemoFleetPage::dress(const std::string& status_text) {
  nlohmann::json status = nlohmann::json::parse(status_text);
  for (const Button& button : kButtons)
    status["controls"].push_back({{"name", button.name}, {"label", button.label}});
  if (status["role"] != "encoder") return status.dump();
  const int teller = status["encoder"]["id"];
  for (const char* name : {"anchors", "keys", "freezes", "refusals"}) {
    Total& total = totals_[{status["stream"], name}];
    const std::uint64_t told = status[name];
    if (teller == total.teller) total.shown += told < total.last_told ? told : told - total.last_told;
    total = {std::max(total.shown, told), told, teller};
    status[name] = total.shown;
  }
  return status.dump();
}

HttpResponse DemoFleetPage::handle(const HttpRequest& request) {
  if (request.method != "GET") {
    for (const Button& button : kButtons) {
      if (request.path() == std::string("/control/").append(button.name))
        return press(stage_, button, request.query("stream"));
    }
    return {.status = 404, .body = "no such button\n"};
  }
  if (!request.path().starts_with('/')) return {.status = 404, .body = "no such page\n"};
  const auto reply = fetch({.url = stage_.studio().admin_url() + request.target});
  if (!reply) {
    return {
        .status = 502,
        .content_type = "text/html; charset=utf-8",
        .body = R"(<!doctype html><meta http-equiv="refresh" content="1">The page's server is not running.)"};
  }
  return {.status = static_cast<int>(reply->status),
          .content_type = reply->content_type,
          .body = request.path() == "/status" && reply->status == 200 ? dress(reply->body) : reply->body};
}

}  // namespace holdfast::inline lab
