#include "service/server/log_budget.h"

#include <gtest/gtest.h>

#include <functional>

namespace holdfast {
namespace {

// Of so many in 30 s.
int lines_kept(LogBudget& budget, std::string_view event, int count, const std::function<int(int)>& text) {
  int kept = 0;
  for (int number = 0; number < count; ++number) {
    kept +=
        budget.admit(Instant(number * Duration(30s) / count), event, std::to_string(text(number))) ? 1 : 0;
  }
  return kept;
}

TEST(LogBudget, OneCallerGetsAFewLinesAndHidesNoOther) {
  LogBudget budget;
  const int kept = lines_kept(budget, "call", 15'000, [](int) { return 0; });
  EXPECT_NEAR(kept, 80, 2);
  EXPECT_TRUE(budget.admit(Instant(30s), "call", "another"));
}

TEST(LogBudget, RefusalsThatAllDifferAreBoundedToo) {
  LogBudget budget;
  EXPECT_NEAR(lines_kept(budget, "call refused", 15'000, std::identity()), 210, 2);
}

TEST(LogBudget, NoEventFillsTheJournalsAllowance) {
  LogBudget budget;
  EXPECT_LT(lines_kept(budget, "visit", 100'000, std::identity()), 10'000);
  EXPECT_EQ(budget.admit(Instant(30s), "relay stopped", "that"), 0U);
}

TEST(LogBudget, ALargeClassMayLeaveAtOnceAndWhatIsLeftOutIsTold) {
  LogBudget budget;
  for (int viewer = 0; viewer < 5007; ++viewer)
    ASSERT_EQ(budget.admit({}, "visit", std::to_string(viewer)).has_value(), viewer < 5000);
  EXPECT_EQ(budget.admit(Instant(1s), "visit", "later"), 7U);
}

}  // namespace
}  // namespace holdfast
