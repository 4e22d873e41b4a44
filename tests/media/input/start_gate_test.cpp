#include "media/input/start_gate.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

constexpr Instant kStart{1h};

class StartGateTest : public testing::Test {
 protected:
  StartGate gate{[](bool is_page) { return std::pair(is_page ? kStart - 10min : kStart, kStart + 1h); }};
};

TEST_F(StartGateTest, GoesByWhenASenderMayHaveMadeIt) {
  EXPECT_FALSE(gate.passes_sound(kStart + 3s, Made{kStart - 1ms, kStart + 3s}));
  EXPECT_TRUE(gate.passes_sound(kStart + 3s, Made{kStart, kStart + 3s}));
  EXPECT_TRUE(gate.passes_sound(kStart + 10s, Made{kStart - 5min, kStart + 10s})) << "it has slept";
  EXPECT_TRUE(gate.passes_sound(kStart + 61min, Made{kStart + 59min, kStart + 59min}));
  EXPECT_FALSE(gate.passes_sound(kStart + 61min, Made{kStart + 59min, kStart + 1h}));
}

TEST_F(StartGateTest, HoldsBackARoomHoweverLateItIs) {
  gate.note_sender(/*is_page=*/false, /*is_room=*/true);
  EXPECT_FALSE(gate.passes_sound(kStart + 1min, Made{kStart - 1ms, kStart + 1min}));
  EXPECT_TRUE(gate.passes_sound(kStart + 1min, Made{kStart, kStart + 1min}));
}

TEST_F(StartGateTest, GivesAStillPictureOnceItIsKnownToHaveStayed) {
  EXPECT_FALSE(gate.passes_picture(kStart - 1min, {}, {}));
  EXPECT_FALSE(gate.confirm(kStart - 1ms));
  EXPECT_TRUE(gate.confirm(kStart));
  EXPECT_FALSE(gate.confirm(kStart + 1s));
}

TEST_F(StartGateTest, LetsOnlyAPageBeginEarlyAndKeepsNothingOfTheSenderBefore) {
  EXPECT_FALSE(gate.passes_picture(kStart - 1min, {}, {}));
  gate.note_sender(/*is_page=*/true);
  EXPECT_FALSE(gate.confirm(kStart));
  EXPECT_TRUE(gate.passes_picture(kStart - 1min, {}, {}));
}

}  // namespace
}  // namespace holdfast
