#pragma once

#include <set>

#include "core/captions/caption_log.h"
#include "core/captions/transcript.h"

namespace holdfast::inline core {

// A viewer's part in captions, beside its core.
class CaptionReader {
 public:
  struct Outcome {
    std::vector<wire::CaptionLine> lines;         // to show if they have text, each once and in order
    std::optional<wire::CaptionRequest> request;  // to send back on the same connection
  };

  // A backlog is handed over in one piece, so that the page can leave out the start of it.
  Outcome on_captions(Instant now, const wire::Captions& captions);

  // Only while the student reads the transcript is the rest of it fetched.
  void want_transcript(bool is_wanted) { wants_transcript_ = is_wanted; }
  // Takes a summary or a page, and returns what to send back on the same connection.
  std::optional<wire::TranscriptRequest> on_transcript(Instant now, const auto& part) {
    return wants_transcript_ ? transcript_.on_message(now, part) : std::nullopt;
  }
  // The lines that its transcript has gained since the last call, in no order. One with no text is struck
  // out, also if it has been given before.
  std::vector<wire::CaptionLine> take_transcript(Instant now);

 private:
  struct Held {
    wire::CaptionLine line;
    Instant until;  // if the line before it has not come
  };
  using Place = std::vector<Held>::iterator;

  void pass_over_late_lines();
  Place next_to_show(Instant now);
  Place before(Place held);

  CaptionLog log_{0};
  std::vector<Held> held_;  // in the order in which they came
  std::set<std::uint64_t> shown_{0};
  std::set<std::uint64_t> given_up_;                   // lines that one which was shown follows
  std::pair<std::uint32_t, SourceTime> last_shown_{};  // its epoch, and when it was posted
  Instant asked_at_ = kLongAgo;
  Transcript transcript_{0};
  std::uint32_t taken_lines_ = 0;
  bool wants_transcript_ = false;
};

}  // namespace holdfast::inline core
