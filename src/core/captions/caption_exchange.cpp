#include "core/captions/caption_exchange.h"

#include <utility>

#include "core/fleet/envelope.h"

namespace holdfast::inline core {

CaptionExchange::CaptionExchange(std::uint64_t seed, ServerPort& port)
    : port_(port), log_(seed), transcript_(seed), challenge_(~seed) {}

wire::FleetCaptionRequest CaptionExchange::take(Instant now, const wire::FleetCaptions& message) {
  const wire::Captions& captions = message.captions;
  if (!log_.is_reading(captions.log) && message.proof != challenge_)
    return {{.log = captions.log, .next = captions.oldest}, challenge_};
  const wire::CaptionRequest place = log_.take(now, captions, message.are_posts);
  for (const wire::CaptionLine& line : captions.lines) {
    if (log_.has(line.id)) transcript_.add(now, line);
  }
  return {place, challenge_};
}

std::optional<wire::TranscriptSummary> CaptionExchange::summarize(Instant now) {
  if (now < summary_at_ || transcript_.size() == 0) return std::nullopt;
  summary_at_ = now + Transcript::kSummaryInterval;
  summarized_ = {summarized_[1], transcript_.size()};
  return transcript_.summary();
}

std::optional<wire::FleetCaptionRequest> CaptionExchange::follow(Instant now,
                                                                 const wire::FleetCaptions& message) {
  const wire::FleetCaptionRequest place = take(now, message);
  if (place.request.next < message.captions.end && requests_.try_spend(now, 1)) return place;
  return std::nullopt;
}

void CaptionExchange::answer(Instant now, const Address& to, const wire::FleetCaptionRequest& message) {
  for (wire::Captions& captions : log_.answer(now, message.request)) {
    send_message(port_, to, {},
                 wire::FleetCaptions{transcript_.censored(std::move(captions)), message.challenge});
  }
}

std::optional<wire::Captions> CaptionExchange::announce(Instant now) {
  std::optional<wire::Captions> captions = log_.announce(now);
  return captions ? std::optional(transcript_.censored(*std::move(captions))) : std::nullopt;
}

}  // namespace holdfast::inline core
