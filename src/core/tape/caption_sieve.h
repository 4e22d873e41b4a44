#pragma once

#include <map>

#include "core/base/take.h"
#include "core/captions/transcript.h"
#include "core/wire/frame.h"

namespace holdfast::inline core {

// What has no seal is on the record if it was made after `from`, and came by `until`.
struct Vouched {
  Instant from = kNever;
  Instant until = kLongAgo;
};

// A caption passes no leader on its way in. So it is of the take in which it was posted, by what the leader's
// frames say of each take's span on the leader's own clock.
class CaptionSieve {
 public:
  struct Kept {
    wire::CaptionLine line;
    Take take{};
    SourceTime posted{};  // on the clock of the current epoch, and perhaps before its beginning
  };

  void learn(const FrameHeader& header);
  // Gives each line once, as soon as it is known to be on the record. `vouched` counts only if no leader
  // seals.
  std::vector<Kept> sift(Instant now, const Transcript& transcript, std::uint32_t epoch,
                         SourceTime source_now, Vouched vouched);

 private:
  struct Span {
    SourceTime from = SourceTime::max();
    SourceTime until = SourceTime::min();
    SourceTime ended = SourceTime::max();  // the first leader to say so outweighs one that has not heard
  };

  [[nodiscard]] Take take_at(std::uint32_t epoch, SourceTime posted) const;

  std::map<std::uint32_t, std::map<Take, Span>> spans_;  // of each epoch
  bool has_seen_a_frame_ = false;
  bool has_seen_a_seal_ = false;
  std::uint32_t lines_seen_ = 0;
  std::map<std::uint32_t, Instant> waiting_since_;  // by their numbers in the transcript
};

}  // namespace holdfast::inline core
