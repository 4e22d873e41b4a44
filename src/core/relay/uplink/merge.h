#pragma once

#include <optional>

#include "core/fleet/key_vote.h"
#include "core/fleet/timing.h"
#include "core/wire/beacons.h"

namespace holdfast::inline core {

// When two encoders have led apart, neither's viewers can decode the other's frames. So a relay that hears a
// better leader than its own goes on serving its own, and asks the better one for a shared key to change at.
class Merge {
 public:
  // A better input is worth a freeze. And a leader that was elected a moment ago goes on from a picture that
  // this relay's viewers have hardly left.
  [[nodiscard]] static bool is_needed(const wire::StreamStatus& own, const wire::StreamStatus& better) {
    const bool has_just_forked = better.standing.is_elected && better.run.epoch == own.run.epoch &&
                                 own.beat - start_of(better.run.term) < kSettling;
    return own.standing.viewers > 0 && !have_same_encoder(own.run, better.run) &&
           better.standing.merit.input == own.standing.merit.input && !has_just_forked &&
           !better.has_just_merged;
  }

  void await(Instant now, const std::optional<Run>& better) {
    since_ = better ? std::min(since_, now) : kNever;
    awaited_ = since_ <= now - kSettling ? better : std::nullopt;
  }

  // It asks this one for the key, and votes for it.
  [[nodiscard]] const std::optional<Run>& awaited() const { return awaited_; }
  [[nodiscard]] bool is_overdue(Instant now) const { return since_ < now - kPatience; }

 private:
  // Just after a heal, whichever leader first hears the other side seems the better. Votes for both would
  // bind the voters for nothing.
  static constexpr Duration kSettling = 3 * kReportInterval;
  // The voters may be bound to the other leader, and a key of the better one may only just have left.
  static constexpr Duration kPatience = kSettling + 2 * (kConsentLife + kKeySpacing);

  std::optional<Run> awaited_;
  Instant since_ = kNever;
};

}  // namespace holdfast::inline core
