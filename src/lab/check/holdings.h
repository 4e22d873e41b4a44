#pragma once

#include <vector>

#include "lab/check/evidence.h"

namespace holdfast::inline lab::check {

// What one life of a viewer confirmed and when, by its own record. Building it judges the chains of check 2.
class Holdings {
 public:
  Holdings(const Evidence& evidence, const Subject& subject, const Life& life, Findings& findings);

  [[nodiscard]] bool confirmed(FrameIndex frame, TimeSpan within) const;
  [[nodiscard]] const std::vector<Step>& confirmed_keys() const { return keys_; }
  // The one that was made last, or kNoFrame if it had confirmed none.
  [[nodiscard]] FrameIndex newest_by(TrueTime at) const;
  [[nodiscard]] const std::vector<TrueTime>& withdrawals() const { return withdrawals_; }

 private:
  std::vector<std::pair<FrameIndex, TrueTime>> by_frame_;
  std::vector<std::pair<TrueTime, FrameIndex>> newest_;
  std::vector<Step> keys_;
  std::vector<TrueTime> withdrawals_;
};

// Check 1.
void judge_references(const Evidence& evidence, const Subject& subject, const Life& life,
                      const Holdings& holdings, Findings& findings);

}  // namespace holdfast::inline lab::check
