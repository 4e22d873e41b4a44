#pragma once

#include <set>

#include "core/captions/caption_log.h"

namespace holdfast::inline core {

// A viewer's part in captions, beside its core.
class CaptionReader {
 public:
  struct Outcome {
    std::vector<wire::CaptionLine> lines;         // to show, each once and in order
    std::optional<wire::CaptionRequest> request;  // to send back on the same connection
  };

  // A backlog is handed over in one piece, so that the page can leave out the start of it.
  Outcome on_captions(Instant now, const wire::Captions& captions);

 private:
  struct Held {
    wire::CaptionLine line;
    Instant until;  // if the line before it has not come
  };
  using Place = std::vector<Held>::iterator;

  Place next_to_show(Instant now);
  Place before(Place held);

  CaptionLog log_{0};
  std::vector<Held> held_;  // in the order in which they came
  std::set<std::uint64_t> shown_{0};
  Instant asked_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
