#include "media/input/sound_pause.h"

#include <gtest/gtest.h>

#include "kits/known_kit/known_issue.h"
#include "media/input/timeline.h"

namespace holdfast {
namespace {

// Its pictures keep to real time.
struct Sender {
  bool is_excused(Duration sound, Duration at) { return pause.has_waited_it_out(sound, at, Instant{} + at); }

  SoundPause pause;
};

TEST(SoundPause, ExcusesOnlyTheBunchThatWasKeptBackAtEachOfTwoShortPauses) {
  Sender sender;
  EXPECT_FALSE(sender.is_excused(0ms, 300ms));
  EXPECT_FALSE(sender.is_excused(300ms, 600ms));
  EXPECT_TRUE(sender.is_excused(600ms, 1600ms));
  EXPECT_FALSE(sender.is_excused(1600ms, 1900ms));
  EXPECT_TRUE(sender.is_excused(1900ms, 2900ms));
  EXPECT_FALSE(sender.is_excused(2900ms, 3200ms));
}

TEST(SoundPause, IsNotSeenInBunchesThatAreAlwaysLong) {
  Sender sender;
  EXPECT_FALSE(sender.is_excused(0s, 1s));
  sender.is_excused(1s, 2s);
  for (Duration sound = 2s; sound < 20s; sound += 1s) EXPECT_FALSE(sender.is_excused(sound, sound + 1s));
}

TEST(SoundPause, IsSeenBetweenLongBunchesToo) {
  const KnownIssue issue("mute-among-long-bunches", "the old bunch raises the delay");
  Sender sender;
  for (Duration sound = 0s; sound < 5s; sound += 1s) sender.is_excused(sound, sound + 1s);
  EXPECT_TRUE(sender.is_excused(5s, 9s)) << "the old bunch raises the delay";
}

// Phrases of 400 ms, one each second. The last 100 ms of each come only as the next begins.
TEST(SoundPause, LeavesTimeToPlayTheEndOfEachPhrase) {
  const KnownIssue issue("sound-before-a-pause", "the phrase's end comes after its time");
  Sender sender;
  Timeline timeline(InputKind::kNetwork);
  for (Duration at = 0s; at <= 5s; at += 100ms) {
    const Instant now = Instant{} + at;
    timeline.on_read(at, at, now, false);
    const bool is_phrases_end = at > 0s && at % 1s == 0s;
    if (!is_phrases_end && at % 1s != 300ms) continue;
    const Duration sound = at - (is_phrases_end ? 700ms : 300ms);
    timeline.on_read(sound, sound, now, sender.is_excused(sound, at));
    const bool is_in_time = timeline.due(sound, now) >= now;
    EXPECT_TRUE(is_in_time) << "the phrase's " << (is_phrases_end ? "end" : "start")
                            << " comes after its time";
  }
}

TEST(SoundPause, IsNotSeenInAStallOfTheLinkNorAtANewSlide) {
  SoundPause pause;
  EXPECT_FALSE(pause.has_waited_it_out(0ms, 300ms, Instant{} + 300ms));
  EXPECT_FALSE(pause.has_waited_it_out(300ms, 600ms, Instant{} + 3s));
  EXPECT_FALSE(pause.has_waited_it_out(600ms, 9s, Instant{} + 3300ms));
}

}  // namespace
}  // namespace holdfast
