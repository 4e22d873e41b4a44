#pragma once

#include "lab/check/liveness_check.h"
#include "lab/check/seats_check.h"
#include "lab/check/turnout.h"

namespace holdfast::inline lab::check {

// Judges one lecture's viewers one at a time, and keeps what can only be judged over all of them.
class Audience {
 public:
  explicit Audience(const Evidence& evidence);

  void judge(const Subject& subject);
  // The keys made at those moments had a cause other than a viewer.
  void excuse_keys(const std::set<TrueTime>& made);
  void merge(const Audience& other);
  // Once all viewers are in.
  void conclude(Findings& findings) const;
  // These are concluded with those of the other lectures.
  [[nodiscard]] const Turnout& turnout() const { return turnout_; }
  [[nodiscard]] const SeatsCheck& seats() const { return seats_; }

 private:
  void judge_server_faults(const Watch& watch);
  void count(const Watch& watch, const SpanSet& entitled);
  // Someone was owed a key during those times, so one that follows soon has a cause.
  void explain_keys(const SpanSet& owed);

  const Evidence* evidence_;
  Findings findings_;
  Turnout turnout_;
  LivenessCheck liveness_;
  SeatsCheck seats_;
  std::vector<bool> key_has_cause_;
};

}  // namespace holdfast::inline lab::check
