// MPEG-TS as senders really make it, given as a file and sent byte for byte over each kind of connection.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "tools.h"
#include "transport/net/clock.h"
#include "ts_sender.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Gt;
using testing::Lt;
using testing::SizeIs;

const std::string kLive =
    "-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -c:a aac -muxdelay 0 ";
// One picture every 2.5 s, which is white and black in turn.
const std::string kSlides = "-vf \"select='not(mod(n,75))'\" -fps_mode passthrough -max_interleave_delta 0 ";

class TransportStream : public InputTest, public testing::WithParamInterface<std::string> {
 protected:
  void play(const std::string& file, Duration stall_at = {}, Duration stall = {}) {
    std::string input = file;
    std::string to;
    if (GetParam() == "pipe") {
      input = to = path("pipe");
      ASSERT_EQ(mkfifo(input.c_str(), S_IRWXU), 0);
    } else if (GetParam() != "file") {
      to = GetParam() + "://" + HeldPort(GetParam() == "tcp" ? SOCK_STREAM : SOCK_DGRAM).address;
      input = to + (GetParam() == "srt" ? "?mode=listener" : "?listen=1");
    }
    ASSERT_EQ(driver.open({.url = input}), "");
    start = monotonic_now();
    const std::jthread sender =
        to.empty() ? std::jthread() : send_transport_stream({file, to, stall_at, stall});
    ASSERT_TRUE(driver.run_until([&] {
      return driver.state() == SourceState::kEnded || (driver.state() == SourceState::kDisconnected &&
                                                       monotonic_now() > start + stall_at + stall + 1s);
    }));
  }

  void expect_flashes_at(const std::vector<Duration>& times, Duration at_most_late) {
    const std::vector<Instant> flashes = flash_times();
    ASSERT_THAT(flashes, SizeIs(times.size()));
    for (std::size_t index = 0; index < times.size(); ++index) {
      EXPECT_THAT((flashes[index] - start - times[index]) / 1ms, AllOf(Gt(-200), Lt(at_most_late / 1ms)))
          << index;
    }
  }

  Instant start;
};

const auto kName = [](const testing::TestParamInfo<std::string>& info) { return info.param; };
INSTANTIATE_TEST_SUITE_P(By, TransportStream, testing::Values("file", "srt", "pipe", "tcp"), kName);

TEST_P(TransportStream, AStillScreenShowsEachSlideAtOnceWithUnbrokenSound) {
  play(make("slides.ts", flashes_and_beeps("320x180", 12) + kLive + kSlides));
  expect_flashes_at({0s, 5s, 10s}, 1s);
  EXPECT_GE(driver.audio.size(), 560);
  EXPECT_LT(longest_silence(), 200ms);
}

TEST_P(TransportStream, SoundStaysInStepWhereTimestampsRestartAndTheTracksDifferInLength) {
  const std::string short_sound = make("a.ts", flashes_and_beeps("320x180", 2) + kLive + "-af atrim=0:1.7");
  const std::string short_video = make("b.ts", flashes_and_beeps("320x180", 2) + kLive + "-vf trim=0:1.6");
  play(join({short_sound, short_sound, short_sound, short_video, short_video, short_video}));
  EXPECT_THAT(beep_delays(), AllOf(SizeIs(testing::Ge(9)), Each(AllOf(Gt(-120ms), Lt(120ms)))));
}

TEST_P(TransportStream, PictureAndSoundGoOnWhenTheTablesChange) {
  const std::string first = make("first.ts", flashes_and_beeps("320x180", 2) + kLive);
  const auto part = [&](const std::string& name, const std::string& options) {
    return make(name, flashes_and_beeps("320x180", 2) + kLive + options);
  };
  play(join({first, part("pids.ts", "-mpegts_start_pid 0x200 -tables_version 1 -output_ts_offset 2"),
             part("program.ts", "-mpegts_service_id 7 -mpegts_pmt_start_pid 0x300"), first,
             make("codecs.ts", flashes_and_beeps("320x180", 2) + "-c:v mpeg2video -c:a mp2 -muxdelay 0"),
             part("swapped.ts", "-map 0:a -map 0:v")}));
  EXPECT_THAT(flash_times(), SizeIs(12));
  EXPECT_THAT(beep_delays(), AllOf(SizeIs(testing::Ge(10)), Each(AllOf(Gt(-120ms), Lt(120ms)))));
}

// These can tell a still screen from a sender who has gone.
class Soundless : public TransportStream {};
INSTANTIATE_TEST_SUITE_P(By, Soundless, testing::Values("file", "srt", "pipe"), kName);

TEST_P(Soundless, AScreenMayStandStillForLong) {
  play(make("slides.ts",
            flashes_and_beeps("320x180", 14) + kLive +
                "-an -vf \"trim=0:14,select='eq(n,0)+eq(n,45)+eq(n,390)'\" -fps_mode passthrough"));
  expect_flashes_at({0s, 13s}, 1s);
}

class Live : public TransportStream {};
INSTANTIATE_TEST_SUITE_P(By, Live, testing::Values("srt", "pipe", "tcp"), kName);

TEST_P(Live, TheDelayFallsBackAfterAStall) {
  play(make("talk.ts", flashes_and_beeps("320x180", 14) + kLive), 4s, 2s);
  EXPECT_THAT(driver.notices(), testing::Not(testing::HasSubstr("nothing came")));
  const std::vector<Instant> flashes = flash_times();
  ASSERT_FALSE(flashes.empty());
  EXPECT_THAT((flashes.back() - start - 13s) / 1ms, AllOf(Gt(-200), Lt(700)));
}

class LateSlides : public TransportStream {};
INSTANTIATE_TEST_SUITE_P(By, LateSlides, testing::Values("tcp"), kName);

// One picture a second, which is white and black in turn, and leaves 0.8 s after its sound.
TEST_P(LateSlides, AreWaitedForByTheirSound) {
  play(make("talk.ts",
            "-f lavfi -i \"color=s=64x64:r=1,drawbox=c=white:t=fill:enable='mod(n,2)'[out0];"
            "aevalsrc='0.5*sin(3000*t)*gte(mod(t,2),1)'[out1]\" -t 7 -audio_preload 800000 " +
                kLive));
  const std::vector<float> peaks = peaks_of(driver.audio);
  const auto is_loud = [](float peak) { return peak > 0.1; };
  const auto before_last_beep =
      std::find_if_not(std::find_if(peaks.rbegin(), peaks.rend(), is_loud), peaks.rend(), is_loud);
  ASSERT_NE(before_last_beep, peaks.rend());
  ASSERT_THAT(flash_times(), SizeIs(3));
  const Instant beep = driver.audio[static_cast<std::size_t>(peaks.rend() - before_last_beep)].at;
  EXPECT_LT((flash_times().back() - beep) / 1ms, 400) << "the slide is late";
}

class Recording : public InputTest {};

TEST_F(Recording, ThatIsPipedInFasterThanItPlaysLosesNothing) {
  const std::string file = make("talk.ts", flashes_and_beeps("320x180", 12) + kLive);
  ASSERT_EQ(mkfifo(path("pipe").c_str(), S_IRWXU), 0);
  ASSERT_EQ(driver.open({.url = path("pipe")}), "");
  const ToolCommand download(kFfmpeg + "-readrate 1.3 -i " + file + " -c copy -f mpegts " + path("pipe"));
  ASSERT_TRUE(driver.run_until(SourceState::kEnded));
  EXPECT_GE(driver.audio.size(), 595);
}

TEST_F(Recording, OfSlidesShowsTheNextOneWithItsSoundAfterAPauseOfTheEncoder) {
  const std::string file = make("slides.mkv",
                                "-f lavfi -i \"color=s=64x64:r=1,drawbox=c=white:t=fill:enable='gte(t,5)',"
                                "select='not(mod(n,5))'[out0];aevalsrc='0.5*sin(3000*t)*gte(t,5)'[out1]\" "
                                "-t 11 -fps_mode passthrough -c:a aac");
  ASSERT_EQ(driver.open({.url = file}), "");
  ASSERT_TRUE(driver.run_until([&] { return driver.audio.size() > 10; }));
  const std::string self = std::to_string(getpid());
  ASSERT_TRUE(ToolCommand("sh -c 'kill -STOP " + self + "; sleep 1.5; kill -CONT " + self + "'").succeeds());
  ASSERT_TRUE(driver.run_until([&] { return driver.audio.size() > 300; }));
  EXPECT_THAT(beep_delays(), testing::ElementsAre(AllOf(Gt(-300ms), Lt(300ms))));
}

TEST_F(Recording, OfAStillScreenWithBFramesShowsEachSlideInTime) {
  const std::string file =
      make("slides.mkv", flashes_and_beeps("320x180", 31) +
                             "-vf \"select='eq(n,0)+eq(n,15)+eq(n,60)+not(mod(n-15,450))'\" -fps_mode "
                             "passthrough -max_interleave_delta 0 -c:a aac");
  ASSERT_EQ(driver.open({.url = file}), "");
  EXPECT_TRUE(driver.run_until([&] { return flash_times().size() == 2 || driver.audio.size() > 150; }));
  EXPECT_THAT(flash_times(), SizeIs(2));
}

}  // namespace
}  // namespace holdfast
