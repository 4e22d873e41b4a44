#include "core/captions/caption_reader.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kRequestSpacing = 100ms;
// The line before it may have been lost with a relay, or have expired.
constexpr Duration kLongestHold = 5s;

}  // namespace

CaptionReader::Outcome CaptionReader::on_captions(Instant now, const wire::Captions& captions) {
  const wire::CaptionRequest place = log_.take(now, captions);
  if (place.next < captions.end) {
    if (now - asked_at_ < kRequestSpacing) return {};
    asked_at_ = now;
    return {.request = place};
  }
  for (const wire::CaptionLine& line : log_.take_news(now)) held_.push_back({line, now - line.age});
  Outcome outcome;
  while (true) {
    const auto next = std::ranges::find_if(held_, [&](const Held& held) { return is_ready(now, held); });
    if (next == held_.end()) return outcome;
    outcome.lines.push_back(std::move(next->line));
    held_.erase(next);
  }
}

// Lines that were posted at two relays can overtake each other on the way to an encoder.
bool CaptionReader::is_ready(Instant now, const Held& held) const {
  const std::uint64_t before = held.line.after;
  if (std::ranges::any_of(held_, [&](const Held& other) { return other.line.id == before; }))
    return now - held.posted_at >= kCaptionLife;  // only a ring of lines waits so long
  return before == 0 || log_.has(before) || now - held.posted_at >= kLongestHold;
}

}  // namespace holdfast::inline core
