#include "core/captions/caption_reader.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kRequestSpacing = 100ms;

}  // namespace

CaptionReader::Outcome CaptionReader::on_captions(Instant now, const wire::Captions& captions) {
  const wire::CaptionRequest place = log_.take(now, captions);
  if (place.next < captions.end) {
    if (now - asked_at_ < kRequestSpacing) return {};
    asked_at_ = now;
    return {.request = place};
  }
  for (const wire::CaptionLine& line : log_.take_news(now)) {
    transcript_.add(now, line);
    const bool may_follow_expired = line.age >= kCaptionLife - kLongestCaptionGap;
    held_.push_back({line, may_follow_expired ? now : now + kLongestCaptionHold});
  }
  pass_over_late_lines();
  Outcome outcome;
  for (auto next = next_to_show(now); next != held_.end(); next = next_to_show(now)) {
    if (!shown_.contains(next->line.after) && before(next) == held_.end()) given_up_.insert(next->line.after);
    last_shown_ = {next->line.epoch, next->line.posted};
    if (shown_.insert(next->line.id).second) outcome.lines.push_back(std::move(next->line));
    held_.erase(next);
  }
  return outcome;
}

std::vector<wire::CaptionLine> CaptionReader::take_transcript(Instant now) {
  std::vector<wire::CaptionLine> lines;
  for (; taken_lines_ < transcript_.size(); ++taken_lines_) {
    lines.push_back(transcript_.line(now, taken_lines_));
    const std::uint64_t struck = ~lines.back().id;
    if (lines.back().text.empty()) lines.push_back({.id = struck});
  }
  return lines;
}

// As when a split heals. They have their place in the transcript.
void CaptionReader::pass_over_late_lines() {
  const auto is_late = [this](const Held& held) {
    const wire::CaptionLine& line = held.line;
    // An encoder's clock can stand still, so a fresh line is never late by that.
    return given_up_.contains(line.id) ||
           (line.epoch == last_shown_.first && line.age > kLongestCaptionHold &&
            line.posted + kLongestCaptionHold < last_shown_.second);
  };
  for (Place late; (late = std::ranges::find_if(held_, is_late)) != held_.end(); held_.erase(late)) {
    shown_.insert(late->line.id);
    given_up_.insert(late->line.after);
  }
}

// Lines that were posted at two relays can overtake each other on the way to an encoder.
CaptionReader::Place CaptionReader::next_to_show(Instant now) {
  for (auto held = held_.begin(); held != held_.end(); ++held) {
    if (shown_.contains(held->line.after) || (now >= held->until && before(held) == held_.end())) return held;
  }
  // A client may repeat a line as if it followed a later one. Such a ring begins with its last to come.
  auto ring = held_.begin();
  for (std::size_t steps = 0; steps < held_.size() && ring != held_.end(); ++steps) ring = before(ring);
  if (ring == held_.end()) return ring;
  auto last = ring;
  for (auto held = before(ring); held != ring; held = before(held)) last = std::max(last, held);
  return last;
}

CaptionReader::Place CaptionReader::before(Place held) {
  return std::ranges::find_if(held_, [&](const Held& other) { return other.line.id == held->line.after; });
}

}  // namespace holdfast::inline core
