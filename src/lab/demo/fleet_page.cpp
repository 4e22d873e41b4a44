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
};

constexpr std::array<Button, 7> kButtons{{{"add-loss", "Add loss", &Stage::add_loss},
                                          {"stall-viewer", "Stall a viewer", &Stage::stall_viewer},
                                          {"join-storm", "Start a join storm", &Stage::start_join_storm},
                                          {"kill-relay", "Kill a relay", &Stage::kill_relay},
                                          {"drain-relay", "Drain a relay", &Stage::drain_relay},
                                          {"kill-encoder", "Kill the encoder", &Stage::kill_encoder},
                                          {"kill-standby", "Kill the standby", &Stage::kill_standby}}};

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
    const std::vector<DemoLecture>& lectures = stage_.lectures();
    const auto named = std::ranges::find(lectures, request.query("stream"), &DemoLecture::stream);
    for (const Button& button : kButtons) {
      if (request.path() == std::string("/control/").append(button.name)) {
        return {.body = (stage_.*button.act)((named == lectures.end() ? lectures.front() : *named).stream) +
                        '\n'};
      }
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
