#include <gmock/gmock.h>

#include "control/store/catalogue.h"

namespace holdfast {
namespace {

TEST(OrdersForRecordings, AreKeptOnceAndComeBackWithTheTimetablesCopy) {
  Catalogue lost(":memory:");
  lost.recording_orders().take_rows({{"cut"}, {"hide"}});
  lost.recording_orders().take_rows({{"cut"}});
  EXPECT_EQ(lost.recording_orders().count(), "2");

  Catalogue restored(":memory:");
  lost.copied().read_all(CopyPart::kTimetable, [&](std::span<const CopiedRow> rows) {
    restored.take_rows(rows);
    return true;
  });
  EXPECT_THAT(restored.recording_orders().all(), testing::AnyOf("cut\nhide\n", "hide\ncut\n"));
}

}  // namespace
}  // namespace holdfast
