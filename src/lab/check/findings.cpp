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

void Findings::merge(const Findings& other) {
  for (std::size_t index = 0; index < kRuleCount; ++index) {
    verdicts_.at(index).violations += other.verdicts_.at(index).violations;
    for (const Violation& violation : other.verdicts_.at(index).first) {
      keep(violation);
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
