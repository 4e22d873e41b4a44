#include "service/admin/metric_sheet.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>

#include "core/base/ids.h"
#include "core/base/terms.h"
#include "transport/net/host_limits.h"

namespace holdfast::inline service {
namespace {

// One byte that is not UTF-8 in one label would make Prometheus drop the whole scrape.
std::string as_utf8(const std::string& text) {
  using nlohmann::json;
  return json::parse(json(text).dump(-1, ' ', false, json::error_handler_t::replace)).get<std::string>();
}

}  // namespace

MetricSheet::MetricSheet(const std::string& role, const std::string& stream) {
  add("build_info", "The server's role and versions", 1,
      {{"role", role},
       {"stream", stream},
       {"version", HOLDFAST_VERSION},
       {"protocol", std::to_string(kFleetProtocolVersion)}});
  for (const HostLimitTerms& each : kHostLimits) {
    add("limit_reached_total", "What this process has dropped or refused at that limit of its host",
        times_reached(each.limit), {{"limit", std::string(each.name)}});
  }
  add("strained", "1 while it keeps reaching such a limit", current_strain().has_value());
}

MetricSheet::~MetricSheet() = default;

void MetricSheet::add(const std::string& name, const std::string& help, Level level, const Labels& labels) {
  constexpr std::array kValues{0.0, std::numeric_limits<double>::quiet_NaN(), 1.0, 2.0};
  add_number(name, help + ": 0 good, 1 warning, 2 bad, NaN unknown", kValues.at(raw(level)), labels);
}

void MetricSheet::add_verdict(const Finding& finding, const std::string& name) {
  add(name, "The fleet page's verdict", finding.level, {{"area", std::string(finding.area)}});
}

void MetricSheet::add_number(const std::string& name, const std::string& help, double number,
                             const Labels& labels) {
  const std::string full_name = "holdfast_" + name;
  auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
  if (family == families_.end()) {
    using enum prometheus::MetricType;
    family = families_.insert(family, {full_name, help, name.ends_with("_total") ? Counter : Gauge});
  }
  family->metric.push_back({.counter = {number}, .gauge = {number}});
  for (const Label& label : labels) family->metric.back().label.push_back({label.name, as_utf8(label.value)});
}

std::string MetricSheet::text() const {
  return prometheus::TextSerializer().Serialize(families_);
}

}  // namespace holdfast::inline service
