#pragma once

#include <gtest/gtest-spi.h>

#include <optional>
#include <string>

namespace holdfast {

// While it lives, the test is expected to fail, and only in ways that match `pattern`.
class KnownIssue {
 public:
  enum Shows { kAlways, kSometimes };

  KnownIssue(std::string name, std::string pattern, Shows shows = kAlways);
  KnownIssue(const KnownIssue&) = delete;
  KnownIssue& operator=(const KnownIssue&) = delete;
  ~KnownIssue();

 private:
  std::string name_;
  std::string pattern_;
  Shows shows_;
  testing::TestPartResultArray results_;
  std::optional<testing::ScopedFakeTestPartResultReporter> reporter_;
};

}  // namespace holdfast
