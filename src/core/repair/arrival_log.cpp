#include "core/repair/arrival_log.h"

#include <utility>

namespace holdfast::inline core {
namespace {

constexpr double kLossWeight = 1.0 / 256;
// A longer hole is an outage, which says nothing about the link's usual loss.
constexpr std::uint64_t kLongestCountedHole = 8;
// Several messages in a row tell of each packet, and then it is forgotten, to keep them small.
constexpr Duration kRemembered = 200ms;

}  // namespace

void ArrivalLog::add(Instant now, std::uint64_t sequence) {
  if (sequence > newest()) {
    const std::uint64_t hole = std::min(sequence - newest() - 1, kLongestCountedHole);
    loss_ += kLossWeight * (static_cast<double>(hole - late_.excuse(hole)) * (1 - loss_) - loss_);
  } else if (is_missing(sequence)) {
    late_.add();
    loss_ -= kLossWeight * loss_;
  }
  // The first span that holds it, touches it or lies above it.
  auto span =
      std::ranges::partition_point(spans_, [&](const Span& each) { return each.last + 1 < sequence; });
  if (span == spans_.end() || span->first > sequence + 1)
    span = spans_.insert(span, {sequence, sequence, now});
  span->first = std::min(span->first, sequence);
  if (sequence > span->last) *span = {span->first, sequence, now};
  if (const auto above = std::next(span); above != spans_.end() && above->first == sequence + 1) {
    above->first = span->first;
    spans_.erase(span);
  }
  while (spans_.size() > wire::Arrivals::kMaxRuns ||
         (spans_.size() > 1 && spans_.front().at + kRemembered < now)) {
    spans_.erase(spans_.begin());
  }
}

bool ArrivalLog::is_missing(std::uint64_t sequence) const {
  const auto span =
      std::ranges::partition_point(spans_, [&](const Span& each) { return each.last < sequence; });
  return span != spans_.begin() && span != spans_.end() && sequence < span->first;
}

void ArrivalLog::on_echo(Instant now, wire::Echo echo) {
  if (std::exchange(echo_, echo) == echo) return;
  const auto ticks_ago = static_cast<std::uint8_t>((now - origin_) / wire::kEchoTick - raw(echo));
  answered_at_ = std::max(answered_at_, now - ticks_ago * wire::kEchoTick);
}

wire::Arrivals ArrivalLog::describe(Instant now) const {
  const auto length = [](std::uint64_t count) {
    return static_cast<std::uint32_t>(std::min<std::uint64_t>(count, 1U << 20));
  };
  const Instant newest_at = spans_.empty() ? origin_ : spans_.back().at;
  wire::Arrivals arrivals{.newest = newest(), .newest_at = newest_at - origin_, .waited = now - newest_at};
  arrivals.runs.reserve(spans_.size());
  for (std::size_t at = spans_.size(); at-- > 0;) {
    arrivals.runs.push_back({length(spans_[at].last - spans_[at].first + 1),
                             at == 0 ? 0 : length(spans_[at].first - spans_[at - 1].last - 1)});
  }
  return arrivals;
}

}  // namespace holdfast::inline core
