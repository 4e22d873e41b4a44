#include "core/repair/sound_sender.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace holdfast {
namespace {

using Numbers = std::vector<std::uint32_t>;

// Packet n is captured at n * 20 ms, and reaches the sender at that time.
class SoundSenderTest : public testing::Test {
 protected:
  static Instant time_of(std::uint32_t number) { return Instant{number * kAudioPacketTime}; }

  void arrive(std::uint32_t number) {
    now_ = std::max(now_, time_of(number));
    track_.add(now_, {.packets = {{number * kAudioPacketTime, {}}}}, {});
  }

  // The receiver plays `delay` behind.
  void hear(Duration delay, const Numbers& held) {
    SoundTrack its;
    for (const std::uint32_t number : held) its.add(now_, {.packets = {{number * kAudioPacketTime, {}}}}, {});
    sender_.hear(now_, its.describe(now_.time_since_epoch() - delay));
  }

  Numbers take() {
    Numbers sent;
    if (const auto message = sender_.take(now_, 1, track_, path_, batch_, may_ride_)) {
      wire::dispatch<wire::Sound>(message->view(), [&](const wire::Sound& sound) {
        for (const auto& packet : sound.packets) sent.push_back(sound_number(packet.captured));
      });
    }
    return sent;
  }

  Numbers step(std::uint32_t number) {
    arrive(number);
    return take();
  }

  Instant now_ = time_of(100);
  SoundTrack track_;
  Path path_{10ms};
  SoundSender::Batch batch_{};
  bool may_ride_ = true;
  SoundSender sender_{{.patience = 100ms}};
};

TEST_F(SoundSenderTest, ANewcomerStartsAtTheNewestPacket) {
  arrive(100);
  EXPECT_EQ(step(101), Numbers{101});
  EXPECT_EQ(take(), Numbers{});
}

TEST_F(SoundSenderTest, ARecorderGetsEachPacketOnceHoweverLate) {
  sender_ = SoundSender({.patience = 100ms, .records = true});
  step(100);
  now_ += 2s;
  hear(620ms, {100});
  for (const std::uint32_t number : {101, 102, 103}) arrive(number);
  EXPECT_EQ(take(), (Numbers{101, 102, 103}));
  EXPECT_EQ(take(), Numbers{});
}

TEST_F(SoundSenderTest, ASpareSendsWhatTheViewerLacksAndCanStillPlay) {
  for (std::uint32_t number = 100; number <= 110; ++number) arrive(number);
  hear(100ms, {102, 106, 108});
  EXPECT_EQ(take(), (Numbers{105, 107, 109, 110}));
}

TEST_F(SoundSenderTest, RepeatsAMissedPacketUntilItIsHeld) {
  hear(300ms, {99});
  EXPECT_EQ(step(100), Numbers{100});
  EXPECT_EQ(step(101), Numbers{101});
  hear(300ms, {99, 101});
  EXPECT_EQ(step(102), (Numbers{100, 102}));
  EXPECT_EQ(step(103), (Numbers{100, 103}));
  hear(300ms, {99, 100, 101});
  EXPECT_EQ(step(104), Numbers{104});
}

TEST_F(SoundSenderTest, RepeatsWhatIsNotAnsweredUntilItsTimeHasPassed) {
  hear(200ms, {99});
  Numbers sent_with;
  for (std::uint32_t number = 100; number < 115; ++number) {
    if (std::ranges::count(step(number), 100) > 0) sent_with.push_back(number);
  }
  EXPECT_EQ(sent_with, (Numbers{100, 106, 107, 108, 109}));
}

TEST_F(SoundSenderTest, ALossyLinkTooLongForAnAnswerGetsCopiesUnasked) {
  path_ = Path(200ms);
  hear(260ms, {99});
  step(100);
  EXPECT_EQ(step(101), (Numbers{100, 101}));
}

TEST_F(SoundSenderTest, RepeatsNothingOverTcp) {
  sender_ = SoundSender({.patience = 100ms, .reliable = true});
  hear(300ms, {99});
  for (std::uint32_t number = 100; number < 115; ++number) EXPECT_EQ(step(number), Numbers{number});
}

TEST_F(SoundSenderTest, BundlesOnlyWhileThereIsTimeToSpare) {
  sender_ = SoundSender({.patience = 100ms, .bundles = true});
  hear(300ms, {99});
  EXPECT_EQ(step(100), Numbers{});
  EXPECT_EQ(step(101), Numbers{});
  EXPECT_EQ(step(102), (Numbers{100, 101, 102}));
  hear(100ms, {100, 101, 102});
  EXPECT_EQ(step(103), Numbers{103});
}

TEST_F(SoundSenderTest, WaitsTwoFramesForABatchOnlyOnALinkThatSeldomLoses) {
  const auto packets_that_wait = [&](std::uint32_t first, std::size_t lost_of_100) {
    for (int answer = 0; answer < 100; ++answer) path_.add_outcomes(100 - lost_of_100, lost_of_100);
    arrive(first - 1);
    hear(200ms, {first - 1});
    std::uint32_t number = first;
    while (step(number).empty()) ++number;
    return number - first;
  };
  sender_ = SoundSender({.patience = 100ms, .bundles = true});
  batch_ = SoundSender::Batch::kAwaited;
  EXPECT_GE(packets_that_wait(101, 1), 3U);
  may_ride_ = false;
  EXPECT_LT(packets_that_wait(151, 1), 3U);
  may_ride_ = true;
  EXPECT_EQ(packets_that_wait(201, 5), 0U);
}

TEST_F(SoundSenderTest, WhatRodeIsNotRepeatedBeforeTheNextBatchIsAnswered) {
  sender_ = SoundSender({.patience = 110ms, .bundles = true});
  arrive(99);
  hear(240ms, {99});
  for (std::uint32_t number = 100; number <= 103; ++number) arrive(number);
  batch_ = SoundSender::Batch::kLeaving;
  ASSERT_EQ(take(), (Numbers{100, 101, 102, 103}));
  batch_ = SoundSender::Batch::kAwaited;
  for (std::uint32_t number = 104; number <= 107; ++number) EXPECT_EQ(step(number), Numbers{}) << number;
  arrive(108);
  EXPECT_EQ(step(109).at(0), 100U);
}

// Packets come late and out of order, and the receiver lacks some.
TEST_F(SoundSenderTest, NothingIsDueWhileItRests) {
  sender_ = SoundSender({.patience = 110ms, .bundles = true});
  Random random(1);
  Numbers held;
  int rests = 0;
  for (std::uint32_t number = 100; number < 3000; ++number) {
    now_ = time_of(number);
    if (random.below(8) > 0) arrive(number);
    if (random.below(4) == 0) arrive(number - random.below(8));
    batch_ = SoundSender::Batch::kAwaited;
    if (sender_.rests(now_, track_)) {
      ++rests;
      ASSERT_EQ(take(), Numbers{}) << number;
    }
    if (random.below(3) == 0) batch_ = SoundSender::Batch::kLeaving;
    if (random.below(3) == 0) hear(160ms + 20ms * random.below(5), held);
    for (Numbers sent = take(); !sent.empty(); sent = take()) {
      if (random.below(10) > 0) std::ranges::copy(sent, std::back_inserter(held));
    }
  }
  EXPECT_GT(rests, 500);
}

TEST_F(SoundSenderTest, WhatDoesNotFitOneMessageGoesInTheNext) {
  for (std::uint32_t number = 100; number < 110; ++number) arrive(number);
  hear(300ms, {99});
  EXPECT_EQ(take(), (Numbers{100, 101, 102, 103, 104, 105, 106, 107}));
  EXPECT_EQ(take(), (Numbers{108, 109}));
}

}  // namespace
}  // namespace holdfast
