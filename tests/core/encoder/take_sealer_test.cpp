#include "core/encoder/production/take_sealer.h"

#include <gmock/gmock.h>

namespace holdfast {
namespace {

constexpr Instant kStart{100h};
constexpr Take kFirst{10};
constexpr Take kSecond{20};
constexpr Take kOff = Take::kOffTheRecord;

class Sealing : public testing::Test {
 protected:
  // What a recorder reads in a frame that is predicted from the last in that slot.
  FrameMarks frame(Duration at, FrameKind kind = FrameKind::kSharedKey, std::uint8_t read = 0,
                   std::uint8_t refresh = 0, Duration late = {}) {
    FrameHeader header{.epoch = Epoch{1}, .id = FrameId{2}, .kind = kind};
    if (!is_key(kind)) {
      std::tie(header.reference, header.read_slot, header.refresh_slot) =
          std::tuple(FrameId{1}, read, refresh);
    }
    Bytes payload{1, 2, 3};
    mark_picture(payload, kStart + at, {kStart + at - late, kStart + at - late});
    sealer.seal(header, kStart + at, payload);
    const Frame sealed = Frame::seal(header, payload);
    return Frame::verify(Bytes(sealed.sealed().begin(), sealed.sealed().end())).value().header().marks;
  }
  Bytes packet(Duration at, Duration late = {}) const {
    Bytes opus{0xf8, 2, 3};
    mark_sound(opus, kStart + at, {kStart + at - late, kStart + at - late});
    sealer.seal(opus, kStart + at);
    return opus;
  }
  void pause_from_10s_until_20s() {
    sealer.follow(kStart, {1, kFirst, kAlways});
    sealer.follow(kStart + 10s, {2});
    sealer.follow(kStart + 20s, {3, kSecond});
  }

  TakeSealer sealer;
};

TEST_F(Sealing, LeavesAHallsStreamAsItIs) {
  EXPECT_EQ(frame(1s).take, Take::kUnsealed);
  EXPECT_EQ(packet(1s), (Bytes{0xf8, 2, 3}));
}

TEST_F(Sealing, GoesByWhenTheSenderMadeIt) {
  pause_from_10s_until_20s();
  for (const Duration late : {0s, 30s}) {
    for (const auto& [made, take] :
         {std::pair{-1s, kFirst}, {9s, kFirst}, {10s, kOff}, {21s, kOff}, {22s, kSecond}}) {
      EXPECT_EQ(frame(made + late, FrameKind::kSharedKey, 0, 0, late).take, take) << made.count();
      EXPECT_EQ(take_of_sound(packet(made + late, late)), take) << made.count();
      EXPECT_EQ(packet(made + late, late).size(), 3 + kSoundMarkBytes);
    }
  }
}

TEST_F(Sealing, MakesSoundOfAPauseTooOldForRelease070) {
  pause_from_10s_until_20s();
  EXPECT_EQ(age_of_sound(packet(25s, 10s)).least, 0s);
  EXPECT_GT(age_of_sound(packet(25s, 10s)).most, 24h);
}

TEST_F(Sealing, PutsNoChangeOfAnEarlierPictureIntoATake) {
  pause_from_10s_until_20s();
  frame(9s);
  frame(15s, FrameKind::kSpine, 0, 1);
  EXPECT_EQ(frame(23s, FrameKind::kSpine, 1, 2).take, kOff);
  EXPECT_EQ(frame(23s, FrameKind::kCheckpoint).take, kSecond);
  EXPECT_EQ(frame(24s, FrameKind::kSpine, 2, 3).take, kSecond);
  EXPECT_EQ(frame(25s, FrameKind::kAnchor, 1, 4).take, kOff);
  EXPECT_EQ(frame(26s, FrameKind::kAnchor, 0, 4).take, kOff);
  EXPECT_EQ(frame(27s, FrameKind::kSpine, 1, 4, /*late=*/20s).take, kOff) << "its sender has gone back";
}

TEST_F(Sealing, PutsALeapFromOneTakeIntoAnotherIntoTheEarlier) {
  pause_from_10s_until_20s();
  frame(29s, FrameKind::kSharedKey, 0, 0, /*late=*/20s);
  EXPECT_EQ(frame(30s, FrameKind::kSpine, 0, 1).take, kFirst);
  EXPECT_EQ(frame(31s, FrameKind::kSpine, 1, 2).take, kSecond);
}

TEST_F(Sealing, TellsOfTheLastTakeInAPause) {
  sealer.follow(kStart, {1, kFirst});
  sealer.follow(kStart + 10s, {2});
  const TakeSpan span = frame(15s).span;
  EXPECT_EQ(std::tuple(span.take, span.began_ago, span.ended_ago), std::tuple(kFirst, 13s, 5s));
  EXPECT_FALSE(span.is_draining);
  EXPECT_TRUE(frame(15s, FrameKind::kSharedKey, 0, 0, 6s).span.is_draining);
}

TEST_F(Sealing, FollowsTheOtherEncoderUnlessThatIsBehind) {
  TakeSealer other;
  other.follow(kStart, {3, kSecond});
  sealer.follow(kStart + 30s, {3, kSecond});
  sealer.follow(kStart + 30s, {1, kFirst, kAlways});
  EXPECT_EQ(frame(30s).take, kOff);
  sealer.follow(kStart + 30s, other.word(kStart + 30s).value());
  EXPECT_EQ(frame(30s).take, kSecond);
  other.follow(kStart + 40s, {4});
  sealer.follow(kStart + 40s, other.word(kStart + 40s).value());
  sealer.follow(kStart + 41s, {3, kSecond, 41s});
  EXPECT_EQ(frame(50s).take, kOff);
}

}  // namespace
}  // namespace holdfast
