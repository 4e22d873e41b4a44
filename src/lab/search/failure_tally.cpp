#include "lab/search/failure_tally.h"

#include <fmt/format.h>

#include "lab/check/rules.h"

namespace holdfast::inline lab::search {
namespace {

constexpr std::string_view kCrash = "crash";
constexpr std::size_t kSeedsNamed = 5;

}  // namespace

void FailureTally::add(std::uint64_t seed, std::string_view failures) {
  ++seeds_;
  bool names_rule = false;
  for (const RuleName& rule : kRules) {
    if (failures.find(fmt::format("  {} (", rule.name)) == std::string_view::npos) continue;
    by_name_[kCheckNames.at(raw(rule.check))].insert(seed);
    by_name_[rule.name].insert(seed);
    names_rule = true;
  }
  if (!names_rule) by_name_[kCrash].insert(seed);
}

std::string FailureTally::describe() const {
  std::string lines = line("  ", kCrash, true);
  for (std::size_t check = 0; check < kCheckCount; ++check) {
    lines += line("  ", kCheckNames.at(check), false);
    for (const RuleName& rule : kRules) {
      if (raw(rule.check) == check) lines += line("    ", rule.name, true);
    }
  }
  return lines;
}

std::string FailureTally::line(std::string_view indent, std::string_view name, bool with_seeds) const {
  const auto found = by_name_.find(name);
  if (found == by_name_.end()) return {};
  const std::set<std::uint64_t>& seeds = found->second;
  const std::string count = fmt::format("{}{}: {}", indent, name, seeds.size());
  if (!with_seeds) return count + '\n';
  const auto last = std::next(seeds.begin(), static_cast<int>(std::min(seeds.size(), kSeedsNamed)));
  return fmt::format("{} ({}{})\n", count, fmt::join(seeds.begin(), last, ", "),
                     last == seeds.end() ? "" : ", ...");
}

}  // namespace holdfast::inline lab::search
