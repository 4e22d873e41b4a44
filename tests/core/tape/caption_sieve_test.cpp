#include "core/tape/caption_sieve.h"

#include <gmock/gmock.h>

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Instant kNow{100h};
constexpr SourceTime kSourceNow = 60s;

// A recorder starts at 60 s, and is given a line from 5 s and one from 15 s.
class Sifting : public testing::Test {
 protected:
  Sifting() {
    transcript_.add(kNow, {.id = 1, .age = kSourceNow - 5s, .text = "early"});
    transcript_.add(kNow, {.id = 2, .age = kSourceNow - 15s, .text = "late"});
  }

  void frame(Take take, TakeSpan span = {}) {
    sieve_.learn({.epoch = Epoch{1}, .captured = kSourceNow, .marks = {.take = take, .span = span}});
  }
  std::vector<std::string> sift(Instant until, Instant from = kLongAgo) {
    std::vector<std::string> texts;
    for (const CaptionSieve::Kept& each : sieve_.sift(kNow, transcript_, 1, kSourceNow, {from, until}))
      texts.push_back(each.line.text);
    return texts;
  }

 private:
  Transcript transcript_{1};
  CaptionSieve sieve_;
};

TEST_F(Sifting, BelievesNoRestoredControlThatKnowsOfNoPause) {
  EXPECT_THAT(sift(kNow), IsEmpty()) << "it has yet to see whether the leader seals";
  frame(Take::kOffTheRecord, {Take{9}, kAlways, kSourceNow - 10s});
  frame(Take::kUnsealed);
  EXPECT_THAT(sift(kNow), ElementsAre("early"));
}

TEST_F(Sifting, GoesByControlUnderALeaderOfRelease070) {
  frame(Take::kUnsealed);
  EXPECT_THAT(sift(kNow - 1s), IsEmpty());
  EXPECT_THAT(sift(kNow), ElementsAre("early", "late"));
  EXPECT_THAT(sift(kNow), IsEmpty());
}

TEST_F(Sifting, TakesNothingUnsealedFromBeforeAPausesEnd) {
  frame(Take::kUnsealed);
  EXPECT_THAT(sift(kNow, kNow - kSourceNow + 10s), ElementsAre("late"));
}

TEST_F(Sifting, KeepsAllOfAHallWithNoPicture) {
  EXPECT_THAT(sift(kNever), ElementsAre("early", "late"));
}

TEST_F(Sifting, TakesATakesEndFromTheLeaderThatHasHeardOfIt) {
  frame(Take{9}, {Take{9}, kSourceNow});
  frame(Take::kOffTheRecord, {Take{9}, kSourceNow, kSourceNow - 10s});
  EXPECT_THAT(sift(kLongAgo), ElementsAre("early"));
}

}  // namespace
}  // namespace holdfast
