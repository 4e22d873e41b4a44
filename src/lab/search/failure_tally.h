#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

namespace holdfast::inline lab::search {

// Counts the seeds that fail, by check and by rule.
class FailureTally {
 public:
  // `failures` is what describe_failures() said of it. If that names no rule, the seed crashed.
  void add(std::uint64_t seed, std::string_view failures);

  [[nodiscard]] std::uint64_t seeds() const { return seeds_; }
  // A line for each check that failed, and under it one for each of its rules, with the lowest few seeds.
  [[nodiscard]] std::string describe() const;

 private:
  [[nodiscard]] std::string line(std::string_view indent, std::string_view name, bool with_seeds) const;

  std::uint64_t seeds_ = 0;
  std::map<std::string_view, std::set<std::uint64_t>> by_name_;
};

}  // namespace holdfast::inline lab::search
