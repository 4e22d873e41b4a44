#pragma once

#include <map>
#include <string>

#include "lab/check/liveness_check.h"
#include "lab/check/occupancy.h"
#include "lab/check/seats_check.h"
#include "lab/check/tally.h"

namespace holdfast::inline lab::check {

// Judges viewers one at a time, and keeps what can only be judged over all of them.
class Audience {
 public:
  explicit Audience(const Evidence& evidence);

  void judge(const Subject& subject);
  // The keys made at those moments had a cause other than a viewer.
  void excuse_keys(const std::set<TrueTime>& made);
  void merge(const Audience& other);
  // Once all viewers are in.
  void conclude(Findings& findings, Report& report) const;

 private:
  void judge_server_faults(const Watch& watch);
  void count(const Watch& watch, const SpanSet& entitled);
  // Someone was owed a key during those times, so one that follows soon has a cause.
  void explain_keys(const SpanSet& owed);
  void judge_totals(Findings& findings) const;

  const Evidence* evidence_;
  Findings findings_;
  std::map<std::string, Tally> links_;
  Occupancy occupancy_;
  LivenessCheck liveness_;
  SeatsCheck seats_;
  ViewerCounts counts_;
  std::vector<bool> key_has_cause_;
  std::vector<std::uint32_t> served_;  // at each time in min_admitted
};

}  // namespace holdfast::inline lab::check
