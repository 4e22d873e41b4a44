// The report's figures of the sound.
#include "script.h"

namespace holdfast {
namespace {

using enum EventKind;

constexpr double kMinutes = (20 - 0.063333) / 60;  // for which each viewer watches

// Packet n is captured at n times 20 ms, and is played 30 ms later, as the pictures are shown.
class Sound : public testing::Test, public Script {
 protected:
  Sound() {
    for (std::uint32_t number = 1; number < 1000; ++number) {
      add(kEncoder, number * 20ms + 5ms,
          {.kind = kSounded,
           .report = number,
           .epoch = kEpoch,
           .checksum = number,
           .bytes = 80,
           .count = 5000});
      for (const ViewerId viewer : {kAnn, kBob}) {
        add(kViewers, number * 20ms + 31ms,
            {.kind = kPlayed,
             .viewer = viewer,
             .report = number,
             .epoch = kEpoch,
             .checksum = number,
             .count = 1000});
      }
    }
  }

  static Match played(std::uint32_t first, std::uint32_t last = 1000) {
    return [=](const Line& line) {
      return is(kPlayed, kAnn)(line) && line.event.report >= first && line.event.report <= last;
    };
  }

  void delay(std::uint32_t first, Duration by) {
    edit(played(first), [&](Line& line) { line.at += by; });
  }

  void expect_holes(double holes, double missing_ms) const {
    const SoundFigures sound = judge().links.at("far").sound;
    EXPECT_NEAR(*sound.holes_per_min * kMinutes, holes, 1e-3);
    EXPECT_NEAR(*sound.missing_ms_per_min * kMinutes, missing_ms, 0.1);
  }
};

TEST_F(Sound, ARunWithNoneHasNoFigures) {
  EXPECT_FALSE(Script().judge().all.sound.holes_per_min);
  expect_holes(0, 0);
  EXPECT_THAT(failing(), fails());
}

TEST_F(Sound, ARunOfLostPacketsIsOneHole) {
  erase(played(200, 202));
  erase(played(300, 300));
  expect_holes(2, 80);
  EXPECT_NEAR(*judge().all.sound.holes_per_min * kMinutes, 1, 1e-3);
}

TEST_F(Sound, APacketThatIsSkippedWithNoSilenceIsAHole) {
  erase(played(200, 200));
  delay(201, -20ms);
  expect_holes(1, 20);
}

TEST_F(Sound, AWaitOfOver25msIsAHole) {
  delay(200, 5ms);
  expect_holes(0, 0);
  delay(300, 6ms);
  expect_holes(1, 6);
}

TEST_F(Sound, ConcealingAHoleDoesNotShortenIt) {
  edit(played(200, 201), [](Line& line) { line.event.checksum = 0; });
  edit(played(300, 301), [](Line& line) { line.event.checksum = line.event.report = 299; });
  expect_holes(2, 80);
}

TEST_F(Sound, TheFirstSecondIsLeftOutAndAnOpenHoleIsNot) {
  erase(played(1, 50));
  expect_holes(0, 0);
  erase(played(900));
  expect_holes(1, 20'000 - 18'030);
  erase(played(1));
  expect_holes(1, 20'000 - 1063.3);
}

TEST_F(Sound, OnlyTheViewersOwnBlocksExcuseAHole) {
  erase(played(200, 209));
  fault(FaultKind::kPause, FaultTarget::kRelay, 0, 4s, 4200ms);
  expect_holes(1, 200);
  fault(FaultKind::kOutage, FaultTarget::kViewer, 0, 3800ms, 4029ms);
  expect_holes(1, 200);
  faults[1].until = 4031ms;
  expect_holes(0, 0);
}

// A picture stands for 33 ms while the sound goes on.
TEST_F(Sound, SkewIsEitherWayAndWeightedByTime) {
  EXPECT_NEAR(*judge().links.at("far").sound.skew_ms.p50, 16.7, 0.1);
  delay(1, 100ms);
  EXPECT_NEAR(*judge().links.at("far").sound.skew_ms.p50, 83.3, 0.3);
  EXPECT_NEAR(*judge().links.at("far").sound.skew_ms.max, 100, 0.01);
  freeze(150, 2s);
  EXPECT_NEAR(*judge().links.at("far").sound.skew_ms.p99, 1900 - 199, 5);
}

TEST_F(Sound, OneCopyCountsInTheChainThoughTwoLeadersSendIt) {
  const std::uint64_t silent = Script().judge().links.at("far").chain_bytes;
  add(kNextEncoder, 4005ms, {.kind = kSounded, .report = 200, .epoch = kEpoch, .checksum = 1, .bytes = 80});
  EXPECT_EQ(judge().links.at("far").chain_bytes, silent + 996 * 80);
}

}  // namespace
}  // namespace holdfast
