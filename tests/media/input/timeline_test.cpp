// Senders in made-up time, through the timeline and the packer.
#include "media/input/timeline.h"

#include <gmock/gmock.h>

#include <deque>
#include <span>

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
      timeline.on_sound_read(read, now, /*was_held=*/false);
      timeline.start(now);
    }
    for (; played < read && busy_until <= now; played += kAudioPacketTime) {
      const Instant at = timeline.sound_due(played, kAudioPacketTime, start + arrival(played), now);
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

// Its pictures keep to real time. As FFmpeg's muxer does, it sends a bunch of sound only when a packet comes
// that lies beyond it, and its reader's parser keeps a bunch's last packet until the next comes.
class PausingSender : public testing::TestWithParam<std::tuple<int, int, int>> {};
INSTANTIATE_TEST_SUITE_P(WithBunchPhraseAndPauseInMs, PausingSender,
                         testing::Combine(testing::Values(100, 360, 1000),
                                          testing::Values(200, 400, 1200, 4000),
                                          testing::Values(200, 600, 4000, 15000)));

TEST_P(PausingSender, LosesNoSpeechAndHoldsUpNoPicture) {
  const auto [bunch_ms, phrase_ms, pause_ms] = GetParam();
  const Duration bunch = bunch_ms * 1ms;
  const Instant start{1h};
  struct Packet {
    Duration stamp;
    Instant read;
  };
  Timeline timeline(InputKind::kNetwork);
  std::vector<Duration> held;
  std::deque<Packet> queue;
  Instant played_until = start;
  for (Duration time{}; time < 90s; time += kAudioPacketTime) {
    const Instant now = start + time;
    timeline.on_read(time, time, now, /*was_held=*/false);
    ASSERT_LE(timeline.due(time, now) - now, bunch + 100ms) << "the picture is held up at " << time / 1ms;
    if (time % ((phrase_ms + pause_ms) * 1ms) < phrase_ms * 1ms) {
      if (held.size() > 1 && (time - held[1] >= bunch || time - held.back() > kAudioPacketTime)) {
        for (const Duration stamp : std::span(held).first(held.size() - 1)) {
          timeline.on_sound_read(stamp, now, /*was_held=*/false);
          queue.push_back({stamp, now});
        }
        held = {held.back()};
      }
      held.push_back(time);
    }
    for (; !queue.empty() && played_until - kAudioPacketTime <= now; queue.pop_front()) {
      const Instant at = timeline.sound_due(queue.front().stamp, kAudioPacketTime, queue.front().read, now);
      ASSERT_GE(at, std::max(now, played_until) - 30ms) << "speech is lost at " << time / 1ms;
      played_until = at + kAudioPacketTime;
    }
  }
  EXPECT_LE(std::ssize(queue) * kAudioPacketTime, bunch + 100ms) << "the speech falls ever further behind";
}

TEST(Timeline, SoundInLongBunchesIsSoonInStepWithItsPictures) {
  Timeline timeline(InputKind::kNetwork);
  const Instant start{1h};
  timeline.on_read({}, {}, start, /*was_held=*/false);
  for (Duration stamp{}; stamp < 5s; stamp += kAudioPacketTime) {
    const Instant read = start + in_bunches(stamp, 1s);
    timeline.on_sound_read(stamp, read, /*was_held=*/false);
    const Instant at = timeline.sound_due(stamp, kAudioPacketTime, read, read);
    EXPECT_TRUE(stamp < 1200ms || at == timeline.due(stamp, read)) << stamp / 1ms;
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
