#pragma once

#include <fmt/format.h>

#include <array>
#include <map>

#include "lab/check/bounds.h"
#include "lab/check/report.h"
#include "service/records/lab_notes.h"

// A frame is named by its capture, with its term before that if it has one: "150" or "2:150".
template <>
struct fmt::formatter<holdfast::FrameId> : fmt::formatter<std::string> {
  auto format(holdfast::FrameId id, auto& context) const {
    const std::string term = term_of(id) == holdfast::Term{} ? "" : fmt::format("{}:", raw(term_of(id)));
    return fmt::format_to(context.out(), "{}{}", term, capture_of(id));
  }
};

namespace holdfast::inline lab::check {

constexpr std::int64_t whole_ms(Duration span) {
  return std::chrono::ceil<std::chrono::milliseconds>(span).count();
}

// Counts cases and violations, and words the earliest few of each rule. Any order of adding gives the same
// result.
class Findings {
 public:
  explicit Findings(TimeSpan run) : run_(run) {}

  template <typename... Args>
  void add(Rule rule, TrueTime at, fmt::format_string<Args...> what, Args&&... args) {
    const auto worded = [&] {
      return Violation{to_seconds(at - run_.from), fmt::format(what, std::forward<Args>(args)...), rule};
    };
    // The other checks compare logs, which before the run may be one-sided or of other viewers.
    const Check check = kRules.at(raw(rule)).check;
    if (at < run_.from - kRunUp && check != Check::kKeyFrames && check != Check::kMerging) {
      keep_early(worded());
    } else if (at <= run_.until && count(rule, at)) {
      keep(worded());
    }
  }

  // Counts each rule's last violation before the run, unless it came before `whole_from`.
  void add_early_ones(TrueTime whole_from);

  void looked_at(Check check, std::uint64_t cases = 1) { judged_.at(raw(check)) += cases; }
  // `prefix` goes before the words of each of the other's violations.
  void merge(const Findings& other, std::string_view prefix = {});
  void write_to(Report& report) const;

 private:
  // Returns whether it is early enough to be worded.
  bool count(Rule rule, TrueTime at);
  void keep(Violation violation);
  void keep_early(Violation violation);

  TimeSpan run_;
  std::array<Verdict, kRuleCount> verdicts_;
  std::map<Rule, Violation> last_early_;
  std::array<std::uint64_t, kCheckCount> judged_{};
};

}  // namespace holdfast::inline lab::check
