#include "lab/check/findings.h"

#include <tuple>

namespace holdfast::inline lab::check {
namespace {

constexpr std::size_t kWorded = 12;

}  // namespace

bool Findings::count(Rule rule, TrueTime at) {
  Verdict& verdict = verdicts_.at(raw(rule));
  ++verdict.violations;
  return verdict.first.size() < kWorded || to_seconds(at - run_.from) <= verdict.first.back().at_s;
}

void Findings::keep(Violation violation) {
  std::vector<Violation>& first = verdicts_.at(raw(violation.rule)).first;
  const auto place = std::ranges::find_if(first, [&](const Violation& kept) {
    return std::tie(violation.at_s, violation.what) < std::tie(kept.at_s, kept.what);
  });
  first.insert(place, std::move(violation));
  first.resize(std::min(first.size(), kWorded));
}

void Findings::keep_early(Violation violation) {
  Violation& last = last_early_.try_emplace(violation.rule, violation).first->second;
  if (std::tie(violation.at_s, violation.what) > std::tie(last.at_s, last.what)) last = std::move(violation);
}

void Findings::add_early_ones(TrueTime whole_from) {
  for (const auto& [rule, last] : last_early_) {
    if (last.at_s < to_seconds(whole_from - run_.from)) continue;
    ++verdicts_.at(raw(rule)).violations;
    keep(last);
  }
}

void Findings::merge(const Findings& other, std::string_view prefix) {
  for (const auto& [rule, last] : other.last_early_) {
    keep_early(last);
  }
  for (std::size_t index = 0; index < kRuleCount; ++index) {
    verdicts_.at(index).violations += other.verdicts_.at(index).violations;
    for (const Violation& violation : other.verdicts_.at(index).first) {
      keep({violation.at_s, fmt::format("{}{}", prefix, violation.what), violation.rule});
    }
  }
  for (std::size_t index = 0; index < kCheckCount; ++index) {
    judged_.at(index) += other.judged_.at(index);
  }
}

void Findings::write_to(Report& report) const {
  report.rules = verdicts_;
  report.judged = judged_;
  for (const RuleName& entry : kRules) {
    const Verdict& own = verdicts_.at(raw(entry.rule));
    Verdict& whole = report.verdicts.at(raw(entry.check));
    whole.violations += own.violations;
    whole.first.insert(whole.first.end(), own.first.begin(), own.first.end());
    std::ranges::stable_sort(whole.first, {}, &Violation::at_s);
  }
}

}  // namespace holdfast::inline lab::check
