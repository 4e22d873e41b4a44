#include "kits/known_kit/known_issue.h"

#include <gmock/gmock.h>

#include <iostream>

namespace holdfast {

KnownIssue::KnownIssue(std::string name, std::string pattern, Shows shows)
    : name_(std::move(name)), pattern_(std::move(pattern)), shows_(shows), reporter_(&results_) {}

KnownIssue::~KnownIssue() {
  reporter_.reset();
  bool has_shown = false;
  for (int index = 0; index < results_.size(); ++index) {
    const testing::TestPartResult& result = results_.GetTestPartResult(index);
    if (result.passed()) continue;
    if (result.failed() && testing::Value(std::string(result.message()), testing::ContainsRegex(pattern_))) {
      has_shown = true;
      std::cout << "Known issue " << name_ << " shows: " << result.summary() << '\n';
    } else {
      ADD_FAILURE() << "This is not the known issue " << name_ << ": " << result;
    }
  }
  if (has_shown) return;
  if (shows_ == kSometimes) {
    std::cout << "Known issue " << name_ << " did not show this time.\n";
  } else {
    ADD_FAILURE() << "The known issue " << name_ << " did not show. If it is fixed, remove its mark.";
  }
}

}  // namespace holdfast
