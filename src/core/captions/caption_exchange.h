#pragma once

#include "core/base/token_bucket.h"
#include "core/captions/caption_log.h"
#include "core/captions/transcript.h"
#include "core/fleet/server_port.h"

namespace holdfast::inline core {

// A server's log and transcript, and how they pass between servers. It reads no log whose owner has not
// answered its challenge, which a recording cannot do.
class CaptionExchange {
 public:
  // `seed` must differ at each start.
  CaptionExchange(std::uint64_t seed, ServerPort& port);

  // Returns how far it has then read.
  wire::FleetCaptionRequest take(Instant now, const wire::FleetCaptions& message);
  // The same for a log that is announced. Returns a request if it lacks lines, and has not asked too often.
  std::optional<wire::FleetCaptionRequest> follow(Instant now, const wire::FleetCaptions& message);
  void answer(Instant now, const Address& to, const wire::FleetCaptionRequest& message);
  // As its log's.
  std::optional<wire::Captions> announce(Instant now);

  // Of its transcript, if it is time to send that to every receiver.
  std::optional<wire::TranscriptSummary> summarize(Instant now);
  // Whether that sender lacks lines which have had the time to reach it, as after its restart.
  [[nodiscard]] bool is_ahead_of(const wire::TranscriptSummary& summary) const {
    return summary.count < summarized_[0];
  }
  [[nodiscard]] Instant deadline() const {
    return std::min(log_.deadline(), transcript_.size() > 0 ? summary_at_ : kNever);
  }

  [[nodiscard]] Transcript& transcript() { return transcript_; }
  [[nodiscard]] CaptionLog& log() { return log_; }
  [[nodiscard]] const CaptionLog& log() const { return log_; }

 private:
  ServerPort& port_;
  CaptionLog log_;
  Transcript transcript_;
  std::uint64_t challenge_;
  TokenBucket requests_{4, 2};
  Instant summary_at_ = kLongAgo;
  std::array<std::uint32_t, 2> summarized_{};  // the counts of its last two summaries
};

}  // namespace holdfast::inline core
