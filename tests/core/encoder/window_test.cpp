#include "core/encoder/production/window.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace holdfast {
namespace {

constexpr Instant kStart{100s};
// 125 bytes a millisecond, and a window of 420 ms.
constexpr Rate kRate{3.2, 1};
constexpr double kWindow = 52'500;

FrameHeader frame(std::uint64_t id, FrameKind kind = FrameKind::kSpine) {
  return {.id = FrameId{id}, .kind = kind};
}

TEST(Window, RoomComesBackAtTheGuaranteedRateWithNoReport) {
  Window window(kRate, 500ms, 30, kLongAgo);
  EXPECT_NEAR(window.room(kStart).bytes, kWindow, 1);
  window.on_made(frame(1), kStart, 50'000);
  EXPECT_NEAR(window.room(kStart + 100ms).bytes, 15'000, 1);
  EXPECT_NEAR(window.room(kStart + 10s).bytes, kWindow, 1);
}

TEST(Window, AReportGivesBackOnlyWhatWasCarried) {
  Window window(kRate, 500ms, 30, kLongAgo);
  window.on_made(frame(1), kStart, 40'000);
  window.on_made(frame(2), kStart + 33ms, 10'000);
  window.on_carried(FrameId{1});
  EXPECT_NEAR(window.room(kStart + 133ms).bytes, kWindow - 10'000, 1);
}

TEST(Window, ANewLeaderOwesAWholeWindowWhateverIsSaidOfTheOldOnesFrames) {
  Window window(kRate, 500ms, 30, kStart);
  window.on_carried(FrameId{7});
  EXPECT_NEAR(window.room(kStart + 200ms).bytes, 25'000, 1);
}

TEST(Window, AKeyEmptiesItAndLeavesNoDebt) {
  Window window(kRate, 500ms, 30, kLongAgo);
  window.on_made(frame(1, FrameKind::kSharedKey), kStart, 300'000);
  EXPECT_NEAR(window.room(kStart + 100ms).bytes, 12'500, 1);
}

TEST(Window, FramesMakeRoomForAMergeKeyWhichThenTakesAllItsBytes) {
  Window window(kRate, 500ms, 30, kStart);
  constexpr std::size_t kKey = 26'000;
  Instant captured = kStart;
  for (std::uint64_t id = 1; window.must_key_wait(kKey); ++id) {
    ASSERT_LT(id, 11) << "it would be thrown away by now";
    const FrameRoom room = window.room_beside_key(captured += 33ms);
    EXPECT_GT(room.bytes, 1000);
    window.on_made(frame(id), captured, room.bytes);
  }
  const std::uint32_t before = window.room(captured).bytes;
  ASSERT_GE(before, kKey);
  window.on_made(frame(20, FrameKind::kSharedKey), kStart, kKey);
  EXPECT_NEAR(window.room(captured).bytes, before - kKey, 1);
  EXPECT_FALSE(window.must_key_wait(300'000));
}

TEST(Window, LoansStopAtTheCap) {
  Window window(kRate, 500ms, 30, kLongAgo);
  double made = 0;
  for (std::uint64_t id = 1; id <= 300; ++id) {
    const Instant at = kStart + Duration{1s} * id / 30;
    const std::uint32_t bytes = window.room(at).bytes;
    window.on_made(frame(id), at, bytes);
    window.on_carried(FrameId{id});
    made += bytes;
  }
  EXPECT_NEAR(made, kWindow + bytes_per_second_of(kRate.max_mbps) * 299 / 30, 1000);
}

// The link is never slower than the guaranteed rate, and its reports are late or lost.
TEST(Window, NoLinkEverHasMoreThanAWindowToCarry) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    Window window(kRate, 500ms, 30, kLongAgo);
    std::deque<std::pair<FrameId, double>> waiting;
    std::vector<FrameId> carried(1);
    for (std::uint64_t id = 1; id <= 600; ++id) {
      const Instant at = kStart + Duration{1s} * id / 30;
      for (double left = bytes_per_second_of(1) / 30 * (id % 200 < 100 ? 1 : 1 + 4 * random.unit());
           left > 0 && !waiting.empty();) {
        const double step = std::min(left, waiting.front().second);
        left -= step;
        waiting.front().second -= step;
        if (waiting.front().second > 0) break;
        carried.push_back(waiting.front().first);
        waiting.pop_front();
      }
      const std::size_t late = random.below(std::min<std::size_t>(carried.size(), 9));
      if (random.below(3) == 0) window.on_carried(carried[carried.size() - 1 - late]);
      const auto bytes = static_cast<std::size_t>(window.room(at).bytes * random.unit());
      window.on_made(frame(id), at, bytes);
      waiting.emplace_back(FrameId{id}, bytes);
      double sum = 0;
      for (const auto& each : waiting) sum += each.second;
      ASSERT_LE(sum, kWindow + 1) << "seed " << seed << ", frame " << id;
    }
  }
}

}  // namespace
}  // namespace holdfast
