#include "media/input/sender_clock.h"

#include <gtest/gtest.h>
#include <opus.h>

#include <algorithm>
#include <deque>

#include "core/base/random.h"
#include "kits/known_kit/known_issue.h"
#include "media/input/opus_packer.h"
#include "transport/rtmp/ts_writer.h"

namespace holdfast {
namespace {

constexpr Instant kStart{100h};
constexpr Duration kPeriod = 40ms;

// Its link has a latency, jitter, stalls and slow recoveries. Its screen stands still, its clock drifts, it
// freezes with its stamps, and it starts anew. The encoder plays each packet some time after it came, and may
// be called again.
TEST(SenderClock, BoundsWhenEachPacketWasMadeAndIsCloseWhereThatCanBeKnown) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Random dice(seed);
    const auto up_to = [&](Duration most) { return Duration(dice.below(most.count())); };
    const Duration latency = dice.below(2) * up_to(4s);
    const Duration hold = up_to(3s);
    const Duration drift = up_to(8us) - 4us;
    const bool freezes = seed % 4 == 0;
    struct Packet {
      Instant made;
      Instant read;
      Duration stamp;
    };
    std::deque<Packet> in_hand;
    SenderClock clock;
    clock.open({.latency = latency});
    const auto play_until = [&](Instant now) {
      for (; !in_hand.empty() && in_hand.front().read + hold <= now; in_hand.pop_front()) {
        const Packet& packet = in_hand.front();
        const Made made = clock.made(now, packet.stamp, packet.read).value();
        ASSERT_LE(made.earliest, packet.made + 100ms) << seed;
        ASSERT_GE(made.latest, packet.made - 20ms) << seed;
        if (freezes) continue;
        ASSERT_GE(made.earliest, packet.made - 100ms) << seed;
        const Packet& newest = in_hand.back();
        ASSERT_LE(made.latest, newest.read - latency - (newest.stamp - packet.stamp)) << seed;
      }
    };
    Instant made = kStart;
    Instant read = kStart;
    Duration own{};
    Duration offset{};
    for (int count = 0; count < 8000 && !HasFatalFailure(); ++count) {
      const bool is_settled = own > 5s;
      const auto happens = [&] { return is_settled && dice.below(1500) == 0; };
      const Duration step = happens() ? up_to(1min) : kPeriod;
      const Duration last = own + offset;
      made += step + drift + (freezes && happens() ? up_to(20s) : 0s);
      own += step;
      const bool starts_anew = made > read - latency && happens();
      if (!starts_anew && happens()) read += up_to(45s);
      read = std::max(read + (seed % 3 == 0 ? 30ms : 100us), made + latency + up_to(50ms));
      if (starts_anew) own = {};
      // A still that comes within a backlog looks like a leap.
      const bool is_joint = starts_anew || (step > 2s && read > made + latency + 2s);
      if (is_joint) offset = last + kPeriod - own;
      const bool is_called_again = happens();
      play_until(is_called_again ? read + hold : read);
      if (is_called_again) {
        clock.open({.latency = latency});
        offset = {};
      }
      clock.on_read(read, own + offset, offset, is_joint);
      in_hand.push_back({made, read, own + offset});
    }
  }
}

TEST(SenderClock, DoubtsTheFirstPacketsOfAnOpening) {
  SenderClock clock;
  clock.open({.settles_at = kStart + 7s, .doubt = 6s});
  clock.on_read(kStart, 18s);
  EXPECT_EQ(clock.made(kStart, 0s, kStart).value().earliest, kStart - 24s);
  EXPECT_EQ(clock.made(kStart + 7s, 7s, kStart).value().earliest, kStart - 11s);
}

TEST(SenderClock, BoundsBothWaysStampsThatHaveLongBeenFarBehind) {
  SenderClock clock;
  clock.on_read(kStart, 0s);
  for (Duration stamp = 1s; stamp <= 3min; stamp += kPeriod) clock.on_read(kStart + 1h + stamp, stamp);
  const Instant now = kStart + 1h + 3min;
  const Made made = clock.made(now, 3min, now).value();
  EXPECT_EQ((now - made.earliest + 500ms) / 1s, 3600);
  EXPECT_EQ(made.latest, now);
}

// How old the newest packet may be, when the stamps stood for `silence` and have kept pace `since`. A sender
// that froze gives these packets, and so does one that queues behind a constant rate.
std::chrono::seconds greatest_age(Duration silence, Duration since) {
  SenderClock clock;
  clock.on_read(kStart, 0s);
  for (Duration stamp = kPeriod; stamp <= since; stamp += kPeriod)
    clock.on_read(kStart + silence + stamp, stamp);
  const Instant now = kStart + silence + since;
  return std::chrono::round<std::chrono::seconds>(now - clock.made(now, since, now).value().earliest);
}

TEST(SenderClock, TakesASenderThatFrozeToBeLiveAgain) {
  const auto lost_s = greatest_age(53s, 1min).count();
  ASSERT_LE(lost_s, 53);
  const KnownIssue issue("freeze-taken-for-a-queue", "lost_s");
  EXPECT_EQ(lost_s, 0);
}

TEST(SenderClock, RemembersADeepQueueThatNeverDrains) {
  EXPECT_EQ(greatest_age(45s, 140s), 45s);
  EXPECT_EQ(greatest_age(15min, 30min), 15min);
}

// As with a sender's own stream delay, its packets come as a live sender's would.
TEST(SenderClock, SeesADelayThatWasThereFromTheFirstPacket) {
  const auto private_s = (10s - greatest_age(0s, 1min)).count();
  ASSERT_LE(private_s, 10);
  const KnownIssue issue("delay-inside-the-sender", "private_s");
  EXPECT_EQ(private_s, 0);
}

Duration first_stamp_of_a_remuxed_call() {
  TsWriter writer;
  writer.put(kStart, opus_frame(Bytes{0}, 1), 0s);
  const Bytes packets = writer.take(kStart + 1min);
  const ByteView stamp = ByteView(packets).subspan(
      std::ranges::search(packets, Bytes{0x80, 0xc0, 0x0a}).end() - packets.begin());
  const std::int64_t ticks = (std::int64_t{stamp[0] & 0xe} << 29) | (stamp[1] << 22) | (stamp[2] >> 1 << 15) |
                             (stamp[3] << 7) | (stamp[4] >> 1);
  return ticks / 90 * 1ms;
}

// Each sends for 6 s, a minute after the one before.
TEST(SenderClock, TakesNoLectureForTheQueueOfASoundCheck) {
  const Duration rtmp = first_stamp_of_a_remuxed_call();
  for (const std::vector<Duration>& starts :
       {std::vector<Duration>{0s, 1400ms}, {1400ms, rtmp, rtmp, 1400ms}}) {
    SenderClock clock;
    Instant now = kStart;
    for (const Duration start : starts) {
      now += 1min;
      clock.open({});
      for (const Duration played : {0s, 6s}) clock.on_read(now + played, start + played);
      EXPECT_EQ(clock.made(now + 6s, start, now).value().earliest, now) << start / 1ms;
    }
  }
}

TEST(SenderClock, KeepsTheQueueOfAProgramThatHungUp) {
  SenderClock clock;
  for (const Duration stamp : {0s, 6s}) clock.on_read(kStart + stamp, stamp);
  clock.note_goodbye();
  clock.open({});
  const Instant now = kStart + 47s;
  clock.on_read(now, 7s);
  const Duration too_late = clock.made(now, 7s, now).value().earliest - (kStart + 7s);
  ASSERT_LE(too_late, 40s);
  const KnownIssue issue("queue-after-a-goodbye", "too_late");
  EXPECT_LE(too_late, 1s);
}

TEST(SenderClock, ExpectsTheQueueOfABrokenCallButNoneAfterAGoodbye) {
  for (const bool says_goodbye : {false, true}) {
    SenderClock clock;
    for (const Duration stamp : {0s, 6s}) clock.on_read(kStart + stamp, stamp);
    if (says_goodbye) clock.note_goodbye();
    clock.open({});
    const Instant now = kStart + 47s;
    clock.on_read(now, 7s);
    EXPECT_EQ(std::chrono::round<std::chrono::seconds>(now - clock.made(now, 7s, now).value().earliest),
              says_goodbye ? 0s : 40s);
  }
}

TEST(SenderClock, TakesAPageThatHasSleptToBeLiveAgain) {
  SenderClock clock;
  for (const Duration stamp : {0s, 10s}) clock.on_read(kStart + stamp, stamp);
  clock.open({.begins_live = true});
  clock.on_read(kStart + 30s, 11s);
  EXPECT_EQ(clock.made(kStart + 30s, 11s, kStart + 30s).value().earliest, kStart + 30s);
}

TEST(AgeMark, ChangesNoSampleOfTheSound) {
  std::vector<float> noise(kPacketSamples);
  Random dice(1);
  for (float& sample : noise) sample = static_cast<float>(dice.below(200)) / 100 - 1;
  const auto decoded = [](const Bytes& opus) {
    std::vector<float> samples(kPacketSamples);
    OpusDecoder* decoder = opus_decoder_create(kSampleRate, 1, nullptr);
    EXPECT_EQ(opus_decode_float(decoder, opus.data(), static_cast<int>(opus.size()), samples.data(),
                                kPacketSamples, 0),
              kPacketSamples);
    opus_decoder_destroy(decoder);
    return samples;
  };
  const Bytes plain = OpusPacker().pack(noise, kStart).at(0).opus;
  Bytes marked = plain;
  mark_sound(marked, kStart, {kStart - 1s, kStart});
  EXPECT_EQ(marked, plain);
  mark_sound(marked, kStart, {kStart - 7950ms, kStart - 6050ms});
  EXPECT_EQ(age_of_sound(marked).least, 6s);
  EXPECT_EQ(age_of_sound(marked).most, 8s);
  EXPECT_EQ(decoded(marked), decoded(plain));
  for (const Take take : {Take::kOffTheRecord, Take{1'800'000'000}}) {
    for (Bytes sealed : {plain, marked}) {
      seal_sound(sealed, take);
      EXPECT_EQ(take_of_sound(sealed), take);
      EXPECT_EQ(decoded(sealed), decoded(plain));
    }
  }
}

}  // namespace
}  // namespace holdfast
