#include "core/viewer/playout/sound_buffer.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

// The source's clock is the viewer's, and packet n is captured at n * 20 ms.
class SoundBufferTest : public testing::Test, private ViewerHost {
 protected:
  struct Played {
    std::uint32_t number;
    bool is_concealed;
    Duration delay;
    Duration notice;
  };

  void run_to(Duration end) {
    while (buffer_.deadline() <= Instant{end}) {
      now_ = buffer_.deadline();
      buffer_.poll(now_, point());
    }
    now_ = Instant{end};
  }

  bool receive(std::uint32_t number) {
    const bool shows_hole = buffer_.add(
        now_, point(), {.epoch = wire::epoch_tag(epoch_), .packets = {{number * kAudioPacketTime, {1}}}});
    buffer_.poll(now_, point());
    return shows_hole;
  }

  // Each comes as soon as it has been captured whole.
  void stream(std::uint32_t first, std::uint32_t last) {
    for (std::uint32_t number = first; number <= last; ++number) {
      run_to((number + 1) * kAudioPacketTime);
      receive(number);
    }
  }

  // Runs of packets that were not played in turn, and waits.
  [[nodiscard]] int holes() const {
    int holes = 0;
    const Played* last = nullptr;
    for (const Played& each : played_) {
      if (each.is_concealed) continue;
      if (last != nullptr &&
          (each.number != last->number + 1 || std::chrono::abs(each.delay - last->delay) > kMostSoundStretch))
        ++holes;
      last = &each;
    }
    return holes;
  }

  Duration delay_ = 200ms;
  Epoch epoch_{1};
  std::vector<Played> played_;

 private:
  [[nodiscard]] SoundBuffer::Point point() const { return {epoch_, now_.time_since_epoch(), delay_}; }

  void connect(ConnectionId /*id*/, std::string_view /*contact*/, Carrier /*carrier*/) override {}
  void send(ConnectionId /*id*/, ByteView /*message*/) override {}
  void close(ConnectionId /*id*/) override {}
  bool decoder_ready() override { return true; }
  void decode(const DecodeOrder& /*order*/) override {}
  void play(const SoundOrder& order) override {
    played_.push_back({order.number, order.opus.empty(),
                       order.play_at.time_since_epoch() - (order.number * kAudioPacketTime),
                       order.play_at - now_});
  }

  Instant now_;
  SoundBuffer buffer_{*this};
};

TEST_F(SoundBufferTest, HandsPacketsOverEarlySoThatABusyPageStillPlays) {
  stream(100, 150);
  EXPECT_EQ(holes(), 0);
  EXPECT_EQ(played_.back().number, 150);
  EXPECT_EQ(played_.back().delay, 250ms);
  EXPECT_EQ(played_.back().notice, 230ms);
}

TEST_F(SoundBufferTest, WaitsForALatePacketAndPlaysNoneTwice) {
  stream(100, 150);
  run_to(153 * kAudioPacketTime);
  EXPECT_TRUE(receive(152));
  stream(153, 160);
  receive(151);
  EXPECT_FALSE(receive(151));
  EXPECT_EQ(played_.size(), 61);
  EXPECT_EQ(holes(), 0);
}

TEST_F(SoundBufferTest, HasALostPacketConcealedJustInTime) {
  stream(100, 150);
  stream(152, 170);
  receive(151);
  ASSERT_EQ(played_.size(), 71);
  EXPECT_TRUE(played_[51].is_concealed);
  EXPECT_EQ(played_[51].notice, 15ms);
  EXPECT_EQ(holes(), 1);
}

TEST_F(SoundBufferTest, StopsConcealingWhenTheSoundEndsAndResumesInStep) {
  stream(100, 150);
  stream(500, 520);
  EXPECT_EQ(std::ranges::count(played_, true, &Played::is_concealed), 6);
  EXPECT_EQ(played_.back().number, 520);
  EXPECT_EQ(played_.back().delay, 250ms);
}

TEST_F(SoundBufferTest, FollowsASmallChangeOfDelayWithNoHole) {
  stream(100, 150);
  delay_ += 40ms;
  stream(151, 400);
  EXPECT_EQ(played_.back().delay, 290ms);
  delay_ -= 40ms;
  stream(401, 650);
  EXPECT_EQ(played_.back().delay, 250ms);
  EXPECT_EQ(holes(), 0);
}

TEST_F(SoundBufferTest, FollowsAQueueThatComesAndGoesWithNoHole) {
  stream(100, 150);
  delay_ += 150ms;
  stream(151, 1000);
  EXPECT_EQ(played_.back().delay, 400ms);
  delay_ -= 150ms;
  stream(1001, 1850);
  EXPECT_EQ(played_.back().delay, 250ms);
  EXPECT_EQ(holes(), 0);
}

TEST_F(SoundBufferTest, FollowsALargeChangeWithOneHole) {
  delay_ += 150ms;
  stream(100, 150);
  delay_ -= 250ms;
  stream(151, 200);
  EXPECT_EQ(played_.back().delay, 150ms);
  EXPECT_EQ(holes(), 1);
}

TEST_F(SoundBufferTest, GoesOnAfterALossHoweverLateThePictureIs) {
  delay_ = 900ms;
  stream(100, 150);
  stream(152, 300);
  EXPECT_EQ(played_.size(), 201);
  EXPECT_EQ(holes(), 1);
}

TEST_F(SoundBufferTest, PlaysEvenIfThePictureIsAheadOfTheQuickestPacket) {
  delay_ = 0ms;
  stream(100, 150);
  EXPECT_EQ(played_.size(), 51);
  EXPECT_EQ(holes(), 0);
}

}  // namespace
}  // namespace holdfast
