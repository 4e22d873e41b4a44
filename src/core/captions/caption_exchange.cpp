#include "core/captions/caption_exchange.h"

#include <utility>

#include "core/fleet/envelope.h"
#include "core/wire/stream_tag.h"

namespace holdfast::inline core {

CaptionExchange::CaptionExchange(std::uint64_t seed, std::string_view stream, ServerPort& port)
    : port_(port), log_(seed), stream_(wire::stream_tag(stream)), challenge_(~seed) {}

wire::FleetCaptionRequest CaptionExchange::take(Instant now, const wire::FleetCaptions& message) {
  const wire::Captions& captions = message.captions;
  if (!log_.is_reading(captions.log) && message.proof != proof_for(challenge_))
    return {{.log = captions.log, .next = captions.oldest}, challenge_};
  return {log_.take(now, captions, message.are_posts), challenge_};
}

std::optional<wire::FleetCaptionRequest> CaptionExchange::follow(Instant now,
                                                                 const wire::FleetCaptions& message) {
  const wire::FleetCaptionRequest place = take(now, message);
  if (place.request.next < message.captions.end && requests_.try_spend(now, 1)) return place;
  return std::nullopt;
}

void CaptionExchange::answer(Instant now, const Address& to, const wire::FleetCaptionRequest& message) {
  for (wire::Captions& captions : log_.answer(now, message.request))
    send_message(port_, to, {}, wire::FleetCaptions{std::move(captions), proof_for(message.challenge)});
}

}  // namespace holdfast::inline core
