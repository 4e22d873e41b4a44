// Senders in made-up time, through the timeline and the packer.
#include "media/input/timeline.h"

#include <gmock/gmock.h>

#include "media/input/opus_packer.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::Gt;
using testing::Lt;

using Arrival = std::function<Duration(Duration stamp)>;

struct Heard {
  Duration sound{};
  int holes = 0;
  Duration last_delay{};  // from the arrival
};

// Each frame is 20 ms of sound, and is played as a track would play it.
Heard play(InputKind kind, Duration length, const Arrival& arrival,
           Timeline::Recording recording = Timeline::Recording::kMayBeLive) {
  const Owned<AVFrame> frame(av_frame_alloc());
  frame->format = AV_SAMPLE_FMT_S16;
  frame->sample_rate = kSampleRate;
  frame->nb_samples = kPacketSamples;
  av_channel_layout_default(&frame->ch_layout, 1);
  av_frame_get_buffer(frame.get(), 0);
  av_samples_set_silence(frame->data, 0, kPacketSamples, 1, AV_SAMPLE_FMT_S16);

  Timeline timeline(kind, recording);
  OpusPacker packer;
  Heard heard;
  const Instant start{1h};
  Instant busy_until = start;
  std::optional<Instant> next;
  Duration read{};
  Duration played{};
  for (Instant now = start; played < length; now += 1ms) {
    for (; read < length && start + arrival(read) <= now; read += kAudioPacketTime) {
      timeline.on_read(read, read, now, /*was_held=*/false);
      timeline.start(now);
    }
    for (; played < read && busy_until <= now; played += kAudioPacketTime) {
      const Instant at = timeline.due(played, now);
      heard.last_delay = at - (start + arrival(played));
      for (const AudioPacket& packet : packer.pack(*frame, at)) {
        heard.sound += kAudioPacketTime;
        if (next && packet.at > *next + 25ms) ++heard.holes;
        busy_until = packet.at;
        next = packet.at + kAudioPacketTime;
      }
    }
  }
  return heard;
}

Duration in_bunches(Duration stamp, Duration bunch) {
  return ((stamp / bunch) + 1) * bunch;
}

// Nothing comes from 10 s to 12.5 s, and then all that was held up.
Duration with_a_stall(Duration arrival) {
  return arrival >= 10s ? std::max<Duration>(arrival, 12500ms) : arrival;
}

TEST(Timeline, AFastClockCostsNoSoundAndAddsNoDelay) {
  Timeline timeline(InputKind::kNetwork);
  Instant last{};
  for (Duration stamp{}; stamp < 1h; stamp += kAudioPacketTime) {
    const Instant now = Instant{1h} + stamp - (stamp / 1000);
    timeline.on_read(stamp, stamp, now, /*was_held=*/false);
    const Instant at = timeline.due(stamp, now);
    ASSERT_GT(at - std::exchange(last, at), 10ms) << "a step back of over 10 ms";
    ASSERT_LT(at - now, 60ms);
  }
  const Heard heard = play(InputKind::kNetwork, 100s, [](Duration stamp) { return stamp - (stamp / 1000); });
  EXPECT_EQ(heard.holes, 0);
  EXPECT_THAT(heard.sound / 1ms, AllOf(Gt(99'880), Lt(100'000)));
}

TEST(Timeline, AStallIsOnePauseAndThenTheOldDelay) {
  const Heard heard =
      play(InputKind::kNetwork, 19s, [](Duration stamp) { return with_a_stall(in_bunches(stamp, 100ms)); });
  EXPECT_EQ(heard.holes, 1);
  EXPECT_GT(heard.sound, 16400ms);
  EXPECT_LT(heard.last_delay, 150ms);
}

TEST(Timeline, AMicrophonesBunchesAreHeardWhole) {
  for (const Duration bunch : {43ms, 100ms, 700ms}) {
    const Heard heard =
        play(InputKind::kDevice, 10s, [&](Duration stamp) { return in_bunches(stamp, bunch); });
    EXPECT_EQ(heard.holes, 0) << bunch / 1ms;
    EXPECT_GT(heard.sound, 9950ms) << bunch / 1ms;
  }
}

TEST(Timeline, ADownloadThatSlowsDownSkipsNothing) {
  const std::vector<Arrival> downloads = {
      [](Duration stamp) { return stamp < 24s ? stamp / 3 : 10s + ((stamp - 24s) * 2 / 3); },
      [](Duration stamp) { return stamp < 12s ? stamp / 3 : stamp - 8s; },
      [](Duration stamp) { return stamp < 15s ? 0s : stamp - 15s; },
      [](Duration stamp) {
        return stamp < 6s ? stamp / 3 : stamp < 20s ? 4s + ((stamp - 6s) * 11 / 10) : stamp;
      },
  };
  for (const Arrival& download : downloads) {
    EXPECT_GT(play(InputKind::kRecording, 40s, download).sound, 39900ms) << &download - downloads.data();
  }
}

TEST(Timeline, ALivePipeShedsItsOpeningBacklogAndAStall) {
  const Heard heard = play(InputKind::kRecording, 30s,
                           [](Duration stamp) { return with_a_stall(std::max<Duration>(stamp - 5s, 0s)); });
  EXPECT_LT(heard.last_delay, 100ms);
}

TEST(Timeline, ALivePlaylistKeepsItsSegmentsInHandAndShedsAStall) {
  const auto segment = [](Duration stamp) { return std::max<Duration>(in_bunches(stamp, 2s) - 6s, 0s); };
  const Heard steady = play(InputKind::kRecording, 40s, segment, Timeline::Recording::kBroadcast);
  EXPECT_GT(steady.sound, 39900ms);
  const Heard stalled = play(
      InputKind::kRecording, 40s,
      [&](Duration stamp) {
        return segment(stamp) >= 10s ? std::max<Duration>(segment(stamp), 22s) : segment(stamp);
      },
      Timeline::Recording::kBroadcast);
  EXPECT_EQ(stalled.holes, 1);
  EXPECT_EQ(stalled.last_delay, steady.last_delay);
}

TEST(Timeline, ALivePlaylistThatBeginsWithOneSegmentPausesOnce) {
  const auto segment = [](Duration stamp) { return (in_bunches(stamp, 2s) - 2s) * 21 / 20; };
  const Heard heard = play(InputKind::kRecording, 30s, segment, Timeline::Recording::kBroadcast);
  EXPECT_EQ(heard.holes, 1);
}

TEST(Timeline, ALivePlaylistThatRanDryHasSomethingInHandAgain) {
  // The presenter is away for 8 s, and each later segment comes a little later than the last.
  const auto segment = [](Duration stamp) {
    const Duration made = in_bunches(stamp, 2s);
    return stamp < 10s ? std::max<Duration>(made - 6s, 0s) : made + 2s + (made / 20);
  };
  EXPECT_EQ(play(InputKind::kRecording, 40s, segment, Timeline::Recording::kBroadcast).holes, 1);
}

}  // namespace
}  // namespace holdfast
