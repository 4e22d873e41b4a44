#include "check/findings.h"

#include <tuple>

namespace holdfast::check {
namespace {

constexpr std::size_t kWorded = 12;

}  // namespace

bool Findings::count(Check check, TrueTime at) {
  Verdict& verdict = verdicts_.at(raw(check));
  ++verdict.violations;
  return verdict.first.size() < kWorded || to_seconds(at - run_.from) <= verdict.first.back().at_s;
}

void Findings::keep(Check check, Violation violation) {
  std::vector<Violation>& first = verdicts_.at(raw(check)).first;
  const auto place = std::ranges::find_if(first, [&](const Violation& kept) {
    return std::tie(violation.at_s, violation.what) < std::tie(kept.at_s, kept.what);
  });
  first.insert(place, std::move(violation));
  first.resize(std::min(first.size(), kWorded));
}

void Findings::merge(const Findings& other) {
  for (std::size_t index = 0; index < kCheckCount; ++index) {
    verdicts_.at(index).violations += other.verdicts_.at(index).violations;
    for (const Violation& violation : other.verdicts_.at(index).first) {
      keep(static_cast<Check>(index), violation);
    }
  }
}

}  // namespace holdfast::check
