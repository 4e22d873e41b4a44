#pragma once

#include <algorithm>
#include <vector>

#include "service/records/lab_notes.h"

namespace holdfast::inline lab::check {

constexpr Duration length(TimeSpan span) {
  return span.until - span.from;
}

// An instant counts as meeting the span that it starts or lies in.
constexpr bool meets(TimeSpan event, TimeSpan span) {
  return event.from < span.until && (event.until > span.from || event.from >= span.from);
}

constexpr TimeSpan clip(TimeSpan span, TimeSpan bounds) {
  return {std::max(span.from, bounds.from), std::min(span.until, bounds.until)};
}

// A union of half-open spans of time.
class SpanSet {
 public:
  SpanSet() = default;
  explicit SpanSet(std::vector<TimeSpan> spans);

  [[nodiscard]] bool contains(TrueTime at) const;
  // How much of `span` lies inside the set, and outside it.
  [[nodiscard]] Duration inside(TimeSpan span) const;
  [[nodiscard]] Duration outside(TimeSpan span) const { return length(span) - inside(span); }
  // The parts of `span` that lie outside the set.
  [[nodiscard]] std::vector<TimeSpan> holes(TimeSpan span) const;
  [[nodiscard]] const std::vector<TimeSpan>& spans() const { return spans_; }

 private:
  [[nodiscard]] std::vector<TimeSpan>::const_iterator first_ending_after(TrueTime at) const;

  std::vector<TimeSpan> spans_;
};

}  // namespace holdfast::inline lab::check
