#include "core/relay/delivery/gate.h"

#include <gtest/gtest.h>

#include "kits/core_kit/frames.h"

namespace holdfast {
namespace {

class TheGate : public testing::Test {
 protected:
  bool hear(std::uint64_t number, const std::vector<FrameId>& held, std::uint32_t withdrawals = 0,
            Epoch epoch = kEpoch) {
    wire::ViewerReport report{.number = number, .confirmed = {.withdrawals = withdrawals, .epoch = epoch}};
    for (const FrameId id : held) report.confirmed.add(id);
    return gate.hear(report);
  }

  [[nodiscard]] bool clears(const Frame& frame) const { return gate.clear(cut(frame)).has_value(); }

  NullRecorder recorder;
  Gate gate{ViewerId{1}, recorder};
  Frame key = shared_key(1);
  Frame spine = predicted(9, FrameKind::kSpine, key, 1);
  Frame leaf = predicted(10, FrameKind::kInner, spine);
};

TEST_F(TheGate, ClearsOnlyKeysForAViewerThatHoldsNothing) {
  EXPECT_TRUE(clears(key));
  EXPECT_TRUE(clears(join_key(spine)));
  EXPECT_FALSE(clears(spine));
}

TEST_F(TheGate, ClearsAFrameOnceItsOwnReferenceIsConfirmed) {
  hear(1, ids(1, 8, 11));
  EXPECT_TRUE(clears(spine));
  EXPECT_FALSE(clears(leaf));
  hear(2, ids(1, 9));
  EXPECT_TRUE(clears(leaf));
}

TEST_F(TheGate, IgnoresAConfirmationFromAnotherEncoderRun) {
  hear(1, ids(1), 0, Epoch{8});
  EXPECT_FALSE(clears(spine));
}

TEST_F(TheGate, StaysShutAfterAWithdrawalWhenOlderFeedbackComesLate) {
  hear(1, ids(1));
  EXPECT_TRUE(hear(3, {}, 1));
  EXPECT_FALSE(hear(2, ids(1)));
  EXPECT_FALSE(hear(3, ids(1)));
  EXPECT_FALSE(clears(spine));
}

}  // namespace
}  // namespace holdfast
