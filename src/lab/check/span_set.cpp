#include "lab/check/span_set.h"

namespace holdfast::inline lab::check {

SpanSet::SpanSet(std::vector<TimeSpan> spans) {
  std::ranges::sort(spans, {}, &TimeSpan::from);
  for (const TimeSpan& span : spans) {
    if (!spans_.empty() && span.from <= spans_.back().until) {
      spans_.back().until = std::max(spans_.back().until, span.until);
    } else if (span.from < span.until) {
      spans_.push_back(span);
    }
  }
}

std::vector<TimeSpan>::const_iterator SpanSet::first_ending_after(TrueTime at) const {
  return std::ranges::upper_bound(spans_, at, {}, &TimeSpan::until);
}

bool SpanSet::contains(TrueTime at) const {
  const auto span = first_ending_after(at);
  return span != spans_.end() && span->from <= at;
}

Duration SpanSet::inside(TimeSpan span) const {
  Duration total{};
  for (auto own = first_ending_after(span.from); own != spans_.end() && own->from < span.until; ++own) {
    total += std::max(Duration{}, length(clip(*own, span)));
  }
  return total;
}

std::vector<TimeSpan> SpanSet::holes(TimeSpan span) const {
  std::vector<TimeSpan> found;
  for (auto own = first_ending_after(span.from); own != spans_.end() && own->from < span.until; ++own) {
    if (own->from > span.from) {
      found.push_back({span.from, own->from});
    }
    span.from = own->until;
  }
  if (span.from < span.until) {
    found.push_back(span);
  }
  return found;
}

}  // namespace holdfast::inline lab::check
