#include "lab/search/shrink.h"

#include <algorithm>

namespace holdfast::inline lab::search {
namespace {

bool is_named(const Json& scenario, const Json& cohort) {
  const auto names = [&](const Json& side) { return side.value("cohort", Json()) == cohort["name"]; };
  return std::ranges::any_of(scenario["events"], [&](const Json& event) {
    return names(event["who"]) || names(event.value("peer", Json::object()));
  });
}

// Each has one part fewer.
std::vector<Json> smaller_than(const Json& scenario) {
  std::vector<Json> all;
  for (std::size_t event = scenario["events"].size(); event-- > 0;) {
    all.emplace_back(scenario)["events"].erase(event);
  }
  for (std::size_t cohort = scenario["cohorts"].size(); cohort-- > 0;) {
    if (!is_named(scenario, scenario["cohorts"][cohort])) all.emplace_back(scenario)["cohorts"].erase(cohort);
  }
  for (const auto& link : scenario["links"].items()) {
    if (link.value().contains("breaks")) all.emplace_back(scenario)["links"][link.key()].erase("breaks");
  }
  return all;
}

}  // namespace

Json shrink(Json scenario, const std::function<bool(const Json&)>& still_fails) {
  std::vector<Json> smaller = smaller_than(scenario);
  for (std::size_t next = 0; next < smaller.size();) {
    if (still_fails(smaller[next])) {
      scenario = smaller[next];
      smaller = smaller_than(scenario);
    } else {
      ++next;
    }
  }
  return scenario;
}

}  // namespace holdfast::inline lab::search
