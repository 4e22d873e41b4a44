#include <gtest/gtest.h>

#include <functional>

#include "kits/known_kit/known_issue.h"
#include "media/input/timeline.h"

namespace holdfast {
namespace {

using enum Timeline::Recording;

constexpr Instant kStart{1h};
constexpr Duration kPeriod = 20ms;

// One encoder's input. Packet N is made N periods after the start, and its own stamps count from `next`.
struct Player {
  void play(Instant now) {
    timeline.keep_step_by(step);
    for (; kStart + (next / bunch + 1) * bunch * kPeriod + delay <= now; ++next, stamp += kPeriod) {
      timeline.on_read(stamp, stamp, now, /*was_held=*/false);
      step.on_read(print(next), stamp);
      timeline.start(now);
    }
    while (played < stamp && timeline.due(played, now) <= now) played += kPeriod;
  }
  [[nodiscard]] Duration place() const { return next * kPeriod - (stamp - played); }

  Timeline::Recording kind = kMayBeLive;
  Duration delay{};
  int next = 0;
  std::function<std::uint32_t(int)> print = [](int number) { return number + 1; };
  int bunch = kind == kBroadcast ? 100 : 1;
  Duration stamp{};
  Duration played{};
  LiveStep step;
  Timeline timeline{InputKind::kRecording, kind};
};

// The leader plays from 6 s to 30 s, and the standby from `joins_at`. Negative if something is repeated.
Duration skipped_by_a_takeover(Player leader, Player standby, Duration joins_at = 6s) {
  Duration withheld{};
  for (Instant now = kStart + 6s; now < kStart + 50s; now += kPeriod) {
    leader.play(now);
    if (now >= kStart + joins_at) standby.play(now);
    if (now == kStart + 30s) withheld = standby.step.lag();
    if ((now - kStart) % 200ms != 0ms) continue;
    now < kStart + 30s ? standby.step.on_leader(now, leader.step.lead(now)) : void(standby.step.lead(now));
  }
  return standby.place() + withheld - leader.place();
}

TEST(ATakeover, OfAPipeRepeatsAndSkipsNothing) {
  for (const Duration delay : {0s, 6s}) {
    const Duration skipped = skipped_by_a_takeover({.delay = 3s, .next = 300}, {.delay = delay, .next = 350});
    EXPECT_LE(std::chrono::abs(skipped), 100ms) << delay;
  }
}

TEST(ATakeover, OfALivePlaylistRepeatsAndSkipsNothing) {
  for (const int first : {100, 200}) {
    const Duration skipped =
        skipped_by_a_takeover({.kind = kBroadcast}, {.kind = kBroadcast, .next = first}, 9s);
    EXPECT_LE(std::chrono::abs(skipped), 100ms) << first;
  }
}

TEST(ATakeover, GoesByNoPacketThatComesAgainAndAgain) {
  const auto slide = [](int number) { return number % 50 + 1; };
  EXPECT_EQ(skipped_by_a_takeover({.next = 300, .print = slide}, {.next = 375, .print = slide}), 0s);
}

TEST(ATakeover, OfAPipeThatIsCodedApartRepeatsNothing) {
  const Duration repeated = -skipped_by_a_takeover(
      {.next = 300}, {.delay = 3s, .next = 300, .print = [](int number) { return number + 9999; }});
  ASSERT_LE(repeated, 3100ms);
  const KnownIssue issue("pipes-coded-apart", "repeated");
  EXPECT_LE(repeated, 100ms);
}

}  // namespace
}  // namespace holdfast
