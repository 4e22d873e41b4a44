#pragma once

#include "lab/check/routes.h"
#include "lab/check/watch.h"

namespace holdfast::inline lab::check {

// The rules of check 6 that no block or refusal switches off: nobody is stuck, and a calm fleet settles.
class LivenessCheck {
 public:
  explicit LivenessCheck(const World& world);

  void judge_leaders(const Evidence& evidence, Findings& findings) const;
  // For a covered viewer.
  void judge(const Watch& watch, Findings& findings) const;

 private:
  // From 10 s after the run began, or a server's fault began or ended, until the next one does.
  struct Calm {
    TimeSpan span;
    Routes routes;
  };

  void judge_calm(const Watch& watch, const SpanSet& served, const SpanSet& own_blocks,
                  Findings& findings) const;

  std::vector<Calm> calms_;
};

}  // namespace holdfast::inline lab::check
