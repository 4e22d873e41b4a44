#pragma once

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
    Instant posted_at;
  };

  [[nodiscard]] bool is_ready(Instant now, const Held& held) const;

  CaptionLog log_{0};
  std::vector<Held> held_;
  Instant asked_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
