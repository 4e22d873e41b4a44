#include "core/tape/caption_sieve.h"

#include "core/wire/link_messages.h"

namespace holdfast::inline core {
namespace {

// Whoever reads the leader's clock is behind it by the way between them.
constexpr Duration kLongestWay = 250ms;

}  // namespace

void CaptionSieve::learn(const FrameHeader& header) {
  has_seen_a_frame_ = true;
  has_seen_a_seal_ = has_seen_a_seal_ || header.marks.take != Take::kUnsealed;
  const TakeSpan& told = header.marks.span;
  if (told.take < Take::kLowest) return;
  // Nothing came before the first take, so its captions need no number, and release 0.7.0 can read them.
  Span& span = spans_[wire::epoch_tag(header.epoch)][told.began_ago >= kAlways ? Take::kUnsealed : told.take];
  span.from = std::min(span.from, header.captured - told.began_ago);
  span.until = std::max(span.until, header.captured - told.ended_ago);
  if (told.ended_ago > 0us) span.ended = std::min(span.ended, header.captured - told.ended_ago);
}

Take CaptionSieve::take_at(std::uint32_t epoch, SourceTime posted) const {
  if (!spans_.contains(epoch)) return Take::kOffTheRecord;
  for (const auto& [take, span] : spans_.at(epoch)) {
    if (span.from <= posted && posted + kLongestWay < std::min(span.until, span.ended)) return take;
  }
  return Take::kOffTheRecord;
}

std::vector<CaptionSieve::Kept> CaptionSieve::sift(Instant now, const Transcript& transcript,
                                                   std::uint32_t epoch, SourceTime source_now,
                                                   Vouched vouched) {
  while (lines_seen_ < transcript.size()) waiting_since_[lines_seen_++] = now;
  // A control service that was restored may deny a pause.
  if (vouched.until != kNever && (has_seen_a_seal_ || !has_seen_a_frame_)) vouched = {};
  std::vector<Kept> kept;
  std::erase_if(waiting_since_, [&](const auto& each) {
    wire::CaptionLine line = transcript.line(now, each.first);
    if (line.text.empty()) return true;  // it has been cut
    const SourceTime posted = line.epoch == epoch ? line.posted : source_now - line.age;
    const bool is_vouched = now - line.age >= vouched.from && each.second <= vouched.until;
    Take take = is_vouched ? Take::kUnsealed : take_at(line.epoch, line.posted);
    if (take == Take::kOffTheRecord) take = take_at(epoch, posted);
    if (take == Take::kOffTheRecord) return false;
    kept.push_back({std::move(line), take, posted});
    return true;
  });
  return kept;
}

}  // namespace holdfast::inline core
