#include "service/campus/lecture_summary.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr std::array<std::string_view, 6> kAreas{"students", "source", "encoder",
                                                 "relays",   "links",  "capacity"};
constexpr int kDeepest = 8;

std::optional<Finding> read_finding(const json& told) {
  const auto* const area = std::ranges::find(kAreas, told.at("area").get<std::string>());
  const auto* const level = std::ranges::find(kLevelNames, told.at("level").get<std::string>());
  if (area == kAreas.end()) return std::nullopt;
  return Finding{
      *area, level == kLevelNames.end() ? Level::kUnknown : static_cast<Level>(level - kLevelNames.begin()),
      told.at("text")};
}

std::uint32_t read_count(const json& told) {
  return static_cast<std::uint32_t>(told.get_ref<const json::number_unsigned_t&>());
}

}  // namespace

tl::expected<LectureSummary, std::string> read_summary(std::string_view text) try {
  const json told =
      json::parse(text, [](int depth, auto /*event*/, auto& /*value*/) { return depth < kDeepest; });
  LectureSummary summary{.stream = told.at("stream"),
                         .leads = told.at("leads"),
                         .term = read_count(told.at("term")),
                         .has_begun = told.at("has_begun"),
                         .is_played_out = told.at("source") == "ended",
                         .has_source = told.at("source") == "live",
                         .are_servers_well = told.at("servers_well"),
                         .is_well_alone = told.value("well_alone", false),
                         .oldest_news = read_count(told.at("oldest_news_ms")) * 1ms,
                         .freezes = read_count(told.at("freezes")),
                         .refusals = read_count(told.at("refusals"))};
  if (!told.at("viewers").is_null()) summary.viewers = read_count(told["viewers"]);
  for (const json& each : told.at("findings")) {
    if (auto finding = read_finding(each)) summary.findings.push_back(*std::move(finding));
  }
  for (const json& relay : told.at("ailing_relays")) {
    if (auto finding = read_finding(relay.at("finding")))
      summary.ailing_relays.push_back({read_count(relay.at("id")), relay.at("state"), *std::move(finding)});
  }
  return summary;
} catch (const json::exception&) {
  return tl::unexpected<std::string>("its answer is not an encoder's");
}

}  // namespace holdfast::inline service
