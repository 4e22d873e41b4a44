#pragma once

#include <fmt/format.h>

#include <array>

#include "check/report.h"
#include "records/lab_notes.h"

// A frame is named by its capture, with its term before that if it has one: "150" or "2:150".
template <>
struct fmt::formatter<holdfast::FrameId> : fmt::formatter<std::string> {
  auto format(holdfast::FrameId id, auto& context) const {
    const std::string term = term_of(id) == holdfast::Term{} ? "" : fmt::format("{}:", raw(term_of(id)));
    return fmt::format_to(context.out(), "{}{}", term, capture_of(id));
  }
};

namespace holdfast::check {

constexpr std::int64_t whole_ms(Duration span) {
  return std::chrono::ceil<std::chrono::milliseconds>(span).count();
}

// Counts violations, and words the earliest few of each check. Any order of adding gives the same result.
class Findings {
 public:
  explicit Findings(TimeSpan run) : run_(run) {}

  template <typename... Args>
  void add(Check check, TrueTime at, fmt::format_string<Args...> what, Args&&... args) {
    if (at <= run_.until && count(check, at)) {
      keep(check, {to_seconds(at - run_.from), fmt::format(what, std::forward<Args>(args)...)});
    }
  }

  void merge(const Findings& other);
  [[nodiscard]] const std::array<Verdict, kCheckCount>& verdicts() const { return verdicts_; }

 private:
  // Returns whether it is early enough to be worded.
  bool count(Check check, TrueTime at);
  void keep(Check check, Violation violation);

  TimeSpan run_;
  std::array<Verdict, kCheckCount> verdicts_;
};

}  // namespace holdfast::check
